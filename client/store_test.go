package client_test

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

var senderKey = "sender-" + testchain.GetAddress(0).Hex()

// recordingStore keeps a copy of each value.
type recordingStore struct {
	client.MemoryStore
	mutex  sync.Mutex
	values map[string][]byte
}

func (s *recordingStore) Save(key string, value []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.values[key] = value
	return s.MemoryStore.Save(key, value)
}

// describePayments returns what a new sender states about the payments "closed" and "open".
func (f *fixture) describePayments(offline *client.Client) (string, error) {
	sender, err := offline.OpenSender(f.ctx, protocol.DeriveTestAccountKey(0), client.SenderOptions{})
	if err != nil {
		return "", err
	}
	defer sender.Close()
	closed, err := sender.GetPayment("closed")
	if err != nil {
		return "", err
	}
	description := fmt.Sprintf("%s %s %x", closed.State, closed.ID, closed.Receipt.Encode())
	for _, open := range sender.ListOpenPayments() {
		description += fmt.Sprint(open.ChainID, open.Transfer)
	}
	return description, nil
}

// readOnlyStore discards writes.
type readOnlyStore struct{ *client.MemoryStore }

func (readOnlyStore) Save(string, []byte) error { return nil }

// requireDamageIsDetected flips a bit in every stride-th byte of the sender's records.
func (f *fixture) requireDamageIsDetected(store *recordingStore, stride int) {
	f.config.Endpoints, f.config.Store = nil, readOnlyStore{&store.MemoryStore}
	offline := f.openClient()
	expected, err := f.describePayments(offline)
	f.requireSuccess(err)
	for key, value := range store.values {
		for index := 0; index < len(value) && (strings.HasPrefix(key, "sender") || strings.HasPrefix(key, "payment")); index += stride {
			damaged := slices.Clone(value)
			damaged[index] ^= 1 << (index % 3)
			f.requireSuccess(store.MemoryStore.Save(key, damaged))
			if actual, err := f.describePayments(offline); actual != expected && !errors.Is(err, client.ErrDamagedStore) {
				f.t.Fatalf("byte %d of %s gave %q, %v", index, key, actual, err)
			}
		}
		f.requireSuccess(store.MemoryStore.Save(key, value))
	}
}

// storePayments makes the payments "closed" and "open", and leaves the chain halted.
func (f *fixture) storePayments() (store *recordingStore, closed, open client.Payment) {
	store = newRecordingStore()
	f.config.Store = store
	sender := f.openSender(client.SenderOptions{})
	defer sender.Close()
	closed = f.sendPayment(sender, "closed", 5)
	f.SetHalted(true)
	open, err := sender.Start(f.ctx, newRequest("open", 70))
	f.requireSuccess(err)
	return store, closed, open
}

// storeVersion1Payments is storePayments in the format of version 1, with a damaged next_nonce.
func (f *fixture) storeVersion1Payments() *recordingStore {
	_, closed, open := f.storePayments()
	store, address := newRecordingStore(), testchain.GetAddress(0)
	encode := func(payment client.Payment, receipt []byte) map[string]any {
		return map[string]any{"idempotency_key": []byte(payment.IdempotencyKey), "chain_id": payment.ChainID, "transfer": protocol.Encode(&payment.Transfer), "state": payment.State, "receipt": receipt}
	}
	f.config.Store = store
	for key, record := range map[string]map[string]any{
		"chain":   {"chain_id": f.Chain.ID, "latest": protocol.Encode(closed.Receipt.Certificate)},
		senderKey: {"next_nonce": "9", "nonce_known": true, "open": []any{encode(open, nil)}},
		fmt.Sprintf("payment-%x", sha256.Sum256(append(address[:], "closed"...))): encode(closed, closed.Receipt.Encode()),
	} {
		f.saveVersion1Record(key, record)
	}
	f.openClient()
	return store
}

func TestChangedBitInTheStoreNeverChangesAnAnswer(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		store, _, _ := f.storePayments()
		f.requireDamageIsDetected(store, 5)
	})
}

func TestChangedBitInAVersion1StoreNeverChangesAnAnswer(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.requireDamageIsDetected(f.storeVersion1Payments(), 7)
	})
}

func TestVersion1StoreKeepsItsPaymentsButNotItsNonce(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.storeVersion1Payments()
		f.SetHalted(false)
		for range 2 {
			sender := f.openSender(client.SenderOptions{})
			f.sendPayment(sender, "new", 100)
			f.sendPayment(sender, "open", 70)
			f.sendPayment(sender, "closed", 5)
			sender.Close()
		}
		f.requireReceived(175)
	})
}

// copyRecords writes the records of source that isCopied selects into target, as a copy of files does.
func (f *fixture) copyRecords(source *recordingStore, target client.Store, isCopied func(key string) bool) {
	source.mutex.Lock()
	defer source.mutex.Unlock()
	for key, value := range source.values {
		if isCopied == nil || isCopied(key) {
			f.requireSuccess(target.Save(key, value))
		}
	}
}

func newRecordingStore() *recordingStore { return &recordingStore{values: map[string][]byte{}} }

// sendFromStore runs one process that pays request, and accepts only ErrDamagedStore as its error.
func (f *fixture) sendFromStore(store client.Store, request client.PaymentRequest) {
	f.t.Helper()
	f.config.Store = store
	sender, err := f.openClient().OpenSender(f.ctx, protocol.DeriveTestAccountKey(0), client.SenderOptions{})
	if err == nil {
		_, err = sender.Send(f.ctx, request)
		sender.Close()
	}
	if !errors.Is(err, client.ErrDamagedStore) {
		f.requireSuccess(err)
	}
}

var version3Fields = regexp.MustCompile(`,"bound_references":"[^"]*"`)

// convertToVersion2 rewrites the sender's segments as version 0.2 wrote them.
func (f *fixture) convertToVersion2(store *recordingStore) {
	for key, value := range maps.Clone(store.values) {
		var envelope struct{ Record map[string]json.RawMessage }
		if strings.HasPrefix(key, senderKey) {
			f.requireSuccess(json.Unmarshal(value, &envelope))
			delete(envelope.Record, "previous")
			envelope.Record["payments"] = version3Fields.ReplaceAll(envelope.Record["payments"], nil)
			record, err := json.Marshal(envelope.Record)
			f.requireSuccess(errors.Join(err, store.Save(key, fmt.Appendf(nil, `{"version":2,"sha256":"%x","record":%s}`, sha256.Sum256(append([]byte(key+"\n"), record...)), record))))
		}
	}
}

func TestLostSegmentsNeverPayAnOrderAgain(t *testing.T) {
	for index := range 6 {
		virtualnet.RunSubtest(t, fmt.Sprintf("order %d version %d", index/2, 2+index%2), func(t *testing.T) {
			f, orders, store, partial := newFixture(t), newBatch(3), newRecordingStore(), &client.MemoryStore{}
			for _, order := range orders {
				f.sendFromStore(store, order)
			}
			if index%2 == 0 {
				f.convertToVersion2(store)
			}
			f.copyRecords(store, partial, func(key string) bool {
				return key != fmt.Sprint(senderKey, "-", index/2*2) && key != fmt.Sprint(senderKey, "-", index/2*2+1)
			})
			other := newRequest("other", 1)
			other.IsNewKey, other.Recipient = true, testchain.GetAddress(2)
			for _, request := range append([]client.PaymentRequest{other}, orders...) {
				f.sendFromStore(partial, request)
			}
			f.requireReceived(3)
		})
	}
}

func TestBackupOverAnotherStoreNeverPaysAnOrderAgain(t *testing.T) {
	for _, count := range []int{4, 2100} { // the larger store has an index record
		virtualnet.RunSubtest(t, fmt.Sprint(count, " orders"), func(t *testing.T) {
			f, orders := newFixture(t), newBatch(count)
			lost, backup, replacement := newRecordingStore(), newRecordingStore(), newRecordingStore()
			f.sendFromStore(lost, orders[0])
			f.copyRecords(lost, backup, nil)
			f.sendFromStore(lost, orders[1])
			f.config.Store = replacement
			sender := f.openSender(client.SenderOptions{InclusionDelay: time.Hour})
			_, err := sender.SendBatch(f.ctx, orders[2:], nil)
			f.requireSuccess(err)
			sender.Close()
			f.copyRecords(backup, replacement, nil)
			f.sendFromStore(replacement, orders[1])
			f.requireReceived(uint64(count))
		})
	}
}

func TestVersion2StoreSearchesTheNoncesThatItPassed(t *testing.T) {
	for _, isPruned := range []bool{false, true} {
		virtualnet.RunSubtest(t, fmt.Sprint("pruned ", isPruned), func(t *testing.T) {
			f, store := newFixture(t), newRecordingStore()
			f.executeTransfer(5, "")
			// Version 0.2 read the transfer without a reference and kept nothing of it.
			record := `{"nonces":{"next":"1","known":true,"recorded":"1"},"payments":{}}`
			f.requireSuccess(store.Save(senderKey+"-0", []byte(`{"record":`+record+`}`)))
			f.convertToVersion2(store)
			if f.config.Store = store; isPruned {
				testapi.SetBehavior(pruneHistory(1<<30), f.Producers...)
			}
			sender := f.openSender(client.SenderOptions{})
			if isPruned {
				testapi.SetBehavior(refuseEverything, f.Producers[0])
				if _, err := sender.Send(f.ctx, newRequest("order", 5)); !errors.Is(err, client.ErrIncompleteHistory) {
					t.Fatalf("the order gave %v while one endpoint was down, expected ErrIncompleteHistory", err)
				}
				testapi.SetBehavior(pruneHistory(1<<30), f.Producers[0])
			}
			_, err := sender.Send(f.ctx, newRequest("order", 5))
			if isPruned {
				f.requireSuccess(err)
			} else if !errors.Is(err, client.ErrSameTerms) {
				t.Fatalf("the order gave %v, expected ErrSameTerms", err)
			}
		})
	}
}

func TestPaddedKeyOfAVersion2StoreIsFoundInAnyForm(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f, store, padded := newFixture(t), newRecordingStore(), "order "
		f.sendFromStore(store, newRequest(padded, 5))
		// Version 0.2 stored the payment under the reference of the padded key.
		publicKey := protocol.DeriveTestAccountKey(0).PublicKey()
		for key, value := range maps.Clone(store.values) {
			edited := strings.ReplaceAll(string(value), protocol.DeriveReference(publicKey, "order").String(), protocol.DeriveReference(publicKey, padded).String())
			f.requireSuccess(store.Save(key, []byte(edited)))
		}
		f.convertToVersion2(store)
		f.sendPayment(f.openSender(client.SenderOptions{}), "order", 5)
		f.requireReceived(5)
	})
}

func TestVersion2StoreKeepsItsPayments(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		store, _, _ := f.storePayments()
		f.convertToVersion2(store)
		f.SetHalted(false)
		testapi.SetBehavior(pruneHistory(1<<30), f.Producers...)
		for range 2 {
			sender := f.openSender(client.SenderOptions{})
			f.sendPayment(sender, "open", 70)
			f.sendPayment(sender, "closed", 5)
			f.sendPayment(sender, "new", 100)
			sender.Close()
		}
		f.requireReceived(175)
	})
}

func TestLostRecordIsReportedOrRecoveredFromTheChain(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		store, _, _ := f.storePayments()
		f.SetHalted(false)
		for _, lostKey := range slices.Sorted(maps.Keys(store.values)) {
			f.config.Store = &client.MemoryStore{}
			for key, value := range store.values {
				if key != lostKey {
					f.requireSuccess(f.config.Store.Save(key, value))
				}
			}
			sender, err := f.openClient().OpenSender(f.ctx, protocol.DeriveTestAccountKey(0), client.SenderOptions{})
			if !errors.Is(err, client.ErrDamagedStore) {
				f.requireSuccess(err)
				f.sendPayment(sender, "closed", 5)
				f.sendPayment(sender, "open", 70)
				sender.Close()
			}
		}
		f.requireReceived(75)
	})
}

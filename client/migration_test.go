package client_test

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

func (f *fixture) saveVersion1Record(key string, record map[string]any) {
	encoded, err := json.Marshal(map[string]any{"version": 1, "record": record})
	f.requireSuccess(errors.Join(err, f.config.Store.Save(key, encoded)))
}

// executeVersion1Payment pays as version 0.1 did from the fixture's store, and stores the payment with state.
func (f *fixture) executeVersion1Payment(key string, amount uint64, state client.State) protocol.Hash {
	transfer, address := f.NewTransfer(0, 1, amount, f.getNonce()), testchain.GetAddress(0)
	f.AddBlock(transfer)
	id := transfer.ComputeID(f.Chain.ID)
	record := map[string]any{"idempotency_key": []byte(key), "chain_id": f.Chain.ID, "transfer": protocol.Encode(&transfer), "state": state}
	sender := map[string]any{"next_nonce": fmt.Sprint(f.getNonce()), "nonce_known": true}
	if state == client.StateFinal {
		receipt, err := f.openClient().GetReceipt(f.ctx, id)
		f.requireSuccess(err)
		record["receipt"] = receipt.Encode()
	}
	if state.IsOpen() {
		sender["open"] = []any{record}
	} else {
		f.saveVersion1Record(fmt.Sprintf("payment-%x", sha256.Sum256(append(address[:], key...))), record)
	}
	f.saveVersion1Record(senderKey, sender)
	return id
}

func TestVersion1StoreTellsItsOwnTransfersFromThoseOfOtherStores(t *testing.T) {
	for _, variant := range []string{"memory", "files", "through version 0.2", "no ListKeys"} {
		virtualnet.RunSubtest(t, variant, func(t *testing.T) {
			f, store := newFixture(t), newRecordingStore()
			switch f.config.Store = store; variant {
			case "files":
				files, err := client.OpenFileStore(t.TempDir())
				f.requireSuccess(err)
				f.config.Store = files
			case "no ListKeys":
				f.config.Store = struct{ client.Store }{store}
			}
			f.executeVersion1Payment("first", 1, client.StateFinal)
			f.executeTransfer(10, "")
			id := f.executeVersion1Payment("january", 100, client.StateFinal)
			f.executeVersion1Payment("unresolved", 1000, client.StateUnresolved)
			if variant == "through version 0.2" {
				f.requireSuccess(store.Save(senderKey+"-0", []byte(`{"record":{"nonces":{"next":"4","known":true,"recorded":"4"},"payments":{}}}`)))
				sender := store.values[senderKey]
				f.convertToVersion2(store)
				f.requireSuccess(store.Save(senderKey, sender))
			} else {
				f.executeVersion1Payment("open", 10000, client.StatePending)
			}
			for range 2 {
				sender := f.openSender(client.SenderOptions{})
				if _, err := sender.Send(f.ctx, newRequest("order of the other store", 10)); !errors.Is(err, client.ErrSameTerms) {
					t.Fatalf("the other store's order gave %v, expected ErrSameTerms", err)
				}
				if payment := f.sendPayment(sender, "january", 100); payment.ID != id {
					t.Fatalf("the own order is transfer %s, expected %s", payment.ID, id)
				}
				f.sendPayment(sender, "terms of the open payment", 10000)
				for _, amount := range []uint64{100, 1000} {
					_, err := sender.Send(f.ctx, newRequest(fmt.Sprint("february ", amount), amount))
					if variant != "no ListKeys" {
						f.requireSuccess(err)
					} else if !errors.Is(err, client.ErrSameTerms) {
						t.Fatalf("the recurring payment gave %v, expected ErrSameTerms", err)
					}
				}
				sender.Close()
			}
		})
	}
}

func TestVersion1StoreThatMadeEveryPaymentNeedsNoHistory(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.executeVersion1Payment("january", 5, client.StateFinal)
		f.executeVersion1Payment("february", 5, client.StateFinal)
		testapi.SetBehavior(testapi.RestrictToPaths(refuseEverything, historyPath), f.Producers...)
		for _, key := range []string{"march", "february", "april"} {
			sender := f.openSender(client.SenderOptions{})
			f.sendPayment(sender, key, 5)
			sender.Close()
		}
		f.requireReceived(20)
	})
}

func TestPaddedKeyOfAVersion1StoreIsFoundInAnyForm(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		ids := map[string]protocol.Hash{"closed": f.executeVersion1Payment("  closed  ", 5, client.StateFinal)}
		ids["open"] = f.executeVersion1Payment("open   ", 5, client.StatePending)
		for range 2 {
			sender := f.openSender(client.SenderOptions{})
			for key, id := range ids {
				if payment := f.sendPayment(sender, key, 5); payment.ID != id {
					t.Fatalf("%q is transfer %s, expected %s", key, payment.ID, id)
				}
			}
			sender.Close()
		}
	})
}

func TestLaggingHistoryDoesNotCountAsPruned(t *testing.T) {
	for _, isTruncated := range []bool{false, true} {
		virtualnet.RunSubtest(t, fmt.Sprint("lagging node with a short history ", isTruncated), func(t *testing.T) {
			f := newFixture(t)
			outdatedAnswer := f.recordAccountAnswer()
			f.executeTransfer(5, "")
			f.executeVersion1Payment("own", 7, client.StateFinal)
			behavior := testapi.RestrictToPaths(testapi.EditResponse(func(list *api.TransactionList) {
				list.Results, list.Certificates, list.FirstNumber = nil, nil, 1
			}), historyPath)
			testapi.SetBehavior(behavior, f.Producers...)
			if isTruncated {
				testapi.SetBehavior(pruneHistory(1<<30), f.Producers...)
				testapi.SetBehavior(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
					if request.URL.Path == accountPath {
						outdatedAnswer(writer, request, honest)
					} else {
						pruneHistory(1<<30)(writer, request, honest)
					}
				}, f.Producers[0])
			}
			lightClient := f.openClient()
			_, err := lightClient.RefreshLatestCertificate(f.ctx) // the sender then rejects the outdated account
			f.requireSuccess(err)
			sender := f.openSender(client.SenderOptions{})
			if _, err := sender.Send(f.ctx, newRequest("order", 5)); !errors.Is(err, client.ErrIncompleteHistory) {
				t.Fatalf("the order gave %v, expected ErrIncompleteHistory", err)
			}
			testapi.SetBehavior(nil, f.Producers...)
			if _, err := sender.Send(f.ctx, newRequest("order", 5)); !errors.Is(err, client.ErrSameTerms) {
				t.Fatalf("the order gave %v after the lag, expected ErrSameTerms", err)
			}
		})
	}
}

func TestHostOfAnUnknownRoleDoesNotBlockTheSearchOfAPrunedNonce(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f, transport := newFixture(t), &offlineTransport{}
		f.executeTransfer(5, "")
		f.executeVersion1Payment("own", 7, client.StateFinal)
		testapi.SetBehavior(pruneHistory(1<<30), f.Producers...)
		f.config.HTTPClient = &http.Client{Transport: transport}
		sender := f.openSender(client.SenderOptions{})
		transport.isOnline.Store(true)
		f.sendPayment(sender, "order", 100)
	})
}

func TestNonceIsNotPrunedWhileTheLastOfManyEndpointsHasIt(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.executeTransfer(5, "")
		f.executeVersion1Payment("own", 7, client.StateFinal)
		testapi.SetBehavior(pruneHistory(1<<30), f.Producers[0])
		testapi.SetBehavior(testapi.RestrictToPaths(refuseEverything, "/v1/status"), f.Producers[1]) // without a role it is the last
		f.config.Endpoints = append(slices.Repeat(f.ListURLs()[:1], 64), f.ListURLs()[1])
		if _, err := f.openSender(client.SenderOptions{}).Send(f.ctx, newRequest("order", 5)); !errors.Is(err, client.ErrSameTerms) {
			t.Fatalf("the order gave %v, expected ErrSameTerms", err)
		}
	})
}

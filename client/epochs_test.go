package client_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/serving/httpserver"
	"github.com/sitarapay/bucketchain/internal/serving/service/servicetest"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

// epochFixture serves a chain of version 3 that grows only on request.
type epochFixture struct {
	*testchain.History
	t         *testing.T
	node      *servicetest.Node
	handler   http.Handler
	directory string
}

func newEpochFixture(t *testing.T) *epochFixture {
	options := testchain.NewOptions()
	options.EpochDuration, options.CheckerCount, options.MinFee = 20*time.Second, 12, 1000
	f := &epochFixture{History: testchain.NewHistory(options), t: t, directory: t.TempDir()}
	f.node = servicetest.NewNode(f.First, api.RoleProducer, records.NewArchiveRetention())
	f.node.Records.Epochs.NoteFirstProof(f.GetHead().Certificate)
	var err error
	f.handler, err = httpserver.New(httpserver.Options{
		Chain: f.node.Records.Epochs.Chain, Genesis: f.Genesis.Light(), Node: servicetest.Producer{Node: f.node}, Records: f.node.Records, Settings: httpserver.NewDefaultSettings(),
	})
	f.requireSuccess(err)
	return f
}

func (f *epochFixture) requireSuccess(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

// addPayment finalizes a transfer after epochCount further epochs, and returns its encoded receipt.
func (f *epochFixture) addPayment(epochCount int, nonce uint64) []byte {
	for range epochCount {
		f.SkipToNextEpoch()
		f.requireSuccess(f.node.Records.Epochs.Append(f.Proofs[len(f.Proofs)-1], f.States[len(f.States)-1]))
	}
	block := f.AddBlock(f.NewTransfer(0, 1, 5, nonce))
	f.node.Finalize(block)
	return protocol.Encode(block.BuildReceipt(0))
}

// serve returns the URL of a node that applies behavior, which may be nil, to the routes of epochs.
func (f *epochFixture) serve(behavior testapi.Behavior) string {
	server := virtualnet.StartServer(f.t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if behavior != nil && strings.HasPrefix(request.URL.Path, "/v1/epochs") {
			behavior(writer, request, f.handler)
		} else {
			f.handler.ServeHTTP(writer, request)
		}
	}))
	return server.URL
}

func (f *epochFixture) newConfig(endpoints ...string) client.Config {
	store, err := client.OpenFileStore(f.directory)
	f.requireSuccess(err)
	return client.Config{GenesisHash: f.Chain.ID, Genesis: f.Genesis.Light(), Endpoints: endpoints, Store: store}
}

func (f *epochFixture) openClient(endpoints ...string) *client.Client {
	f.t.Helper()
	opened, err := client.Open(f.t.Context(), f.newConfig(endpoints...))
	f.requireSuccess(err)
	return opened
}

func (f *epochFixture) readLatestReceipt(reader *client.Client) error {
	_, err := reader.GetReceipt(f.t.Context(), f.GetHead().Transfers[0].ComputeID(f.Chain.ID))
	return err
}

func TestClientCatchesUpOnMissedEpochsAndKeepsThem(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newEpochFixture(t)
		url, oldReceipt := f.serve(nil), f.addPayment(0, 0)
		earlier := f.openClient(url)
		f.requireSuccess(f.readLatestReceipt(earlier))
		middleReceipt, newReceipt := f.addPayment(30, 1), f.addPayment(40, 2)
		if _, err := f.openClient().VerifyReceipt(newReceipt); !errors.Is(err, protocol.ErrUnknownEpoch) {
			t.Fatalf("a client without endpoints or that epoch gives %v, expected ErrUnknownEpoch", err)
		}
		offline := f.openClient()
		f.requireSuccess(f.readLatestReceipt(f.openClient(url)))
		for _, verifier := range []*client.Client{offline, earlier, f.openClient()} {
			for _, receipt := range [][]byte{newReceipt, middleReceipt, oldReceipt} {
				_, err := verifier.VerifyReceipt(receipt)
				f.requireSuccess(err)
			}
		}

		// A merchant that only verifies receipts follows the epochs too, and a lost one is fetched again.
		_, err := earlier.VerifyReceipt(f.addPayment(1, 3))
		f.requireSuccess(err)
		f.requireSuccess(os.WriteFile(filepath.Join(f.directory, "epoch-"+f.Chain.ID.String()+"-9"), []byte("damaged"), 0o600))
		if index := f.openClient(url).Chain().GetLatestEpoch().Index; index != 72 {
			t.Errorf("the client has epoch %d after the damage, expected 72", index)
		}
	})
}

func TestClientTakesNoEpochOrBondFromALyingEndpoint(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newEpochFixture(t)
		f.addPayment(0, 0)
		f.addPayment(3, 1)
		forgeRecord := testapi.EditResponse(func(page *api.EpochPage) {
			var proof protocol.EpochProof
			last := &page.Epochs[len(page.Epochs)-1]
			_ = protocol.Decode(last.Proof, &proof)
			proof.Record.TableHash[0]++
			proof.Certificate.Header.NextEpochHash = proof.Record.Hash()
			last.Proof = protocol.Encode(&proof)
		})
		deceived := f.openClient(f.serve(forgeRecord))
		if err := f.readLatestReceipt(deceived); !client.IsWrongAnswer(err) || deceived.Chain().GetLatestEpoch().Index != 3 {
			t.Fatalf("the client has epoch %d and the error %v, expected epoch 3 and a wrong answer", deceived.Chain().GetLatestEpoch().Index, err)
		}
		reader := f.openClient(f.serve(testapi.Hang), f.serve(forgeRecord), f.serve(nil))
		f.requireSuccess(f.readLatestReceipt(reader))

		forgeBalance := func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
			var state protocol.EpochState
			_ = protocol.Decode(protocol.Encode(f.States[4]), &state)
			state.Table.Bonds[0].Balance++
			_, _ = writer.Write(protocol.Encode(&state))
		}
		if _, err := f.openClient(f.serve(forgeBalance)).GetBonds(t.Context(), f.GetHead().Certificate); !client.IsWrongAnswer(err) {
			t.Errorf("a forged bond table gives %v, expected a wrong answer", err)
		}
		bonds, err := f.openClient(f.serve(nil)).GetBonds(t.Context(), f.GetHead().Certificate)
		if f.requireSuccess(err); bonds.Table.Hash() != f.States[4].Record.TableHash || bonds.Table.Bonds[0].Balance == 0 {
			t.Errorf("bond 0 has the balance %d, expected its reward in the table of epoch 4", bonds.Table.Bonds[0].Balance)
		}
	})
}

func TestStoreThatMissedEpochsMovesToASuccessorWithPredecessorEpochs(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newEpochFixture(t)
		f.addPayment(0, 0)
		f.requireSuccess(f.readLatestReceipt(f.openClient(f.serve(nil))))
		receipt, successor := f.addPayment(2, 1), testchain.NewSuccessor(testchain.NewOptions(), f.GetHead())
		store, err := client.OpenFileStore(f.directory)
		f.requireSuccess(err)
		openSuccessor := func(proofs ...[]byte) (*client.Client, error) {
			return client.Open(t.Context(), client.Config{
				GenesisHash: successor.Chain.ID, Genesis: successor.Genesis.Light(), Store: store, EpochProofs: map[protocol.Hash][][]byte{f.Chain.ID: proofs},
			})
		}
		if _, err := openSuccessor(); !errors.Is(err, protocol.ErrUnknownEpoch) {
			t.Fatalf("Open without the proofs gives %v, expected ErrUnknownEpoch", err)
		}
		forged := *f.Proofs[3]
		forged.Certificate.Signature = f.Proofs[2].Certificate.Signature
		if _, err := openSuccessor(protocol.Encode(f.Proofs[2]), protocol.Encode(&forged)); !errors.Is(err, protocol.ErrInvalid) || !strings.Contains(err.Error(), "EpochProofs") {
			t.Fatalf("Open with a forged proof gives %v, expected ErrInvalid for EpochProofs", err)
		}
		_, err = openSuccessor(protocol.Encode(f.Proofs[1]), protocol.Encode(f.Proofs[2]), protocol.Encode(f.Proofs[3]))
		f.requireSuccess(err)
		reopened, err := openSuccessor()
		f.requireSuccess(err)
		_, err = reopened.VerifyReceipt(receipt)
		f.requireSuccess(err)
	})
}

// slowEpochStore calls onSave before it saves an epoch.
type slowEpochStore struct {
	client.MemoryStore
	onSave func()
}

func (s *slowEpochStore) Save(key string, value []byte) error {
	if strings.HasPrefix(key, "epoch-") {
		s.onSave()
	}
	return s.MemoryStore.Save(key, value)
}

// No virtual time passes while the second read waits for the mutex of the verification.
func TestReadDuringTheVerificationOfEpochsDownloadsNone(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newEpochFixture(t)
		f.addPayment(0, 0)
		f.addPayment(30, 1)
		var readCount, epochCount atomic.Int32
		isReadServed, secondError, node := make(chan struct{}), make(chan error, 1), f.handler
		f.handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if node.ServeHTTP(writer, request); strings.HasPrefix(request.URL.Path, "/v1/transactions") && readCount.Add(1) == 2 {
				close(isReadServed)
			}
		})
		countEpochs := testapi.EditResponse(func(page *api.EpochPage) { epochCount.Add(int32(len(page.Epochs))) })
		store := &slowEpochStore{}
		reader, err := client.Open(t.Context(), client.Config{GenesisHash: f.Chain.ID, Genesis: f.Genesis.Light(), Endpoints: []string{f.serve(countEpochs), f.serve(countEpochs)}, Store: store})
		f.requireSuccess(err)
		store.onSave = sync.OnceFunc(func() {
			go func() {
				_, err := reader.Fork(nil).GetReceipt(t.Context(), f.GetHead().Transfers[0].ComputeID(f.Chain.ID))
				secondError <- err
			}()
			<-isReadServed
		})
		f.requireSuccess(errors.Join(f.readLatestReceipt(reader), <-secondError))
		if count := epochCount.Load(); count != 31 {
			t.Errorf("the endpoints served %d epochs, expected each of 31 once", count)
		}
	})
}

package client_test

import (
	"errors"
	"net/http"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestGenesisIsPinnedAndCached(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		forged := f.Genesis.Light()
		forged.Spec.MinFee++
		serveForged := testapi.RestrictToPaths(func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
			_, _ = writer.Write(protocol.Encode(forged))
		}, "/v1/genesis")
		testapi.SetBehavior(serveForged, append(f.Producers, f.Hosts...)...)
		if _, err := client.Open(f.ctx, f.config); !errors.Is(err, protocol.ErrInvalid) {
			t.Fatalf("the forged genesis gave %v", err)
		}
		testapi.SetBehavior(nil, f.Hosts[2])
		f.openClient()
		f.config.Endpoints = nil
		if chain := f.openClient().Chain(); chain.ID != f.Chain.ID {
			t.Fatalf("the cached chain is %s", chain.ID)
		}
	})
}

func TestMerchantAcceptsOnlyTheExpectedExecutedPayment(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		block := f.AddBlock(f.NewTransfer(0, 1, 5, 0), f.NewTransfer(2, 1, 5, 7), f.NewTransfer(3, 1, 2*protocol.TestAccountBalance, 0))
		f.config.Endpoints, f.config.Genesis = nil, f.Genesis.Light()
		merchant, recipient := f.openClient(), testchain.GetAddress(1)
		for name, shown := range map[string]struct {
			index    int
			expected client.Expectation
		}{
			"other amount":    {0, client.Expectation{Recipient: recipient, Amount: 6}},
			"other recipient": {0, client.Expectation{Recipient: testchain.GetAddress(2), Amount: 5}},
			"other memo":      {0, client.Expectation{Recipient: recipient, Amount: 5, Memo: new("order 7")}},
			"skipped":         {1, client.Expectation{Recipient: recipient, Amount: 5}},
			"failed":          {2, client.Expectation{Recipient: recipient, Amount: 2 * protocol.TestAccountBalance}},
		} {
			if _, err := merchant.VerifyPayment(protocol.Encode(block.BuildReceipt(shown.index)), shown.expected); !errors.Is(err, client.ErrUnexpectedPayment) {
				t.Errorf("%s: error is %v", name, err)
			}
		}
		encoded := protocol.Encode(block.BuildReceipt(0))
		_, err := merchant.VerifyPayment(encoded, client.Expectation{Recipient: recipient, Amount: 5, AllowAnyOrder: true})
		f.requireSuccess(err)
		for index := range encoded {
			encoded[index] ^= 1
			if _, err := merchant.VerifyReceipt(encoded); !client.IsWrongAnswer(err) {
				t.Errorf("flipping byte %d gave %v", index, err)
			}
			encoded[index] ^= 1
		}
	})
}

func TestConflictRaisesAnAlarmThatSurvivesARestart(t *testing.T) {
	for name, depth := range map[string]int{"same number": 1, "child of another parent": 2} {
		virtualnet.RunSubtest(t, name, func(t *testing.T) {
			f := newFixture(t)
			f.SetHalted(true)
			fork := f.GetLatestBlock()
			f.AddBlock()
			for nonce := range uint64(depth) {
				fork = f.BuildBlock(fork, f.NewTransfer(2, 3, 1, nonce))
			}
			alarmCount := 0
			f.config.OnConflict = func(*client.ConflictError) { alarmCount++ }
			lightClient := f.openClient()
			sender, err := lightClient.OpenSender(f.ctx, protocol.DeriveTestAccountKey(0), client.SenderOptions{})
			f.requireSuccess(err)
			_, err = sender.Start(f.ctx, newRequest("order", 5))
			f.requireSuccess(err)

			_, receiptError := lightClient.VerifyReceipt(protocol.Encode(fork.BuildReceipt(0)))
			_, waitError := sender.Wait(f.ctx, "order")
			_, readError := lightClient.GetAccount(f.ctx, sender.Address())
			_, paymentError := sender.GetPayment("order")
			sender.Close()
			_, senderError := lightClient.OpenSender(f.ctx, protocol.DeriveTestAccountKey(0), client.SenderOptions{})
			if alarmCount != 1 {
				t.Errorf("OnConflict was called %d times", alarmCount)
			}
			_, openError := client.Open(f.ctx, f.config)
			for index, err := range []error{receiptError, waitError, readError, paymentError, senderError, openError} {
				if _, isConflict := errors.AsType[*client.ConflictError](err); !isConflict {
					t.Errorf("call %d gave %v", index, err)
				}
			}
		})
	}
}

func TestDamagedRecordIsAnErrorAndNotAnEmptyWallet(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		key := protocol.DeriveTestAccountKey(0)
		for _, content := range []string{"", "{", `{"version":2,"record":{}}`, `{"version":1,"record":{"open":[null]}}`, `{"version":1,"record":{"open":[{}]}}`} {
			f.requireSuccess(f.config.Store.Save("sender-"+key.PublicKey().Address().Hex(), []byte(content)))
			if _, err := f.openClient().OpenSender(f.ctx, key, client.SenderOptions{}); err == nil {
				t.Fatalf("the record %q was accepted", content)
			}
		}
	})
}

func TestEventStreamAndFraudProofsAreRead(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		endpoint := client.NewEndpoint(f.Hosts[0].URL, nil)
		invalid := f.BuildEditedBlock(f.GenesisBlock, testchain.Edits{PayloadBytes: func(int, []byte) []byte { return []byte("junk") }})
		_, err := endpoint.SubmitFraudProof(f.ctx, protocol.Encode(invalid.BuildFraudProof(0)))
		f.requireSuccess(err)
		errFound := errors.New("found")
		err = endpoint.StreamEvents(f.ctx, "0", func(event client.Event) error {
			if event.Name == api.EventFraudProof && event.ID != "" {
				return errFound
			}
			return nil
		})
		if !errors.Is(err, errFound) {
			t.Fatal(err)
		}
		var kinds []protocol.FraudKind
		f.requireSuccess(client.ReadFraudProofs(f.ctx, f.Chain, endpoint, func(proof api.FraudProof) { kinds = append(kinds, proof.Kind) }))
		if len(kinds) != 1 || kinds[0] != protocol.FraudUnparsable {
			t.Fatalf("kinds are %v", kinds)
		}
		if _, err := client.VerifyFraudProof(f.Chain, protocol.Encode(f.BuildBlock(f.GenesisBlock).BuildFraudProof(0))); !errors.Is(err, protocol.ErrInvalid) {
			t.Fatalf("the false accusation gave %v", err)
		}
	})
}

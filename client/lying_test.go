package client_test

import (
	"bytes"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

func setAccountProof(answer *api.Account, block *testchain.Block, address protocol.Address) {
	answer.Certificate, answer.Proof = protocol.Encode(block.Certificate), protocol.Encode(block.ProveAccount(address))
}

func TestFalseBalancesAreRejectedAndAnHonestProducerIsFound(t *testing.T) {
	address := testchain.GetAddress(1)
	mint := testchain.Edits{Accounts: func(_ int, accounts testchain.Accounts) {
		account := accounts[address.TrieKey()]
		account.Balance++
		accounts[address.TrieKey()] = account
	}}
	for name, forge := range map[string]func(*fixture, *api.Account){
		"another account": func(f *fixture, answer *api.Account) {
			setAccountProof(answer, f.GetLatestBlock(), testchain.GetAddress(2))
		},
		"another state": func(f *fixture, answer *api.Account) {
			answer.Proof = protocol.Encode(f.BuildEditedBlock(f.GetLatestBlock(), mint).ProveAccount(address))
		},
		"sealed but not certified": func(f *fixture, answer *api.Account) {
			block := f.BuildEditedBlock(f.GetLatestBlock(), mint)
			block.Certificate = f.Certify(block.Sealed, nil, f.ListCheckers()[:f.Chain.GetGenesisEpoch().PoolQuorum()-1])
			setAccountProof(answer, block, address)
		},
		"another chain": func(_ *fixture, answer *api.Account) {
			options := testapi.NewOptions()
			options.Name = "other"
			other := testchain.New(options)
			setAccountProof(answer, other.BuildBlock(other.GenesisBlock), address)
		},
		"oversized": func(_ *fixture, answer *api.Account) { answer.Proof = bytes.Repeat([]byte{1}, 1<<20) },
	} {
		virtualnet.RunSubtest(t, name, func(t *testing.T) {
			f := newFixture(t)
			f.config.Endpoints = f.ListURLs()[:len(f.Producers)]
			lightClient := f.openClient()
			testapi.SetBehavior(testapi.EditResponse(func(answer *api.Account) { forge(f, answer) }), f.Producers...)
			if account, err := lightClient.GetAccount(f.ctx, address); account != nil || !client.IsWrongAnswer(err) {
				t.Fatalf("the lying producers gave %v, %v", account, err)
			}
			// Only the proof counts, whatever the other fields claim.
			testapi.SetBehavior(testapi.EditResponse(func(answer *api.Account) { answer.Balance = 1 }), f.Producers[1])
			if account, err := lightClient.GetAccount(f.ctx, address); err != nil || account.Balance != protocol.TestAccountBalance {
				t.Fatalf("the honest proof gave %v, %v", account, err)
			}
		})
	}
}

// A producer could choose the bucket after which the balance was highest.
func TestBalanceInTheMiddleOfABlockIsNotTheBalanceOfThatBlock(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.SetHalted(true)
		address, parent, credit := testchain.GetAddress(1), f.GetLatestBlock(), f.NewTransfer(0, 1, 500, 0)
		block := f.AddBlock(credit, f.NewTransfer(1, 0, 500, 0))
		creditProof, proof := &block.BuildReceipt(0).Proof, f.BuildBlock(parent, credit).ProveAccount(address)
		proof.IsAfterBucket, proof.Bucket, proof.Descriptor = true, creditProof.Bucket, creditProof.Descriptor
		_, err := f.Chain.VerifyAccountProof(&block.Header, proof)
		f.requireSuccess(err)
		testapi.SetBehavior(testapi.RestrictToPaths(testapi.EditResponse(func(answer *api.Account) { answer.Proof = protocol.Encode(proof) }), "/v1/accounts"), f.Producers...)
		if account, _ := f.openClient().GetAccount(f.ctx, address); account != nil {
			t.Fatalf("the balance at number %d is %d, expected %d", account.Certificate.Header.Number, account.Balance, protocol.TestAccountBalance)
		}
	})
}

func TestClientNeverGoesBackToAnOlderBlockAfterARestart(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		address, older := testchain.GetAddress(1), f.GetLatestBlock()
		f.AddBlock(f.NewTransfer(1, 2, 5, 0))
		_, err := f.openClient().GetAccount(f.ctx, address)
		f.requireSuccess(err)
		testapi.SetBehavior(testapi.RestrictToPaths(testapi.EditResponse(func(answer *api.Account) { setAccountProof(answer, older, address) }), "/v1/accounts"), f.Producers...)
		if account, err := f.openClient().GetAccount(f.ctx, address); account != nil || !errors.Is(err, client.ErrOlderBlock) {
			t.Fatalf("the older proof gave %v, %v", account, err)
		}
	})
}

func TestBalanceIsReadAgainWhileEveryEndpointIsNotReady(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		phone := f.openClient()
		for _, producer := range f.Producers {
			var requestCount atomic.Int64
			testapi.SetBehavior(testapi.RestrictToPaths(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
				if requestCount.Add(1) <= 2 {
					testapi.Refuse(api.CodeNotReady)(writer, request, next)
				} else {
					next.ServeHTTP(writer, request)
				}
			}, "/v1/accounts"), producer)
		}
		_, err := phone.GetAccount(f.ctx, testchain.GetAddress(1))
		f.requireSuccess(err)
	})
}

func TestFalseSubmissionResultsAreRejected(t *testing.T) {
	network := testchain.New(testapi.NewOptions())
	block := network.BuildBlock(network.GenesisBlock, network.NewTransfer(0, 1, 2*protocol.TestAccountBalance, 0), network.NewTransfer(2, 1, 5, 0))
	ids := protocol.ComputeTransferIDs(network.Chain.ID, block.Transfers)
	executed := block.BuildReceipt(0).Proof
	executed.Result = protocol.ResultExecuted
	for name, forge := range map[string]func(*api.TransactionList){
		"honest":         func(*api.TransactionList) {},
		"status":         func(list *api.TransactionList) { list.Results[0].Status = api.StatusExecuted },
		"no proof":       func(list *api.TransactionList) { list.Results[0].Proof = nil },
		"no certificate": func(list *api.TransactionList) { list.Certificates = nil },
		"no result":      func(list *api.TransactionList) { list.Results = nil },
		"result in the proof": func(list *api.TransactionList) {
			list.Results[0].Status, list.Results[0].Proof = api.StatusExecuted, protocol.Encode(&executed)
		},
		"another transfer's proof": func(list *api.TransactionList) {
			list.Results[0].Status, list.Results[0].Proof = api.StatusExecuted, protocol.Encode(&block.BuildReceipt(1).Proof)
		},
		"another transfer's result": func(list *api.TransactionList) {
			list.Results[0] = api.TransactionResult{ID: ids[1], Status: api.StatusExecuted, Number: 1, Proof: protocol.Encode(&block.BuildReceipt(1).Proof)}
		},
	} {
		list := &api.TransactionList{
			Results:      []api.TransactionResult{{ID: ids[0], Status: api.StatusFailed, Number: 1, Proof: protocol.Encode(&block.BuildReceipt(0).Proof)}},
			Certificates: []api.Certificate{api.NewCertificate(block.Certificate)},
		}
		forge(list)
		if _, err := client.NewVerifier(network.Chain, nil).VerifySubmission(ids[:1], list); client.IsWrongAnswer(err) != (name != "honest") {
			t.Errorf("%s: error is %v", name, err)
		}
	}
}

func TestPaymentHistoryIsPagedAndFalsePagesAreRejected(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		block := f.AddBlock(f.NewTransfer(0, 1, 1, 0), f.NewTransfer(1, 2, 2, 0), f.NewTransfer(3, 4, 9, 0), f.NewTransfer(2, 1, 3, 0))
		lightClient, address := f.openClient(), testchain.GetAddress(1)
		first, err := lightClient.ListPayments(f.ctx, address, "", 2)
		f.requireSuccess(err)
		second, err := lightClient.ListPayments(f.ctx, address, first.NextCursor, 2)
		f.requireSuccess(err)
		var amounts []byte
		for _, receipt := range append(first.Receipts, second.Receipts...) {
			amounts = append(amounts, byte(receipt.Proof.Transfer.Amount))
		}
		if !bytes.Equal(amounts, []byte{3, 2, 1}) || second.NextCursor != "" {
			t.Fatalf("amounts are %v, last cursor is %q", amounts, second.NextCursor)
		}
		for name, forge := range map[string]func(*api.TransactionList){
			"repeated": func(list *api.TransactionList) { list.Results[1] = list.Results[0] },
			"unproved": func(list *api.TransactionList) { list.Results[1].Status = api.StatusPending },
			"another account": func(list *api.TransactionList) {
				list.Results[1].ID, list.Results[1].Proof = block.Transfers[2].ComputeID(f.Chain.ID), protocol.Encode(&block.BuildReceipt(2).Proof)
			},
		} {
			testapi.SetBehavior(testapi.EditResponse(forge), f.Producers...)
			if _, err := lightClient.ListPayments(f.ctx, address, "", 2); !client.IsWrongAnswer(err) {
				t.Errorf("%s: error is %v", name, err)
			}
		}
	})
}

func TestRedirectIsNotFollowed(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		testapi.SetBehavior(func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
			http.Redirect(writer, request, f.Producers[1].URL+request.URL.Path, http.StatusFound)
		}, f.Producers[0])
		_, err := client.NewEndpoint(f.Producers[0].URL, nil).GetStatus(f.ctx)
		if failure, ok := errors.AsType[*client.ResponseError](err); !ok || failure.StatusCode != http.StatusFound {
			t.Fatalf("error is %v", err)
		}
	})
}

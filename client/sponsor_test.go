package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

const (
	sponsorIndex = 2
	sponsoredFee = 3
	// userIndex has no funds at the genesis.
	userIndex = 5000
)

func newSponsorFixture(t *testing.T) *fixture {
	options := testapi.NewOptions()
	options.EpochDuration, options.MinFee = time.Hour, sponsoredFee
	f := startFixture(t, testchain.New(options), &client.MemoryStore{})
	f.AddBlock()
	return f
}

func (f *fixture) getTestAccount(index uint64) trie.Account {
	return f.GetLatestBlock().Accounts[testchain.GetAddress(index).TrieKey()]
}

func (f *fixture) requireSponsoredFees(count uint64) {
	f.t.Helper()
	if paid := protocol.TestAccountBalance - f.getTestAccount(sponsorIndex).Balance; paid != count*sponsoredFee {
		f.t.Fatalf("the sponsor paid %d, expected %d fees", paid, count)
	}
}

// editedSponsor passes each result of the test sponsor through edit.
type editedSponsor struct {
	client.Sponsor
	edit func(context.Context, []client.SponsorshipRequest, []protocol.Ed25519Signature) ([]protocol.Ed25519Signature, error)
}

func (e editedSponsor) SignSponsorships(ctx context.Context, requests []client.SponsorshipRequest) ([]protocol.Ed25519Signature, error) {
	signatures, _ := e.Sponsor.SignSponsorships(ctx, requests)
	return e.edit(ctx, requests, signatures)
}

func (f *fixture) newSponsor() client.Sponsor {
	return f.openClient().NewKeySponsor(protocol.DeriveTestAccountKey(sponsorIndex))
}

// newGatedSponsor fails with the error of check, which precedes each answer.
func (f *fixture) newGatedSponsor(check func(context.Context, []client.SponsorshipRequest) error) client.Sponsor {
	return editedSponsor{f.newSponsor(), func(ctx context.Context, requests []client.SponsorshipRequest, signatures []protocol.Ed25519Signature) ([]protocol.Ed25519Signature, error) {
		return signatures, check(ctx, requests)
	}}
}

func newRequests(count int, amount uint64) (requests []client.PaymentRequest) {
	for index := range count {
		requests = append(requests, newRequest(fmt.Sprint("row-", index), amount))
	}
	return requests
}

func TestSponsoredUserSpendsItsWholeBalance(t *testing.T) {
	for name, testCase := range map[string]struct {
		count, feeCount uint64
		isOnlyDevice    bool
	}{"single": {1, 1, false}, "reservation": {10, 11, false}, "confirmation": {10, 11, true}} {
		virtualnet.RunSubtest(t, name, func(t *testing.T) {
			f := newSponsorFixture(t)
			f.AddBlock(f.NewTransfer(0, userIndex, 1000, 0))
			sender, err := f.openClient().OpenSender(f.ctx, protocol.DeriveTestAccountKey(userIndex), client.SenderOptions{Sponsor: f.newSponsor(), IsOnlyDevice: testCase.isOnlyDevice})
			f.requireSuccess(err)
			defer sender.Close()
			if _, err := sender.Send(f.ctx, newRequest("too much", 1001)); !errors.Is(err, client.ErrInsufficientFunds) {
				t.Fatalf("error is %v, expected ErrInsufficientFunds", err)
			}
			requests := newRequests(int(testCase.count), 1000/testCase.count)
			if testCase.count == 1 {
				_, err = sender.Send(f.ctx, requests[0])
				f.requireSuccess(err)
			}
			_, err = sender.SendBatch(f.ctx, requests, nil)
			f.requireSuccess(err)
			f.requireReceived(1000)
			f.requireSponsoredFees(testCase.feeCount)
		})
	}
}

func TestFailedSponsorLeavesNoPaymentAndHoldsNoExecutableTransfer(t *testing.T) {
	type signatures = []protocol.Ed25519Signature
	for name, testCase := range map[string]struct {
		answer   signatures
		err      error
		expected error
	}{
		"refusal":       {nil, client.ErrSponsorRefused, client.ErrSponsorRefused},
		"bad signature": {signatures{{1}}, nil, client.ErrBadSignature},
		"no signature":  {nil, nil, client.ErrBadSignature},
		"no answer":     {nil, nil, context.Canceled},
	} {
		virtualnet.RunSubtest(t, name, func(t *testing.T) {
			f := newSponsorFixture(t)
			ctx, cancel := context.WithCancel(f.ctx)
			defer cancel()
			held := make(chan protocol.Transfer, 2)
			sender := f.openSender(client.SenderOptions{Sponsor: editedSponsor{f.newSponsor(), func(ctx context.Context, requests []client.SponsorshipRequest, valid signatures) (signatures, error) {
				transfer := requests[0].Transfer
				transfer.SetSponsorSignature(valid[0])
				held <- transfer
				transfer.Signature = requests[0].Signature
				if held <- transfer; name == "no answer" {
					cancel()
					<-ctx.Done()
				}
				return testCase.answer, testCase.err
			}}})
			if payment, err := sender.Send(ctx, newRequest("order", 7)); !errors.Is(err, testCase.expected) || payment.State != "" {
				t.Fatalf("the payment is %q with error %v, expected none and %v", payment.State, err, testCase.expected)
			}
			if _, errs := f.Chain.GetLatestEpoch().VerifyTransfers([]protocol.Transfer{<-held, <-held}); slices.Contains(errs, nil) {
				t.Fatal("the sponsor holds a valid transfer")
			}
			if _, err := sender.GetPayment("order"); !errors.Is(err, client.ErrUnknownPayment) || f.hasUpdate(func(client.Payment) bool { return true }) {
				t.Fatalf("error is %v, expected ErrUnknownPayment and no update", err)
			}
			sender.Close()
			payment, err := f.openSender(client.SenderOptions{}).Send(f.ctx, newRequest("order", 7))
			if err != nil || payment.Transfer.Nonce != 0 {
				t.Fatalf("the unsponsored payment has nonce %d and error %v, expected 0 and none", payment.Transfer.Nonce, err)
			}
			f.requireReceived(7)
			f.requireSponsoredFees(0)
		})
	}
}

func TestRefusedBatchContinuesWhenItIsRepeated(t *testing.T) {
	for name, grantedCount := range map[string]int32{"reservation": 0, "payments": 1} {
		virtualnet.RunSubtest(t, name, func(t *testing.T) {
			f := newSponsorFixture(t)
			var callCount atomic.Int32
			sender := f.openSender(client.SenderOptions{Sponsor: f.newGatedSponsor(func(context.Context, []client.SponsorshipRequest) error {
				if callCount.Add(1) == grantedCount+1 {
					return client.ErrSponsorRefused
				}
				return nil
			})})
			requests := newRequests(20, 5)
			if _, err := sender.SendBatch(f.ctx, requests, nil); !errors.Is(err, client.ErrSponsorRefused) {
				t.Fatalf("error is %v, expected ErrSponsorRefused", err)
			}
			f.requireReceived(0)
			_, err := sender.SendBatch(f.ctx, requests, nil)
			f.requireSuccess(err)
			f.requireReceived(100)
			f.requireSponsoredFees(21)
		})
	}
}

// The first payment is stored while the second holds nonce 2 without a signature. Another device then uses that nonce.
func TestCrashBeforeASignatureHidesNoPaymentOfAnotherDevice(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newSponsorFixture(t)
		isWaiting := make(chan struct{})
		key := protocol.DeriveTestAccountKey(0)
		sender, err := f.openClient().OpenSenderWithSigner(f.ctx, testSigner{key.PublicKey(), func(ctx context.Context, request client.SigningRequest) (protocol.Ed25519Signature, error) {
			if request.Transfer.Nonce == 2 {
				close(isWaiting)
				<-ctx.Done()
			}
			return key.Sign(request.Message), ctx.Err()
		}}, client.SenderOptions{IsOnlyDevice: true})
		f.requireSuccess(err)
		requests := newRequests(3, 1)
		requests[0].IsNewKey = true
		isClosed := make(chan struct{})
		go func() {
			_, _ = sender.SendBatch(f.ctx, requests, nil)
			close(isClosed)
		}()
		<-isWaiting
		_, err = sender.Wait(f.ctx, "row-1")
		f.requireSuccess(err)
		sender.Close()
		<-isClosed
		for _, store := range []client.Store{&client.MemoryStore{}, f.config.Store} {
			f.config.Store = store
			_, err = f.openSender(client.SenderOptions{}).Send(f.ctx, newRequest("other order", 100))
			f.requireSuccess(err)
		}
		f.requireReceived(102)
	})
}

func TestSponsoredPaymentResumesWithoutItsSponsor(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newSponsorFixture(t)
		servers := slices.Concat(f.Producers, f.Hosts)
		testapi.SetBehavior(refuseSubmissions, servers...)
		sender := f.openSender(client.SenderOptions{Sponsor: f.newSponsor()})
		started, err := sender.Start(f.ctx, newRequest("order", 7))
		f.requireSuccess(err)
		sender.Close()
		testapi.SetBehavior(nil, servers...)
		for _, store := range []client.Store{f.config.Store, &client.MemoryStore{}} {
			f.config.Store = store
			if payment, err := f.openSender(client.SenderOptions{}).Send(f.ctx, newRequest("order", 7)); err != nil || payment.ID != started.ID {
				t.Fatalf("the payment is %s with error %v, expected %s", payment.ID, err, started.ID)
			}
		}
		f.requireReceived(7)
		f.requireSponsoredFees(1)
	})
}

func TestRefusedRetryKeepsTheExpiredPayment(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newSponsorFixture(t)
		servers := slices.Concat(f.Producers, f.Hosts)
		testapi.SetBehavior(refuseSubmissions, servers...)
		const refusedFee = sponsoredFee + 2
		sender := f.openSender(client.SenderOptions{InclusionDelay: time.Millisecond, Sponsor: f.newGatedSponsor(func(_ context.Context, requests []client.SponsorshipRequest) error {
			if requests[0].Transfer.Fee == refusedFee {
				return client.ErrSponsorRefused
			}
			return nil
		})})
		request := newRequest("order", 7)
		request.ExpiryBlocks = 2
		if payment, _ := sender.Send(f.ctx, request); payment.State != client.StateExpired {
			t.Fatalf("the payment is %q, expected expired", payment.State)
		}
		testapi.SetBehavior(nil, servers...)
		retry := newRequest("order", 7)
		retry.AllowRetry, retry.Fee = true, refusedFee
		if _, err := sender.Send(f.ctx, retry); !errors.Is(err, client.ErrSponsorRefused) {
			t.Fatalf("error is %v, expected ErrSponsorRefused", err)
		}
		if payment, _ := sender.Send(f.ctx, request); payment.State != client.StateExpired {
			t.Fatalf("without AllowRetry the payment is %q, expected expired", payment.State)
		}
		retry.Fee = 2 * sponsoredFee
		_, err := sender.Send(f.ctx, retry)
		f.requireSuccess(err)
		f.requireReceived(7)
		f.requireSponsoredFees(2)
	})
}

// The idle sender assumes nonce 1, which another device has used, so the payment needs a second sponsorship.
func TestSponsoredPaymentThatLostItsNonce(t *testing.T) {
	for _, isRefused := range []bool{false, true} {
		virtualnet.RunSubtest(t, fmt.Sprint("isRefused=", isRefused), func(t *testing.T) {
			f := newSponsorFixture(t)
			sender := f.openSender(client.SenderOptions{Sponsor: f.newGatedSponsor(func(_ context.Context, requests []client.SponsorshipRequest) error {
				if isRefused && requests[0].Transfer.Nonce == 2 {
					return client.ErrSponsorRefused
				}
				return nil
			})})
			_, err := sender.Send(f.ctx, newRequest("first", 1))
			f.requireSuccess(err)
			f.AddBlock(f.NewTransfer(0, 3, 1, 1))
			expected := map[bool]client.State{false: client.StateFinal, true: client.StateReplaced}[isRefused]
			if payment, err := sender.Send(f.ctx, newRequest("order", 7)); payment.State != expected {
				t.Fatalf("the payment is %q with error %v, expected %s", payment.State, err, expected)
			}
			sender.Close()
			retry := newRequest("order", 7)
			retry.AllowRetry = true
			_, err = f.openSender(client.SenderOptions{}).Send(f.ctx, retry)
			f.requireSuccess(err)
			f.requireReceived(8)
		})
	}
}

func TestSenderIsNotItsOwnSponsor(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newSponsorFixture(t)
		f.config.Store = &client.MemoryStore{}
		sender := f.openSender(client.SenderOptions{Sponsor: f.openClient().NewKeySponsor(protocol.DeriveTestAccountKey(0))})
		if _, err := sender.Send(f.ctx, newRequest("order", 7)); !errors.Is(err, protocol.ErrInvalid) {
			t.Fatalf("error for the sender as its own sponsor is %v, expected ErrInvalid", err)
		}
	})
}

type testSigner struct {
	publicKey protocol.PublicKey
	sign      func(context.Context, client.SigningRequest) (protocol.Ed25519Signature, error)
}

func (s testSigner) PublicKey() protocol.PublicKey { return s.publicKey }

func (s testSigner) Sign(ctx context.Context, request client.SigningRequest) (protocol.Ed25519Signature, error) {
	return s.sign(ctx, request)
}

func TestExternalSignerThatDeclinesOrErrsLeavesTheNonceFree(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newSponsorFixture(t)
		key, errDeclined := protocol.DeriveTestAccountKey(0), errors.New("declined")
		sender, err := f.openClient().OpenSenderWithSigner(f.ctx, testSigner{key.PublicKey(), func(_ context.Context, request client.SigningRequest) (protocol.Ed25519Signature, error) {
			switch request.Transfer.Amount {
			case 1:
				return protocol.Ed25519Signature{}, errDeclined
			case 2:
				return key.Sign(nil), nil
			}
			return key.Sign(request.Transfer.BuildSenderMessage(request.ChainID)), nil
		}}, client.SenderOptions{})
		f.requireSuccess(err)
		defer sender.Close()
		for index, expected := range []error{errDeclined, client.ErrBadSignature, nil} {
			if payment, err := sender.Send(f.ctx, newRequest("order", uint64(index+1))); !errors.Is(err, expected) || payment.Transfer.Nonce != 0 {
				t.Fatalf("amount %d has nonce %d and error %v, expected 0 and %v", index+1, payment.Transfer.Nonce, err, expected)
			}
		}
		f.requireReceived(3)
	})
}

// The last row is too far behind the refused nonces to fill them.
func TestRefusalEndsTheCallsThatAreBoundToLaterNonces(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newSponsorFixture(t)
		sender := f.openSender(client.SenderOptions{Sponsor: f.newGatedSponsor(func(_ context.Context, requests []client.SponsorshipRequest) error {
			if requests[0].Transfer.Nonce > 0 {
				return client.ErrSponsorRefused
			}
			return nil
		})})
		requests := newRequests(20, 5)
		if _, err := sender.SendBatch(f.ctx, requests, nil); !errors.Is(err, client.ErrSponsorRefused) {
			t.Fatalf("error is %v, expected ErrSponsorRefused", err)
		}
		result := make(chan error, 1)
		go func() {
			_, err := sender.Send(f.ctx, requests[19])
			result <- err
		}()
		for len(result) == 0 {
			_, _ = sender.Send(f.ctx, requests[0])
		}
		if err := <-result; !errors.Is(err, client.ErrSponsorRefused) {
			t.Fatalf("error is %v, expected ErrSponsorRefused", err)
		}
	})
}

package client_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

// announceChange finalizes the announcement of an epoch with the edited parameters, which begins 16 blocks later.
func (f *epochFixture) announceChange(edit func(*protocol.Configuration)) {
	update, configuration := f.NewUpdate(), *f.Chain.GetLatestEpoch().Configuration
	configuration.Sequence++
	edit(&configuration)
	update.Configuration = f.SignConfiguration(&configuration)
	block := f.AnnounceEpoch(update)
	f.requireSuccess(f.node.Records.Epochs.Append(f.Proofs[len(f.Proofs)-1], f.States[len(f.States)-1]))
	f.node.Finalize(block)
}

func (f *epochFixture) beginAnnouncedEpoch() {
	for f.GetHead().Header.Number < f.Chain.GetLatestEpoch().FirstNumber {
		f.node.Finalize(f.AddBlock())
	}
}

// openIdleSender returns a sender whose client has verified the present block.
func (f *epochFixture) openIdleSender() *client.Sender {
	f.addPayment(0, 0)
	opened := f.openClient(f.serve(nil))
	f.requireSuccess(f.readLatestReceipt(opened))
	sender, err := opened.OpenSender(f.t.Context(), protocol.DeriveTestAccountKey(2), client.SenderOptions{})
	f.requireSuccess(err)
	f.t.Cleanup(sender.Close)
	return sender
}

// The fixture's min_fee starts at 1000.
func TestFeeFollowsTheEpochThatDecides(t *testing.T) {
	for name, c := range map[string]struct {
		minFee, namedFee uint64
		hasBegun         bool
		// expectedFee is 0 for a refusal.
		expectedFee uint64
	}{
		"named after a fall":       {1, 1, true, 1},
		"named before a fall":      {1, 1, false, 0},
		"default before a fall":    {1, 0, false, 1000},
		"named after a rise":       {100_000, 100_000, true, 100_000},
		"old fee before a rise":    {100_000, 1000, false, 1000},
		"old fee after a rise":     {100_000, 1000, true, 0},
		"new fee before a rise":    {100_000, 100_000, false, 100_000},
		"default before that rise": {100_000, 0, false, 100_000},
	} {
		virtualnet.RunSubtest(t, name, func(t *testing.T) {
			f := newEpochFixture(t)
			sender := f.openIdleSender()
			if f.announceChange(func(configuration *protocol.Configuration) { configuration.Parameters.MinFee = c.minFee }); c.hasBegun {
				f.beginAnnouncedEpoch()
			}
			request := newRequest("order", 50)
			request.Fee, request.IsFeeExact = c.namedFee, c.namedFee > 0
			payment, err := sender.Start(t.Context(), request)
			if payment.Transfer.Fee != c.expectedFee || errors.Is(err, protocol.ErrInvalid) != (c.expectedFee == 0) {
				t.Errorf("the fee is %d, expected %d: %v", payment.Transfer.Fee, c.expectedFee, err)
			}
		})
	}
}

func TestPreparedPaymentWithAnOldFeeIsRefusedOnlyIfItHasNotExecuted(t *testing.T) {
	for isExecuted, expected := range map[bool]error{true: nil, false: protocol.ErrInvalid} {
		virtualnet.RunSubtest(t, fmt.Sprint("executed=", isExecuted), func(t *testing.T) {
			f, key := newEpochFixture(t), protocol.DeriveTestAccountKey(2)
			f.addPayment(0, 0)
			url := f.serve(nil)
			prepared, _, err := f.openClient(url).BuildPayment(t.Context(), key.PublicKey(), newRequest("order", 50), client.BuildOptions{})
			f.requireSuccess(err)
			if f.requireSuccess(prepared.Sign(t.Context(), client.NewKeySigner(key))); isExecuted {
				f.node.Finalize(f.AddBlock(prepared.Transfer))
			}
			f.announceChange(func(configuration *protocol.Configuration) { configuration.Parameters.MinFee = 2000 })
			f.beginAnnouncedEpoch()
			submitter := f.openClient(url)
			_, err = submitter.RefreshLatestCertificate(t.Context())
			f.requireSuccess(err)
			payment, err := submitter.SubmitPayment(t.Context(), prepared, client.SubmitOptions{})
			if !errors.Is(err, expected) || (payment.State == client.StateFinal) != isExecuted {
				t.Errorf("the state is %q and the error is %v, expected %v", payment.State, err, expected)
			}
		})
	}
}

func TestDefaultExpiryCountsEachBlockAtItsOwnInterval(t *testing.T) {
	for _, interval := range []time.Duration{100 * time.Millisecond, 1250 * time.Millisecond} {
		virtualnet.RunSubtest(t, interval.String(), func(t *testing.T) {
			f := newEpochFixture(t)
			sender, oldInterval := f.openIdleSender(), f.Chain.GetLatestEpoch().BlockInterval()
			f.announceChange(func(configuration *protocol.Configuration) {
				configuration.Parameters.BlockIntervalMS = uint32(interval.Milliseconds())
			})
			request := newRequest("order", 5)
			request.ExpiryBlocks = 0
			payment, err := sender.Start(t.Context(), request)
			f.requireSuccess(err)
			lastOldNumber := f.Chain.GetLatestEpoch().FirstNumber - 1
			lifetime := time.Duration(lastOldNumber-f.GetHead().Header.Number)*oldInterval + time.Duration(payment.Transfer.Expiry-lastOldNumber)*interval
			if (lifetime - 2*time.Minute).Abs() > interval {
				t.Errorf("the transfer expires after %s, expected 2 minutes", lifetime)
			}
		})
	}
}

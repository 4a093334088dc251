package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

// Two devices send the same orders, singly and as batches, and restart after each round. The sponsor refuses or cancels a third of its calls.
func TestOrdersArePaidOnceWhateverTheSponsorDoes(t *testing.T) {
	// A call that starts after the others were refused fills at most 8 nonces, and would otherwise wait for the reservation's end.
	const orderCount = 9
	for seed := range uint64(3) {
		virtualnet.RunSubtest(t, fmt.Sprint("seed=", seed), func(t *testing.T) {
			f := newSponsorFixture(t)
			// Each amount has its own two bits, so the sum counts the payments of each order.
			requests, expected := newRequests(orderCount, 0), uint64(0)
			for index := range requests {
				requests[index].Amount, requests[index].AllowRetry = 1<<(2*index), true
				expected += requests[index].Amount
			}
			var devices sync.WaitGroup
			for device := range uint64(2) {
				f.config.Store = &client.MemoryStore{}
				lightClient, sponsor, random := f.openClient(), f.newSponsor(), rand.New(rand.NewPCG(seed, device))
				devices.Go(func() {
					for isPaid := false; !isPaid && f.ctx.Err() == nil; {
						isPaid = runSponsoredRound(f.ctx, lightClient, sponsor, requests, random) == nil
					}
				})
			}
			devices.Wait()
			f.requireReceived(expected)
		})
	}
}

func runSponsoredRound(ctx context.Context, lightClient *client.Client, sponsor client.Sponsor, requests []client.PaymentRequest, random *rand.Rand) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	isBatch := random.IntN(2) == 0
	sender, err := lightClient.OpenSender(ctx, protocol.DeriveTestAccountKey(0), client.SenderOptions{Sponsor: editedSponsor{sponsor,
		func(_ context.Context, _ []client.SponsorshipRequest, signatures []protocol.Ed25519Signature) ([]protocol.Ed25519Signature, error) {
			switch random.IntN(6) {
			case 0:
				return nil, client.ErrSponsorRefused
			case 1:
				cancel()
			}
			return signatures, nil
		}}})
	if err != nil {
		return err
	}
	defer sender.Close()
	if isBatch {
		_, err = sender.SendBatch(ctx, requests, nil)
		return err
	}
	errs := make([]error, len(requests))
	var calls sync.WaitGroup
	for index, request := range requests {
		calls.Go(func() { _, errs[index] = sender.Send(ctx, request) })
	}
	calls.Wait()
	return errors.Join(errs...)
}

package verification_test

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func newQueue() (*verification.Queue, *looptest.Scheduler) {
	scheduler := looptest.NewScheduler(1)
	return verification.NewQueue(membership.NewChainDirectory(testchain.New(testchain.NewOptions()).Chain), scheduler.NewLoop(), slog.New(slog.DiscardHandler)), scheduler
}

func TestValueFromManyPeersIsCheckedOnce(t *testing.T) {
	queue, scheduler := newQueue()
	checkCount, validCount := 0, 0
	for range 2 {
		for peer := range wire.Peer(8) {
			queue.Verify(peer, verification.Key{1}, func() error { checkCount++; return nil }, func() { validCount++ })
		}
		scheduler.RunFor(time.Second)
	}
	if checkCount != 1 || validCount != 16 {
		t.Fatalf("%d checks gave %d results, expected 1 and 16", checkCount, validCount)
	}
}

func TestInvalidValuesCostOnlyTheirSenderAndOnlyForATime(t *testing.T) {
	queue, scheduler := newQueue()
	checkCount, validCount := 0, 0
	for range 1000 {
		queue.Verify(0, verification.Key{}, func() error { checkCount++; return errors.New("invalid") }, func() { t.Error("an invalid value passed") })
	}
	for _, sender := range []wire.Peer{1, 0} {
		queue.Verify(sender, verification.Key{}, func() error { return nil }, func() { validCount++ })
		scheduler.RunFor(2 * time.Second)
	}
	if checkCount > 3 || validCount != 2 {
		t.Fatalf("%d invalid and %d valid values were checked, expected at most 3 and exactly 2", checkCount, validCount)
	}
}

func TestTypesWithOneEncodingHaveDifferentKeys(t *testing.T) {
	if verification.ComputeKey(&protocol.CertifiedList{}) == verification.ComputeKey(&protocol.InclusionList{}) {
		t.Fatal("acknowledgements would pass as confirmations")
	}
}

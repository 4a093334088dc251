package approval_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker/approval"
	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/epochs"
	"github.com/sitarapay/bucketchain/internal/ledger/epochstore"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// Handles 0 to 3 are producers.
const self wire.Peer = 4

type network struct {
	hasHostLinks bool
	answerCount  int
}

func (n *network) Send(wire.Message, ...wire.Peer) { n.answerCount++ }
func (n *network) IsConnected(peer wire.Peer) bool {
	return peer < self || peer > self && n.hasHostLinks
}

func TestHostApprovesOnlyATimelyUpdateThatNeedsNoNotice(t *testing.T) {
	options := testchain.NewOptions()
	options.EpochDuration = 48 * time.Second
	history, gracePeriod := testchain.NewHistory(options), 2*time.Second
	// The table ends with a deposit's waiting bond, which a heartbeat would admit to the pool.
	deposits := history.AddBlock(history.NewDeposit(0, testchain.BondAmount, 0)).Transfers
	collecting := history.NewUpdate()
	collecting.Deposits, collecting.Multiproof = deposits, trie.BuildMultiproof(history.GetHead().Accounts.ListLeaves(), protocol.ListUpdateKeys(history.Chain.ID, deposits))
	history.AnnounceEpoch(collecting)
	history.ReachLatestEpoch()
	admitBond := func(update *protocol.Update) { update.Alive.Set(options.CheckerCount) }
	admitting := history.NewUpdate()
	if admitBond(admitting); len(history.ComputeState(admitting).Record.Added) != 1 {
		t.Fatal("the heartbeat does not add the deposit's checker to the pool")
	}
	for _, test := range []struct {
		name                      string
		connectedTime, clockError time.Duration
		edit                      func(*protocol.Update)
		isApproved                bool
	}{
		{"valid", 2 * gracePeriod, 0, nil, true},
		{"a grace period early", 2 * gracePeriod, -gracePeriod, nil, true},
		{"a grace period late", 2 * gracePeriod, gracePeriod, nil, true},
		{"too early", 2 * gracePeriod, -gracePeriod - time.Millisecond, nil, false},
		{"too late", 2 * gracePeriod, gracePeriod + time.Millisecond, nil, false},
		{"recently connected to hosts", 2*gracePeriod - time.Millisecond, 0, nil, false},
		{"invalid", 2 * gracePeriod, 0, func(update *protocol.Update) { update.Multiproof = nil }, false},
		{"exit without a notice", 2 * gracePeriod, 0, func(update *protocol.Update) { update.Exiting.Set(7) }, false},
		{"guilt without a notice", 2 * gracePeriod, 0, func(update *protocol.Update) { update.Guilty.Set(7) }, false},
		{"heartbeat without a notice", 2 * gracePeriod, 0, admitBond, false},
		{"suspicion", 2 * gracePeriod, 0, func(update *protocol.Update) { update.Suspected.Set(7) }, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			scheduler, links, update := looptest.NewScheduler(1), &network{}, history.NewUpdate()
			loop := scheduler.NewLoop()
			store, err := epochstore.Open(storage.NewMemoryDatabase(), history.First.Chain)
			if err == nil {
				err = store.Append(history.Proofs[2], history.States[2])
			}
			if err != nil {
				t.Fatal(err)
			}
			e := environment.New(loop, environment.Options{Chain: store.Chain, Self: self, Network: links, Logger: slog.New(slog.DiscardHandler)})
			follower, err := epochs.NewFollower(epochs.Options{Environment: e, Store: store}, history.GetHead().Certificate)
			if err != nil {
				t.Fatal(err)
			}
			signatureCount := 0
			approver := approval.New(approval.Options{Environment: e, Epochs: follower, SignApproval: func(_ protocol.Hash, done func(protocol.Signature)) {
				signatureCount++
				done(protocol.Signature{})
			}})
			scheduler.RunFor(time.Minute)
			approver.Tick()
			links.hasHostLinks = true
			scheduler.RunFor(test.connectedTime)
			approver.Tick()
			loop.ClockOffset = time.UnixMilli(int64(update.TimestampMS)).Add(test.clockError).Sub(scheduler.Now())
			if test.edit != nil {
				test.edit(update)
			}
			approver.HandleProposal(0, update, wire.DirectRoute)
			if scheduler.RunFor(time.Minute); !test.isApproved {
				if signatureCount+links.answerCount > 0 {
					t.Fatal("the host approves the update")
				}
				return
			}
			// A repeated request gets the same signature, however late it is.
			if approver.HandleProposal(0, update, wire.DirectRoute); signatureCount != 1 || links.answerCount != 2 {
				t.Fatalf("the host made %d signatures and %d answers, expected 1 and 2", signatureCount, links.answerCount)
			}
		})
	}
}

package approval_test

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker/approval"
	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/epochs"
	"github.com/sitarapay/bucketchain/internal/consensus/notices"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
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

func (n *network) Send(message wire.Message, _ ...wire.Peer) {
	if _, isAnswer := message.(*wire.UpdateSignature); isAnswer {
		n.answerCount++
	}
}

func (n *network) IsConnected(peer wire.Peer) bool {
	return peer < self || peer > self && n.hasHostLinks
}

const gracePeriod = 2 * time.Second

// newHistory returns a chain in epoch 2. Its table ends with a deposit's waiting bond, and suspects the bonds 0, 1 and 10.
// The host self runs the checkers 0 to 9.
func newHistory() *testchain.History {
	options := testchain.NewOptions()
	options.EpochDuration = 24 * gracePeriod
	history := testchain.NewHistory(options)
	deposits := history.AddBlock(history.NewDeposit(0, testchain.BondAmount, 0)).Transfers
	collecting := history.NewUpdate()
	collecting.Deposits, collecting.Multiproof = deposits, trie.BuildMultiproof(history.GetHead().Accounts.ListLeaves(), protocol.ListUpdateKeys(history.Chain.ID, deposits))
	for _, index := range []uint32{0, 1, 10} {
		collecting.Suspected.Set(index)
	}
	history.AnnounceEpoch(collecting)
	history.ReachLatestEpoch()
	// The snapshot of the next update is as recent as that of a running chain.
	epoch := history.Chain.GetLatestEpoch()
	setTimestamp := func(header *protocol.Header) {
		header.TimestampMS = epoch.Record.TimestampMS + 2*epoch.Configuration.EpochDurationMS
	}
	block := history.BuildEditedBlock(history.AddBlock(), testchain.Edits{Header: setTimestamp})
	history.Blocks = append(history.Blocks, block)
	return history
}

type host struct {
	*approval.Approver
	scheduler      *looptest.Scheduler
	loop           *looptest.Loop
	links          *network
	signatureCount int
}

func newHost(t *testing.T, history *testchain.History, hasCheckerKey func(protocol.BLSKey) bool) *host {
	h := &host{scheduler: looptest.NewScheduler(1), links: &network{}}
	h.loop = h.scheduler.NewLoop()
	store, err := records.Open(storage.NewMemoryDatabase(), history.First.Chain, records.NewDefaultRetention())
	if err == nil {
		err = store.Epochs.Append(history.Proofs[2], history.States[2])
	}
	if err != nil {
		t.Fatal(err)
	}
	e := environment.New(h.loop, environment.Options{Chain: store.Epochs.Chain, Self: self, Network: h.links, Logger: slog.New(slog.DiscardHandler), Random: rand.New(rand.NewPCG(1, 0))})
	follower, err := epochs.NewFollower(epochs.Options{Environment: e, Store: store.Epochs}, history.GetHead().Certificate)
	if err != nil {
		t.Fatal(err)
	}
	h.Approver = approval.New(approval.Options{
		Environment: e, Epochs: follower, Notices: notices.New(notices.Options{Environment: e, Records: store}), NodeKey: history.NodeKeys[self], HasCheckerKey: hasCheckerKey,
		SignApproval: func(_ protocol.Hash, done func(protocol.Signature)) {
			h.signatureCount++
			done(protocol.Signature{})
		},
	})
	h.Notices.Tick()
	h.Tick()
	h.scheduler.RunFor(time.Minute)
	return h
}

func TestHostSendsHeartbeatsForItsSuspectedBondsWhoseKeysItHas(t *testing.T) {
	history, update := newHistory(), &protocol.Update{}
	h := newHost(t, history, func(key protocol.BLSKey) bool { return key != history.States[2].Table.Bonds[1].CheckerKey })
	if !h.Notices.FillUpdate(update) || !slices.Equal(update.Alive.Indexes(), []uint32{0}) {
		t.Errorf("the host holds heartbeats for the bonds %v, expected [0]", update.Alive.Indexes())
	}
}

func TestHostApprovesOnlyATimelyUpdateThatMatchesItsNotices(t *testing.T) {
	history := newHistory()
	admitBond := func(update *protocol.Update) { update.Alive.Set(history.Chain.CheckerCount) }
	admitting := history.NewUpdate()
	if admitBond(admitting); len(history.ComputeState(admitting).Record.Added) != 1 {
		t.Fatal("the heartbeat does not add the deposit's checker to the pool")
	}
	exit, exitBond := protocol.NewExitNotice(history.Chain.ID, 7, history.NodeKeys[self]), func(update *protocol.Update) { update.Exiting.Set(7) }
	for _, test := range []struct {
		name string
		// The host has held the exit of bond 7 for exitAge, unless that is 0.
		connectedTime, clockError, exitAge time.Duration
		edit                               func(*protocol.Update)
		isApproved                         bool
	}{
		{"valid", 2 * gracePeriod, 0, 0, nil, true},
		{"a grace period early", 2 * gracePeriod, -gracePeriod, 0, nil, true},
		{"a grace period late", 2 * gracePeriod, gracePeriod, 0, nil, true},
		{"too early", 2 * gracePeriod, -gracePeriod - time.Millisecond, 0, nil, false},
		{"too late", 2 * gracePeriod, gracePeriod + time.Millisecond, 0, nil, false},
		{"recently connected to hosts", 2*gracePeriod - time.Millisecond, 0, 0, nil, false},
		{"invalid", 2 * gracePeriod, 0, 0, func(update *protocol.Update) { update.Multiproof = nil }, false},
		{"exit without a notice", 2 * gracePeriod, 0, 0, exitBond, false},
		{"guilt without a notice", 2 * gracePeriod, 0, 0, func(update *protocol.Update) { update.Guilty.Set(7) }, false},
		{"guilt with only an exit", 2 * gracePeriod, 0, 1, func(update *protocol.Update) { update.Guilty.Set(7) }, false},
		{"heartbeat without a notice", 2 * gracePeriod, 0, 0, admitBond, false},
		{"suspicion", 2 * gracePeriod, 0, 0, func(update *protocol.Update) { update.Suspected.Set(7) }, true},
		{"exit with a notice", 2 * gracePeriod, 0, gracePeriod, exitBond, true},
		{"recent exit omitted", 2 * gracePeriod, 0, gracePeriod - time.Millisecond, nil, true},
		{"overdue exit omitted", 2 * gracePeriod, 0, gracePeriod, nil, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			h, update := newHost(t, history, func(protocol.BLSKey) bool { return false }), history.NewUpdate()
			h.Tick()
			h.links.hasHostLinks = true
			if h.scheduler.RunFor(test.connectedTime - test.exitAge); test.exitAge > 0 {
				if err := h.Notices.SubmitNotices([]protocol.Notice{*exit}); err != nil {
					t.Fatal(err)
				}
				h.scheduler.RunFor(test.exitAge)
			}
			h.Tick()
			h.loop.ClockOffset = time.UnixMilli(int64(update.TimestampMS)).Add(test.clockError).Sub(h.scheduler.Now())
			if test.edit != nil {
				test.edit(update)
			}
			h.HandleProposal(0, update, wire.DirectRoute)
			if h.scheduler.RunFor(time.Minute); !test.isApproved {
				if h.signatureCount+h.links.answerCount > 0 {
					t.Fatal("the host approves the update")
				}
				return
			}
			// A repeated request gets the same signature, however late it is.
			if h.HandleProposal(0, update, wire.DirectRoute); h.signatureCount != 1 || h.links.answerCount != 2 {
				t.Fatalf("the host made %d signatures and %d answers, expected 1 and 2", h.signatureCount, h.links.answerCount)
			}
		})
	}
}

func TestHostWithoutAHostConnectionApprovesOnceNoneIsExpectedOrTheUpdateIsOverdue(t *testing.T) {
	history := newHistory()
	duration := history.Chain.GetLatestEpoch().Configuration.EpochDurationMS
	for name, test := range map[string]struct {
		// The only mesh neighbor is the waiting bond's host, unless isNeighborInPool is set.
		isNeighborInPool bool
		overdueMS        uint64
		expectedCount    int
	}{
		"dead host of the pool":                 {true, duration - 1, 0},
		"dead host of the pool, overdue update": {true, duration, 1},
		"far ahead of the snapshot":             {false, 100 * duration, 0},
		"dead host outside the pool":            {false, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			h, update := newHost(t, history, func(protocol.BLSKey) bool { return false }), history.NewUpdate()
			if h.NeighborHosts = []wire.Peer{self, h.Hosts[len(h.Hosts)-1]}; test.isNeighborInPool {
				h.NeighborHosts[1] = self + 1
			}
			h.Tick()
			update.TimestampMS += test.overdueMS
			h.loop.ClockOffset = time.UnixMilli(int64(update.TimestampMS)).Sub(h.scheduler.Now())
			h.HandleProposal(0, update, wire.DirectRoute)
			if h.scheduler.RunFor(time.Minute); h.signatureCount != test.expectedCount {
				t.Fatalf("the host made %d signatures, expected %d", h.signatureCount, test.expectedCount)
			}
		})
	}
}

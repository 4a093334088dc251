package notices

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/p2p/wire/wiretest"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// Handles 0 to 3 are producers. Each of the 6 hosts has 10 checkers.
const (
	nodeCount   = 10
	firstHost   = 4
	gracePeriod = 8 * time.Second
)

type testNode struct {
	*Exchange
	loop     *looptest.Loop
	database *storage.MemoryDatabase
}

func (n *testNode) HandleMessage(sender wire.Peer, message wire.Message) {
	n.Exchange.HandleMessage(sender, message)
}
func (n *testNode) HandleConnect(peer wire.Peer) { n.Compare(peer) }
func (n *testNode) HandleDisconnect(wire.Peer)   {}

func (n *testNode) tick() {
	n.loop.After(100*time.Millisecond, n.tick)
	n.Tick()
}

// getUpdate returns the changes that the node would propose.
func (n *testNode) getUpdate() *protocol.Update {
	update := &protocol.Update{}
	n.FillUpdate(update)
	return update
}

type cluster struct {
	*testchain.History
	t         *testing.T
	scheduler *looptest.Scheduler
	network   *wiretest.Network
	nodes     [nodeCount]*testNode
}

func newCluster(t *testing.T) *cluster {
	options := testchain.NewOptions()
	options.EpochDuration = 24 * gracePeriod
	c := &cluster{History: testchain.NewHistory(options), t: t, scheduler: looptest.NewScheduler(1)}
	c.network = wiretest.NewNetwork(c.scheduler, nodeCount)
	c.network.UseCodec = true
	for peer := range wire.Peer(nodeCount) {
		c.startNode(peer, storage.NewMemoryDatabase())
	}
	c.scheduler.RunFor(time.Second)
	return c
}

func (c *cluster) requireSuccess(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) startNode(peer wire.Peer, database *storage.MemoryDatabase) {
	store, err := records.Open(database, c.First.Chain, records.NewDefaultRetention())
	c.requireSuccess(err)
	node, endpoint := &testNode{loop: c.scheduler.NewLoop(), database: database}, c.network.NewEndpoint(peer)
	node.Exchange = New(Options{Records: store, Environment: environment.New(node.loop, environment.Options{
		Chain: store.Epochs.Chain, Self: peer, Network: endpoint, Logger: slog.New(slog.DiscardHandler), Random: rand.New(rand.NewPCG(uint64(peer), 0)), Fail: c.requireSuccess,
	})})
	endpoint.Attach(node.loop, node)
	node.loop.Post(node.tick)
	c.nodes[peer] = node
}

// newExit returns the exit of a founder's bond.
func (c *cluster) newExit(bondID uint64) protocol.Notice {
	return *protocol.NewExitNotice(c.Chain.ID, bondID, c.NodeKeys[firstHost+bondID/10])
}

func (c *cluster) submitNotices(peer wire.Peer, notices ...protocol.Notice) {
	c.t.Helper()
	c.requireSuccess(c.nodes[peer].SubmitNotices(notices))
}

// startEpoch adds the result of an edited update to each node's store.
func (c *cluster) startEpoch(edit func(*protocol.Update)) {
	update := c.NewUpdate()
	edit(update)
	c.AnnounceEpoch(update)
	c.ReachLatestEpoch()
	for _, node := range c.nodes {
		c.requireSuccess(node.Records.Epochs.Append(c.Proofs[len(c.Proofs)-1], c.States[len(c.States)-1]))
	}
}

// requireChanges waits up to timeout until every node holds exactly the expected bond indexes in section.
func (c *cluster) requireChanges(timeout time.Duration, section int, expected ...uint32) {
	c.t.Helper()
	getIndexes := func(node *testNode) []uint32 { return listSections(node.getUpdate())[section].Indexes() }
	hasOthers := func(node *testNode) bool {
		return node.store.getCurrent() == nil || !slices.Equal(getIndexes(node), expected)
	}
	if !c.scheduler.RunUntil(timeout, func() bool { return !slices.ContainsFunc(c.nodes[:], hasOthers) }) {
		peer := slices.IndexFunc(c.nodes[:], hasOthers)
		c.t.Fatalf("node %d holds the changes %v of section %d, expected %v", peer, getIndexes(c.nodes[peer]), section, expected)
	}
}

func TestNoticesReachEveryNodeWithoutProducers(t *testing.T) {
	c := newCluster(t)
	c.network.Filter = func(sender, _ wire.Peer, message wire.Message) bool {
		_, isPage := message.(*wire.Notices)
		return !isPage || sender >= firstHost
	}
	c.submitNotices(firstHost, c.newExit(3), c.newExit(59))
	c.submitNotices(nodeCount-1, c.newExit(3), c.newExit(20))
	c.requireChanges(gracePeriod/2, sectionExiting, 3, 20, 59)
}

func TestLostOffersAreRepairedWithinAGracePeriod(t *testing.T) {
	c := newCluster(t)
	c.network.Filter = func(wire.Peer, wire.Peer, wire.Message) bool { return false }
	c.submitNotices(firstHost, c.newExit(3))
	c.scheduler.RunFor(gracePeriod)
	c.network.Filter = nil
	c.requireChanges(gracePeriod, sectionExiting, 3)
}

func TestPeersCompareNoticesOnConnecting(t *testing.T) {
	c := newCluster(t)
	c.network.Partition([]wire.Peer{0, 1, 2, 3, 4, 5, 6, 7, 8}, []wire.Peer{9})
	c.submitNotices(0, c.newExit(3))
	err := c.nodes[9].SubmitNotices([]protocol.Notice{c.newExit(4)})
	if refusal, _ := errors.AsType[*api.Error](err); refusal == nil || refusal.Code != api.CodeNotReady {
		t.Errorf("the error of a disconnected node is %v, expected not_ready", err)
	}
	c.scheduler.RunFor(gracePeriod / repairCount / 2)
	c.network.Heal()
	c.requireChanges(gracePeriod/repairCount/8, sectionExiting, 3, 4)
}

func TestAcceptedNoticeSurvivesAPowerLoss(t *testing.T) {
	c := newCluster(t)
	c.submitNotices(firstHost, c.newExit(3))
	c.nodes[firstHost].loop.Stop()
	c.network.Detach(firstHost)
	c.nodes[firstHost].database.Crash(0)
	c.startNode(firstHost, c.nodes[firstHost].database)
	c.requireChanges(gracePeriod, sectionExiting, 3)
}

func TestBoundaryDeletesAppliedNoticesAndKeepsTheAgeOfOthers(t *testing.T) {
	c := newCluster(t)
	c.startEpoch(func(update *protocol.Update) { update.Suspected.Set(5) })
	heartbeat := *protocol.NewHeartbeatNotice(c.Chain.ID, &c.States[2].Table.Bonds[5], c.NodeKeys[firstHost])
	c.submitNotices(firstHost, c.newExit(3), heartbeat)
	c.requireChanges(gracePeriod, sectionAlive, 5)
	c.scheduler.RunFor(gracePeriod)
	c.startEpoch(func(update *protocol.Update) { update.Alive.Set(5) })
	c.requireChanges(time.Second, sectionAlive)
	host := c.nodes[firstHost]
	if hashes, err := host.Records.Epochs.ListNotices(); len(hashes) != 1 || err != nil {
		t.Errorf("the host stores %d notices with the error %v, expected only the exit", len(hashes), err)
	}
	if host.CheckUpdate(0, c.NewUpdate(), c.scheduler.Elapsed()) == nil {
		t.Error("the host accepts an update without the exit that it has held since the previous epoch")
	}
	c.startEpoch(func(update *protocol.Update) { update.Suspected.Set(5) })
	if err := host.SubmitNotices([]protocol.Notice{heartbeat}); err == nil {
		t.Error("a heartbeat answers a later suspicion")
	}
}

func TestHostAndProposerExchangeTheNoticesOnWhichTheyDisagree(t *testing.T) {
	c := newCluster(t)
	c.network.Filter = func(wire.Peer, wire.Peer, wire.Message) bool { return false }
	c.submitNotices(0, c.newExit(3))
	c.submitNotices(firstHost, c.newExit(4))
	c.scheduler.RunFor(gracePeriod)
	update, host := c.NewUpdate(), c.nodes[firstHost]
	c.nodes[0].FillUpdate(update)
	// Only the comparison that CheckUpdate starts may carry the notices.
	host.nextRepairTime, c.nodes[0].nextRepairTime = time.Hour, time.Hour
	c.network.Filter = func(sender, receiver wire.Peer, _ wire.Message) bool {
		return min(sender, receiver) == 0 && max(sender, receiver) == firstHost
	}
	if host.CheckUpdate(0, update, c.scheduler.Elapsed()) == nil {
		t.Fatal("the host accepts an update with an unknown exit, and without an overdue one")
	}
	c.scheduler.RunFor(time.Second)
	c.nodes[0].FillUpdate(update)
	c.requireSuccess(host.CheckUpdate(0, update, c.scheduler.Elapsed()))
}

func TestInvalidNoticeIsRefusedAndBansItsPeer(t *testing.T) {
	c := newCluster(t)
	for name, notice := range map[string]protocol.Notice{
		"another owner":    *protocol.NewExitNotice(c.Chain.ID, 3, c.NodeKeys[firstHost+1]),
		"another chain":    *protocol.NewExitNotice(protocol.Hash{1}, 3, c.NodeKeys[firstHost]),
		"unknown bond":     *protocol.NewExitNotice(c.Chain.ID, 60, c.NodeKeys[firstHost]),
		"no suspicion":     *protocol.NewHeartbeatNotice(c.Chain.ID, &c.States[1].Table.Bonds[3], c.NodeKeys[firstHost]),
		"empty evidence":   {Kind: protocol.NoticeDoubleVote},
		"no configuration": {Kind: protocol.NoticeConfiguration},
	} {
		for _, err := range []error{c.nodes[0].SubmitNotices([]protocol.Notice{notice}), VerifySubmission(c.nodes[0].Records.Epochs.GetLatest(), []protocol.Notice{notice})} {
			if refusal, _ := errors.AsType[*api.Error](err); refusal == nil || refusal.Code != api.CodeInvalidNotice {
				t.Errorf("%s: error is %v, expected invalid_notice", name, err)
			}
		}
	}
	forged := protocol.NoticeList{*protocol.NewExitNotice(c.Chain.ID, 3, c.NodeKeys[0])}
	c.nodes[0].HandleMessage(8, &wire.Notices{EpochIndex: 2, Notices: forged})
	c.nodes[0].HandleMessage(9, &wire.Notices{EpochIndex: 1, Notices: forged})
	c.scheduler.RunFor(time.Second)
	if c.requireChanges(time.Second, sectionExiting); c.nodes[0].pages.IsBanned(8) || !c.nodes[0].pages.IsBanned(9) {
		t.Error("expected a ban of exactly the sender with this node's epoch")
	}
}

func TestConfigurationSpreadsAndIsRequiredUntilAnUpdateAppliesIt(t *testing.T) {
	c := newCluster(t)
	next := *c.Chain.GetLatestEpoch().Configuration
	next.Sequence, next.BondAmount = 1, 2*next.BondAmount
	signed := c.SignConfiguration(&next)
	c.submitNotices(firstHost, protocol.Notice{Kind: protocol.NoticeConfiguration, Configuration: *signed})
	c.scheduler.RunFor(2 * gracePeriod)
	for peer, node := range c.nodes {
		update := c.NewUpdate()
		if node.CheckUpdate(0, update, node.loop.Elapsed()) == nil {
			t.Errorf("node %d accepts an update without the overdue configuration", peer)
		}
		node.FillUpdate(update)
		c.requireSuccess(node.CheckUpdate(0, update, node.loop.Elapsed()))
	}
	c.startEpoch(func(update *protocol.Update) { update.Configuration = signed })
	c.scheduler.RunFor(time.Second)
	for peer, node := range c.nodes {
		if node.getUpdate().Configuration != nil {
			t.Errorf("node %d still holds the applied configuration", peer)
		}
	}
}

func TestRepeatedInventoriesExhaustOnlyTheirSendersBudget(t *testing.T) {
	c, pageCounts := newCluster(t), map[wire.Peer]int{}
	c.submitNotices(0, c.newExit(3))
	c.requireChanges(gracePeriod, sectionExiting, 3)
	c.network.Filter = func(_, receiver wire.Peer, message wire.Message) bool {
		if _, isPage := message.(*wire.Notices); isPage {
			pageCounts[receiver]++
		}
		return true
	}
	for range 2 * budgetBurst / inventoryCost {
		c.nodes[0].HandleMessage(9, &wire.NoticeInventory{EpochIndex: 1, Changes: c.nodes[0].store.getCurrent().changes})
	}
	for _, peer := range []wire.Peer{8, 9} {
		c.nodes[0].HandleMessage(peer, &wire.NoticeInventory{EpochIndex: 1})
	}
	if c.scheduler.RunFor(time.Second); pageCounts[8] != 1 || pageCounts[9] != 0 {
		t.Errorf("the peers received %v pages, expected one for peer 8 and none for peer 9", pageCounts)
	}
}

func TestStoredDoubleVoteConvictsOnlyTheSignersOfBothVotes(t *testing.T) {
	c := newCluster(t)
	first, second := c.BuildBlock(c.GetHead()).Sealed, c.BuildBlock(c.GetHead(), c.NewTransfer(0, 1, 1, 0)).Sealed
	_, err := c.nodes[firstHost].Records.PutEvidence(&protocol.Evidence{
		Kind: protocol.EvidenceDoubleVote, Headers: [2]protocol.SealedHeader{*first, *second},
		Votes: [2]protocol.Vote{c.Vote(first, nil, 0, []uint32{20, 21, 22}), c.Vote(second, nil, 0, []uint32{21, 22, 23})},
	})
	c.requireSuccess(err)
	c.requireChanges(gracePeriod, sectionGuilty, 21, 22)
}

func TestStoredVotesForAnInvalidBucketConvictOnlyItsCommitteeWithOneNoticeForEachDraw(t *testing.T) {
	const bucket = 2
	c := newCluster(t)
	block := c.BuildEditedBlock(c.GetHead(), testchain.Edits{PayloadBytes: func(index int, payload []byte) []byte {
		if index == bucket {
			return []byte{1}
		}
		return payload
	}})
	proof, store, checkers := block.BuildFraudProof(bucket), c.nodes[0].Records, c.ListCheckers()
	fraud, err := c.Chain.VerifyFraudProof(proof)
	c.requireSuccess(err)
	_, err = store.PutFraudProof(proof, fraud)
	c.requireSuccess(err)
	// The votes arrive after the proof. One is forged, and one repeats signers.
	c.scheduler.RunFor(accusationDelay / 2)
	forged := c.Vote(block.Sealed, nil, 0, checkers[:10])
	forged.Checkers = checkers[40:50]
	c.requireSuccess(store.PutVotes(block.Sealed, nil, []protocol.Vote{
		forged, c.Vote(block.Sealed, nil, 0, checkers[:20]), c.Vote(block.Sealed, nil, 0, checkers[:10]), c.Vote(block.Sealed, nil, 0, checkers[20:40]), c.Vote(block.Sealed, nil, 1, checkers[50:]),
	}))
	committees := c.Chain.GetLatestEpoch().NewCommittees(block.Sealed.Seed())
	expected := slices.DeleteFunc(slices.Clone(checkers), func(checker uint32) bool {
		draw := checker / 50
		return checker >= 40 && checker < 50 || !slices.Contains(committees.Draw(draw).Committee(bucket), checker)
	})
	c.requireChanges(gracePeriod, sectionGuilty, expected...)
	if count := len(c.nodes[0].store.getCurrent().entries); count != 2 {
		t.Errorf("the producer holds %d notices for the bonds %v, expected 2", count, expected)
	}
}

// A sealed header's own number may be false, and name an epoch with fewer buckets or more draws than its parent's.
func TestVotesForAHeaderWithTheNumberOfAnotherEpochConvictInTheParentsEpoch(t *testing.T) {
	const bucket = 3
	c := newCluster(t)
	first := *c.Chain.GetLatestEpoch().Configuration
	narrow, wide := first, first
	narrow.Sequence, narrow.Parameters.BucketCount = 1, 2
	wide.Sequence, wide.Parameters.MaxDraws = 2, 2
	c.startEpoch(func(update *protocol.Update) { update.Configuration = c.SignConfiguration(&narrow) })
	falseNumber := c.GetHead().Header.Number
	c.startEpoch(func(update *protocol.Update) { update.Configuration = c.SignConfiguration(&wide) })
	block := c.BuildEditedBlock(c.GetHead(), testchain.Edits{Header: func(header *protocol.Header) { header.Number = falseNumber }})
	proof, store := block.BuildFraudProof(bucket), c.nodes[0].Records
	fraud, err := c.Chain.VerifyFraudProof(proof)
	c.requireSuccess(err)
	_, err = store.PutFraudProof(proof, fraud)
	c.requireSuccess(err)
	c.requireSuccess(store.PutVotes(block.Sealed, nil, []protocol.Vote{c.Vote(block.Sealed, nil, 2, c.ListCheckers()), c.Vote(block.Sealed, nil, 0, c.ListCheckers())}))
	committee := c.Chain.GetLatestEpoch().NewCommittees(block.Sealed.Seed()).Draw(0).Committee(bucket)
	c.requireChanges(gracePeriod, sectionGuilty, slices.Sorted(slices.Values(committee))...)
}

// FuzzNoticeList also runs each decoded notice through verification, which must refuse it without a panic.
func FuzzNoticeList(f *testing.F) {
	options := testchain.NewOptions()
	options.EpochDuration = time.Hour
	history := testchain.NewHistory(options)
	block := history.BuildBlock(history.GetHead())
	vote := history.Vote(block.Sealed, nil, 0, []uint32{1})
	for _, notice := range []protocol.Notice{
		{Kind: protocol.NoticeExit, BondID: 3}, {Kind: protocol.NoticeHeartbeat, BondID: 3},
		{Kind: protocol.NoticeDoubleVote, Headers: [2]protocol.SealedHeader{*block.Sealed, *block.Sealed}, Votes: [2]protocol.Vote{vote, vote}},
		{Kind: protocol.NoticeInvalidVote, Fraud: *block.BuildFraudProof(0), Votes: [2]protocol.Vote{vote}},
		{Kind: protocol.NoticeConfiguration, Configuration: protocol.SignedConfiguration{Configuration: *history.Chain.GetLatestEpoch().Configuration}},
	} {
		f.Add(protocol.Encode(&protocol.NoticeList{notice}))
	}
	store, err := records.Open(storage.NewMemoryDatabase(), history.Chain, records.NewDefaultRetention())
	if err != nil {
		f.Fatal(err)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var notices protocol.NoticeList
		if protocol.Decode(data, &notices) == nil && len(notices) > 0 && VerifySubmission(store.Epochs.GetLatest(), notices) == nil {
			t.Error("notices without a valid signature or conflict pass")
		}
	})
}

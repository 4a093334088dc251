package checker_test

import (
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/proposal"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

const meshHostCount, leafCount = 3, 15

// attachedNetwork has hosts with one checker each. Every mesh host is among the uplinks of every leaf.
type attachedNetwork struct {
	*fullNetwork
	leaves []*hostMachine
	// edit, if not nil, may change each message on a link. It returns false to drop it.
	edit func(envelope) bool
}

func startAttachedNetwork(t *testing.T, policy func(*protocol.Chain) proposal.Policy) *attachedNetwork {
	t.Parallel()
	hosts := newNetwork(t, func(options *testchain.Options) {
		options.HostCount, options.CheckerCount, options.BucketCount, options.PipelineDepth = meshHostCount+leafCount, meshHostCount+leafCount, 3, 2
	})
	hasAddress := func(peer wire.Peer) bool { return peer < hosts.hosts[meshHostCount].peer }
	hosts.overlay = membership.NewChainDirectory(hosts.Chain).NewOverlay(hasAddress, []wire.Peer{hosts.hosts[0].peer})
	hosts.links.HasLink = func(first, second wire.Peer) bool {
		return hasAddress(max(first, second)) || slices.Contains(hosts.overlay.GetUplinks(max(first, second))[:], min(first, second))
	}
	n := &attachedNetwork{leaves: hosts.hosts[meshHostCount:]}
	if policy == nil {
		policy = func(*protocol.Chain) proposal.Policy { return nil }
	}
	n.fullNetwork = startNodes(hosts, policy(hosts.Chain))
	n.isDropped = func(entry envelope) bool { return n.edit != nil && !n.edit(entry) }
	n.waitForBlocks(3, 10*time.Second)
	n.scheduler.RunFor(500 * time.Millisecond)
	n.sent = nil
	return n
}

func (n *attachedNetwork) submitTransfers(nonce uint64) {
	var transfers []protocol.Transfer
	for sender := range uint64(6) {
		transfers = append(transfers, n.NewTransfer(sender, 10, 1, nonce))
	}
	_, errs := n.producers[0].SubmitTransfers(transfers)
	n.check(errs[0])
}

// checkProducersSeeNoLeaf runs two blocks with transfers, in which no leaf may exchange a message with a producer's state machine.
func (n *attachedNetwork) checkProducersSeeNoLeaf() {
	n.t.Helper()
	n.sent = nil
	verifiedCount := n.getMetric(n.leaves[1], "verified_buckets_total")
	n.submitTransfers(0)
	n.waitForBlocks(2, 2200*time.Millisecond)
	for _, entry := range n.sent {
		origin := entry.sender
		if routed := getRoutedEnvelope(entry); routed != nil {
			origin = wire.Peer(routed.Origin)
		}
		switch message := byzantine.DecodePayload(entry.message); message.(type) {
		case *wire.Vote, *wire.ShardPull, *wire.Shards, *wire.SealedBlock, *wire.Final, *wire.HomeProbe, *wire.MissingVote:
			if n.overlay.IsLeaf(origin) && positions.IsProducer(n.Chain, entry.receiver) || positions.IsProducer(n.Chain, entry.sender) && n.overlay.IsLeaf(entry.receiver) {
				n.t.Fatalf("peer %d got a %T of peer %d", entry.receiver, message, origin)
			}
		}
	}
	if count := n.getMetric(n.leaves[1], "verified_buckets_total") - verifiedCount; count < 2 {
		n.t.Fatalf("a leaf verified %v buckets of 2 blocks", count)
	}
}

// getBusiestHost returns the active host without whose leaves no pool quorum exists.
func (n *attachedNetwork) getBusiestHost() *hostMachine {
	return slices.MaxFunc(n.hosts[:meshHostCount], func(first, second *hostMachine) int {
		return int(n.getMetric(first, "attached_leaves") - n.getMetric(second, "attached_leaves"))
	})
}

func countPayloads[M any](n *network, isMatch func(*M) bool) (count int) {
	for _, entry := range n.sent {
		if message, isType := byzantine.DecodePayload(entry.message).(*M); isType && (isMatch == nil || isMatch(message)) {
			count++
		}
	}
	return count
}

func TestLeavesVoteThroughTheirActiveHostsAlone(t *testing.T) {
	n := startAttachedNetwork(t, nil)
	n.checkProducersSeeNoLeaf()
	if count, maxCount := countPayloads[wire.AggregateVote](n.network, nil), 2*meshHostCount*len(n.producers); count == 0 || count > maxCount {
		t.Fatalf("the active hosts sent %d aggregates in two blocks, expected 1 to %d", count, maxCount)
	}
}

func TestLeavesFallBackFromAFaultyActiveHostAndThenLeaveIt(t *testing.T) {
	for name, edit := range map[string]func(wire.Message) bool{
		"drops everything": func(wire.Message) bool { return false },
		"drops headers":    func(message wire.Message) bool { return getRoutedEnvelope(envelope{message: message}) == nil },
		"drops buckets":    func(message wire.Message) bool { _, isBucket := message.(*wire.LeafBucket); return !isBucket },
		"drops aggregates": func(message wire.Message) bool { _, isVote := message.(*wire.AggregateVote); return !isVote },
		"corrupts buckets": func(message wire.Message) bool {
			if bucket, isBucket := message.(*wire.LeafBucket); isBucket {
				bucket.Data.Current.Descriptor.StateRoot[0]++
			}
			return true
		},
		"corrupts aggregates": func(message wire.Message) bool {
			if vote, isVote := message.(*wire.AggregateVote); isVote {
				vote.Vote.Signature = protocol.Signature{}
			}
			return true
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := startAttachedNetwork(t, nil)
			faulty := n.getBusiestHost()
			n.edit = func(entry envelope) bool { return entry.sender != faulty.peer || edit(entry.message) }
			n.waitForBlocks(1, 1500*time.Millisecond)
			n.waitForBlocks(5, 5500*time.Millisecond)
			if count := n.getMetric(faulty, "attached_leaves"); count > 0 {
				t.Fatalf("the faulty host still has %v leaves", count)
			}
			n.scheduler.RunFor(700 * time.Millisecond)
			n.checkProducersSeeNoLeaf()
		})
	}
}

// Direct votes of every leaf would make this block late too, and so its child.
func TestWaitForTheParentCertificateStartsNoFallback(t *testing.T) {
	n := startAttachedNetwork(t, nil)
	lateHeight := n.producers[0].records.GetLatestCertificate().Header.Height + 1
	n.edit = func(entry envelope) bool {
		switch vote := byzantine.DecodePayload(entry.message).(type) {
		case *wire.Vote:
			return vote.Height != lateHeight || !positions.IsProducer(n.Chain, entry.receiver)
		case *wire.AggregateVote:
			return vote.Height != lateHeight
		}
		return true
	}
	n.scheduler.RunFor(4 * time.Second)
	n.edit = nil
	n.waitForBlocks(2, 2*time.Second)
	var childHash protocol.Hash
	for _, entry := range n.sent {
		if vote, isVote := byzantine.DecodePayload(entry.message).(*wire.Vote); isVote && vote.Height == lateHeight+1 {
			if childHash = vote.Vote.HeaderHash; n.overlay.IsLeaf(entry.sender) && positions.IsProducer(n.Chain, entry.receiver) {
				t.Fatalf("leaf %d sent its vote on the child to producer %d", entry.sender, entry.receiver)
			}
		}
	}
	if count := countPayloads(n.network, func(request *wire.MissingVote) bool { return request.HeaderHash == childHash }); count > 0 || childHash == (protocol.Hash{}) {
		t.Fatalf("the producers sent %d fallback requests for the child %s", count, childHash)
	}
}

// No producer pushes a bucket to an assigned leaf, so a wait for one would only delay votes and fraud proofs.
func TestLeafPullsAtOnceAfterAFallbackRequest(t *testing.T) {
	for name, isForwarded := range map[string]func(wire.Message) bool{
		"drops everything": func(wire.Message) bool { return false },
		"drops buckets":    func(message wire.Message) bool { _, isBucket := message.(*wire.LeafBucket); return !isBucket },
	} {
		t.Run(name, func(t *testing.T) {
			n := startAttachedNetwork(t, nil)
			faulty := n.getBusiestHost()
			n.edit = func(entry envelope) bool { return entry.sender != faulty.peer || isForwarded(entry.message) }
			n.submitTransfers(0)
			n.waitUntil(2*time.Second, "a fallback request", func() bool { return countPayloads[wire.MissingVote](n.network, nil) > 0 })
			n.scheduler.RunFor(100 * time.Millisecond)
			for _, request := range n.sent {
				if _, isRequest := request.message.(*wire.MissingVote); isRequest && !slices.ContainsFunc(n.sent, func(entry envelope) bool {
					_, isVote := byzantine.DecodePayload(entry.message).(*wire.Vote)
					return isVote && entry.sender == request.receiver
				}) {
					t.Errorf("leaf %d has not voted 100 ms after the first fallback request", request.receiver)
				}
			}
		})
	}
}

// A producer never verifies these aggregates, because no tally needs them.
func TestLeavesLeaveAnActiveHostWhoseAggregatesNeverCount(t *testing.T) {
	for name, buildClaim := range map[string]func(wire.AggregateVote) wire.Message{
		"unrequested list set": func(claim wire.AggregateVote) wire.Message {
			claim.Vote.ListSetHash = protocol.Hash{1}
			return &claim
		},
		"void votes on a valid block": func(claim wire.AggregateVote) wire.Message {
			return &wire.AggregateVoidVote{HeaderHash: claim.Vote.HeaderHash, Checkers: claim.Vote.Checkers}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := startAttachedNetwork(t, nil)
			faulty := n.getBusiestHost()
			n.edit = func(entry envelope) bool {
				aggregate, isAggregate := entry.message.(*wire.AggregateVote)
				if !isAggregate || entry.sender != faulty.peer || aggregate.Vote.ListSetHash == (protocol.Hash{1}) {
					return true
				}
				faulty.network.Send(buildClaim(*aggregate), entry.receiver)
				return false
			}
			n.waitForBlocks(6, 7*time.Second)
			if count := n.getMetric(faulty, "attached_leaves"); count > 0 {
				t.Fatalf("the faulty host still has %v leaves", count)
			}
		})
	}
}

// The active host precedes each aggregate with an invalid one, which would get it banned from the verification queue.
func TestInvalidAggregateHidesNoDoubleVote(t *testing.T) {
	n := startAttachedNetwork(t, nil)
	faulty, invalidSet := n.getBusiestHost(), protocol.Hash{1}
	n.edit = func(entry envelope) bool {
		if aggregate, isAggregate := entry.message.(*wire.AggregateVote); isAggregate && entry.sender == faulty.peer && aggregate.Vote.ListSetHash != invalidSet {
			invalid := *aggregate
			invalid.Vote.ListSetHash, invalid.Vote.Signature = invalidSet, protocol.Signature{}
			faulty.network.Send(&invalid, entry.receiver)
		}
		return true
	}
	n.waitForBlocks(2, 2500*time.Millisecond)
	n.scheduler.RunFor(200 * time.Millisecond)
	header := n.producers[0].records.GetLatestCertificate().Header
	header.TimestampMS++
	second, epoch := n.Seal(header), membership.NewChainDirectory(n.Chain).GetGenesisEpoch()
	faulty.network.Send(&wire.SealedBlock{Sealed: *second}, 0)
	n.scheduler.RunFor(100 * time.Millisecond)
	faulty.network.Send(&wire.Vote{Height: header.Height, Vote: n.Vote(second, nil, 0, epoch.AppendCheckers(nil, epoch.GetHostIndex(faulty.peer)))}, 0)
	n.waitUntil(2*time.Second, "evidence of the double vote", func() bool { return len(n.producers[0].records.ListRecords(0, 1, wire.KindDoubleVote)) > 0 })
}

func TestLeavesReattachAfterRestarts(t *testing.T) {
	n := startAttachedNetwork(t, nil)
	host := n.getBusiestHost()
	n.crashHosts(host, n.leaves[1])
	n.waitForBlocks(2, 2500*time.Millisecond)
	n.startHosts(host, n.leaves[1])
	for index, node := range n.producers {
		n.cutPower(&node.machine, wire.Peer(index))
	}
	n.startProducers()
	n.waitForBlocks(5, 20*time.Second)
	n.scheduler.RunFor(700 * time.Millisecond)
	n.checkProducersSeeNoLeaf()
}

func TestRecoveringHostAttractsNoLeaf(t *testing.T) {
	n := startAttachedNetwork(t, nil)
	n.crashHosts(n.hosts[:meshHostCount]...)
	n.waitForBlocks(6, 10*time.Second)
	n.wipeHosts(n.hosts[1])
	n.sent = nil
	n.waitUntil(10*time.Second, "an offer", func() bool {
		return slices.ContainsFunc(n.sent, func(entry envelope) bool {
			return entry.sender == n.hosts[1].peer && unwrapMessage[wire.AttachmentOffer](entry) != nil
		})
	})
	if n.getMetric(n.hosts[1], "recovering") != 0 {
		t.Fatal("a recovering host has offered to serve a leaf")
	}
}

func TestInvalidVoteCostsOnlyItsLeafTheAttachment(t *testing.T) {
	n := startAttachedNetwork(t, nil)
	n.edit = func(entry envelope) bool {
		if vote, isVote := entry.message.(*wire.Vote); isVote && entry.sender == n.leaves[0].peer {
			vote.Vote.Signature = n.PoolKeys.Sign(nil, vote.Vote.Checkers)
		}
		return true
	}
	n.waitForBlocks(5, 5500*time.Millisecond)
	for index, leaf := range n.leaves {
		if isAttached := n.getMetric(leaf, "attached") == 1; isAttached != (index > 0) || isAttached && n.getMetric(leaf, "active_host_failures_total") > 0 {
			t.Errorf("leaf %d has is_attached=%t after %v failures", index, isAttached, n.getMetric(leaf, "active_host_failures_total"))
		}
	}
}

func TestBackupVotesAreAggregated(t *testing.T) {
	n := startAttachedNetwork(t, nil)
	n.crashHosts(n.leaves[10:]...)
	n.waitForBlocks(8, 8500*time.Millisecond)
	isBackup := func(vote *wire.AggregateVote) bool { return vote.Vote.Draw > 0 }
	if aggregateCount, fallbackCount := countPayloads(n.network, isBackup), countPayloads[wire.MissingVote](n.network, nil); aggregateCount == 0 || fallbackCount > 0 {
		t.Fatalf("hosts sent %d aggregates of backup votes, and producers %d fallback requests", aggregateCount, fallbackCount)
	}
}

func TestAggregatesAloneVoidAnInvalidBlock(t *testing.T) {
	const forgedHeight = 6
	n := startAttachedNetwork(t, func(chain *protocol.Chain) proposal.Policy {
		hooks := byzantine.NewForgeryHooks(chain, func(uint64, string) {}, func(height uint64, _ *protocol.Header, _ bool) *byzantine.Forgery {
			if height != forgedHeight {
				return nil
			}
			return &byzantine.Forgeries[slices.IndexFunc(byzantine.Forgeries, func(forgery byzantine.Forgery) bool { return forgery.Name == "minted-money" })]
		})
		return byzantine.Policy{ListHooks: func(uint64) []byzantine.PolicyHooks { return []byzantine.PolicyHooks{hooks} }}
	})
	n.edit = func(entry envelope) bool {
		_, isVoidVote := byzantine.DecodePayload(entry.message).(*wire.VoidVote)
		return !isVoidVote || !positions.IsProducer(n.Chain, entry.receiver)
	}
	n.waitForBlocks(forgedHeight+1-n.getFinalNumber(), 5*time.Second)
	if void, err := n.producers[0].records.GetVoidCertificate(forgedHeight); void == nil {
		t.Fatalf("height %d has no void certificate: %v", forgedHeight, err)
	}
}

// Without a mesh host as the coordinator, and without any sum, only a producer's direct round is left.
func TestLeafRecoversThroughProducersWhileNoMeshHostSums(t *testing.T) {
	n := startAttachedNetwork(t, nil)
	n.edit = func(entry envelope) bool {
		_, isRequest := entry.message.(*wire.SurveyRequest) // Every mesh host is an uplink, so no request to one is routed.
		isMeshCoordinator := isRequest && !positions.IsProducer(n.Chain, entry.receiver)
		return !isMeshCoordinator && unwrapMessage[wire.PartialSum](entry) == nil
	}
	n.wipeHosts(n.leaves[0])
	n.waitUntilRecovered(20*time.Second, n.leaves[0])
}

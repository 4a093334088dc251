package pool

import (
	"bytes"
	"slices"

	"github.com/sitarapay/bucketchain/internal/consensus/aggregator"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// maxServedRoundCount bounds the rounds of one collector, and maxEarlyShareCount one host's shares that precede their request.
	maxServedRoundCount = 32
	maxEarlyShareCount  = 8
)

// summingHost is a mesh host's half of RequestSums. It uses each share once, so a collector cannot make it verify more
// signatures than its leaves have sent.
type summingHost struct {
	*Messenger
	// served is keyed by topic, and holds the latest round of each.
	served       map[protocol.Hash]*servedRound
	servedCounts map[wire.Peer]int
	earlyShares  map[wire.Peer][]*wire.Share
}

type servedRound struct {
	id        uint64
	collector wire.Peer
	epoch     *membership.Epoch
	// hasShare has a key for each host in hosts.
	hosts    []int
	hasShare map[int]bool
	sums     []*messageSum
}

type messageSum struct {
	*Sum
	details []byte
}

func newSummingHost(m *Messenger) *summingHost {
	return &summingHost{Messenger: m, served: map[protocol.Hash]*servedRound{}, servedCounts: map[wire.Peer]int{}, earlyShares: map[wire.Peer][]*wire.Share{}}
}

func (h *summingHost) handleRequest(collector wire.Peer, request *wire.SumRequest) {
	epoch := h.topology.Directory.GetEpoch(request.FirstNumber)
	if epoch.FirstNumber != request.FirstNumber || !epoch.IsHost(h.self) || h.topology.Overlay.IsLeaf(h.self) || h.servedCounts[collector] == maxServedRoundCount ||
		len(request.Hosts) > 0 && len(request.Hosts) != len(protocol.NewBitmap(len(epoch.Hosts))) {
		return
	}
	round := &servedRound{id: request.RoundID, collector: collector, epoch: epoch, hasShare: map[int]bool{}}
	for host, peer := range epoch.HostPeers {
		if len(request.Hosts) > 0 && !request.Hosts.Has(uint32(host)) {
			continue
		}
		if summing, exists := h.findSummingHost(epoch, peer, request.Route); exists && summing == h.self {
			round.hosts, round.hasShare[host] = append(round.hosts, host), false
		}
	}
	topic := h.computeTopic(collector, request.Subject)
	h.served[topic] = round
	h.servedCounts[collector]++
	h.loop.After(roundLifetime, func() {
		if h.servedCounts[collector]--; h.servedCounts[collector] == 0 {
			delete(h.servedCounts, collector)
		}
		if h.served[topic] == round {
			delete(h.served, topic)
		}
	})
	for _, host := range round.hosts {
		peer := epoch.HostPeers[host]
		if index := slices.IndexFunc(h.earlyShares[peer], func(share *wire.Share) bool { return share.Topic == topic }); index >= 0 {
			h.addShare(round, host, h.earlyShares[peer][index])
			h.earlyShares[peer] = slices.Delete(h.earlyShares[peer], index, index+1)
		}
	}
}

func (h *summingHost) isLinked(peer wire.Peer) bool {
	return peer == h.self || h.topology.Overlay.IsLeaf(peer) && h.network.IsConnected(peer)
}

func (h *summingHost) handleShare(sender wire.Peer, share *wire.Share) {
	if !h.isLinked(sender) || h.topology.Directory.IsProducer(h.self) {
		return
	}
	if round := h.served[share.Topic]; round != nil {
		host := round.epoch.GetHostIndex(sender)
		if hasShare, isAwaited := round.hasShare[host]; isAwaited && !hasShare {
			h.addShare(round, host, share)
			return
		}
	}
	shares := h.earlyShares[sender]
	if len(shares) == maxEarlyShareCount {
		shares = slices.Delete(shares, 0, 1)
	}
	h.earlyShares[sender] = append(shares, share)
}

func (h *summingHost) addShare(round *servedRound, host int, share *wire.Share) {
	round.hasShare[host] = true
	index := slices.IndexFunc(round.sums, func(sum *messageSum) bool {
		return bytes.Equal(sum.Message, share.Message) && bytes.Equal(sum.details, share.Details)
	})
	if index < 0 {
		index, round.sums = len(round.sums), append(round.sums, h.newMessageSum(round, share))
	}
	round.sums[index].AddShare(aggregator.Share{Host: host, Checkers: round.epoch.AppendCheckers(nil, host), Signature: share.Signature})
}

// newMessageSum blames no leaf for an invalid share, because the collector has chosen the epoch of the keys.
func (h *summingHost) newMessageSum(round *servedRound, share *wire.Share) *messageSum {
	epoch := round.epoch
	sum := NewSum(SumOptions{
		Loop: h.loop, Scheme: epoch.Scheme, Message: share.Message, IsIncremental: true, OnInvalid: func(int) {},
		IsExpected: func(host int) bool { return !round.hasShare[host] && h.isLinked(epoch.HostPeers[host]) },
		OnSum: func(checkers []uint32, signature protocol.Signature, collectors []wire.Peer) {
			hosts := make([]uint32, len(checkers))
			for index, checker := range checkers {
				hosts[index] = uint32(epoch.FindHost(checker))
			}
			h.SendAnswer(&wire.PartialSum{
				RoundID: round.id, Message: share.Message, Details: share.Details, Hosts: slices.Compact(hosts), Signature: signature, Hint: epoch.Scheme.ComputeHint(signature),
			}, collectors...)
		},
	})
	sum.AddCollector(round.collector, round.hosts)
	return &messageSum{sum, share.Details}
}

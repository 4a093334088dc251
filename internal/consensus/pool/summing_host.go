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
	// servedEpochCount covers the previous, the current and an announced epoch.
	servedEpochCount = 3
)

// summingHost is a mesh host's half of RequestSums. It uses each share once, so a collector cannot make it verify more
// signatures than its leaves have sent.
type summingHost struct {
	*Messenger
	// served is keyed by topic, and holds the latest round of each.
	served       map[protocol.Hash]*servedRound
	servedCounts map[wire.Peer]int
	// earlyShares is keyed by sender. earlySenders holds the same shares' senders by topic.
	earlyShares  map[wire.Peer][]*wire.Share
	earlySenders map[protocol.Hash]map[wire.Peer]bool
	// assignedHosts caches listAssignedHosts while the overlay has overlayRevision and the latest epoch is latestEpoch.
	assignedHosts   map[epochRoute][]int
	overlayRevision uint64
	latestEpoch     *membership.Epoch
}

type epochRoute struct {
	epoch *membership.Epoch
	route wire.SumRoute
}

type servedRound struct {
	id        uint64
	collector wire.Peer
	epoch     *membership.Epoch
	// assigned is a result of listAssignedHosts, and requested is SumRequest.Hosts.
	assigned  []int
	requested protocol.Bitmap
	hasShare  map[int]bool
	sums      []*messageSum
}

func (r *servedRound) isRequested(host int) bool {
	return len(r.requested) == 0 || r.requested.Has(uint32(host))
}

func (r *servedRound) isAwaited(host int) bool {
	_, isAssigned := slices.BinarySearch(r.assigned, host)
	return isAssigned && r.isRequested(host) && !r.hasShare[host]
}

type messageSum struct {
	*Sum
	details []byte
}

func newSummingHost(m *Messenger) *summingHost {
	return &summingHost{
		Messenger: m, served: map[protocol.Hash]*servedRound{}, servedCounts: map[wire.Peer]int{},
		earlyShares: map[wire.Peer][]*wire.Share{}, earlySenders: map[protocol.Hash]map[wire.Peer]bool{},
	}
}

// listAssignedHosts returns the ascending hosts of epoch whose shares this host adds up on route. The caller must not
// modify the result. Any host may send requests, so they share one pass over the pool.
func (h *summingHost) listAssignedHosts(epoch *membership.Epoch, route wire.SumRoute) []int {
	if revision, latest := h.topology.Overlay.GetRevision(), h.topology.Directory.GetLatestEpoch(); revision != h.overlayRevision || latest != h.latestEpoch {
		h.assignedHosts, h.overlayRevision, h.latestEpoch = map[epochRoute][]int{}, revision, latest
	}
	hosts, exists := h.assignedHosts[epochRoute{epoch, route}]
	if !exists {
		for host, peer := range epoch.HostPeers {
			if summing, exists := h.findSummingHost(epoch, peer, route); exists && summing == h.self {
				hosts = append(hosts, host)
			}
		}
		h.assignedHosts[epochRoute{epoch, route}] = hosts
	}
	return hosts
}

func (h *summingHost) handleRequest(collector wire.Peer, request *wire.SumRequest) {
	epoch := h.topology.Directory.GetEpoch(request.FirstNumber)
	if epoch.FirstNumber != request.FirstNumber || !epoch.IsHost(h.self) || h.topology.Overlay.IsLeaf(h.self) || h.servedCounts[collector] == maxServedRoundCount ||
		len(request.Hosts) > 0 && len(request.Hosts) != (len(epoch.Hosts)+7)/8 ||
		request.Route > pinnedRoute || epoch.Index+servedEpochCount <= h.topology.Directory.GetLatestEpoch().Index {
		return
	}
	round := &servedRound{
		id: request.RoundID, collector: collector, epoch: epoch, assigned: h.listAssignedHosts(epoch, request.Route), requested: request.Hosts, hasShare: map[int]bool{},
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
	var earlyHosts []int
	for sender := range h.earlySenders[topic] {
		if host := epoch.GetHostIndex(sender); round.isAwaited(host) {
			earlyHosts = append(earlyHosts, host)
		}
	}
	slices.Sort(earlyHosts)
	for _, host := range earlyHosts {
		h.addShare(round, host, h.takeEarlyShare(epoch.HostPeers[host], topic))
	}
}

// takeEarlyShare removes the oldest share of sender for topic, which must exist.
func (h *summingHost) takeEarlyShare(sender wire.Peer, topic protocol.Hash) *wire.Share {
	hasTopic, shares := func(share *wire.Share) bool { return share.Topic == topic }, h.earlyShares[sender]
	index := slices.IndexFunc(shares, hasTopic)
	share := shares[index]
	if h.earlyShares[sender] = slices.Delete(shares, index, index+1); !slices.ContainsFunc(h.earlyShares[sender], hasTopic) {
		if delete(h.earlySenders[topic], sender); len(h.earlySenders[topic]) == 0 {
			delete(h.earlySenders, topic)
		}
	}
	return share
}

func (h *summingHost) isLinked(peer wire.Peer) bool {
	return peer == h.self || h.topology.Overlay.IsLeaf(peer) && h.network.IsConnected(peer)
}

func (h *summingHost) handleShare(sender wire.Peer, share *wire.Share) {
	if !h.isLinked(sender) || h.topology.Directory.IsProducer(h.self) {
		return
	}
	if round := h.served[share.Topic]; round != nil {
		if host := round.epoch.GetHostIndex(sender); round.isAwaited(host) {
			h.addShare(round, host, share)
			return
		}
	}
	if shares := h.earlyShares[sender]; len(shares) == maxEarlyShareCount {
		h.takeEarlyShare(sender, shares[0].Topic)
	}
	if h.earlySenders[share.Topic] == nil {
		h.earlySenders[share.Topic] = map[wire.Peer]bool{}
	}
	h.earlyShares[sender], h.earlySenders[share.Topic][sender] = append(h.earlyShares[sender], share), true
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
	sum.AddCollector(round.collector, slices.DeleteFunc(slices.Clone(round.assigned), func(host int) bool { return !round.isRequested(host) }))
	return &messageSum{sum, share.Details}
}

package homes

import (
	"maps"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// Subscription is what a host has last told this producer.
type Subscription struct {
	Ranking Ranking
	// RoundTrip is the host's unverified measurement for this producer, or 0.
	RoundTrip time.Duration
}

// keptEpochCount covers the previous, the current and an announced epoch.
const keptEpochCount = 3

// Table is a producer's record of the hosts' subscriptions.
type Table struct {
	directory *membership.Directory
	network   wire.Network
	// subscriptions holds a slice that is indexed by host for each membership.Epoch.Base in use.
	subscriptions map[*membership.Epoch][]Subscription
}

// NewTable returns a table in which every host has its default ranking.
func NewTable(directory *membership.Directory, network wire.Network) *Table {
	return &Table{directory: directory, network: network, subscriptions: map[*membership.Epoch][]Subscription{}}
}

func (t *Table) getSubscriptions(epoch *membership.Epoch) []Subscription {
	if epoch = epoch.Base; t.subscriptions[epoch] == nil {
		maps.DeleteFunc(t.subscriptions, func(other *membership.Epoch, _ []Subscription) bool { return t.isObsolete(other) })
		t.subscriptions[epoch] = make([]Subscription, len(epoch.Hosts))
		for host := range epoch.Hosts {
			t.subscriptions[epoch][host].Ranking = NewDefaultRanking(host, len(epoch.Producers))
		}
	}
	return t.subscriptions[epoch]
}

// HandleProbe records and answers a host's probe. It ignores a malformed one.
func (t *Table) HandleProbe(sender wire.Peer, probe *wire.HomeProbe) {
	epoch := t.directory.GetEpoch(probe.Number)
	if !epoch.IsHost(sender) || t.isObsolete(epoch) || !Ranking(probe.Ranking).isPermutation(len(epoch.Producers)) {
		return
	}
	t.getSubscriptions(epoch)[epoch.GetHostIndex(sender)] = Subscription{probe.Ranking, time.Duration(probe.RoundTripUS) * time.Microsecond}
	if probe.Nonce != 0 {
		t.network.Send(&wire.HomeAnswer{Nonce: probe.Nonce}, sender)
	}
}

// CopySubscriptions returns the subscription of each host of epoch, by its index.
func (t *Table) CopySubscriptions(epoch *membership.Epoch) []Subscription {
	return slices.Clone(t.getSubscriptions(epoch))
}

// ListHosts returns the hosts that have producer among their first count of candidates. Those that rank it higher come first.
func (t *Table) ListHosts(epoch *membership.Epoch, producer wire.Peer, count int, candidates ProducerSet) []wire.Peer {
	byRank, index := make([][]wire.Peer, count), epoch.GetProducerIndex(producer)
	for host, subscription := range t.getSubscriptions(epoch) {
		if rank := subscription.Ranking.findRank(index, candidates); rank < count {
			byRank[rank] = append(byRank[rank], epoch.HostPeers[host])
		}
	}
	return slices.Concat(byRank...)
}

// isObsolete reports whether the members of epoch were replaced before the last keptEpochCount epochs.
func (t *Table) isObsolete(epoch *membership.Epoch) bool {
	oldest := t.directory.GetLatestEpoch()
	for range keptEpochCount - 1 {
		oldest = t.directory.GetEpoch(max(oldest.FirstNumber, 1) - 1)
	}
	return epoch.Index < oldest.Base.Index
}

// Package environment holds the dependencies that every component of one node has: identity, time, network and logging.
package environment

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/pool"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/protocol"
)

// Options holds the arguments of New.
type Options struct {
	Chain *protocol.Chain
	// Directory assigns the handles. If it is nil, they are the genesis positions.
	Directory *membership.Directory
	Self      wire.Peer
	Network   wire.Network
	// Overlay is nil without leaves. Otherwise Network must route to the peers for which IsReachable holds.
	Overlay *membership.Overlay
	Logger  *slog.Logger
	// Random is used only on the loop.
	Random *rand.Rand
	// Metrics may be nil. MetricPrefix starts the name of every metric.
	Metrics      prometheus.Registerer
	MetricPrefix string
	// Fail runs on the loop after a storage failure. It must close Environment.Loop.
	Fail func(error)
}

// Environment is shared by a node's components. Only its immutable fields are safe for concurrent use.
type Environment struct {
	Options
	// Messenger carries all traffic with the whole pool.
	*pool.Messenger
	// Loop is closed when the node halts.
	Loop *eventloop.Scope
	// Producers holds the admitted producers but Self, and Hosts the admitted hosts. RefreshMembers replaces them and NeighborHosts.
	Producers, Hosts []wire.Peer
	// NeighborHosts is Hosts, except on a leaf, where it holds Self and the hosts among its uplinks.
	NeighborHosts []wire.Peer
	// Verifications checks peers' certificates, seals and lists.
	Verifications *verification.Queue
	// Uptime advances only in the role's ticks, so neither a pause nor a clock step affects retry timers.
	Uptime time.Duration

	finalNumber *atomic.Uint64
	// knownNumber is the highest number whose epoch Chain is known to have.
	knownNumber *atomic.Uint64
	// overlayRevision is that of the last RefreshMembers.
	overlayRevision uint64
	requests        *verification.Queue
	invalidMessages prometheus.Counter
}

// New returns the environment of a node that runs on loop.
func New(loop eventloop.Loop, options Options) *Environment {
	options.Directory = options.Directory.Bind(options.Chain)
	e := &Environment{Options: options, Loop: eventloop.NewScope(loop), finalNumber: &atomic.Uint64{}, knownNumber: &atomic.Uint64{}}
	e.RefreshMembers()
	e.Messenger = pool.NewMessenger(e.Self, e.Network, e.Loop)
	e.SetTopology(pool.Topology{Directory: e.Directory, Overlay: e.Overlay, Random: e.Random})
	e.Verifications, e.requests = verification.NewQueue(e.Directory, e.Loop, e.Logger), verification.NewQueue(e.Directory, e.Loop, e.Logger)
	e.invalidMessages = e.NewCounter("invalid_messages", "Peer messages that failed verification.")
	return e
}

// RefreshMembers applies a change of the directory or the overlay to Producers, Hosts and NeighborHosts.
func (e *Environment) RefreshMembers() {
	e.Hosts, e.overlayRevision = e.Directory.ListHosts(), e.Overlay.GetRevision()
	if producers := slices.DeleteFunc(slices.Clone(e.Directory.ListProducers()), func(peer wire.Peer) bool { return peer == e.Self }); !slices.Equal(producers, e.Producers) {
		e.Producers = producers
	}
	if e.NeighborHosts = e.Hosts; e.Overlay.IsLeaf(e.Self) {
		uplinks := e.Overlay.GetUplinks(e.Self)[:]
		e.NeighborHosts = slices.DeleteFunc(slices.Clone(e.Hosts), func(host wire.Peer) bool { return host != e.Self && !slices.Contains(uplinks, host) })
	}
	if !e.Directory.IsProducer(e.Self) && !slices.Contains(e.NeighborHosts, e.Self) && e.Overlay != nil {
		e.NeighborHosts = append(e.NeighborHosts, e.Self)
	}
}

// FollowOverlay calls RefreshMembers if the overlay has changed, as it does when a host announces an address.
func (e *Environment) FollowOverlay() {
	if e.Overlay.GetRevision() != e.overlayRevision {
		e.RefreshMembers()
	}
}

// SetFinalNumber records the number of the node's latest final block.
func (e *Environment) SetFinalNumber(number uint64) { e.finalNumber.Store(number) }

// GetCurrentEpoch returns the epoch of the number after the latest final one. It is for timers, limits and queries that
// belong to no block or list. It is safe for concurrent use.
func (e *Environment) GetCurrentEpoch() *membership.Epoch {
	return e.Directory.GetEpoch(e.finalNumber.Load() + 1)
}

// GetSafeMinFee returns the lowest fee that the next block and the announced epoch accept. It is safe for concurrent use.
func (e *Environment) GetSafeMinFee() uint64 { return e.Chain.GetSafeMinFee(e.finalNumber.Load() + 1) }

// RaiseKnownNumber records that Chain has the epoch of every number up to number.
func (e *Environment) RaiseKnownNumber(number uint64) {
	e.knownNumber.Store(max(e.knownNumber.Load(), number))
}

// IsEpochKnown reports whether no epoch that Chain lacks can have number. That always holds on a node that follows no epochs.
// It is safe for concurrent use.
func (e *Environment) IsEpochKnown(number uint64) bool {
	return number <= e.knownNumber.Load() || e.Verifications.OnUnknownEpoch == nil
}

// RequireEpoch is IsEpochKnown for a number in a message of sender. Otherwise the node asks for later epochs, and the
// caller drops the message: under a wrong epoch, a forged value could pass, and an honest sender could be banned.
func (e *Environment) RequireEpoch(sender wire.Peer, number uint64) bool {
	isKnown := e.IsEpochKnown(number)
	if !isKnown {
		e.Verifications.OnUnknownEpoch(sender)
	}
	return isKnown
}

// IsTimerDue reports whether Uptime has reached *deadline, and if so moves *deadline to interval from now.
func (e *Environment) IsTimerDue(deadline *time.Duration, interval time.Duration) bool {
	if e.Uptime < *deadline {
		return false
	}
	*deadline = e.Uptime + interval
	return true
}

// Write runs a storage operation outside the loop. It then runs onSuccess, which may be nil, or Fail.
func (e *Environment) Write(operation func() error, onSuccess func()) {
	e.Loop.Go(func() func() {
		if err := operation(); err != nil {
			return func() { e.Fail(err) }
		}
		return onSuccess
	})
}

// Verify is Verifications.Verify with a count of the failed checks.
func (e *Environment) Verify(sender wire.Peer, key verification.Key, check func() error, onValid func()) {
	e.Verifications.Verify(sender, key, func() error {
		err := check()
		if err != nil && !e.Verifications.IsExcused(err) {
			e.invalidMessages.Inc()
		}
		return err
	}, onValid)
}

// VerifySeal is Verify for a seal in epoch, which comes from finality.Tracker.FindHeaderEpoch. A peer that lacks the parent
// verifies it in the epoch of the header's own number, so a seal of that epoch is dropped without a ban.
func (e *Environment) VerifySeal(sender wire.Peer, epoch *membership.Epoch, sealed *protocol.SealedHeader, onValid func()) {
	named := e.Chain.GetEpoch(sealed.Header.Number)
	if epoch.HasSealKeyOf(named) {
		e.Verify(sender, verification.ComputeKey(sealed), func() error { return epoch.VerifySeal(sealed) }, onValid)
		return
	}
	isValid := false
	e.Verify(sender, verification.Key{}, func() error {
		if isValid = epoch.VerifySeal(sealed) == nil; isValid {
			return nil
		}
		return named.VerifySeal(sealed)
	}, func() {
		if isValid {
			onValid()
		}
	})
}

// Serve builds and sends an answer outside the loop, within the requester's share of the jobs. A nil answer sends
// nothing. An error is logged, and the requester asks another node.
func (e *Environment) Serve(requester wire.Peer, buildAnswer func() (wire.Message, error)) {
	e.requests.Verify(requester, verification.Key{}, func() error {
		answer, err := buildAnswer()
		if err != nil {
			e.Logger.Error("reading the answer to a peer's request failed", "peer", requester, "error", err)
		} else if answer != nil {
			e.Network.Send(answer, requester)
		}
		return nil
	}, func() {})
}

// ReportInvalidMessage counts and logs a message that no honest peer sends.
func (e *Environment) ReportInvalidMessage(sender wire.Peer, err error) {
	e.invalidMessages.Inc()
	e.Logger.Debug("invalid peer message", "peer", sender, "error", err)
}

// IsReachable reports whether peer is connected, or has a route through uplinks. A routed peer may not be running.
func (e *Environment) IsReachable(peer wire.Peer) bool {
	return peer != e.Self && (e.Overlay.IsLeaf(peer) || e.Overlay.IsLeaf(e.Self)) || e.Network.IsConnected(peer)
}

// SampleHosts returns up to count random connected hosts. A leaf without a connected uplink may have links to other mesh hosts.
func (e *Environment) SampleHosts(count int) []wire.Peer {
	hosts := e.NeighborHosts
	if e.Overlay.IsLeaf(e.Self) && !slices.ContainsFunc(e.Overlay.GetUplinks(e.Self)[:], e.Network.IsConnected) {
		hosts = slices.Concat(e.Overlay.ListPinnedHosts(), e.Overlay.ListUnpinnedHosts())
	}
	return wire.SamplePeers(e.Network.IsConnected, e.Random, hosts, count)
}

// NewCounter registers the counter MetricPrefix + name + "_total".
func (e *Environment) NewCounter(name, help string) prometheus.Counter {
	return promauto.With(e.Metrics).NewCounter(prometheus.CounterOpts{Name: e.MetricPrefix + name + "_total", Help: help})
}

// NewGauge registers the gauge MetricPrefix + name.
func (e *Environment) NewGauge(name, help string) prometheus.Gauge {
	return promauto.With(e.Metrics).NewGauge(prometheus.GaugeOpts{Name: e.MetricPrefix + name, Help: help})
}

// AddGauge registers the gauge MetricPrefix + name. getValue must be safe for concurrent use.
func (e *Environment) AddGauge(name, help string, getValue func() float64) {
	promauto.With(e.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: e.MetricPrefix + name, Help: help}, getValue)
}

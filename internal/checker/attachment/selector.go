package attachment

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/pool"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

const (
	// firstQueryDelay lets a leaf connect to all of its uplinks, so that the nearest can answer first.
	firstQueryDelay = 200 * time.Millisecond
	// The time between the queries of a detached leaf, and between its reports of that state, doubles within these bounds.
	minRetryInterval = 500 * time.Millisecond
	maxRetryInterval = 32 * time.Second
	// A host that has failed is not asked for minExclusion, which doubles with each failure up to maxExclusion.
	minExclusion = time.Minute
	maxExclusion = time.Hour

	noHost wire.Peer = -1
)

// retryTimer doubles its interval with each use. Its zero value is due.
type retryTimer struct{ nextTime, interval time.Duration }

func (t *retryTimer) startIfDue(now time.Duration) bool {
	if now < t.nextTime {
		return false
	}
	t.interval = min(max(2*t.interval, minRetryInterval), maxRetryInterval)
	t.nextTime = now + t.interval
	return true
}

// candidate is an uplink that may become the active host.
type candidate struct {
	peer                    wire.Peer
	exclusion, exclusionEnd time.Duration
}

// selector chooses a leaf's active host: the candidate that offers first, which is the nearest with capacity.
// Its times are values of Loop.Elapsed.
type selector struct {
	Options
	// epoch follows the current one, and revision the overlay's. candidates is empty unless the leaf is in that pool.
	epoch      *membership.Epoch
	revision   uint64
	candidates []*candidate
	// activeHost is noHost while the leaf is detached.
	activeHost wire.Peer
	attachTime time.Duration
	sequence   uint64
	// detachment is nil unless the leaf has left a host and has no other.
	detachment              *wire.Attachments
	queryTimer, reportTimer retryTimer
	isAttachedGauge         prometheus.Gauge
	changes                 prometheus.Counter
}

func newSelector(options Options) *selector {
	s := &selector{
		Options: options, activeHost: noHost,
		isAttachedGauge: options.NewGauge("attached", "1 if this leaf has an active host."),
		changes:         options.NewCounter("active_host_failures", "Active hosts that this leaf has left because they failed it."),
	}
	s.updateCandidates()
	return s
}

// updateCandidates applies a change of the pool or the uplinks. It keeps the exclusions of the candidates that stay.
func (s *selector) updateCandidates() {
	epoch, revision, previous := s.GetCurrentEpoch(), s.Overlay.GetRevision(), s.candidates
	if epoch == s.epoch && revision == s.revision {
		return
	}
	s.epoch, s.revision, s.candidates = epoch, revision, nil
	// The last uplink is pinned. It may serve every leaf, and must stay independent of the block path unless it is the only mesh host.
	uplinks, end := s.Overlay.GetUplinks(s.Self), membership.UplinkCount-1
	if s.Directory.IsProducer(uplinks[membership.ProducerUplinkCount]) {
		end++
	}
	for _, peer := range uplinks[membership.ProducerUplinkCount:end] {
		if !epoch.IsHost(s.Self) || !epoch.IsHost(peer) || s.findCandidate(peer) != nil {
			continue
		}
		if index := slices.IndexFunc(previous, func(other *candidate) bool { return other.peer == peer }); index >= 0 {
			s.candidates = append(s.candidates, previous[index])
		} else {
			s.candidates = append(s.candidates, &candidate{peer: peer})
		}
	}
}

func (s *selector) findCandidate(peer wire.Peer) *candidate {
	if index := slices.IndexFunc(s.candidates, func(other *candidate) bool { return other.peer == peer }); index >= 0 {
		return s.candidates[index]
	}
	return nil
}

// IsAttached implements Role.
func (s *selector) IsAttached() bool { return s.activeHost != noHost }

func (s *selector) isEligible(host *candidate) bool {
	return host != nil && s.Loop.Elapsed() >= host.exclusionEnd && s.Network.IsConnected(host.peer)
}

// Tick implements Role.
func (s *selector) Tick() {
	if s.IsAttached() || !s.epoch.IsHost(s.Self) {
		return
	}
	now := s.Loop.Elapsed()
	if s.detachment != nil && s.reportTimer.startIfDue(now) {
		if s.detachment.PoolNumber != s.epoch.PoolNumber {
			s.detachment = s.signAttachment(s.Self)
		}
		s.Network.Send(s.detachment, s.epoch.ProducerPeers...)
	}
	var hosts []wire.Peer
	for _, host := range s.candidates {
		if s.isEligible(host) {
			hosts = append(hosts, host.peer)
		}
	}
	if len(hosts) > 0 && s.queryTimer.startIfDue(now) {
		// Equally near hosts would otherwise answer in the order of the queries.
		s.Random.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
		s.Network.Send(&wire.AttachmentQuery{}, hosts...)
	}
}

// HandleConnect implements Role.
func (s *selector) HandleConnect(peer wire.Peer) {
	if s.findCandidate(peer) != nil && (s.queryTimer.interval > 0 || s.queryTimer.nextTime == 0) {
		s.queryTimer = retryTimer{nextTime: s.Loop.Elapsed() + firstQueryDelay}
	}
}

// signAttachment uses the clock, so that the sequence also increases across restarts.
func (s *selector) signAttachment(host wire.Peer) *wire.Attachments {
	s.sequence = max(s.sequence+1, uint64(max(s.Loop.Now().UnixNano(), 0)))
	attachment := pool.SignAttachment(s.Chain.ID, s.epoch, s.NodeKey, s.epoch.GetHostIndex(s.Self), s.epoch.GetHostIndex(host), s.sequence)
	return &wire.Attachments{PoolNumber: s.epoch.PoolNumber, Attachments: []wire.Attachment{attachment}}
}

func (s *selector) acceptOffer(host wire.Peer) {
	if !s.IsAttached() && s.isEligible(s.findCandidate(host)) {
		s.activeHost, s.attachTime, s.detachment = host, s.Loop.Elapsed(), nil
		s.isAttachedGauge.Set(1)
		s.Network.Send(s.signAttachment(host), host)
	}
}

// detach tells the producers itself, because the active host may keep reporting the leaf, and the next may not report it.
func (s *selector) detach(hasFailed bool) {
	if s.detachment, s.reportTimer = nil, (retryTimer{}); s.epoch.IsHost(s.Self) {
		s.detachment = s.signAttachment(s.Self)
	}
	if host := s.findCandidate(s.activeHost); host != nil {
		if hasFailed {
			host.exclusion = min(max(2*host.exclusion, minExclusion), maxExclusion)
			host.exclusionEnd = s.Loop.Elapsed() + host.exclusion
			s.changes.Inc()
			s.Logger.Info("leaving the active host, which has not served this leaf", "host", s.Directory.GetMember(host.peer).Name, "exclusion", host.exclusion)
		}
		if s.Network.IsConnected(host.peer) {
			s.Network.Send(s.detachment, host.peer)
		}
	}
	s.activeHost, s.queryTimer = noHost, retryTimer{}
	s.isAttachedGauge.Set(0)
	s.Tick()
}

package homes

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// The time between probes doubles from minProbeInterval, to which each new connection resets it.
	minProbeInterval = 250 * time.Millisecond
	maxProbeInterval = 2 * time.Second
	// unknownRoundTrip ranks a producer without a measurement after all others.
	unknownRoundTrip = time.Hour
	// keptCertificateCount exceeds the certificates that a home sends while a host verifies one.
	keptCertificateCount = 8
)

// Options holds a Selector's dependencies.
type Options struct {
	Directory *membership.Directory
	Self      wire.Peer
	Loop      eventloop.Loop
	Network   wire.Network
	Random    *rand.Rand
	// IsLeaf disables the measurement of round trips, because a leaf is connected to few producers.
	IsLeaf bool
	// IsAttached, if not nil, reports that the host is a leaf whose active host serves it in place of its home.
	IsAttached func() bool
}

// Selector maintains a host's ranking of the producers.
type Selector struct {
	Options
	// epoch is the Base of that of the block after the host's head.
	epoch                   *membership.Epoch
	defaultRanking, ranking Ranking
	// estimates is indexed by producer. demoted holds at most the count of producers that may fail, the latest last.
	estimates []estimate
	demoted   Ranking
	// certificateHashes holds the latest certificates that a home has sent.
	certificateHashes []protocol.Hash

	probeInterval, nextProbeTime time.Duration
}

// NewSelector returns a selector with the host's default ranking.
func NewSelector(options Options) *Selector {
	s := &Selector{Options: options}
	s.setEpoch(options.Directory.GetGenesisEpoch())
	return s
}

// setEpoch forgets all measurements.
func (s *Selector) setEpoch(epoch *membership.Epoch) {
	ranking := NewDefaultRanking(max(epoch.GetHostIndex(s.Self), 0), len(epoch.Producers))
	*s = Selector{Options: s.Options, epoch: epoch, defaultRanking: ranking, ranking: ranking, estimates: make([]estimate, len(ranking))}
}

// GetHome returns the producer that the host ranks first.
func (s *Selector) GetHome() wire.Peer { return s.epoch.ProducerPeers[s.ranking[0]] }

// GetQuorumRoundTrip returns the longest round trip to the nearest quorum of producers, which no faulty one can
// raise. It is 0 while fewer are measured.
func (s *Selector) GetQuorumRoundTrip() time.Duration {
	var roundTrips []time.Duration
	for index := range s.estimates {
		if roundTrip := s.estimates[index].roundTrip.GetValue(); roundTrip > 0 {
			roundTrips = append(roundTrips, roundTrip)
		}
	}
	if slices.Sort(roundTrips); len(roundTrips) < s.epoch.ProducerQuorum() {
		return 0
	}
	return roundTrips[s.epoch.ProducerQuorum()-1]
}

// Tick probes the producers when that is due, and ends the demotions that have expired.
func (s *Selector) Tick() {
	now := s.Loop.Elapsed()
	if now < s.nextProbeTime {
		return
	}
	previousInterval := s.probeInterval
	s.probeInterval = min(max(2*s.probeInterval, minProbeInterval), maxProbeInterval)
	if s.nextProbeTime = now + s.probeInterval; s.probeInterval == maxProbeInterval && previousInterval < maxProbeInterval {
		// A producer's start resets all hosts at once. Without a random phase, their probes would delay a block in every interval.
		s.nextProbeTime -= time.Duration(s.Random.Int64N(int64(maxProbeInterval)))
	}
	s.demoted = slices.DeleteFunc(s.demoted, func(producer uint8) bool { return now >= s.estimates[producer].demotionEnd })
	if isChanged := s.updateRanking(); isChanged || !s.IsLeaf {
		s.sendRanking(!s.IsLeaf)
	}
}

// HandleConnect has the next Tick probe a producer, which may have restarted without this host's ranking.
func (s *Selector) HandleConnect(peer wire.Peer) {
	if s.epoch.IsProducer(peer) {
		s.probeInterval, s.nextProbeTime = 0, 0
	}
}

// HandleDisconnect ranks a producer after the connected ones, until it has answered a probe.
func (s *Selector) HandleDisconnect(peer wire.Peer) {
	if !s.epoch.IsProducer(peer) {
		return
	}
	lost := &s.estimates[s.epoch.GetProducerIndex(peer)]
	if lost.nonce, lost.roundTrip = 0, (RoundTrip{}); s.updateRanking() {
		s.sendRanking(false)
	}
}

// HandleMessage reports whether message is only for the Selector. It must see every message from a producer.
func (s *Selector) HandleMessage(sender wire.Peer, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.HomeAnswer:
		if s.epoch.IsProducer(sender) {
			if probed := &s.estimates[s.epoch.GetProducerIndex(sender)]; probed.nonce != 0 && probed.nonce == message.Nonce {
				probed.nonce = 0
				probed.roundTrip.AddSample(s.Loop.Elapsed() - probed.probeTime)
			}
		}
		return true
	case *wire.Final:
		if sender == s.GetHome() {
			s.certificateHashes = append(s.certificateHashes[max(0, len(s.certificateHashes)+1-keptCertificateCount):], message.Certificate.Hash())
		}
	}
	return false
}

// HandleHead takes the verified certificate of a new head. It is a miss unless the home has sent it.
func (s *Selector) HandleHead(certificate *protocol.Certificate) {
	if !slices.Contains(s.certificateHashes, certificate.Hash()) {
		s.ReportMiss(s.GetHome(), certificate.Header.Height)
	}
	if epoch := s.Directory.GetChildEpoch(&certificate.Header).Base; epoch != s.epoch {
		s.setEpoch(epoch)
	}
}

// ReportMiss records that home has not served the block of height in time. It does nothing if the home has changed since.
func (s *Selector) ReportMiss(home wire.Peer, height uint64) {
	if home != s.GetHome() || s.IsAttached != nil && s.IsAttached() {
		return
	}
	producer := s.ranking[0]
	missed := &s.estimates[producer]
	if slices.Contains(missed.missedHeights, height) {
		return
	}
	if missed.addMiss(height, s.Loop.Elapsed()) {
		s.demoted = append(s.demoted, producer)
		s.demoted = s.demoted[max(0, len(s.demoted)-s.epoch.GetFaultLimit()):]
		s.updateRanking()
		s.sendRanking(false)
	} else {
		// The cause may be a ranking that the home never received.
		s.sendProbe(producer, 0)
	}
}

// updateRanking reports whether the ranking has changed.
func (s *Selector) updateRanking() bool {
	previous := s.ranking
	s.ranking = append(slices.DeleteFunc(slices.Clone(s.defaultRanking), func(producer uint8) bool {
		return slices.Contains(s.demoted, producer)
	}).sortByRoundTrip(func(producer uint8) time.Duration {
		if roundTrip := s.estimates[producer].roundTrip.GetValue(); roundTrip > 0 {
			return roundTrip
		}
		return unknownRoundTrip
	}), s.demoted...)
	return !slices.Equal(previous, s.ranking)
}

// sendRanking sends the ranking to every producer, and requests their answers if isProbe is set.
func (s *Selector) sendRanking(isProbe bool) {
	for _, producer := range s.ranking {
		var nonce uint64
		if isProbe {
			nonce = s.Random.Uint64() | 1
			s.estimates[producer].nonce, s.estimates[producer].probeTime = nonce, s.Loop.Elapsed()
		}
		s.sendProbe(producer, nonce)
	}
}

func (s *Selector) sendProbe(producer uint8, nonce uint64) {
	roundTripUS := uint32(min(s.estimates[producer].roundTrip.GetValue().Microseconds(), math.MaxUint32))
	s.Network.Send(&wire.HomeProbe{Nonce: nonce, Number: s.epoch.FirstNumber, Ranking: s.ranking, RoundTripUS: roundTripUS}, s.epoch.ProducerPeers[producer])
}

package blocksync

import (
	"errors"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// A source is not asked for blocks or snapshots for these durations after a timeout, and after invalid data.
	timeoutBackoff         = 3 * time.Second
	invalidResponseBackoff = 30 * time.Second
	// slowAnswerFactor times the duration of a slow answer is the time for which other sources are preferred.
	slowAnswerFactor = 8
	// rebuiltSource is the source of a block that was rebuilt from hosts.
	rebuiltSource wire.Peer = -1
)

// sources chooses the node to ask. It rotates, so that a slow one gets few requests.
type sources struct {
	*Options
	current wire.Peer
	states  map[wire.Peer]sourceState
	// slowEnds holds the uptime until which each source counts as slow.
	slowEnds map[wire.Peer]time.Duration
}

type sourceState struct {
	backoffEnd time.Duration
	// failedTime is the sum of the timeouts and backoffs since the last stored old blocks from this source.
	failedTime time.Duration
}

// selectNext sets current to the next available source whose claim matches, and reports whether there is one.
// If all of them are slow, as behind a slow link, it takes the one that is so for the shortest time.
func (s *sources) selectNext(matches func(*wire.Heartbeat) bool) (exists bool) {
	start := slices.Index(s.Sources, s.current) + 1
	for offset := range s.Sources {
		source := s.Sources[(start+offset)%len(s.Sources)]
		if claim := s.GetClaim(source); claim == nil || s.Uptime < s.states[source].backoffEnd || !matches(claim) {
			continue
		}
		if !exists || s.slowEnds[source] < s.slowEnds[s.current] {
			s.current, exists = source, true
		}
		if s.Uptime >= s.slowEnds[source] {
			break
		}
	}
	return exists
}

// reportSlowAnswer records that the bytes of an answer of current took duration.
func (s *sources) reportSlowAnswer(duration time.Duration) {
	if s.slowEnds == nil {
		s.slowEnds = map[wire.Peer]time.Duration{}
	}
	s.slowEnds[s.current] = s.Uptime + slowAnswerFactor*duration
}

// reportTimeout records that current gave no answer within timeout.
func (s *sources) reportTimeout(timeout time.Duration) {
	s.states[s.current] = sourceState{failedTime: s.states[s.current].failedTime + timeout}
	s.reportFailure(s.current, timeoutBackoff, "no answer")
}

// reportRejection records that an answer of source failed verification with err. An honest source may be in an epoch
// that this node lacks, so that error costs no more than a timeout, which a dishonest source can cause anyway.
func (s *sources) reportRejection(source wire.Peer, err error) {
	backoff := invalidResponseBackoff
	if errors.Is(err, protocol.ErrUnknownEpoch) {
		backoff = timeoutBackoff
	}
	s.reportFailure(source, backoff, err)
}

func (s *sources) reportFailure(source wire.Peer, backoff time.Duration, reason any) {
	name := "hosts"
	if source != rebuiltSource {
		name = s.GetName(source)
	}
	s.Logger.Warn("catching up from a peer failed", "peer", name, "reason", reason)
	s.states[source] = sourceState{backoffEnd: s.Uptime + backoff, failedTime: s.states[source].failedTime + backoff}
}

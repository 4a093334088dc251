package blocksync

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/node/environment"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

const (
	// A producer is not asked for blocks or snapshots for these durations after a timeout, and after invalid data.
	timeoutBackoff         = 3 * time.Second
	invalidResponseBackoff = 30 * time.Second
	// rebuiltSource is the source of a block that was rebuilt from hosts.
	rebuiltSource wire.Peer = -1
)

// sources chooses the producer to ask. It rotates, so that a slow one gets few requests.
type sources struct {
	*environment.Environment
	getClaim func(wire.Peer) *wire.Heartbeat
	current  wire.Peer
	states   []sourceState
}

type sourceState struct {
	backoffEnd time.Duration
	// failureCount is the count of failures since the last stored old blocks from this source.
	failureCount int
}

// selectNext sets current to the next available producer whose claim matches, and reports whether there is one.
func (s *sources) selectNext(matches func(*wire.Heartbeat) bool) bool {
	for offset := range wire.Peer(len(s.states)) {
		source := (s.current + 1 + offset) % wire.Peer(len(s.states))
		if claim := s.getClaim(source); claim != nil && s.Uptime >= s.states[source].backoffEnd && matches(claim) {
			s.current = source
			return true
		}
	}
	return false
}

func (s *sources) reportFailure(source wire.Peer, backoff time.Duration, reason any) {
	s.Logger.Warn("catching up from a peer failed", "peer", source, "reason", reason)
	if source != rebuiltSource {
		s.states[source] = sourceState{backoffEnd: s.Uptime + backoff, failureCount: s.states[source].failureCount + 1}
	}
}

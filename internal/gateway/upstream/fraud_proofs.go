package upstream

import (
	"context"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// A fraud proof goes to fraudProofCopyCount upstreams, among which there should be an honest one.
	fraudProofCopyCount = 16
	fraudProofTimeout   = 2 * time.Second
	// fraudProofRepeatInterval is the least time between two forwards of a proof that an upstream has taken.
	// Gateways that list each other would otherwise return it without end.
	fraudProofRepeatInterval = time.Minute
	takenProofCount          = 4096
)

// ForwardFraudProof sends a valid proof to several upstreams, and reports whether one has taken it. It does not wait for the others.
func (s *Set) ForwardFraudProof(proof *protocol.FraudProof) bool {
	key := records.GetFraudProofKey(proof)
	if takenTime, isTaken := s.takenProofs.Get(key); isTaken && time.Since(takenTime) < fraudProofRepeatInterval {
		return true
	}
	nodes, encoded := s.RankNodes(true), protocol.Encode(proof)
	nodes = nodes[:min(len(nodes), fraudProofCopyCount)]
	results := make(chan error, len(nodes))
	for _, node := range nodes {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), fraudProofTimeout)
			defer cancel()
			_, err := node.SubmitFraudProof(ctx, encoded)
			results <- err
		}()
	}
	for range nodes {
		if <-results == nil {
			s.takenProofs.Add(key, time.Now())
			return true
		}
	}
	return false
}

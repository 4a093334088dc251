package upstream

import (
	"context"
	"crypto/sha256"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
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
	encoded := protocol.Encode(proof)
	return s.forwardOnce(records.GetFraudProofKey(proof), func(ctx context.Context, node *Node) error {
		_, err := node.SubmitFraudProof(ctx, encoded)
		return err
	})
}

// ForwardNotices is ForwardFraudProof for valid notices.
func (s *Set) ForwardNotices(notices protocol.NoticeList) bool {
	return s.forwardOnce(wire.RecordKey{Hash: sha256.Sum256(protocol.Encode(&notices))}, func(ctx context.Context, node *Node) error {
		return node.SubmitNotices(ctx, notices)
	})
}

func (s *Set) forwardOnce(key wire.RecordKey, submit func(context.Context, *Node) error) bool {
	if takenTime, isTaken := s.takenProofs.Get(key); isTaken && time.Since(takenTime) < fraudProofRepeatInterval {
		return true
	}
	nodes := s.RankNodes(true)
	nodes = nodes[:min(len(nodes), fraudProofCopyCount)]
	results := make(chan error, len(nodes))
	for _, node := range nodes {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), fraudProofTimeout)
			defer cancel()
			results <- submit(ctx, node)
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

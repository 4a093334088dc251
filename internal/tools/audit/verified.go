package audit

import (
	"crypto/sha256"
	"sync"

	"github.com/sitarapay/bucketchain/protocol"
)

// verifiedSet decodes and verifies each distinct encoding once, however many nodes serve it.
// It is safe for concurrent use.
type verifiedSet[T any, P interface {
	*T
	protocol.Encodable
}] struct {
	// results maps the hash of an encoding to a func() (P, error).
	results sync.Map
	mutex   sync.Mutex
	// values holds the values that passed verification.
	values []P
}

// add returns the value that data encodes, if verify accepts it.
func (s *verifiedSet[T, P]) add(data []byte, verify func(P) error) (P, error) {
	result, _ := s.results.LoadOrStore(sha256.Sum256(data), sync.OnceValues(func() (P, error) {
		value := P(new(T))
		if err := protocol.Decode(data, value); err != nil {
			return nil, err
		}
		if err := verify(value); err != nil {
			return nil, err
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.values = append(s.values, value)
		return value, nil
	}))
	return result.(func() (P, error))()
}

// checkServedData records whether what a node served verifies. An honest node serves only verified data.
func (a *auditor) checkServedData(node *node, kind string, err error) bool {
	return a.report.check(PromiseServedData, err == nil, "%s serves an invalid %s: %v", node.URL, kind, err)
}

package audit

import (
	"crypto/sha256"
	"errors"
	"sync"

	"github.com/sitarapay/bucketchain/protocol"
)

// verifiedSet decodes and verifies each distinct valid encoding once, however many nodes serve it.
// It is safe for concurrent use.
type verifiedSet[T any, P interface {
	*T
	protocol.Encodable
}] struct {
	// entries maps the hash of an encoding to a *verifiedEntry[P].
	entries sync.Map
	mutex   sync.Mutex
	// values holds the values that passed verification.
	values []P
}

type verifiedEntry[P comparable] struct {
	mutex sync.Mutex
	value P
}

// add returns the value that data encodes, if verify accepts it. A failure is not cached, since it depends on the known epochs.
func (s *verifiedSet[T, P]) add(data []byte, verify func(P) error) (P, error) {
	stored, _ := s.entries.LoadOrStore(sha256.Sum256(data), &verifiedEntry[P]{})
	entry := stored.(*verifiedEntry[P])
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	if entry.value != nil {
		return entry.value, nil
	}
	value := P(new(T))
	if err := protocol.Decode(data, value); err != nil {
		return nil, err
	}
	if err := verify(value); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry.value, s.values = value, append(s.values, value)
	return value, nil
}

// checkServedData records whether what a node served verifies. An honest node serves only verified data.
func (a *auditor) checkServedData(node *node, kind string, err error) bool {
	return !errors.Is(err, errMissingEpochs) && a.report.check(PromiseServedData, err == nil, "%s serves an invalid %s: %v", node.URL, kind, err)
}

package voting

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/checker/bucketstore"
	"github.com/sitarapay/bucketchain/protocol"
)

// Storage holds what the votes of a host depend on. bucketstore.Writer implements it.
type Storage interface {
	AddInputs(number uint64, inputs bucketstore.Inputs)
	// AfterSync runs callback once the added inputs and the verified buckets are durable.
	AfterSync(callback func())
	// IsBacklogged reports that no further bucket may be verified until the disk has caught up.
	IsBacklogged() bool
}

// storeInputs calls done once this host's disk has its share of what finishes or rebuilds the block, and the lists that
// a certificate over set obliges a later block to resolve. The producers may lose their copies (journal/bugs/votes-before-durable-data.md).
func (s *session) storeInputs(set protocol.ListSet, done func()) {
	parent, void, named := s.block.Justification.Parent, s.block.Justification.Void, s.block.Context.Named
	inputs := bucketstore.Inputs{Certificates: []*protocol.Certificate{parent, named}}
	if s.block.GetHeight() > parent.Header.Height+1 {
		inputs.Voids = []*protocol.VoidCertificate{void}
	}
	for _, hash := range slices.Concat(named.ListSet, set) {
		// A list expires only after every block that can resolve it is final.
		if list := s.Lists.GetCertifiedList(hash); list != nil {
			inputs.Lists = append(inputs.Lists, list)
		}
	}
	s.Storage.AddInputs(parent.Header.Number+1, inputs)
	s.Storage.AfterSync(done)
}

//go:build !purego

package protocol

import (
	"sync"

	"github.com/sitarapay/bucketchain/protocol/internal/ed25519vector"
)

// vectorVerifier needs AVX-512 IFMA or AVX2. Its group sizes are multiples of its 8 lanes.
var vectorVerifier = &batchVerifier{
	groupSizes: []int{128, 16},
	equations:  sync.Pool{New: func() any { return &vectorEquation{} }},
}

// minAVX2SignatureCount amortizes the 255 doublings of an equation, which take 4 times as long as with IFMA.
const minAVX2SignatureCount = 24

func selectVerifier() (_ *batchVerifier, minCount int) {
	switch {
	case ed25519vector.HasIFMA:
		return vectorVerifier, 0
	case ed25519vector.IsSupported:
		return vectorVerifier, minAVX2SignatureCount
	}
	return portableVerifier, 0
}

type vectorEquation struct{ batch ed25519vector.Batch }

func (e *vectorEquation) decode(chainID Hash, transfers []*Transfer, ids []Hash) {
	e.batch.Reset()
	for index, transfer := range transfers {
		e.batch.Add((*[32]byte)(&transfer.Sender), (*[64]byte)(&transfer.Signature), (*[32]byte)(&ids[index]))
	}
	// A transfer's message ends with its ID, so the rest is shared.
	message := buildTransferMessage(chainID, Hash{})
	e.batch.Decode(message[:len(message)-len(Hash{})])
}

func (e *vectorEquation) isDecoded(index int) bool { return e.batch.IsDecoded(index) }

func (e *vectorEquation) check(start, end int) bool { return e.batch.CheckEquation(start, end) }

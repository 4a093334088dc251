package protocol

import (
	"fmt"
	"testing"
)

// GODEBUG=cpu.avx512f=off makes the vector verifier use AVX2.

func benchmarkSignatures(b *testing.B, verifier *batchVerifier, batchSize int, change func(index int, transfer *Transfer)) {
	// The senders outnumber the slots of the portable verifier's key cache.
	transfers := make([]*Transfer, 1<<15)
	ids := make([]Hash, len(transfers))
	for index := range transfers {
		transfers[index] = &Transfer{}
		ids[index] = transfers[index].Sign(Hash{}, DeriveTestAccountKey(uint64(index)))
		change(index, transfers[index])
	}
	for start := 0; b.Loop(); start = (start + batchSize) % (len(transfers) / batchSize * batchSize) {
		verifier.verify(Hash{}, transfers[start:start+batchSize], ids[start:start+batchSize])
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batchSize), "ns/signature")
}

func BenchmarkValidSignatures(b *testing.B) {
	for _, batchSize := range []int{1, 2, 3, 8, 16, 50, 128, 256, 512, 2048} {
		for name, verifier := range listVerifiers() {
			b.Run(fmt.Sprintf("%d/%s", batchSize, name), func(b *testing.B) { benchmarkSignatures(b, verifier, batchSize, func(int, *Transfer) {}) })
		}
	}
}

func BenchmarkInvalidSignatures(b *testing.B) {
	changeS := func(transfer *Transfer) { transfer.Signature[32] ^= 1 }
	for _, test := range []struct {
		name   string
		period int
		change func(*Transfer)
	}{
		{"equation", 2048, changeS}, {"equation", 128, changeS}, {"equation", 16, changeS}, {"equation", 1, changeS},
		{"largeS", 1, func(transfer *Transfer) { transfer.Signature[63] = 0xff }},
		{"noPointR", 1, func(transfer *Transfer) { *(*[32]byte)(transfer.Signature[:]) = [32]byte{2} }},
	} {
		b.Run(fmt.Sprintf("%s/period=%d", test.name, test.period), func(b *testing.B) {
			benchmarkSignatures(b, fastestVerifier, 2048, func(index int, transfer *Transfer) {
				if index%test.period == 0 {
					test.change(transfer)
				}
			})
		})
	}
}

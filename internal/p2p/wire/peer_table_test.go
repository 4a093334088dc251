package wire

import (
	"sync"
	"sync/atomic"
	"testing"
)

func TestPeerTableLosesNoUpdateWhileItGrows(t *testing.T) {
	const writerCount, peerCount = 8, 20 * peerPageSize
	var table PeerTable[atomic.Int32]
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() {
			for offset := range peerCount {
				table.At(Peer((offset + writer*peerCount/writerCount) % peerCount)).Add(1)
			}
		})
	}
	writers.Wait()
	for peer := range Peer(peerCount) {
		if count := table.At(peer).Load(); count != writerCount {
			t.Fatalf("peer %d has %d updates, expected %d", peer, count, writerCount)
		}
	}
}

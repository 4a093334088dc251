package transport

import (
	"bytes"
	"testing"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

func TestManyOriginsCannotDisplaceEnvelopesOnASlowLink(t *testing.T) {
	const flooderCount, honest, maxPrecedingSize = 300, 300, 1 << 20
	// The connection has no writer, so only this test takes its batches.
	slow := &connection{isWriting: true}
	network := &Network{mesh: &Mesh{}}
	network.mesh.links.At(0).current.Store(slow)
	sendFlood := func() {
		for origin := range uint32(flooderCount) {
			flood := &wire.Envelope{Origin: origin, Payload: make([]byte, 128<<10)}
			network.Send(flood, 0)
			network.Send((*wire.BulkEnvelope)(flood), 0)
		}
	}
	sendFlood()
	urgent, bulk := []byte("honest vote request"), []byte("honest shards")
	network.Send(&wire.Envelope{Origin: honest, Payload: urgent}, 0)
	network.Send(&wire.BulkEnvelope{Origin: honest, Payload: bulk}, 0)
	sendFlood()
	var sent []byte
	for len(sent) < maxPrecedingSize {
		sent = append(sent, slow.queue.popBatch(nil, wire.Bulk)...)
	}
	for _, payload := range [][]byte{urgent, bulk} {
		if !bytes.Contains(sent, payload) {
			t.Errorf("the first %d bytes lack the %s", len(sent), payload)
		}
	}
	totalSize := len(sent)
	for !slow.queue.isEmpty() {
		batch := slow.queue.popBatch(nil, wire.Bulk)
		if totalSize += len(batch); len(batch) == 0 {
			t.Fatal("a queue that is not empty gave an empty batch")
		}
	}
	if limit := maxEnvelopeSizes[wire.Urgent] + maxEnvelopeSizes[wire.Bulk] + 4*congestionSize; totalSize > limit {
		t.Errorf("the queue held %d bytes, expected at most %d", totalSize, limit)
	}
}

package transport

import (
	"bytes"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// newPooledConnections returns connections whose pool starts no worker.
func newPooledConnections(count int) (*writerPool, []*connection) {
	mesh, connections := &Mesh{}, make([]*connection, count)
	for index := range connections {
		connections[index] = &connection{mesh: mesh, peer: wire.Peer(index)}
	}
	return &mesh.hostWriters, connections
}

func listTurns(pool *writerPool) (peers []wire.Peer, deferrals []bool) {
	for c, isBulkDeferred := pool.takeConnection(); c != nil; c, isBulkDeferred = pool.takeConnection() {
		peers, deferrals = append(peers, c.peer), append(deferrals, isBulkDeferred)
	}
	return peers, deferrals
}

func TestUrgentFramesOvertakeOtherConnectionsBulkFrames(t *testing.T) {
	pool, connections := newPooledConnections(4)
	for _, c := range connections[:3] {
		c.enqueue(wire.Bulk, []byte("shard"))
	}
	for _, index := range []int{3, 1, 1} {
		connections[index].enqueue(wire.Urgent, []byte("header"))
	}
	if peers, deferrals := listTurns(pool); !slices.Equal(peers, []wire.Peer{3, 1, 0, 2}) || !slices.Equal(deferrals, []bool{true, false, false, false}) {
		t.Errorf("the turns are %v with the deferrals %v, expected [3 1 0 2] and one for the first", peers, deferrals)
	}
	if batch := connections[1].queue.popBatch(nil, wire.Urgent); bytes.Contains(batch, []byte("shard")) || connections[1].queue.getPriority() != wire.Bulk {
		t.Errorf("the urgent batch is %q, expected only the headers", batch)
	}
}

func TestUrgentFramesCannotStarveBulkFrames(t *testing.T) {
	pool, connections := newPooledConnections(3 * maxUrgentTurnCount)
	connections[0].enqueue(wire.Bulk, []byte("shard"))
	for _, c := range connections[1:] {
		c.enqueue(wire.Urgent, []byte("answer"))
	}
	if peers, _ := listTurns(pool); slices.Index(peers, 0) != maxUrgentTurnCount || len(peers) != len(connections) {
		t.Errorf("the turns are %v, expected peer 0 at index %d", peers, maxUrgentTurnCount)
	}
}

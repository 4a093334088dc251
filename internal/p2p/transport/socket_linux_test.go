package transport

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

func TestOnlyConnectionsToProducersHavePriorityAndALongKernelQueue(t *testing.T) {
	configs := createConfigs(t, 2)
	for index := range configs {
		configs[index].Directory = createDirectory(2, 1)
	}
	producer, host := startNode(t, configs[0]), startNode(t, configs[1])
	expectConnection(t, producer, host)
	for peer, test := range []struct {
		node     *testNode
		expected [2]int
	}{{host, [2]int{interactivePriority, maxUnsentSizeToProducer}}, {producer, [2]int{0, maxUnsentSizeToHost}}} {
		var actual [2]int
		err := test.node.links.At(wire.Peer(peer)).current.Load().socket.raw.Control(func(descriptor uintptr) {
			actual[0], _ = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_PRIORITY)
			actual[1], _ = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT)
		})
		if err != nil || actual != test.expected {
			t.Errorf("the socket to peer %d has priority and unsent limit %v with error %v, expected %v", peer, actual, err, test.expected)
		}
	}
}

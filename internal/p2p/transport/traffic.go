package transport

import (
	"sync/atomic"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// Traffic is the cumulative count of one type's messages, once for each peer, and of their encoded bytes.
type Traffic struct {
	TypeName                string
	MessageCount, ByteCount uint64
}

// trafficTable is indexed by a message's type byte.
type trafficTable [256]struct{ messageCount, byteCount atomic.Uint64 }

// addFrame counts an encoded message of a registered type peerCount times.
func (t *trafficTable) addFrame(frame []byte, peerCount int) {
	t[frame[0]].messageCount.Add(uint64(peerCount))
	t[frame[0]].byteCount.Add(uint64(peerCount * len(frame)))
}

// listTraffic omits the types without a message.
func (t *trafficTable) listTraffic() (list []Traffic) {
	for code := range t {
		if count := t[code].messageCount.Load(); count > 0 {
			list = append(list, Traffic{wire.GetTypeName(byte(code)), count, t[code].byteCount.Load()})
		}
	}
	return list
}

// ListTraffic returns the messages that were queued for peers, and those that were received and decoded.
func (n *Network) ListTraffic() (sent, received []Traffic) {
	return n.sent.listTraffic(), n.received.listTraffic()
}

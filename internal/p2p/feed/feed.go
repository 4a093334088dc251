// Package feed pushes sealed blocks and certificates to gateways, as a stream of wire messages over HTTP.
package feed

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// The routes for gateways. Their version covers the frames and the encoding of the messages.
const (
	// GatewayHeader marks a request of a gateway. A batch whose transfers are all refused then gets the result of each.
	GatewayHeader = "Bucketchain-Gateway"
	StreamPath    = "/v1/sync/1/feed"
	RequestPath   = "/v1/sync/1/request"
)

const (
	// maxQueuedFrames is the lag at which a subscriber is dropped. All subscribers share the frames.
	maxQueuedFrames = 64
	// MaxMessageSize exceeds the largest message that a gateway receives.
	MaxMessageSize = 384 << 20
)

// Hub holds a node's subscribers. The zero value is ready, and safe for concurrent use.
type Hub struct {
	mutex       sync.Mutex
	subscribers []chan func() []byte
}

// Publish never blocks, and leaves the encoding to the first subscriber.
func (h *Hub) Publish(message wire.Message) {
	encodeFrame := sync.OnceValue(func() []byte {
		frame := wire.AppendEncoded(make([]byte, 4), message)
		binary.BigEndian.PutUint32(frame, uint32(len(frame)-4))
		return frame
	})
	h.removeSubscribers(func(frames chan func() []byte) bool {
		select {
		case frames <- encodeFrame:
			return false
		default:
			close(frames)
			return true
		}
	})
}

func (h *Hub) removeSubscribers(matches func(chan func() []byte) bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.subscribers = slices.DeleteFunc(h.subscribers, matches)
}

// Subscribe returns a channel with the encoder of each later frame. It is closed if the subscriber lags.
func (h *Hub) Subscribe() (_ <-chan func() []byte, unsubscribe func()) {
	frames := make(chan func() []byte, maxQueuedFrames)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.subscribers = append(h.subscribers, frames)
	return frames, func() { h.removeSubscribers(func(other chan func() []byte) bool { return other == frames }) }
}

// ReadMessage reads one untrusted frame. It allocates in proportion to the bytes that arrive.
func ReadMessage(reader io.Reader) (wire.Message, error) {
	var size uint32
	if err := binary.Read(reader, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	if size > MaxMessageSize {
		return nil, fmt.Errorf("%w: frame has %d bytes, maximum is %d", wire.ErrMalformed, size, MaxMessageSize)
	}
	data := bytes.NewBuffer(make([]byte, 0, min(size, 1<<20)+bytes.MinRead))
	if _, err := io.CopyN(data, reader, int64(size)); err != nil {
		return nil, err
	}
	return wire.Decode(data.Bytes())
}

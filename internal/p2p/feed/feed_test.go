package feed

import (
	"bytes"
	"testing"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestLaggingSubscriberIsDroppedAndDelaysNoOther(t *testing.T) {
	var hub Hub
	lagging, _ := hub.Subscribe()
	current, unsubscribe := hub.Subscribe()
	for number := range uint64(2 * maxQueuedFrames) {
		hub.Publish(&wire.FinalRequest{Number: number})
		if message, err := ReadMessage(bytes.NewReader((<-current)())); err != nil || message.(*wire.FinalRequest).Number != number {
			t.Fatalf("frame %d is %+v with error %v", number, message, err)
		}
	}
	count := 0
	for range lagging {
		count++
	}
	if unsubscribe(); count != maxQueuedFrames || len(hub.subscribers) != 0 {
		t.Errorf("the lagging subscriber got %d frames and %d subscribers remain, expected %d and 0", count, len(hub.subscribers), maxQueuedFrames)
	}
}

func FuzzReadMessage(f *testing.F) {
	var hub Hub
	frames, _ := hub.Subscribe()
	for _, message := range []wire.Message{
		&wire.SealedBody{EndIndexes: make([]byte, 8), Transfers: make(protocol.TransferList, 1)}, &wire.Final{},
		&wire.StoredBucketsRequest{Buckets: protocol.NewBitmap(9)}, &wire.StoredBuckets{Buckets: make([]protocol.BucketData, 2)},
	} {
		hub.Publish(message)
		f.Add((<-frames)())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if message, err := ReadMessage(bytes.NewReader(data)); err == nil {
			if again, err := wire.Decode(wire.Encode(message)); err != nil || !bytes.Equal(wire.Encode(again), wire.Encode(message)) {
				t.Errorf("%T does not survive a round trip: %v", message, err)
			}
		}
	})
}

package fairqueue

import (
	"math/rand/v2"
	"testing"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

func TestSmallValueDisplacesAndOvertakesAFlood(t *testing.T) {
	const flooderCount, honest, maxSize = 300, 300, 1 << 20
	var queue Queue[wire.Peer]
	for flooder := range wire.Peer(flooderCount) {
		for range 10 {
			queue.AddValue(flooder, 1, flooder, 2000, maxSize)
		}
	}
	if !queue.AddValue(honest, 1, honest, 1000, maxSize) || queue.GetSize() > maxSize+1000 {
		t.Fatalf("the queue has %d bytes, of which %d are honest", queue.GetSize(), queue.GetOriginSize(honest))
	}
	if origin := queue.TakeValue(); origin != honest {
		t.Fatalf("the first value is of origin %d, expected %d", origin, honest)
	}
}

func TestFullQueueIsDividedByWeight(t *testing.T) {
	var queue Queue[int]
	for range 1000 {
		queue.AddValue(0, 1, 0, 1, 400)
		queue.AddValue(1, 3, 0, 1, 400)
	}
	if light, heavy := queue.GetOriginSize(0), queue.GetOriginSize(1); light != 100 || heavy != 300 {
		t.Fatalf("the origins have %d and %d bytes, expected 100 and 300", light, heavy)
	}
}

func TestRandomOperationsKeepOrderAndLimit(t *testing.T) {
	const originCount, maxValueSize, maxSize = 20, 100, 1000
	type value struct{ origin, step int }
	var queue Queue[value]
	var lastSteps [originCount]int
	random := rand.New(rand.NewPCG(1, 1))
	for step := 1; step < 20000 || queue.GetSize() > 0; step++ {
		if origin := random.IntN(originCount); step < 20000 && random.IntN(5) < 3 {
			queue.AddValue(wire.Peer(origin), 1+origin%3, value{origin, step}, 1+random.IntN(maxValueSize), maxSize)
		} else if queue.GetSize() > 0 {
			taken := queue.TakeValue()
			if taken.step <= lastSteps[taken.origin] {
				t.Fatalf("origin %d gave step %d after %d", taken.origin, taken.step, lastSteps[taken.origin])
			}
			lastSteps[taken.origin] = taken.step
		}
		if queue.GetSize() >= maxSize+maxValueSize {
			t.Fatalf("the queue has %d bytes", queue.GetSize())
		}
	}
	if len(queue.flows) > 0 || len(queue.byOrigin) > 0 {
		t.Fatalf("the empty queue has %d flows", len(queue.flows))
	}
}

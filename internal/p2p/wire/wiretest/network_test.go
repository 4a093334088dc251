package wiretest_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/p2p/wire/wiretest"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
)

type recorder struct{ events []string }

func (r *recorder) HandleMessage(_ wire.Peer, message wire.Message) {
	r.events = append(r.events, fmt.Sprint(message.(*wire.SealQuery).Nonce))
}
func (r *recorder) HandleConnect(wire.Peer)    { r.events = append(r.events, "connect") }
func (r *recorder) HandleDisconnect(wire.Peer) { r.events = append(r.events, "disconnect") }

func TestLinkKeepsOrderAndLosesMessagesInFlightDuringAPartition(t *testing.T) {
	scheduler, receiver := looptest.NewScheduler(1), &recorder{}
	network := wiretest.NewNetwork(scheduler, 2)
	network.MaxDelay = 500 * time.Millisecond
	sender := network.NewEndpoint(0)
	sender.Attach(scheduler.NewLoop(), &recorder{})
	network.NewEndpoint(1).Attach(scheduler.NewLoop(), receiver)
	send := func(nonces ...uint64) {
		for _, nonce := range nonces {
			sender.Send(&wire.SealQuery{Nonce: nonce}, 0, 1)
		}
	}
	send(1, 2, 3, 4)
	scheduler.RunFor(time.Second)
	send(5)
	network.Partition([]wire.Peer{0}, []wire.Peer{1})
	send(6)
	network.Heal()
	network.SetBlocked(0, 1, true)
	send(7)
	network.Heal()
	send(8)
	scheduler.RunFor(time.Second)
	if expected := []string{"connect", "1", "2", "3", "4", "disconnect", "connect", "8"}; !slices.Equal(receiver.events, expected) {
		t.Fatalf("events are %v, expected %v", receiver.events, expected)
	}
}

package transport

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// recordingHandler sends "connect", "disconnect" and each message to its channel.
type recordingHandler chan any

func (h recordingHandler) HandleConnect(wire.Peer)                         { h <- "connect" }
func (h recordingHandler) HandleDisconnect(wire.Peer)                      { h <- "disconnect" }
func (h recordingHandler) HandleMessage(_ wire.Peer, message wire.Message) { h <- message }

func TestNetworkDeliversMessagesAndDisconnectsOnMalformedBytes(t *testing.T) {
	fixture := testchain.New(testchain.NewOptions())
	chain := fixture.Chain
	peers := []wire.Peer{1, positions.GetHostPeer(chain, 2)}
	listeners := []net.Listener{listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")}
	addresses := map[protocol.PublicKey]string{chain.GetGenesisEpoch().Producers[1].NodeKey: listeners[0].Addr().String(), chain.GetGenesisEpoch().Hosts[2].NodeKey: listeners[1].Addr().String()}
	directory, _ := membership.NewDirectory(membership.ListGenesisMembers(chain))
	var networks []*Network
	var handlers []recordingHandler
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for index, peer := range peers {
		loop, handler := eventloop.NewRunner(), make(recordingHandler, 1000)
		network, err := NewNetwork(Config{
			ChainID: chain.ID, Directory: directory, Key: fixture.NodeKeys[peer], Addresses: addresses, Listener: listeners[index],
			Logger: slog.New(slog.DiscardHandler),
		}, loop)
		if err != nil {
			t.Fatal(err)
		}
		running.Go(func() { loop.Run(t.Context()) })
		running.Go(func() { _ = network.Run(t.Context(), handler) })
		networks, handlers = append(networks, network), append(handlers, handler)
	}
	expectEvent := func(expected string) {
		t.Helper()
		for _, handler := range handlers {
			if event := receive(t, handler); event != expected {
				t.Fatalf("event = %v, expected %s", event, expected)
			}
		}
	}
	expectEvent("connect")
	if !networks[0].IsConnected(peers[1]) || networks[0].IsConnected(0) {
		t.Fatal("IsConnected does not report exactly the running peer")
	}
	for number := range uint64(500) {
		networks[0].Send(&wire.FinalRequest{Number: number}, 0, peers[0], peers[1])
	}
	for number := range uint64(500) {
		if request, isRequest := receive(t, handlers[1]).(*wire.FinalRequest); !isRequest || request.Number != number {
			t.Fatalf("message %d is %+v", number, request)
		}
	}
	expected := []Traffic{{TypeName: "FinalRequest", MessageCount: 500}}
	for number := range uint64(500) {
		expected[0].ByteCount += uint64(len(wire.Encode(&wire.FinalRequest{Number: number})))
	}
	sent, _ := networks[0].ListTraffic()
	if _, received := networks[1].ListTraffic(); !slices.Equal(sent, expected) || !slices.Equal(received, expected) {
		t.Errorf("the sent traffic is %v and the received %v, expected %v", sent, received, expected)
	}
	// A later release may add a type.
	networks[0].mesh.Send(peers[1], wire.Urgent, []byte{0xff, 1, 2})
	networks[0].Send(&wire.FinalRequest{}, peers[1])
	if event, isRequest := receive(t, handlers[1]).(*wire.FinalRequest); !isRequest {
		t.Fatalf("the event after a message of an unknown type is %v, expected the next message", event)
	}
	networks[0].mesh.Send(peers[1], wire.Urgent, wire.Encode(&wire.FinalRequest{})[:2])
	expectEvent("disconnect")
}

func TestPeerIsNotReadWhileItsMessagesWaitForTheLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		loop, handler := eventloop.NewRunner(), make(recordingHandler, 1000)
		dispatcher := &dispatcher{
			Network: &Network{mesh: &Mesh{ctx: ctx}, loop: loop}, handler: handler,
		}
		*dispatcher.slots.At(0) = make(chan struct{}, deliverySlotCount)
		accepted := make(chan error, 100)
		go func() {
			for range cap(accepted) {
				accepted <- dispatcher.HandleFrame(0, wire.Encode(&wire.FinalRequest{}))
			}
		}()
		if synctest.Wait(); len(accepted) != deliverySlotCount {
			t.Fatalf("accepted %d frames before the loop ran, expected %d", len(accepted), deliverySlotCount)
		}
		go loop.Run(ctx)
		if synctest.Wait(); len(handler) != cap(accepted) {
			t.Fatalf("delivered %d messages, expected %d", len(handler), cap(accepted))
		}
	})
}

package byzantine

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/producer"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// fixture is an injector between a recording network and a recording state machine.
type fixture struct {
	*Injector
	scheduler *looptest.Scheduler
	options   producer.Options
	inbound   wire.Handler
	// events holds what reached the network or the state machine, and each exit.
	events []string
}

func (f *fixture) record(format string, arguments ...any) {
	f.events = append(f.events, fmt.Sprintf(format, arguments...))
}

func (f *fixture) Send(message wire.Message, peers ...wire.Peer) {
	f.record("send %v %v", message, peers)
}
func (f *fixture) IsConnected(wire.Peer) bool      { return true }
func (f *fixture) HandleConnect(peer wire.Peer)    { f.record("connect %d", peer) }
func (f *fixture) HandleDisconnect(peer wire.Peer) { f.record("disconnect %d", peer) }
func (f *fixture) HandleMessage(sender wire.Peer, message wire.Message) {
	f.record("receive %v %d", message, sender)
}

func newProducerFixture(t *testing.T, network *testchain.Network, index int, faults Faults) *fixture {
	f := &fixture{scheduler: looptest.NewScheduler(1)}
	f.Injector = NewInjector(Options{Faults: faults, Exit: func() { f.record("exit") }})
	store, err := records.Open(storage.NewMemoryDatabase(), network.Chain, records.NewDefaultRetention())
	requireNoError(t, err)
	f.options = producer.Options{
		Chain: network.Chain, Index: index, Loop: f.scheduler.NewLoop(), Network: f, FileSystem: storage.NewMemoryFileSystem(), Records: store,
		Logger: slog.New(slog.DiscardHandler), Random: f.scheduler.Random(), Settings: producer.NewDefaultSettings(),
	}
	f.EditProducerOptions(&f.options)
	f.inbound = f.WrapHandler(f)
	return f
}

// expectEvents runs action on the loop, lets duration pass, and compares what was recorded meanwhile.
func (f *fixture) expectEvents(t *testing.T, duration time.Duration, action func(), expected ...string) {
	t.Helper()
	f.events = nil
	f.Post(action)
	f.scheduler.RunFor(duration)
	if !slices.Equal(f.events, expected) {
		t.Fatalf("the events are %q, expected %q", f.events, expected)
	}
}

func TestLinkFaultsDropAndDelayOneDirectionInOrder(t *testing.T) {
	f := newProducerFixture(t, testchain.New(testchain.NewOptions()), 0, Faults{Links: []LinkFault{
		{Peers: []wire.Peer{1}, Direction: Outbound, LossRate: 1}, {Peers: []wire.Peer{2}, Delay: time.Second},
	}})
	f.expectEvents(t, time.Second/2, func() {
		for number := range uint64(2) {
			f.options.Network.Send(&wire.FinalRequest{Number: number}, 1, 2, 3)
		}
		f.inbound.HandleMessage(1, &wire.FinalRequest{Number: 7})
	}, "receive &{7} 1", "send &{0} [3]", "send &{1} [3]")
	f.expectEvents(t, 2*time.Second, func() { f.inbound.HandleMessage(2, &wire.FinalRequest{Number: 8}) }, "send &{0} [2]", "send &{1} [2]", "receive &{8} 2")
	if counts := f.GetReport().Counts; counts[CountDroppedMessages] != 2 || counts[CountDelayedMessages] != 3 {
		t.Errorf("the counts are %v, expected 2 dropped and 3 delayed messages", counts)
	}
}

func TestDisconnectHidesOnlyOpenConnectionsUntilItEnds(t *testing.T) {
	f := newProducerFixture(t, testchain.New(testchain.NewOptions()), 0, Faults{})
	f.expectEvents(t, time.Second, func() {
		f.inbound.HandleConnect(1)
		requireNoError(t, f.SetFaults(Faults{Links: []LinkFault{{Peers: []wire.Peer{1, 2, 3}, Disconnect: true}}}))
		f.inbound.HandleConnect(2)
		f.inbound.HandleMessage(1, &wire.FinalRequest{})
		f.options.Network.Send(&wire.FinalRequest{}, 1)
		f.record("is connected: %v", f.options.Network.IsConnected(1))
	}, "connect 1", "disconnect 1", "is connected: false")
	f.expectEvents(t, time.Second, func() { requireNoError(t, f.SetFaults(Faults{})) }, "connect 1", "connect 2")
}

func TestLeaderExitsHalfwayThroughItsPhaseAndSendsNothingAfterwards(t *testing.T) {
	f := newProducerFixture(t, testchain.New(testchain.NewOptions()), 0, Faults{Behaviors: []Instruction{{Name: ExitAsLeader, Phase: PhaseSealShare}}})
	share, proposal := &wire.SealShare{}, &wire.Ordering{Messages: []wire.OrderingMessage{{Step: stepProposal}}}
	f.expectEvents(t, time.Second, func() {
		for _, message := range []wire.Message{share, proposal, share, &wire.FinalRequest{}} {
			f.options.Network.Send(message, 1, 2, 3)
		}
	}, fmt.Sprint("send ", share, " [1 2 3]"), fmt.Sprint("send ", proposal, " [1 2 3]"), fmt.Sprint("send ", share, " [1 2]"), "exit")
}

func TestBehaviorActsOnlyWithinItsNumbers(t *testing.T) {
	f := newProducerFixture(t, testchain.New(testchain.NewOptions()), 0, Faults{Behaviors: []Instruction{{Name: Stall, FromNumber: 2, UntilNumber: 3}}})
	for number, expectedCount := range []int{1, 1, 0, 1} {
		block := &wire.SealedBlock{}
		block.Sealed.Header.Number, f.events = uint64(number), nil
		f.options.Network.Send(block, 1)
		if f.scheduler.RunFor(time.Second); len(f.events) != expectedCount {
			t.Errorf("%d messages left at number %d, expected %d", len(f.events), number, expectedCount)
		}
	}
}

func TestStorageAndClockFaultsStartAndEnd(t *testing.T) {
	f := newProducerFixture(t, testchain.New(testchain.NewOptions()), 0, Faults{})
	database := f.WrapDatabase(storage.NewMemoryDatabase())
	file, err := f.options.FileSystem.OpenFile("log", 0)
	requireNoError(t, err)
	for _, test := range []struct {
		faults            Faults
		writeErr, syncErr error
	}{{Faults{Storage: DiskFull}, syscall.ENOSPC, nil}, {Faults{Storage: SyncFails, ClockOffset: time.Hour}, nil, syscall.EIO}, {}} {
		f.expectEvents(t, time.Second, func() { requireNoError(t, f.SetFaults(test.faults)) })
		_, fileErr := file.Write([]byte("data"))
		databaseErr := database.Write(storage.Entry{Key: []byte("k"), Value: []byte("v")})
		if !errors.Is(fileErr, test.writeErr) || !errors.Is(databaseErr, test.writeErr) || !errors.Is(file.Sync(), test.syncErr) || !errors.Is(database.Sync(), test.syncErr) {
			t.Errorf("%+v: writes give %v and %v, syncs %v and %v", test.faults, fileErr, databaseErr, file.Sync(), database.Sync())
		}
		if offset := f.options.Loop.Now().Sub(f.scheduler.Now()); offset != test.faults.ClockOffset {
			t.Errorf("the clock offset is %s, expected %s", offset, test.faults.ClockOffset)
		}
	}
}

func TestInvalidFaultsAreRefusedWithTheirCause(t *testing.T) {
	chain := testchain.New(testchain.NewOptions()).Chain
	for cause, faults := range map[string]Faults{
		"is unknown":      {Behaviors: []Instruction{{Name: "sulk"}}},
		"needs a checker": {Behaviors: []Instruction{{Name: SignAnything}}},
		"has phase":       {Behaviors: []Instruction{{Name: Exit}}},
		"names peer 10":   {Links: []LinkFault{{Peers: []wire.Peer{10}}}},
		"loss_rate 2":     {Links: []LinkFault{{LossRate: 2}}},
		"storage fault":   {Storage: "slow"},
	} {
		if err := faults.Validate(chain, 0); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("the error is %v, expected one with %q", err, cause)
		}
	}
}

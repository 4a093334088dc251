package transport

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/protocol"
)

// The measured node is peer 0. Peer 1 and the 990 hosts run in two child processes, so that the CPU time and the
// scheduler of the benchmark's process are those of one node.
const (
	scaleNodeCount = 992
	// childVariable holds a child's first peer, peer count and producer count, and the address of peer 0.
	childVariable = "TRANSPORT_BENCHMARK_CHILD"
)

type funcHandler struct {
	onMessage func(sender wire.Peer, message wire.Message)
	onConnect func()
}

func (h funcHandler) HandleMessage(sender wire.Peer, message wire.Message) {
	h.onMessage(sender, message)
}
func (h funcHandler) HandleConnect(wire.Peer)  { h.onConnect() }
func (funcHandler) HandleDisconnect(wire.Peer) {}

func createScaleNode(t testing.TB, directory *membership.Directory, index int, firstAddress string) *Network {
	network, err := NewNetwork(Config{
		Key: deriveKey(index), Directory: directory, Addresses: map[protocol.PublicKey]string{directory.GetMember(0).Key: firstAddress},
		Listener: listen(t, "127.0.0.1:0"), Logger: slog.New(slog.DiscardHandler),
	}, eventloop.NewRunner())
	if err != nil {
		t.Fatal(err)
	}
	return network
}

func runScaleNode(t testing.TB, network *Network, handler funcHandler) {
	var running sync.WaitGroup
	running.Go(func() { network.loop.(*eventloop.Runner).Run(t.Context()) })
	running.Go(func() { _ = network.Run(t.Context(), handler) })
	t.Cleanup(running.Wait)
}

// BenchmarkChildProcess answers a Final with a Vote, a repair with no shards, and echoes every other message, until its standard input ends.
func BenchmarkChildProcess(b *testing.B) {
	var first, count, producerCount int
	var address string
	if _, err := fmt.Sscan(os.Getenv(childVariable), &first, &count, &producerCount, &address); err != nil {
		b.Skip("only startScaleNetwork runs it")
	}
	directory, vote := createDirectory(scaleNodeCount, producerCount), &wire.Vote{Vote: protocol.Vote{Checkers: make([]uint32, 20)}}
	for index := first; index < first+count; index++ {
		network := createScaleNode(b, directory, index, address)
		runScaleNode(b, network, funcHandler{onConnect: func() {}, onMessage: func(sender wire.Peer, message wire.Message) {
			if _, isFinal := message.(*wire.Final); isFinal {
				message = vote
			} else if shards, isShards := message.(*wire.Shards); isShards && shards.IsRepair {
				message = &wire.Shards{}
			}
			network.Send(message, sender)
		}})
	}
	_, _ = io.Copy(io.Discard, os.Stdin)
	os.Exit(0)
}

// startScaleNetwork returns peer 0 once it has every connection.
func startScaleNetwork(b *testing.B, producerCount int, onMessage func(wire.Peer, wire.Message)) *Network {
	network, connections := createScaleNode(b, createDirectory(scaleNodeCount, producerCount), 0, ""), make(chan struct{}, 10*scaleNodeCount)
	runScaleNode(b, network, funcHandler{onMessage, func() { connections <- struct{}{} }})
	for first, count := range map[int]int{1: 1, 2: scaleNodeCount - 2} {
		child := exec.CommandContext(b.Context(), os.Args[0], "-test.run=^$", "-test.bench=ChildProcess", "-test.cpu=6")
		child.Env = []string{fmt.Sprintf("%s=%d %d %d %s", childVariable, first, count, producerCount, network.mesh.config.Listener.Addr()), "GOMAXPROCS=6"}
		if _, err := child.StdinPipe(); err != nil {
			b.Fatal(err)
		}
		if err := child.Start(); err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() { _ = child.Wait() })
	}
	for range scaleNodeCount - 1 {
		receive(b, connections)
	}
	return network
}

// runRounds runs send on the loop every 30 ms, and waits for roundEnds. It reports the median round and its CPU time.
func runRounds(b *testing.B, network *Network, roundEnds chan struct{}, send func()) {
	var durations []time.Duration
	cpuStart := getCPUTime()
	b.ReportAllocs()
	for b.Loop() {
		start := time.Now()
		network.loop.Post(send)
		receive(b, roundEnds)
		durations = append(durations, time.Since(start))
		time.Sleep(30*time.Millisecond - time.Since(start))
	}
	b.ReportMetric((getCPUTime()-cpuStart).Seconds()*1000/float64(b.N), "cpu-ms")
	reportPercentile(b, durations, 50, "round")
}

func reportPercentile(b *testing.B, durations []time.Duration, percent int, name string) {
	slices.Sort(durations)
	b.ReportMetric(durations[len(durations)*percent/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, percent))
}

// BenchmarkProducerRound sends a certificate to 990 hosts, which answer with a vote. Meanwhile it makes three round
// trips to another producer, as ordering does. Run it with GOMAXPROCS=8.
func BenchmarkProducerRound(b *testing.B) {
	const roundTripCount = 3
	var network *Network
	var start time.Time
	var orderingTimes []time.Duration
	var hosts []wire.Peer
	for host := wire.Peer(2); host < scaleNodeCount; host++ {
		hosts = append(hosts, host)
	}
	roundEnds, messageCount := make(chan struct{}, 1), 0
	network = startScaleNetwork(b, 2, func(sender wire.Peer, message wire.Message) {
		if echo, isEcho := message.(*wire.FinalRequest); isEcho && echo.Number < roundTripCount {
			network.Send(&wire.FinalRequest{Number: echo.Number + 1}, sender)
		} else if isEcho {
			orderingTimes = append(orderingTimes, time.Since(start))
		}
		if messageCount++; messageCount%(len(hosts)+roundTripCount) == 0 {
			roundEnds <- struct{}{}
		}
	})
	runRounds(b, network, roundEnds, func() {
		start = time.Now()
		network.Send(&wire.Final{Certificate: protocol.Certificate{Signers: protocol.NewBitmap(20_000)}}, hosts...)
		network.Send(&wire.FinalRequest{Number: 1}, 1)
	})
	reportPercentile(b, orderingTimes, 50, "ordering")
	reportPercentile(b, orderingTimes, 99, "ordering")
}

// BenchmarkHostRound sends and receives 146 messages of one shard, each with another host. Run it with GOMAXPROCS=1.
func BenchmarkHostRound(b *testing.B) {
	for _, size := range []int{1000, 56_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) { runHostRounds(b, size) })
	}
}

func runHostRounds(b *testing.B, shardSize int) {
	const shardCount = 146
	roundEnds, sentCount, receivedCount := make(chan struct{}, 1), 0, 0
	network := startScaleNetwork(b, 0, func(wire.Peer, wire.Message) {
		if receivedCount++; receivedCount%shardCount == 0 {
			roundEnds <- struct{}{}
		}
	})
	shards := &wire.Shards{Shards: []wire.Shard{{Path: make([]protocol.Hash, 3), Data: make([]byte, shardSize)}}}
	runRounds(b, network, roundEnds, func() {
		for range shardCount {
			sentCount++
			network.Send(shards, wire.Peer(2+sentCount%(scaleNodeCount-2)))
		}
	})
}

// BenchmarkCertificateBehindShards sends 128 KB of shards to each of 124 hosts, and then a certificate to as many
// other hosts. It reports the time until the last of their votes. Run it with GOMAXPROCS=2.
func BenchmarkCertificateBehindShards(b *testing.B) {
	const hostCount = 124
	var start time.Time
	var voteTimes []time.Duration
	var hosts []wire.Peer
	for host := range wire.Peer(2 * hostCount) {
		hosts = append(hosts, 2+host)
	}
	roundEnds, messageCount, voteCount := make(chan struct{}, 1), 0, 0
	network := startScaleNetwork(b, 2, func(_ wire.Peer, message wire.Message) {
		if _, isVote := message.(*wire.Vote); isVote {
			if voteCount++; voteCount%hostCount == 0 {
				voteTimes = append(voteTimes, time.Since(start))
			}
		}
		if messageCount++; messageCount%len(hosts) == 0 {
			roundEnds <- struct{}{}
		}
	})
	runRounds(b, network, roundEnds, func() {
		start = time.Now()
		network.Send(&wire.Shards{Shards: []wire.Shard{{Data: make([]byte, 128<<10)}}}, hosts[:hostCount]...)
		network.Send(&wire.Final{Certificate: protocol.Certificate{Signers: protocol.NewBitmap(20_000)}}, hosts[hostCount:]...)
	})
	reportPercentile(b, voteTimes, 50, "votes")
}

// BenchmarkRequestBehindShards queues 4 MB of shards, and 5 ms later a request. It reports the time until the answer, which
// is meaningful on an interface with a limited rate. Run it with GOMAXPROCS=1.
func BenchmarkRequestBehindShards(b *testing.B) {
	// Peer 1 is a producer, and the others are hosts.
	for name, layout := range map[string]struct{ hostCount, requested wire.Peer }{"other-connections": {72, 1}, "same-connection": {1, 2}} {
		b.Run(name, func(b *testing.B) {
			const shardCount = 72
			var start time.Time
			var answerTimes []time.Duration
			roundEnds, messageCount := make(chan struct{}, 1), 0
			network := startScaleNetwork(b, 2, func(_ wire.Peer, message wire.Message) {
				if _, isAnswer := message.(*wire.FinalRequest); isAnswer {
					answerTimes = append(answerTimes, time.Since(start))
				}
				if messageCount++; messageCount%(shardCount+1) == 0 {
					roundEnds <- struct{}{}
				}
			})
			runRounds(b, network, roundEnds, func() {
				for index := range wire.Peer(shardCount) {
					network.Send(&wire.Shards{IsRepair: true, Shards: []wire.Shard{{Data: make([]byte, 56_000)}}}, 2+index%layout.hostCount)
				}
				network.loop.After(5*time.Millisecond, func() {
					start = time.Now()
					network.Send(&wire.FinalRequest{}, layout.requested)
				})
			})
			reportPercentile(b, answerTimes, 50, "answer")
		})
	}
}

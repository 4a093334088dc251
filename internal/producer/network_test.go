package producer_test

import (
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/p2p/wire/wiretest"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/producer"
	"github.com/sitarapay/bucketchain/internal/producer/agreement"
	"github.com/sitarapay/bucketchain/internal/producer/proposal"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

var (
	depthFlag         = flag.Uint("pipeline-depth", 2, "the chain's pipeline_depth")
	epochDurationFlag = flag.Duration("epoch-duration", time.Hour, "the length of an epoch; 0 selects protocol version 2")
)

// node is one simulated machine. producer is nil on a host.
type node struct {
	loop       *looptest.Loop
	endpoint   *wiretest.Endpoint
	fileSystem *storage.MemoryFileSystem
	database   *storage.MemoryDatabase
	records    *records.Store
	producer   *producer.Producer
	host       *checker.Host
	policy     proposal.Policy
	clockSkew  time.Duration
	// laterSealKey is the share of a later configuration, or nil.
	laterSealKey protocol.SealKey
	fatalError   error
}

// network runs real producers and hosts on simulated time. All durations in these tests are simulated.
type network struct {
	*testchain.Network
	t         *testing.T
	scheduler *looptest.Scheduler
	links     *wiretest.Network
	settings  producer.Settings
	// overlay, if not nil, tells the producers which hosts are leaves. Messages still use direct links.
	overlay *membership.Overlay
	nodes   []*node
	nonces  map[uint64]uint64
	// finalTimes holds the time at which any producer first had each number, from number 1.
	finalTimes []time.Duration
}

// newNetwork returns a network whose nodes have not started. edit may be nil.
func newNetwork(t *testing.T, producerCount int, edit func(*testchain.Options)) *network {
	t.Parallel()
	options := testchain.NewOptions()
	options.ProducerCount, options.HostCount = producerCount, 4
	options.PipelineDepth, options.EpochDuration = uint32(*depthFlag), *epochDurationFlag
	if edit != nil {
		edit(&options)
	}
	n := &network{Network: testchain.New(options), t: t, scheduler: looptest.NewScheduler(1), settings: producer.NewDefaultSettings(), nonces: map[uint64]uint64{}}
	n.Chain = n.Chain.WrapSchemes(func(scheme protocol.Scheme) protocol.Scheme { return &cachingScheme{Scheme: scheme} })
	n.links = wiretest.NewNetwork(n.scheduler, producerCount+options.HostCount)
	n.links.UseCodec = true
	for index := range producerCount + options.HostCount {
		machine := &node{fileSystem: storage.NewMemoryFileSystem(), database: storage.NewMemoryDatabase()}
		n.nodes = append(n.nodes, machine)
		if index < producerCount {
			n.check(agreement.CreateLog(machine.fileSystem))
		} else {
			n.createHostRecord(index)
		}
	}
	return n
}

func (n *network) check(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

func (n *network) getProducers() []*node { return n.nodes[:len(n.Chain.GetGenesisEpoch().Producers)] }

// startAll starts every node and waits for the first block.
func (n *network) startAll() {
	n.t.Helper()
	for index := range n.nodes {
		n.start(index)
	}
	n.waitForBlocks(1, 10*time.Second)
}

func (n *network) newLogger(index int) *slog.Logger {
	if os.Getenv("PRODUCER_TEST_LOG") == "" {
		return slog.New(slog.DiscardHandler)
	}
	useSimulatedTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Duration(slog.TimeKey, n.scheduler.Elapsed().Round(time.Millisecond))
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(n.t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: useSimulatedTime})).With("node", index)
}

func (n *network) start(index int) {
	n.t.Helper()
	machine, endpoint := n.nodes[index], n.links.NewEndpoint(wire.Peer(index))
	machine.loop, machine.endpoint, machine.fatalError = n.scheduler.NewLoop(), endpoint, nil
	machine.loop.ClockOffset = machine.clockSkew
	var err error
	machine.records, err = records.Open(machine.database, n.Chain, records.NewArchiveRetention())
	n.check(err)
	random := rand.New(rand.NewPCG(n.scheduler.Random().Uint64(), 0))
	if index >= len(n.Chain.GetGenesisEpoch().Producers) {
		n.startHost(index, endpoint, random)
		return
	}
	network := leafHidingNetwork{endpoint, n.overlay}
	machine.producer, err = producer.New(producer.Options{
		Chain: n.Chain, Index: index, NodeKey: n.NodeKeys[index], SealKey: n.SealKeys[index], Loop: machine.loop, Network: network, Overlay: n.overlay,
		FileSystem: machine.fileSystem, Database: machine.database, Records: machine.records,
		LoadGenesisState: func() (*state.State, error) { return state.Build(0, n.GenesisBlock.Accounts.ListLeaves()) },
		Logger:           n.newLogger(index), Random: random, OnFatal: func(err error) { machine.fatalError = err },
		Settings: n.settings, Policy: machine.policy,
		LoadSealKey: func(protocol.BLSKey) (protocol.SealKey, error) { return machine.laterSealKey, nil },
	})
	n.check(err)
	machine.loop.Post(machine.producer.Start)
	endpoint.Attach(machine.loop, machine.producer)
}

// leafHidingNetwork reports no connection to a leaf, like the router of a producer that is not among its uplinks.
type leafHidingNetwork struct {
	wire.Network
	overlay *membership.Overlay
}

func (l leafHidingNetwork) IsConnected(peer wire.Peer) bool {
	return !l.overlay.IsLeaf(peer) && l.Network.IsConnected(peer)
}

// crash cuts the power of nodes, which loses their unsynced writes.
func (n *network) crash(indexes ...int) {
	for _, index := range indexes {
		machine := n.nodes[index]
		machine.loop.Stop()
		n.links.Detach(wire.Peer(index))
		machine.fileSystem.Crash(n.scheduler.Random())
		machine.database.Crash(0)
	}
}

// wipe crashes nodes and replaces their disks with empty ones.
func (n *network) wipe(indexes ...int) {
	n.crash(indexes...)
	for _, index := range indexes {
		n.nodes[index].fileSystem, n.nodes[index].database = storage.NewMemoryFileSystem(), storage.NewMemoryDatabase()
	}
}

// getFinalNumber returns the highest number that any producer has committed.
func (n *network) getFinalNumber() uint64 { return uint64(len(n.finalTimes)) }

func (n *network) observeFinality() {
	for _, machine := range n.getProducers() {
		for machine.records != nil && machine.records.GetLatestCertificate().Header.Number > n.getFinalNumber() {
			n.finalTimes = append(n.finalTimes, n.scheduler.Elapsed())
		}
	}
}

func (n *network) runFor(duration time.Duration) {
	n.scheduler.RunUntil(duration, func() bool { n.observeFinality(); return false })
}

func (n *network) waitUntil(timeout time.Duration, description string, condition func() bool) {
	n.t.Helper()
	if n.scheduler.RunUntil(timeout, func() bool { n.observeFinality(); return condition() }) {
		return
	}
	for index, machine := range n.getProducers() {
		n.t.Logf("producer %d: stopped %t, %+v", index, machine.loop.IsStopped(), machine.producer.GetStatus())
	}
	n.t.Fatalf("timeout of %s at %s while waiting for %s", timeout, n.scheduler.Elapsed(), description)
}

func (n *network) waitForBlocks(count uint64, timeout time.Duration) {
	n.t.Helper()
	number := n.getFinalNumber() + count
	n.waitUntil(timeout, fmt.Sprintf("number %d", number), func() bool { return n.getFinalNumber() >= number })
}

func (n *network) waitUntilReady(index int, timeout time.Duration) {
	n.t.Helper()
	n.waitUntil(timeout, fmt.Sprintf("producer %d to be ready", index), func() bool {
		status := n.nodes[index].producer.GetStatus()
		return status.Ready && status.FinalNumber == n.getFinalNumber()
	})
}

// checkGaps checks the time between consecutive final blocks after firstNumber.
func (n *network) checkGaps(firstNumber uint64, minimum, maximum time.Duration) {
	n.t.Helper()
	for number := firstNumber + 1; number <= n.getFinalNumber(); number++ {
		if gap := n.finalTimes[number-1] - n.finalTimes[number-2]; gap < minimum || gap > maximum {
			n.t.Errorf("gap before number %d is %s, expected %s to %s", number, gap, minimum, maximum)
		}
	}
}

// newTransfer returns the sender's next transfer.
func (n *network) newTransfer(sender, recipient, amount uint64) protocol.Transfer {
	n.nonces[sender]++
	return n.NewTransfer(sender, recipient, amount, n.nonces[sender]-1)
}

// submit submits one transfer from each of the accounts 0 to count-1.
func (n *network) submit(index, count int) []protocol.Hash {
	n.t.Helper()
	var transfers []protocol.Transfer
	for sender := range uint64(count) {
		transfers = append(transfers, n.newTransfer(sender, sender+1, 1))
	}
	ids, errs := n.nodes[index].producer.SubmitTransfers(transfers)
	for _, err := range errs {
		n.check(err)
	}
	return ids
}

// waitForReceipts waits until the producer serves an executed receipt of each transfer, and verifies them.
func (n *network) waitForReceipts(index int, ids []protocol.Hash, timeout time.Duration) {
	n.t.Helper()
	for _, id := range ids {
		var receipt protocol.Receipt
		n.waitUntil(timeout, "the receipt of "+id.String(), func() bool {
			transaction, _ := n.nodes[index].producer.GetTransaction(id)
			if transaction.Proof != nil {
				receipt = protocol.Receipt{Certificate: *transaction.Certificate, Proof: *transaction.Proof}
			}
			return transaction.Proof != nil
		})
		provenID, err := n.Chain.VerifyReceipt(&receipt)
		n.check(err)
		if provenID != id || receipt.Proof.Result != protocol.ResultExecuted {
			n.t.Fatalf("receipt proves %s as %s, expected %s as executed", provenID, receipt.Proof.Result, id)
		}
	}
}

// cachingScheme verifies each signature once for the whole network, which keeps the tests quick.
type cachingScheme struct {
	protocol.Scheme
	results           sync.Map
	verificationCount atomic.Int64
}

func getCached[T any](s *cachingScheme, compute func() T, key ...any) T {
	text := fmt.Sprint(key...)
	result, isCached := s.results.Load(text)
	if !isCached {
		result = compute()
		s.results.Store(text, result)
		s.verificationCount.Add(1)
	}
	return result.(T)
}

func (s *cachingScheme) VerifySeal(message []byte, seal protocol.Signature) bool {
	return getCached(s, func() bool { return s.Scheme.VerifySeal(message, seal) }, message, seal)
}

func (s *cachingScheme) VerifyCheckers(point protocol.Point, groups ...protocol.SignerGroup) bool {
	return getCached(s, func() bool { return s.Scheme.VerifyCheckers(point, groups...) }, s.EncodeSignature(point), groups)
}

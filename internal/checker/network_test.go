package checker_test

import (
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sitarapay/bucketchain/internal/checker"
	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/p2p/router"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/p2p/wire/wiretest"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// machine is the disk and the current process of one node.
type machine struct {
	fileSystem *storage.MemoryFileSystem
	database   *storage.MemoryDatabase
	loop       *looptest.Loop
	endpoint   *wiretest.Endpoint
	// network is endpoint, or a router over it.
	network  wire.Network
	records  *records.Store
	fatalErr error
}

type hostMachine struct {
	machine
	*checker.Host
	peer     wire.Peer
	scheme   *countingScheme
	registry *prometheus.Registry
}

type envelope struct {
	sender, receiver wire.Peer
	message          wire.Message
}

// network runs real hosts on simulated time. All durations in these tests are simulated.
type network struct {
	*testchain.Network
	t         *testing.T
	scheduler *looptest.Scheduler
	links     *wiretest.Network
	settings  checker.Settings
	hosts     []*hostMachine
	// overlay is nil without leaves.
	overlay *membership.Overlay
	// sent holds every message that was sent, dropped ones included.
	sent      []envelope
	isDropped func(envelope) bool
}

var (
	depthFlag         = flag.Uint("pipeline-depth", 2, "the pipeline_depth of the tests that set none")
	epochDurationFlag = flag.Duration("epoch-duration", time.Hour, "the length of an epoch; 0 selects protocol version 2")
)

const depthPrefix = "pipeline_depth="

// runAtEachDepth runs test at each pipeline_depth. newNetwork reads the subtest's name.
func runAtEachDepth(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	for depth := 1; depth <= protocol.MaxPipelineDepth; depth++ {
		t.Run(fmt.Sprint(depthPrefix, depth), test)
	}
}

// newNetwork returns 4 producers and 10 hosts of 12 checkers, none of them started. edit may be nil.
func newNetwork(t *testing.T, edit func(*testchain.Options)) *network {
	options := testchain.NewOptions()
	options.HostCount, options.CheckerCount = 10, 120
	options.PipelineDepth, options.EpochDuration = uint32(*depthFlag), *epochDurationFlag
	if _, suffix, hasDepth := strings.Cut(t.Name(), depthPrefix); hasDepth {
		options.PipelineDepth = uint32(suffix[0] - '0')
	}
	if edit != nil {
		edit(&options)
	}
	n := &network{Network: testchain.New(options), t: t, scheduler: looptest.NewScheduler(1), settings: checker.NewDefaultSettings()}
	n.Chain = n.Chain.WrapSchemes(func(scheme protocol.Scheme) protocol.Scheme {
		return &cachingScheme{Scheme: scheme, results: map[string]bool{}}
	})
	n.links = wiretest.NewNetwork(n.scheduler, options.ProducerCount+options.HostCount)
	n.links.UseCodec = true
	n.links.Filter = func(sender, receiver wire.Peer, message wire.Message) bool {
		n.sent = append(n.sent, envelope{sender, receiver, message})
		return n.isDropped == nil || !n.isDropped(envelope{sender, receiver, message})
	}
	for index := range options.HostCount {
		host := &hostMachine{peer: positions.GetHostPeer(n.Chain, index)}
		host.replaceDisk()
		n.check(signer.CreateRecord(host.fileSystem, n.Chain.ID, n.Chain.GetGenesisEpoch().Hosts[index].NodeKey))
		n.hosts = append(n.hosts, host)
	}
	return n
}

func (n *network) check(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

func (m *machine) replaceDisk() {
	m.fileSystem, m.database = storage.NewMemoryFileSystem(), storage.NewMemoryDatabase()
}

// boot gives a machine a new process, and returns its logger and generator.
func (n *network) boot(m *machine, peer wire.Peer, chain *protocol.Chain) (*slog.Logger, *rand.Rand) {
	var err error
	m.loop, m.endpoint, m.fatalErr = n.scheduler.NewLoop(), n.links.NewEndpoint(peer), nil
	if m.network = m.endpoint; n.overlay != nil {
		m.network = router.New(router.Options{Chain: n.Chain, Self: peer, Key: n.NodeKeys[peer], Overlay: n.overlay, Loop: m.loop, Links: m.endpoint})
	}
	m.records, err = records.Open(m.database, chain, records.NewArchiveRetention())
	n.check(err)
	handler := slog.DiscardHandler
	if os.Getenv("CHECKER_TEST_LOG") != "" {
		handler = slog.NewTextHandler(n.t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Duration(slog.TimeKey, n.scheduler.Elapsed().Round(time.Millisecond))
			}
			return attribute
		}})
	}
	return slog.New(handler).With("peer", int(peer)), rand.New(rand.NewPCG(n.scheduler.Random().Uint64(), 0))
}

func (m *machine) attachHandler(handler wire.Handler) {
	if routed, isRouted := m.network.(*router.Router); isRouted {
		handler = routed.WrapHandler(handler)
	}
	m.endpoint.Attach(m.loop, handler)
}

func (n *network) startHosts(hosts ...*hostMachine) {
	for _, host := range hosts {
		index := positions.GetHostIndex(n.Chain, host.peer)
		host.scheme, host.registry = &countingScheme{Scheme: n.Chain.GetGenesisEpoch().Scheme}, prometheus.NewRegistry()
		chain := n.Chain.ReplaceSchemes(func(epoch *protocol.Epoch) protocol.Scheme {
			if epoch.Record != nil && epoch.Record.Index > 1 { // It may have other keys than the genesis.
				return epoch.Scheme
			}
			return host.scheme
		})
		logger, random := n.boot(&host.machine, host.peer, chain)
		var err error
		host.Host, err = checker.New(checker.Options{
			Chain: chain, Index: index, NodeKey: n.NodeKeys[host.peer], Keys: n.HostKeys[index], Loop: host.loop, Network: host.network, Overlay: n.overlay, FileSystem: host.fileSystem,
			Database: host.database, Records: host.records, Logger: logger, Metrics: host.registry, Random: random,
			OnFatal: func(err error) { host.fatalErr = err }, Settings: n.settings,
		})
		n.check(err)
		host.loop.Post(host.Start)
		host.attachHandler(host.Host)
	}
}

// cutPower stops a process and loses its unsynced writes.
func (n *network) cutPower(m *machine, peer wire.Peer) {
	m.loop.Stop()
	n.links.Detach(peer)
	m.fileSystem.Crash(n.scheduler.Random())
	m.database.Crash(0)
}

func (n *network) crashHosts(hosts ...*hostMachine) {
	for _, host := range hosts {
		n.cutPower(&host.machine, host.peer)
	}
}

// wipeHosts restarts hosts on empty disks.
func (n *network) wipeHosts(hosts ...*hostMachine) {
	n.crashHosts(hosts...)
	for _, host := range hosts {
		host.replaceDisk()
	}
	n.startHosts(hosts...)
}

func (n *network) waitUntil(timeout time.Duration, description string, condition func() bool) {
	n.t.Helper()
	if !n.scheduler.RunUntil(timeout, condition) {
		for _, host := range n.hosts {
			status := host.GetStatus()
			n.t.Logf("%s: stopped %t, number %d, %q", status.Name, host.loop.IsStopped(), status.FinalNumber, status.Detail)
		}
		n.t.Fatalf("timeout of %s at %s while waiting for %s", timeout, n.scheduler.Elapsed(), description)
	}
}

func (n *network) waitUntilReady(timeout time.Duration, hosts ...*hostMachine) {
	n.t.Helper()
	n.waitUntil(timeout, "hosts to be ready", func() bool {
		return !slices.ContainsFunc(hosts, func(host *hostMachine) bool { return !host.GetStatus().Ready })
	})
}

// listSent returns the messages of type M that host sent to receiver.
func listSent[M any](n *network, host *hostMachine, receiver wire.Peer) []*M {
	var messages []*M
	for _, entry := range n.sent {
		if message, isMatch := entry.message.(*M); isMatch && entry.sender == host.peer && entry.receiver == receiver {
			messages = append(messages, message)
		}
	}
	return messages
}

// getMetric returns the value of a counter or gauge, named without its prefix.
func (n *network) getMetric(host *hostMachine, name string) float64 {
	families, err := host.registry.Gather()
	n.check(err)
	for _, family := range families {
		if family.GetName() == "bucketchain_checker_"+name {
			return family.Metric[0].GetCounter().GetValue() + family.Metric[0].GetGauge().GetValue()
		}
	}
	n.t.Fatalf("metric %s does not exist", name)
	return 0
}

// cachingScheme verifies each signature once for the whole network, which keeps the tests quick.
type cachingScheme struct {
	protocol.Scheme
	results map[string]bool
}

func (s *cachingScheme) getResult(key string, verify func() bool) bool {
	if _, isCached := s.results[key]; !isCached {
		s.results[key] = verify()
	}
	return s.results[key]
}

func (s *cachingScheme) VerifySeal(message []byte, seal protocol.Signature) bool {
	return s.getResult(string(message)+string(seal[:]), func() bool { return s.Scheme.VerifySeal(message, seal) })
}

func (s *cachingScheme) VerifyCheckers(point protocol.Point, groups ...protocol.SignerGroup) bool {
	return s.getResult(fmt.Sprint(s.EncodeSignature(point), groups), func() bool { return s.Scheme.VerifyCheckers(point, groups...) })
}

// countingScheme counts one host's verifications.
type countingScheme struct {
	protocol.Scheme
	sealCount, aggregateCount int
}

func (s *countingScheme) VerifySeal(message []byte, seal protocol.Signature) bool {
	s.sealCount++
	return s.Scheme.VerifySeal(message, seal)
}

func (s *countingScheme) VerifyCheckers(point protocol.Point, groups ...protocol.SignerGroup) bool {
	s.aggregateCount++
	return s.Scheme.VerifyCheckers(point, groups...)
}

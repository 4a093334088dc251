package simulation

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/router"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/producer"
	"github.com/sitarapay/bucketchain/internal/producer/agreement"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

const scaleProducerCount, scaleAccountCount, checkersPerMeshHost = 8, 1000, 20

type scaleHostKind int

// The first two kinds are scaleHosts. Whole hosts have one checker each.
const (
	hostsWithTwentyCheckers scaleHostKind = iota
	hostsWithOneChecker
	hostsWhole
)

// scaleNetwork has production producers, and hosts of one kind. wiretest.Network would need memory for each pair of nodes.
type scaleNetwork struct {
	scheduler *looptest.Scheduler
	chain     *protocol.Chain
	scheme    *linearScheme
	directory *membership.Directory
	overlay   *membership.Overlay
	nodeKeys  []protocol.PrivateKey
	hostKind  scaleHostKind
	accounts  testchain.Accounts
	// processes is indexed by peer. The peers from meshSize on are leaves.
	processes  []*scaleProcess
	meshSize   wire.Peer
	producers  []*producer.Producer
	committees map[protocol.Hash]*protocol.Committees
	// isFaulty is indexed by peer.
	isFaulty                                         []bool
	areProducersCensoring, areUnpinnedHostsCensoring bool
	// The producers apply forgery to the next block with a transfer, whose height is forgedHeight.
	forgery                               *byzantine.Forgery
	forgedHeight, voidHeight, finalHeight uint64
	// producerMessageCounts and leafMessageCounts, if not nil, count the messages to those nodes by type.
	producerMessageCounts, leafMessageCounts map[string]int
	// hostCost counts the operations of a whole host's current job.
	hostCost producerCost
	// cost holds the producers' totals, and finalityTimes the time from each header's timestamp to its first announced certificate.
	cost          producerCost
	finalityTimes []time.Duration
}

// producerCost omits the messages between producers. cpuTime omits sockets, TLS and BLS, whose operations are counted.
type producerCost struct {
	messageCount, byteCount, decodingCount, pairingCount, extraGroupCount int
	cpuTime                                                               time.Duration
}

// newScaleNetwork returns a started network with one mesh host for every checkersPerMeshHost checkers.
func newScaleNetwork(checkerCount int, hostKind scaleHostKind) *scaleNetwork {
	n := &scaleNetwork{scheduler: looptest.NewScheduler(1), hostKind: hostKind, committees: map[protocol.Hash]*protocol.Committees{}}
	meshHostCount := checkerCount / checkersPerMeshHost
	hosts := make([]protocol.Host, meshHostCount)
	if hostKind != hostsWithTwentyCheckers {
		hosts = make([]protocol.Host, checkerCount)
	}
	accounts := testchain.Accounts{}
	for index := range uint64(scaleAccountCount) {
		accounts[testchain.GetAddress(index).TrieKey()] = trie.Account{Balance: genesisBalance}
	}
	spec := protocol.Spec{
		Name: "scale", IsTestNetwork: true, Parameters: protocol.NewDefaultParameters(), TimestampMS: uint64(looptest.Epoch.UnixMilli()),
		StateRoot: accounts.ComputeRoot(), AccountCount: scaleAccountCount, TotalSupply: scaleAccountCount * genesisBalance,
	}
	spec.CheckerCount, spec.BucketCount, spec.PipelineDepth = uint32(checkerCount), uint32(max(checkerCount/200, 2)), 2
	for index := range scaleProducerCount + len(hosts) {
		n.nodeKeys = append(n.nodeKeys, protocol.DeriveTestAccountKey(uint64(scaleAccountCount+index)))
		if name, key := fmt.Sprint("node-", index), n.nodeKeys[index].PublicKey(); index < scaleProducerCount {
			spec.Producers = append(spec.Producers, protocol.Producer{Name: name, NodeKey: key})
		} else {
			hosts[index-scaleProducerCount] = protocol.Host{Name: name, NodeKey: key, CheckerCount: uint32(checkerCount / len(hosts))}
		}
	}
	spec.HostsHash, n.scheme = protocol.HashHosts(hosts), newLinearScheme(n.scheduler.Random(), checkerCount, scaleProducerCount)
	// With a cache of seals, all hosts keep this chain and so share one directory.
	n.chain = verification.CacheSeals(protocol.NewChain(spec, hosts, meteredScheme{n.scheme, &n.hostCost}))
	n.directory, n.isFaulty = membership.NewChainDirectory(n.chain), make([]bool, len(n.nodeKeys))
	n.accounts, n.meshSize = accounts, wire.Peer(scaleProducerCount+meshHostCount)
	n.overlay = n.directory.NewOverlay(func(peer wire.Peer) bool { return peer < n.meshSize }, nil)
	for range n.nodeKeys {
		n.processes = append(n.processes, &scaleProcess{})
	}
	if hostKind == hostsWhole {
		n.startAllNodes(time.Second)
		return n
	}
	for peer := range wire.Peer(len(n.nodeKeys)) {
		n.startNode(peer)
	}
	for peer, p := range n.processes[n.meshSize:] {
		for _, uplink := range n.overlay.GetUplinks(n.meshSize + wire.Peer(peer)) {
			p.handler.HandleConnect(uplink)
		}
	}
	return n
}

func (n *scaleNetwork) startNode(peer wire.Peer) {
	p := n.processes[peer]
	p.loop = n.scheduler.NewLoop()
	var loop eventloop.Loop = p.loop
	if peer < scaleProducerCount {
		loop = timedLoop{loop, &n.cost.cpuTime}
	} else if n.hostKind == hostsWhole {
		p.loop.MaxWorkDelay, loop = 0, singleCoreLoop{p.loop, n, p}
	}
	var network wire.Network = scaleLinks{n, peer}
	wrapHandler := func(handler wire.Handler) wire.Handler { return handler }
	if n.overlay != nil {
		started := router.New(router.Options{Chain: n.chain, Directory: n.directory, Self: peer, Key: n.nodeKeys[peer], Overlay: n.overlay, Loop: loop, Links: network, Seed: uint64(peer)})
		network, wrapHandler = sumCorruptingNetwork{started, scaleLinks{n, peer}}, started.WrapHandler
	}
	switch p.timedLoop = loop; {
	case peer < scaleProducerCount:
		p.handler = wrapHandler(n.startProducer(peer, loop, network))
	case n.hostKind == hostsWhole:
		p.handler = wrapHandler(n.startWholeHost(peer, loop, network))
	default:
		p.handler = wrapHandler(newScaleHost(n, peer, loop, network))
	}
}

func (n *scaleNetwork) startProducer(peer wire.Peer, loop eventloop.Loop, network wire.Network) wire.Handler {
	chain, disk := n.chain.WrapSchemes(func(scheme protocol.Scheme) protocol.Scheme { return meteredScheme{scheme, &n.cost} }), &n.processes[peer].disk
	if disk.files == nil {
		*disk = newEmptyDisk()
		assertSuccess(agreement.CreateLog(disk.files))
	}
	hooks := byzantine.NewForgeryHooks(chain, func(height uint64, _ string) { n.forgedHeight = height }, func(height uint64, _ *protocol.Header, _ bool) *byzantine.Forgery {
		if n.forgedHeight == 0 || n.forgedHeight == height {
			return n.forgery
		}
		return nil
	})
	store, err := records.Open(disk.database, chain, records.NewDefaultRetention())
	assertSuccess(err)
	node, err := producer.New(producer.Options{
		Chain: chain, Directory: n.directory, Index: int(peer), NodeKey: n.nodeKeys[peer], SealKey: linearSealKey{n.scheme, int(peer)}, Loop: loop, Network: network, Overlay: n.overlay,
		FileSystem: disk.files, Database: disk.database, Records: store, Logger: slog.New(slog.DiscardHandler), Random: rand.New(rand.NewPCG(uint64(peer), 0)),
		OnFatal: assertSuccess, Settings: producer.NewDefaultSettings(), LoadGenesisState: func() (*state.State, error) { return state.Build(0, n.accounts.ListLeaves()) },
		Policy: byzantine.Policy{ListHooks: func(uint64) []byzantine.PolicyHooks {
			if n.forgery == nil {
				return nil
			}
			return []byzantine.PolicyHooks{hooks}
		}},
	})
	assertSuccess(err)
	n.producers = append(n.producers, node)
	loop.Post(node.Start)
	return node
}

// getCommittees shares one shuffle of the pool among all hosts.
func (n *scaleNetwork) getCommittees(sealed *protocol.SealedHeader) *protocol.Committees {
	hash := sealed.Header.Hash()
	if n.committees[hash] == nil {
		n.committees[hash] = n.chain.GetGenesisEpoch().NewCommittees(sealed.Seed())
	}
	return n.committees[hash]
}

// scaleLinks has a constant one-way delay of 2 to 20 ms on each link, and no limit on bandwidth.
type scaleLinks struct {
	*scaleNetwork
	self wire.Peer
}

func (l scaleLinks) IsConnected(peer wire.Peer) bool {
	last := max(l.self, peer)
	return peer != l.self && l.processes[peer].loop != nil && (!l.overlay.IsLeaf(last) || slices.Contains(l.overlay.GetUplinks(last)[:], min(l.self, peer)))
}

func (l scaleLinks) Send(message wire.Message, peers ...wire.Peer) {
	if l.isFaulty[l.self] {
		if message = l.mishandleMessage(message); message == nil {
			return
		}
	}
	if announced, isAnnouncement := message.(*wire.Announcement); isAnnouncement && announced.Certificate.Header.Number > uint64(len(l.finalityTimes)) {
		l.finalHeight = announced.Certificate.Header.Height
		l.finalityTimes = append(l.finalityTimes, l.scheduler.Now().Sub(time.UnixMilli(int64(announced.Certificate.Header.TimestampMS))))
	}
	if void, isVoid := message.(*wire.Void); isVoid {
		l.voidHeight = void.Certificate.Height
	}
	if l.isCensoringHost() && isForwardedHostEnvelope(l.self, message) {
		return
	}
	isCensored, size := l.areProducersCensoring && l.self < scaleProducerCount && isAboutLists(message), 0
	for _, peer := range peers {
		if !l.IsConnected(peer) || isCensored && peer >= scaleProducerCount {
			continue
		}
		if l.self < scaleProducerCount != (peer < scaleProducerCount) {
			if size == 0 {
				size = len(wire.Encode(message))
			}
			l.cost.messageCount, l.cost.byteCount = l.cost.messageCount+1, l.cost.byteCount+size
		}
		delay := 2*time.Millisecond + time.Duration(rand.NewPCG(uint64(min(l.self, peer)), uint64(max(l.self, peer))).Uint64()%uint64(18*time.Millisecond))
		receiver, handler := l.processes[peer], l.processes[peer].handler
		receiver.timedLoop.After(delay+l.processes[l.self].chargeCore(l.scheduler.Elapsed(), messageCost), func() {
			if receiver.receivedCount++; peer < scaleProducerCount && l.producerMessageCounts != nil {
				l.producerMessageCounts[fmt.Sprintf("%T", byzantine.DecodePayload(message))]++
			} else if peer >= l.meshSize && l.leafMessageCounts != nil {
				l.leafMessageCounts[fmt.Sprintf("%T", byzantine.DecodePayload(message))]++
			}
			receiver.chargeCore(l.scheduler.Elapsed(), messageCost)
			handler.HandleMessage(l.self, message)
		})
	}
}

func (l scaleLinks) isCensoringHost() bool {
	return l.areUnpinnedHostsCensoring && l.self >= scaleProducerCount && l.self < l.meshSize && !slices.Contains(l.overlay.ListPinnedHosts(), l.self)
}

func isForwardedHostEnvelope(sender wire.Peer, message wire.Message) bool {
	envelope, isEnvelope := message.(*wire.Envelope)
	return isEnvelope && envelope.Origin >= scaleProducerCount && envelope.Origin != uint32(sender)
}

// isAboutLists also holds for every envelope of a host.
func isAboutLists(message wire.Message) bool {
	if envelope, isEnvelope := message.(*wire.Envelope); isEnvelope && envelope.Origin >= scaleProducerCount {
		return true
	}
	switch byzantine.DecodePayload(message).(type) {
	case *wire.ListNotice, *wire.CertifiedList:
		return true
	}
	return false
}

// mishandleMessage makes a third of the faulty hosts drop all that they forward, a third corrupt the aggregates, and a third the buckets.
func (l scaleLinks) mishandleMessage(message wire.Message) wire.Message {
	_, isAggregate := message.(*wire.AggregateVote)
	_, isSum := message.(*wire.PartialSum)
	_, isBucket := message.(*wire.LeafBucket)
	switch kind := l.self % 3; {
	case kind == 0 && (isAggregate || isSum || isBucket || byzantine.DecodePayload(message) != message):
		return nil
	case kind == 1 && isAggregate, kind == 2 && isBucket:
		return byzantine.CorruptMessage(message, encodeScalar(1), l.scheduler.Random())
	}
	return message
}

// sumCorruptingNetwork is above the router, because the sums for a leaf travel in envelopes that their sender signs.
type sumCorruptingNetwork struct {
	wire.Network
	links scaleLinks
}

func (n sumCorruptingNetwork) Send(message wire.Message, peers ...wire.Peer) {
	if _, isSum := message.(*wire.PartialSum); isSum && (n.links.isFaulty[n.links.self] || n.links.isCensoringHost()) {
		message = byzantine.CorruptMessage(message, encodeScalar(1), n.links.scheduler.Random())
	}
	n.Network.Send(message, peers...)
}

type linearSealKey struct {
	scheme   *linearScheme
	producer int
}

func (k linearSealKey) Sign(message []byte) [len(protocol.Signature{})]byte {
	return k.scheme.signShare(k.producer, message)
}

// meterMutex guards the counts of a meteredScheme, because a node that catches up verifies blocks on several goroutines.
var meterMutex sync.Mutex

type meteredScheme struct {
	protocol.Scheme
	cost *producerCost
}

func (s meteredScheme) addCounts(decodingCount, pairingCount, extraGroupCount int) {
	meterMutex.Lock()
	defer meterMutex.Unlock()
	s.cost.decodingCount, s.cost.pairingCount, s.cost.extraGroupCount = s.cost.decodingCount+decodingCount, s.cost.pairingCount+pairingCount, s.cost.extraGroupCount+extraGroupCount
}

func (s meteredScheme) DecodeHinted(signature protocol.Signature, hint []byte) (protocol.Point, error) {
	s.addCounts(1, 0, 0)
	return s.Scheme.DecodeHinted(signature, hint)
}

func (s meteredScheme) VerifyCheckers(point protocol.Point, groups ...protocol.SignerGroup) bool {
	s.addCounts(0, 1, len(groups)-1)
	return s.Scheme.VerifyCheckers(point, groups...)
}

func (s meteredScheme) ComputeResidual(point protocol.Point, group protocol.SignerGroup) protocol.Residual {
	s.addCounts(0, 1, 0)
	return s.Scheme.ComputeResidual(point, group)
}

// timedLoop adds the process's CPU time during its callbacks to total.
type timedLoop struct {
	eventloop.Loop
	total *time.Duration
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	assertSuccess(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (l timedLoop) wrapCallback(callback func()) func() {
	return func() {
		if start := readCPUTime(); callback != nil {
			callback()
			*l.total += readCPUTime() - start
		}
	}
}

func (l timedLoop) Post(callback func()) { l.Loop.Post(l.wrapCallback(callback)) }

func (l timedLoop) After(delay time.Duration, callback func()) (cancel func()) {
	return l.Loop.After(delay, l.wrapCallback(callback))
}

func (l timedLoop) Go(work func() func()) {
	l.Loop.Go(func() (completion func()) {
		l.wrapCallback(func() { completion = work() })()
		return l.wrapCallback(completion)
	})
}

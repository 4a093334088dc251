package byzantine

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/p2p/relay"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/internal/producer"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/protocol"
)

// Options are the parts of a node's environment that its own options lack.
type Options struct {
	// Faults must be valid. They apply from the node's first event.
	Faults Faults
	// Exit ends the node at once, as a crash does. It runs on the loop.
	Exit func()
	// Claim returns true for the first call with key on any node of the network. If it is nil, no claim succeeds.
	Claim func(key string) bool
}

// node is what a behavior may use of its node.
type node struct {
	// Signer.Network is subject to link faults but not to behaviors. A producer has no Signer.CheckerKeys.
	Signer
	// Loop has no clock offset.
	Loop          eventloop.Loop
	Records       *records.Store
	Random        *rand.Rand
	Logger        *slog.Logger
	RelaySettings relay.Settings
	NodeKey       protocol.PrivateKey
	SealKey       protocol.SealKey
}

// getCurrentEpoch returns the epoch of the number after the latest final one. It is safe for concurrent use.
func (n *node) getCurrentEpoch() *membership.Epoch {
	return n.Directory.GetChildEpoch(&n.Records.GetLatestCertificate().Header)
}

// Injector applies faults to one start of one node. Call EditProducerOptions or EditCheckerOptions before the
// node's constructor, and WrapHandler after it.
type Injector struct {
	options Options
	node    node
	// network, routerLinks and handler are the wrapped ones. routerLinks is nil on a network without leaves.
	network, routerLinks wire.Network
	handler              wire.Handler
	current              atomic.Pointer[configuration]
	// sealedNumber is the highest number in a SealedBlock that the node sent or received.
	sealedNumber atomic.Uint64

	// These fields belong to the loop.
	connections wire.PeerTable[connection]
	delayed     map[time.Duration][]func()
	isTicking   bool

	mutex  sync.Mutex
	report Report
}

type connection struct{ isOpen, isVisible bool }

// configuration is immutable, apart from the state in its instances.
type configuration struct {
	faults    Faults
	links     map[wire.Peer]link
	instances []*instance
}

// NewInjector returns an injector that is not yet attached to a node.
func NewInjector(options Options) *Injector {
	injector := &Injector{options: options, delayed: map[time.Duration][]func(){}, report: Report{Counts: map[string]uint64{}}}
	injector.current.Store(&configuration{})
	return injector
}

// EditProducerOptions attaches the injector to a producer.
func (i *Injector) EditProducerOptions(options *producer.Options) {
	i.attach(node{
		Signer: Signer{Chain: options.Chain, Network: options.Network, Directory: options.Directory}, Loop: options.Loop, Records: options.Records,
		Random: options.Random, Logger: options.Logger, RelaySettings: options.Settings.Relay, NodeKey: options.NodeKey, SealKey: options.SealKey,
	}, membership.RoleProducer, options.Index)
	options.Loop, options.Network = offsetLoop{options.Loop, i}, behaviorNetwork{i}
	options.FileSystem, options.Policy = &faultyFileSystem{options.FileSystem, i}, Policy{ListHooks: i.listPolicyHooks}
}

// EditCheckerOptions attaches the injector to a host.
func (i *Injector) EditCheckerOptions(options *checker.Options) {
	position := -1
	if options.Index >= 0 {
		position = int(positions.GetHostPeer(options.Chain, options.Index))
	}
	i.attach(node{
		Signer: Signer{Chain: options.Chain, Network: options.Network, CheckerKeys: options.Keys, KeyIndexes: options.KeyIndexes, Directory: options.Directory}, Loop: options.Loop,
		Records: options.Records, Random: options.Random, Logger: options.Logger, NodeKey: options.NodeKey,
	}, membership.RoleHost, position)
	options.Loop, options.Network = offsetLoop{options.Loop, i}, behaviorNetwork{i}
	options.FileSystem = &faultyFileSystem{options.FileSystem, i}
}

// attach takes the node's genesis position, which is -1 for a later member.
func (i *Injector) attach(parts node, role membership.Role, position int) {
	parts.Chain = parts.Records.Epochs.SelectChain(parts.Chain)
	if parts.Directory, parts.Self = parts.Directory.Bind(parts.Chain), wire.Peer(position); position < 0 {
		key := parts.NodeKey.PublicKey()
		parts.Self = parts.Directory.AddMember(membership.Member{Key: key, Role: role, Name: protocol.FormatHostName(key)})
	}
	i.node, i.network = parts, parts.Network
	i.node.Network = linkNetwork{i}
	i.storeFaults(i.options.Faults)
}

// WrapHandler returns the handler that the network must call in place of the node's.
func (i *Injector) WrapHandler(handler wire.Handler) wire.Handler {
	i.handler = handler
	i.node.Loop.Post(i.startTicking)
	return behaviorHandler{i}
}

// SetFaults replaces the node's faults. A behavior whose instruction is unchanged keeps its state.
// It must be called on the loop, after WrapHandler.
func (i *Injector) SetFaults(faults Faults) error {
	if err := faults.Validate(i.node.Chain, i.node.Self); err != nil {
		return err
	}
	i.storeFaults(faults)
	for peer := range len(membership.ListGenesisMembers(i.node.Chain)) { // A link fault names only those.
		i.updateConnection(wire.Peer(peer))
	}
	i.startTicking()
	return nil
}

// Post runs callback on the node's loop. It is safe for concurrent use once the injector is attached.
func (i *Injector) Post(callback func()) { i.node.Loop.Post(callback) }

func (i *Injector) storeFaults(faults Faults) {
	previous, next := i.current.Load().instances, &configuration{faults: faults, links: buildLinks(faults.Links)}
	for _, instruction := range faults.Behaviors {
		if index := slices.IndexFunc(previous, func(b *instance) bool { return b.Instruction == instruction }); index >= 0 {
			next.instances = append(next.instances, previous[index])
			continue
		}
		created := &instance{Instruction: instruction, node: &i.node, injector: i}
		created.hooks = definitions[instruction.Name].newHooks(created)
		next.instances = append(next.instances, created)
	}
	i.current.Store(next)
}

// getCurrentNumber returns the number of the block that the node is working on.
func (i *Injector) getCurrentNumber() uint64 {
	return max(i.sealedNumber.Load(), i.node.Records.GetLatestCertificate().Header.Number+1)
}

// listInstances returns the behaviors that cover one of numbers. It is safe for concurrent use.
func (i *Injector) listInstances(numbers ...uint64) (covering []*instance) {
	for _, candidate := range i.current.Load().instances {
		if slices.ContainsFunc(numbers, candidate.Covers) {
			covering = append(covering, candidate)
		}
	}
	return covering
}

// listInstancesInFlight returns the behaviors that cover number, or its parent if that is in flight too.
func (i *Injector) listInstancesInFlight(number uint64) []*instance {
	if i.node.Chain.GetDepth() > 1 && number-1 > i.node.Records.GetLatestCertificate().Header.Number {
		return i.listInstances(number-1, number)
	}
	return i.listInstances(number)
}

func (i *Injector) listActiveInstances() []*instance {
	return i.listInstancesInFlight(i.getCurrentNumber())
}

type offsetLoop struct {
	eventloop.Loop
	injector *Injector
}

func (l offsetLoop) Now() time.Time {
	return l.Loop.Now().Add(l.injector.current.Load().faults.ClockOffset)
}

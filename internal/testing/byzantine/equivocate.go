package byzantine

import (
	"slices"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/relay"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/proposal"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/protocol"
)

// The behaviors with which a quorum of producers seals a second header, the twin, for their first number.
// The hosts of GetDishonestHosts are shown both headers. Each other host is shown one, and later both.
const (
	// EquivocateUnevenly shows the twin to a fifth of the other hosts, so the original can become final.
	EquivocateUnevenly = "equivocate-unevenly"
	// EquivocateEvenly shows the twin to half of them. Neither header then has a pool quorum, and finality halts.
	EquivocateEvenly = "equivocate-evenly"
)

const (
	// twinShareFlag is set in the height of a share of the twin's seal, to tell it from the state machine's shares.
	twinShareFlag = 1 << 63
	// crossoverDelay is the time for which a host is shown only one header, and then the time between requests.
	crossoverDelay = 500 * time.Millisecond
	// twinDrawCount is the count of draws whose committees are asked to vote for the twin.
	twinDrawCount = 2
)

func init() {
	register(EquivocateUnevenly, api.RoleProducer, "with a quorum of producers, seals a second header and shows it to a fifth of the honest hosts",
		func(b *instance) hooks { return newEquivocationHooks(b, 5) })
	register(EquivocateEvenly, api.RoleProducer, "with a quorum of producers, seals a second header and shows it to half of the honest hosts",
		func(b *instance) hooks { return newEquivocationHooks(b, 2) })
}

type equivocator struct {
	*instance
	// twinStride selects the honest hosts that are shown the twin first.
	twinStride     int
	dishonestHosts PeerRange
	distributor    *relay.Distributor
	shares         []protocol.SealShare
	original, twin *wire.SealedBlock
	// held sends the original's messages, which wait until the twin is sealed.
	held            []func()
	hasCrossed      bool
	nextRequestTime time.Time
	mutex           sync.Mutex
	bucketsByRoot   map[protocol.Hash][]protocol.BucketData
}

func newEquivocationHooks(b *instance, twinStride int) hooks {
	e := &equivocator{
		instance: b, twinStride: twinStride, dishonestHosts: GetDishonestHosts(b.Chain, DishonestPercent), bucketsByRoot: map[protocol.Hash][]protocol.BucketData{},
		distributor: relay.NewDistributor(relay.Options{
			Chain: b.Chain, Directory: b.Directory, Self: b.Self, Loop: b.Loop, Network: b.Network, Random: b.Random,
		}, b.RelaySettings, nil),
	}
	return hooks{send: e.sendMessage, receive: e.receiveMessage, tick: e.requestAllVotes, PolicyHooks: PolicyHooks{observeExecution: e.keepBuckets}}
}

// getEpoch returns the epoch of both headers.
func (e *equivocator) getEpoch() *membership.Epoch { return e.Directory.GetEpoch(e.FromNumber) }

func (e *equivocator) keepBuckets(input proposal.BlockInput, execution *state.Execution) {
	if input.Number == e.FromNumber {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.bucketsByRoot[protocol.NewDescriptorTree(execution.Descriptors).Root()] = protocol.NewBucketData(execution.Descriptors, execution.Payloads)
	}
}

// isShown reports whether peer is shown the twin, or else the original.
func (e *equivocator) isShown(peer wire.Peer, isTwin bool) bool {
	honestIndex := positions.GetHostIndex(e.Chain, peer)
	if peer >= e.dishonestHosts.End {
		honestIndex -= int(e.dishonestHosts.End - e.dishonestHosts.First)
	}
	return e.hasCrossed || e.Directory.IsProducer(peer) || e.dishonestHosts.Contains(peer) || (honestIndex%e.twinStride == 1) == isTwin
}

func (e *equivocator) sendMessage(message wire.Message, peers []wire.Peer, send sendFunc) {
	var headerHash protocol.Hash
	switch message := message.(type) {
	case *wire.SealedBlock:
		if e.original == nil && message.Sealed.Header.Number == e.FromNumber {
			e.releaseTwinShare(message)
		}
		headerHash = message.Sealed.Header.Hash()
	case *wire.BackupRequest:
		headerHash = message.HeaderHash
	}
	if e.original == nil || headerHash != e.original.Sealed.Header.Hash() {
		send(message, peers...)
		return
	}
	sendOriginal := func() {
		send(message, filterPeers(peers, func(peer wire.Peer) bool { return e.isShown(peer, false) })...)
	}
	if e.twin == nil {
		e.held = append(e.held, sendOriginal)
	} else {
		sendOriginal()
	}
}

func (e *equivocator) releaseTwinShare(original *wire.SealedBlock) {
	e.original = original
	header := buildTwinHeader(original.Sealed.Header)
	share := &wire.SealShare{Height: header.Height | twinShareFlag, HeaderHash: header.Hash(), Signature: e.SealKey.Sign(e.Chain.BuildSealMessage(header.Hash()))}
	e.Network.Send(share, e.getEpoch().ProducerPeers...)
	e.receiveMessage(e.Self, share)
}

func (e *equivocator) receiveMessage(sender wire.Peer, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.SealShare:
		if message.Height&twinShareFlag == 0 {
			return false
		}
		e.shares = append(e.shares, protocol.SealShare{Producer: e.getEpoch().GetProducerIndex(sender), Signature: message.Signature})
		if e.original != nil && e.twin == nil && len(e.shares) >= e.getEpoch().ProducerQuorum() {
			e.publishTwin()
		}
		return true
	case *wire.ShardPull:
		return e.twin != nil && message.HeaderHash == e.twin.Sealed.Header.Hash() && e.distributor.HandleMessage(sender, message)
	}
	return false
}

func (e *equivocator) publishTwin() {
	seal, err := e.getEpoch().Scheme.CombineSealShares(e.shares[:e.getEpoch().ProducerQuorum()])
	if err != nil {
		panic(err) // the shares are this behavior's own
	}
	twin := *e.original
	twin.Sealed = protocol.SealedHeader{Header: buildTwinHeader(twin.Sealed.Header), Seal: seal}
	e.twin, e.nextRequestTime = &twin, e.Loop.Now().Add(crossoverDelay)
	e.recordEvent(twin.Sealed.Header.Height, "")
	// The state machine tallies the votes for a second seal, so it builds the twin's certificate if it can.
	producers := e.getEpoch().ProducerPeers
	e.injector.handler.HandleMessage(producers[(slices.Index(producers, e.Self)+1)%len(producers)], e.twin)
	e.requestTwinVotes()
	for _, sendOriginal := range e.held {
		sendOriginal()
	}
}

func (e *equivocator) requestTwinVotes() {
	header, committees := &e.twin.Sealed.Header, e.getEpoch().NewCommittees(e.twin.Sealed.Seed())
	hosts := filterPeers(e.getEpoch().HostPeers, func(peer wire.Peer) bool { return e.isShown(peer, true) })
	request := &wire.BackupRequest{Height: header.Height, HeaderHash: header.Hash(), ListSet: e.twin.ListSet}
	for draw := uint32(1); draw < min(twinDrawCount, e.getEpoch().MaxDraws); draw++ {
		for bucket := range e.getEpoch().BucketCount {
			request.Committees = append(request.Committees, wire.Committee{Draw: draw, Bucket: bucket})
		}
	}
	e.Network.Send(e.twin, hosts...)
	e.Network.Send(request, hosts...)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if buckets := e.bucketsByRoot[header.DescriptorRoot]; buckets != nil {
		e.distributor.Prepare(header, header, buckets)
		e.distributor.Distribute(header.Hash(), committees, request.Committees...)
	}
}

// requestAllVotes asks every host for its vote on both headers, for as long as the behavior lasts.
func (e *equivocator) requestAllVotes() {
	if now := e.Loop.Now(); e.twin != nil && !now.Before(e.nextRequestTime) {
		e.hasCrossed, e.nextRequestTime = true, now.Add(crossoverDelay)
		e.requestTwinVotes()
		e.Network.Send(e.original, e.getEpoch().HostPeers...)
	}
}

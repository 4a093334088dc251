package addresses

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// New records take effect together, once in tickInterval plus tickIntervalPerRecord for each known one, because a
	// new mesh host makes every node compute the uplinks again.
	tickInterval          = 250 * time.Millisecond
	tickIntervalPerRecord = 4 * time.Millisecond
	// minChangeInterval separates two records of one node from taking effect.
	minChangeInterval = time.Minute
	// The time between a node's queries doubles within these bounds. A peer gets one answer in minQueryInterval.
	minQueryInterval = time.Second
	maxQueryInterval = 16 * time.Second
	// maxWaitingCount bounds the unverified messages of one peer.
	maxWaitingCount = 4
)

// Options are a Gossip's dependencies. The callbacks run on the loop.
type Options struct {
	ChainID   protocol.Hash
	Directory *membership.Directory
	// Key is this node's key, and Address what it announces, or "".
	Key     protocol.PrivateKey
	Address string
	// IsListed reports whether the address book has an address for a node.
	IsListed func(wire.Peer) bool
	// Stored holds the argument of the last call of OnRecords before this start.
	Stored []wire.AddressRecord
	Loop   eventloop.Loop
	Random *rand.Rand
	Logger *slog.Logger
	// OnChange follows each change in the results of GetAddress. OnRecords receives all records after each change of those.
	OnChange  func()
	OnRecords func([]wire.AddressRecord)
}

// Gossip pushes each new record on every link, and repairs losses by asking a random peer. Its own methods run on the loop.
type Gossip struct {
	*Table
	wire.Handler
	options Options
	links   wire.Network
	checks  *verification.Queue
	// peers holds the connected nodes, and answerTimes when each may get its next answer.
	peers       []wire.Peer
	answerTimes map[wire.Peer]time.Duration
	// pending holds the verified records that are not in effect yet. changeTimes holds when a node's next one may be.
	pending                      map[protocol.PublicKey]*wire.AddressRecord
	changeTimes                  map[protocol.PublicKey]time.Duration
	directoryRevision            uint64
	nextQueryTime, queryInterval time.Duration
}

// New returns a gossip whose table has the valid stored records and this node's own. It runs no callback.
func New(options Options) *Gossip {
	g := &Gossip{
		options: options, checks: verification.NewQueue(options.Directory, options.Loop, options.Logger), answerTimes: map[wire.Peer]time.Duration{},
		pending: map[protocol.PublicKey]*wire.AddressRecord{}, changeTimes: map[protocol.PublicKey]time.Duration{},
		Table: &Table{directory: options.Directory, isListed: options.IsListed, ownKey: options.Key.PublicKey(), records: map[protocol.PublicKey]*wire.AddressRecord{}},
	}
	g.checks.MaxWaitingCount = maxWaitingCount
	for _, record := range options.Stored {
		if verifyRecord(options.ChainID, &record) == nil {
			g.records[record.NodeKey] = &record
		}
	}
	if own := g.records[g.ownKey]; own == nil && options.Address != "" || own != nil && string(own.Address) != options.Address {
		g.records[g.ownKey] = g.signRecord(own)
	}
	g.publish()
	return g
}

// signRecord returns this node's record that replaces previous, which may be nil. It uses the clock, so that a start
// with an empty disk usually needs no second record.
func (g *Gossip) signRecord(previous *wire.AddressRecord) *wire.AddressRecord {
	record := &wire.AddressRecord{NodeKey: g.ownKey, Sequence: uint64(max(g.options.Loop.Now().UnixMilli(), 0)), Address: []byte(g.options.Address)}
	if previous != nil {
		record.Sequence = max(record.Sequence, previous.Sequence+1)
	}
	record.Signature = g.options.Key.Sign(buildRecordMessage(g.options.ChainID, record))
	return record
}

// Start returns the handler of links, which passes every other event to handler. It may precede the loop's start.
func (g *Gossip) Start(links wire.Network, handler wire.Handler) wire.Handler {
	g.links, g.Handler = links, handler
	g.options.Loop.Post(g.tick)
	return g
}

func (g *Gossip) tick() {
	g.options.Loop.After(tickInterval+time.Duration(len(g.sorted))*tickIntervalPerRecord, g.tick)
	now := g.options.Loop.Elapsed()
	var applied []wire.AddressRecord
	for key, record := range g.pending {
		if now >= g.changeTimes[key] {
			g.records[key], g.changeTimes[key], applied = record, now+minChangeInterval, append(applied, *record)
			delete(g.pending, key)
		}
	}
	if revision := g.directory.GetRevision(); len(applied) > 0 || revision != g.directoryRevision {
		g.directoryRevision = revision
		g.applyRecords(applied)
	}
	if now >= g.nextQueryTime && len(g.peers) > 0 {
		g.queryInterval = min(max(2*g.queryInterval, minQueryInterval), maxQueryInterval)
		g.nextQueryTime = now + g.queryInterval
		g.links.Send(&wire.AddressQuery{Digest: g.digest}, g.peers[g.options.Random.IntN(len(g.peers))])
	}
}

func (g *Gossip) applyRecords(applied []wire.AddressRecord) {
	previousDigest := g.digest
	if g.publish() {
		g.options.OnChange()
	}
	if g.digest != previousDigest {
		g.options.OnRecords(g.sorted)
	}
	// A leaf receives the records on all of its links, so it passes on only its own withdrawal.
	self, _ := g.directory.FindPeer(g.ownKey)
	isLeaf := g.options.Address == "" && !g.isListed(self)
	applied = slices.DeleteFunc(applied, func(record wire.AddressRecord) bool {
		return g.records[record.NodeKey] == nil || isLeaf && record.NodeKey != g.ownKey
	})
	if len(applied) > 0 {
		g.links.Send(&wire.AddressRecords{Records: applied[:min(len(applied), maxRecordCount)]}, g.peers...)
	}
}

// HandleConnect implements wire.Handler.
func (g *Gossip) HandleConnect(peer wire.Peer) {
	if g.peers = append(g.peers, peer); g.records[g.ownKey] != nil {
		g.links.Send(&wire.AddressRecords{Records: []wire.AddressRecord{*g.records[g.ownKey]}}, peer)
	}
	g.Handler.HandleConnect(peer)
}

// HandleDisconnect implements wire.Handler.
func (g *Gossip) HandleDisconnect(peer wire.Peer) {
	g.peers = slices.DeleteFunc(g.peers, func(other wire.Peer) bool { return other == peer })
	g.Handler.HandleDisconnect(peer)
}

// HandleMessage implements wire.Handler.
func (g *Gossip) HandleMessage(sender wire.Peer, message wire.Message) {
	switch message := message.(type) {
	case *wire.AddressQuery:
		if now := g.options.Loop.Elapsed(); message.Digest != g.digest && len(g.sorted) > 0 && now >= g.answerTimes[sender] {
			g.answerTimes[sender] = now + minQueryInterval
			g.links.Send(&wire.AddressRecords{Records: g.sorted}, sender)
		}
	case *wire.AddressRecords:
		g.handleRecords(sender, message.Records[:min(len(message.Records), maxRecordCount)])
	default:
		g.Handler.HandleMessage(sender, message)
	}
}

func (g *Gossip) isNeeded(record *wire.AddressRecord) bool {
	_, isAdmitted := g.findNodeID(record.NodeKey)
	return isAdmitted && isNewer(record, g.records[record.NodeKey]) && isNewer(record, g.pending[record.NodeKey])
}

func (g *Gossip) handleRecords(sender wire.Peer, records []wire.AddressRecord) {
	records = slices.DeleteFunc(slices.Clone(records), func(record wire.AddressRecord) bool { return !g.isNeeded(&record) })
	if len(records) == 0 {
		return
	}
	g.checks.Verify(sender, verification.Key{}, func() error {
		for index := range records {
			if err := verifyRecord(g.options.ChainID, &records[index]); err != nil {
				return err
			}
		}
		return nil
	}, func() {
		for _, record := range records {
			switch {
			case !g.isNeeded(&record):
			case record.NodeKey == g.ownKey && string(record.Address) != g.options.Address: // An earlier process signed it.
				g.pending[g.ownKey] = g.signRecord(&record)
			default:
				g.pending[record.NodeKey] = &record
			}
		}
	})
}

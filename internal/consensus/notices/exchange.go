// Package notices spreads the exits, heartbeats, evidence and configurations that an update of the bond table must apply.
//
// Nodes with the same latest epoch compare bitmaps of the changes that their notices back, and send each other the missing
// ones (exchange.go). A notice is verified and synced before it counts (store.go, holdings.go). Stored evidence and
// fraud proofs become notices in accuser.go. journal/notices.md has the design.
package notices

import (
	"errors"
	"fmt"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// A node whose notices have changed offers its inventory to this many random peers, and to its leaves.
	offeredHostCount     = 4
	offeredProducerCount = 2
	// Offers are at least a grace period / offerDivisor apart, up to maxOfferInterval, so that a burst of notices shares them.
	offerDivisor     = 16
	maxOfferInterval = time.Second
	// Messages can be lost, so a node also compares its inventory with one host and one producer repairCount times a grace period.
	repairCount = 4

	// A peer's budget, in bytes, pays for its inventories and for the notices in both directions.
	budgetPerSecond = 256 << 10
	budgetBurst     = 2 * wire.MaxNoticesSize
	inventoryCost   = 2 << 10
	maxPageCost     = 1 << 20
	budgetCount     = 4096
	maxWaitingPages = 2
)

// Options are an Exchange's dependencies.
type Options struct {
	*environment.Environment
	Records *records.Store
}

// Exchange holds one node's notices. Its methods run on the loop, unless stated. Before version 3, it does nothing.
type Exchange struct {
	Options
	store        store
	accuser      accuser
	isRefreshing bool
	// offered is the holdings of the last offer. nextOfferTime and nextRepairTime are values of Loop.Elapsed.
	offered                       *holdings
	nextOfferTime, nextRepairTime time.Duration
	budgets                       *lru.Cache[wire.Peer, *rate.Limiter]
	// pages verifies peers' notices apart from their certificates, which finality waits for.
	pages *verification.Queue
}

// New returns an exchange that loads the stored notices at its first Tick.
func New(options Options) *Exchange {
	e := &Exchange{
		Options: options, store: store{epochs: options.Records.Epochs, loop: options.Loop},
		budgets: verification.NewCache[wire.Peer, *rate.Limiter](budgetCount), pages: verification.NewQueue(options.Directory, options.Loop, options.Logger),
	}
	e.accuser.exchange, e.pages.MaxWaitingCount = e, maxWaitingPages
	e.AddGauge("held_notices", "Exits, heartbeats, evidence and configurations that await an update of the bond table.", func() float64 {
		if current := e.store.current.Load(); current != nil {
			return float64(len(current.entries))
		}
		return 0
	})
	return e
}

// Tick follows the latest epoch, and offers the inventory to peers.
func (e *Exchange) Tick() {
	current := e.store.getCurrent()
	if current == nil {
		if !e.isRefreshing && e.Records.Epochs.GetLatest().State != nil {
			e.isRefreshing = true
			e.AddOwn(func() []protocol.Notice { return nil }, func() { e.isRefreshing = false })
		}
		return
	}
	e.accuser.tick()
	now, gracePeriod := e.Loop.Elapsed(), getGracePeriod(current)
	if current != e.offered && now >= e.nextOfferTime {
		e.offered, e.nextOfferTime, e.nextRepairTime = current, now+min(gracePeriod/offerDivisor, maxOfferInterval), now+gracePeriod/repairCount
		// A leaf has too few links to be found by sampling.
		leaves := slices.DeleteFunc(slices.Clone(e.NeighborHosts), func(host wire.Peer) bool { return !e.Overlay.IsLeaf(host) || !e.Network.IsConnected(host) })
		e.sendInventory(current, false, append(e.samplePeers(offeredHostCount, offeredProducerCount), leaves...)...)
	} else if now >= e.nextRepairTime {
		e.nextRepairTime = now + gracePeriod/repairCount
		e.sendInventory(current, false, e.samplePeers(1, 1)...)
	}
}

func getGracePeriod(held *holdings) time.Duration {
	return held.latest.Chain.GetLatestEpoch().Configuration.GetGracePeriod()
}

// samplePeers returns random connected mesh hosts and producers.
func (e *Exchange) samplePeers(hostCount, producerCount int) []wire.Peer {
	isMeshNeighbor := func(host wire.Peer) bool { return !e.Overlay.IsLeaf(host) && e.Network.IsConnected(host) }
	return append(wire.SamplePeers(isMeshNeighbor, e.Random, e.NeighborHosts, hostCount), wire.SamplePeers(e.Network.IsConnected, e.Random, e.Producers, producerCount)...)
}

func (e *Exchange) sendInventory(held *holdings, isAnswer bool, peers ...wire.Peer) {
	message := &wire.NoticeInventory{EpochIndex: held.getEpochIndex(), Changes: held.getInventory(), IsAnswer: isAnswer}
	// The router would sign and forward a bulk message for several peers.
	for _, peer := range peers {
		e.Network.Send(message, peer)
	}
}

// Compare starts an exchange with peer, after which each holds the other's notices. It runs for each new connection.
func (e *Exchange) Compare(peer wire.Peer) {
	if current := e.store.getCurrent(); current != nil {
		e.sendInventory(current, false, peer)
	}
}

// HandleMessage reports whether message belongs to this package, and handles it if so.
func (e *Exchange) HandleMessage(sender wire.Peer, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.NoticeInventory:
		e.handleInventory(sender, message)
	case *wire.Notices:
		e.handleNotices(sender, message)
	default:
		return false
	}
	return true
}

// takeBudget reports whether the budget of peer covers cost. It is safe for concurrent use.
func (e *Exchange) takeBudget(peer wire.Peer, cost int) bool {
	e.budgets.ContainsOrAdd(peer, rate.NewLimiter(budgetPerSecond, budgetBurst))
	limiter, exists := e.budgets.Get(peer)
	return exists && limiter.AllowN(time.Unix(0, 0).Add(e.Loop.Elapsed()), cost)
}

func (e *Exchange) handleInventory(sender wire.Peer, inventory *wire.NoticeInventory) {
	current := e.store.getCurrent()
	if current == nil || current.getEpochIndex() != inventory.EpochIndex || !e.takeBudget(sender, inventoryCost) {
		return
	}
	if !inventory.IsAnswer && !isSubset(inventory.Changes, current.changes) {
		e.sendInventory(current, true, sender)
	}
	if !isSubset(current.changes, inventory.Changes) {
		e.Serve(sender, func() (wire.Message, error) {
			missing, err := e.store.readMissing(current, inventory.Changes, func(cost int) bool { return e.takeBudget(sender, cost) })
			if len(missing) == 0 {
				return nil, err
			}
			return &wire.Notices{EpochIndex: inventory.EpochIndex, Notices: missing}, nil
		})
	}
}

func (e *Exchange) handleNotices(sender wire.Peer, page *wire.Notices) {
	if current := e.store.getCurrent(); current == nil || current.getEpochIndex() != page.EpochIndex {
		return
	}
	var result addition
	var storageErr error
	e.pages.Verify(sender, verification.Key{}, func() error {
		cost := 0
		for index := range page.Notices {
			cost += computeCost(&page.Notices[index], len(protocol.Encode(&page.Notices[index])))
		}
		if !e.takeBudget(sender, cost) {
			return nil
		}
		// Validity depends only on the epoch, so only a node that has since moved on can disagree with an honest sender.
		if result, storageErr = e.store.addNotices(page.Notices, true); result.epochIndex == page.EpochIndex {
			return result.invalidErr
		}
		return nil
	}, func() {
		if e.reportStorageError(storageErr); result.count > 0 {
			e.Compare(sender) // It may have another page.
		}
	})
}

func (e *Exchange) reportStorageError(err error) {
	if err != nil && !errors.Is(err, errNoTable) {
		e.Fail(fmt.Errorf("storing notices: %w", err))
	}
}

// AddOwn adds the valid ones of the notices that buildNotices returns outside the loop. onDone may be nil.
func (e *Exchange) AddOwn(buildNotices func() []protocol.Notice, onDone func()) {
	e.Loop.Go(func() func() {
		_, err := e.store.addNotices(buildNotices(), false)
		return func() {
			if e.reportStorageError(err); onDone != nil {
				onDone()
			}
		}
	})
}

// FillUpdate sets the Exiting, Alive, Guilty and Configuration of an update of the latest epoch from every held notice.
// It reports false while the notices are being verified in that epoch.
func (e *Exchange) FillUpdate(update *protocol.Update) bool {
	current := e.store.getCurrent()
	if current != nil {
		current.fillUpdate(update)
	}
	return current != nil
}

// CheckUpdate returns an error unless a notice backs each change of a valid update, and the update applies each notice
// that this node had held for a grace period at arrivalTime, a value of Loop.Elapsed. After an error the node compares
// its notices with proposer's, so a repeated request or the next update may pass.
func (e *Exchange) CheckUpdate(proposer wire.Peer, update *protocol.Update, arrivalTime time.Duration) error {
	current := e.store.getCurrent()
	if current == nil || current.latest.Chain.GetLatestEpoch().RegistryHash != update.Snapshot.Header.RegistryHash {
		return errNoTable
	}
	unbackedCount, omittedCount := current.compareUpdate(update, arrivalTime-getGracePeriod(current))
	if unbackedCount+omittedCount == 0 {
		return nil
	}
	e.Compare(proposer)
	return fmt.Errorf("the update has %d changes without a notice, and omits %d overdue ones", unbackedCount, omittedCount)
}

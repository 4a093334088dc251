// Package updates is a producer's part in ending an epoch: it proposes an update of the bond table in its turn, and
// collects the pool's approval. Package epochs then has a leader announce it.
package updates

import (
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sitarapay/bucketchain/internal/consensus/aggregator"
	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/epochs"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/notices"
	"github.com/sitarapay/bucketchain/internal/consensus/pool"
	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// An update's first number is minLeadCount leads above its snapshot. That doubles with each expired update, up to maxLeadCount.
	minLeadCount = 2
	maxLeadCount = 8
	// The request is first repeated after a part of the grace period, because it can be large and its check takes up to a second.
	backoffDivisor = 4
	maxBackoff     = 30 * time.Second
)

// Options are a Proposer's dependencies.
type Options struct {
	*environment.Environment
	Epochs  *epochs.Follower
	Notices *notices.Exchange
	Ledger  *ledger.Ledger
	// ChooseTimestamp is that of chaintime.Clock. The next update is due one epoch after this one's timestamp, so a
	// brief step of every clock would otherwise postpone it beyond the closing limit.
	ChooseTimestamp func() (timestampMS uint64, isKnown bool)
	// IsAbsent reports whether a host of the current epoch is disconnected or overdue with a vote.
	IsAbsent func(host wire.Peer) bool
}

// Proposer runs one producer's turns. Its methods run on the loop.
type Proposer struct {
	Options
	verifier *aggregator.Verifier
	// nextProposalTime is a value of Loop.Elapsed. Hosts check one update of a producer in each grace period.
	nextProposalTime time.Duration
	collection       *collection
	proposalCount    prometheus.Counter
}

// collection gathers the approval of the producer's latest update.
type collection struct {
	record     protocol.EpochRecord
	hash       protocol.Hash
	signatures *pool.Signatures
	requests   *pool.Collection
}

// New returns a proposer.
func New(options Options) *Proposer {
	return &Proposer{
		Options: options, verifier: aggregator.NewVerifier(options.Loop, options.Chain, 1),
		proposalCount: options.NewCounter("proposed_updates", "Updates of the bond table that this producer has sent to the pool."),
	}
}

// HandleMessage reports whether message belongs to this package, and handles it if so.
func (p *Proposer) HandleMessage(sender wire.Peer, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.UpdateProposal:
		p.Epochs.CheckUpdate(sender, &message.Update, nil)
	case *wire.UpdateSignature:
		if p.collection != nil && p.collection.hash == message.EpochHash {
			p.collection.signatures.AddSignature(sender, message.Signature)
		}
	default:
		return false
	}
	return true
}

// Tick fetches the approved updates that the producer lacks, proposes one if it is its turn, and repeats the request for its approval.
func (p *Proposer) Tick() {
	p.Epochs.RequestMissingUpdates()
	latest := p.Epochs.Store.GetLatest()
	if latest.State == nil || !p.Epochs.IsUpdateNeeded() {
		p.closeCollection()
		return
	}
	epoch := p.Directory.GetEpoch(latest.State.Record.FirstNumber)
	if c := p.collection; c != nil && (c.record.PreviousHash != epoch.RegistryHash || p.Epochs.IsExpired(c.record.FirstNumber)) {
		p.closeCollection()
	} else if c != nil {
		c.requests.Poll(p.Loop.Elapsed())
	}
	if p.Loop.Elapsed() < p.nextProposalTime || getProposer(epoch, p.Loop.Now()) != p.Self {
		return
	}
	if timestampMS, isKnown := p.ChooseTimestamp(); isKnown && int64(timestampMS) >= epochs.GetDueTime(epoch.Epoch).UnixMilli() {
		p.proposeUpdate(epoch, &latest.State.Table, timestampMS)
	}
}

// getProposer returns the producer whose turn it is at now, or -1 before the update is due. A turn lasts a grace period.
func getProposer(epoch *membership.Epoch, now time.Time) wire.Peer {
	delay := now.Sub(epochs.GetDueTime(epoch.Epoch))
	if delay < 0 {
		return -1
	}
	turn := epoch.Index + uint64(delay/epoch.Configuration.GetGracePeriod())
	return epoch.ProducerPeers[turn%uint64(len(epoch.Producers))]
}

func (p *Proposer) proposeUpdate(epoch *membership.Epoch, table *protocol.BondTable, timestampMS uint64) {
	update := &protocol.Update{TimestampMS: timestampMS}
	if !p.Notices.FillUpdate(update) {
		return
	}
	update.Suspected = p.selectSuspected(table)
	p.nextProposalTime = p.Loop.Elapsed() + epoch.Configuration.GetGracePeriod()
	distance := epoch.Configuration.GetLead() * min(minLeadCount<<min(p.Epochs.GetExpiredCount(), maxLeadCount), uint64(maxLeadCount))
	p.Loop.Go(func() func() {
		if err := p.readSnapshot(epoch, table, update); err != nil {
			return func() { p.Logger.Warn("not proposing an update", "epoch", epoch.Index, "reason", err) }
		}
		update.FirstNumber = update.Snapshot.Header.Number + distance
		return func() {
			p.Epochs.CheckUpdate(p.Self, update, func(hash protocol.Hash) { p.startCollection(epoch, update, hash) })
		}
	})
}

// readSnapshot runs outside the loop. It sets the Snapshot, Deposits and Multiproof of update from the latest executed block.
func (p *Proposer) readSnapshot(epoch *membership.Epoch, table *protocol.BondTable, update *protocol.Update) error {
	err := fmt.Errorf("the producer has executed no block of epoch %d", epoch.Index)
	p.Ledger.ReadHead(func(head *protocol.Certificate, accounts *state.State) {
		if head.Header.Number >= epoch.FirstNumber {
			update.Snapshot = *head
			update.Deposits, update.Multiproof, err = accounts.ProveDeposits(table)
		}
	})
	return err
}

func (p *Proposer) startCollection(epoch *membership.Epoch, update *protocol.Update, hash protocol.Hash) {
	next := p.Epochs.FindState(hash)
	if p.closeCollection(); next == nil {
		return
	}
	c, request := &collection{record: next.Record, hash: hash}, &wire.UpdateProposal{Update: *update}
	c.signatures = pool.NewMajoritySignatures(epoch, p.verifier, protocol.BuildApprovalMessage(p.Chain.ID, hash), func(approval protocol.QuorumSignature) {
		p.closeCollection()
		approved := &wire.ApprovedEpoch{Record: c.record, Approval: approval}
		p.Broadcast(epoch, approved, nil, epoch.ProducerPeers...)
		p.Epochs.HandleApprovedEpoch(p.Self, approved)
	})
	backoff := min(epoch.Configuration.GetGracePeriod()/backoffDivisor, maxBackoff)
	c.requests = p.CollectSignatures(pool.SignatureQuery{
		Epoch: epoch, GetTally: func() *pool.Signatures { return c.signatures }, Backoff: pool.Backoff{Initial: backoff, Max: backoffDivisor * backoff},
		BuildRequest: func(route wire.SumRoute) wire.Message { routed := *request; routed.Route = route; return &routed },
	})
	p.collection = c
	p.proposalCount.Inc()
	p.Logger.Info("proposing an update", "epoch", c.record.Index, "first_number", c.record.FirstNumber, "deposit_count", len(update.Deposits),
		"exit_count", len(update.Exiting.Indexes()), "guilty_count", len(update.Guilty.Indexes()), "suspected_count", len(update.Suspected.Indexes()))
	p.Network.Send(request, epoch.ProducerPeers...)
	c.requests.Poll(p.Loop.Elapsed())
}

func (p *Proposer) closeCollection() {
	if p.collection != nil {
		p.collection.signatures.Close()
		p.collection = nil
	}
}

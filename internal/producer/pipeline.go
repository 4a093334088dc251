package producer

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/admission"
	"github.com/sitarapay/bucketchain/internal/producer/agreement"
	"github.com/sitarapay/bucketchain/internal/producer/instance"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/internal/producer/proposal"
	"github.com/sitarapay/bucketchain/protocol"
)

// This file opens and closes instances. The base instance is a child of the latest block that is both final and
// executed. At pipeline depth 2, the child of the base instance's sealed block is open too, unless it starts an epoch.

func (p *Producer) getBase() *agreement.Session { return p.sessions[0] }

// findSession returns the open session of an instance, or nil.
func (p *Producer) findSession(instanceID protocol.InstanceID) *agreement.Session {
	for _, session := range p.sessions {
		if session.ID == instanceID && session.IsOpen() {
			return session
		}
	}
	return nil
}

// openFirstSession opens the instance after the disk's last outcome. If damage has removed that instance's epoch, it leaves a
// closed session, and must be called again.
func (p *Producer) openFirstSession() {
	first := p.startInstance
	switch isKnown := p.node.IsEpochKnown(first.GetNumber()); {
	case isKnown:
		p.sessions, p.startInstance = nil, instance.New(p.node, first.Parent, nil, first.Void)
		p.openSession(p.startInstance, time.Time{})
		p.handleNewSessions()
	case len(p.sessions) == 0:
		first.Loop.Close()
		p.openSession(first, time.Time{})
	}
}

// openSession starts the instance after the last one in sessions. parentStartTime is when its parent's build started,
// or zero if that is unknown.
func (p *Producer) openSession(next *instance.Instance, parentStartTime time.Time) {
	session := agreement.NewSession(next, p.agreement, getDueDelay(next, parentStartTime, p.options.Policy.GetBlockInterval(next.Epoch.Epoch)))
	p.sessions = append(p.sessions, session)
	session.SetSyncedHeight(p.committer.syncedHeight)
}

// closeSessions ends all work on the instances that do not match isKept. The caller opens one if none remains.
func (p *Producer) closeSessions(isKept func(*agreement.Session) bool) {
	p.sessions = slices.DeleteFunc(slices.Clone(p.sessions), func(session *agreement.Session) bool {
		if session.IsOpen() && !isKept(session) {
			session.Close()
			p.certifier.Stop(session.Instance)
			p.syncer.Rebuilder.Release(session.Height)
			p.metrics.rounds.Add(float64(session.GetRound() + 1))
		}
		return !session.IsOpen()
	})
}

func keepNone(*agreement.Session) bool { return false }

// handleNewSessions runs after sessions has changed.
func (p *Producer) handleNewSessions() {
	base := p.getBase()
	p.certifier.Advance(base.Height)
	p.lists.Advance(base.Parent.Number)
	p.guard.Advance(p.sessions)
	p.early.Replay(p.HandleMessage)
	if p.getBase().Height != p.heartbeats.reportedHeight {
		p.heartbeats.sendHeartbeat()
	}
	p.publishStatus()
	p.advancePipeline()
}

// advancePipeline commits the base instance's block once it is both certified and executed, skips a void height,
// or opens the child instance.
func (p *Producer) advancePipeline() {
	base, void := p.getBase(), p.tracker.GetVoid()
	if !base.IsOpen() || p.node.Loop.IsClosed() || len(p.committer.queue) >= maxQueuedOutcomes {
		return
	}
	if certificate := p.backlog.GetNext(); certificate != nil && p.Chain.GetInstanceID(&certificate.Header) == base.ID {
		if block := base.Blocks.GetValid(certificate.Header.Hash()); block != nil {
			p.commit([]ledger.FinalBlock{{Certificate: certificate, Block: block.Block}}, block, true)
		} else if base.GetOwnIndex() >= 0 {
			base.Blocks.RequireDecided(certificate.Header.Hash())
		}
	} else if void != nil && void.Height >= base.Height && void.ParentHash == base.ParentHash {
		p.skipVoidHeight(void)
	} else if block := base.Blocks.GetValidatedSealed(); block != nil && uint64(len(p.sessions)) < p.Chain.GetDepth() && p.epochs.CanOpenChild(&block.Body.Header) {
		p.admission.HandleOrdered(len(block.Body.Transfers), getBlockTimes(base, block))
		p.openSession(instance.New(p.node, &block.Body.Header, block.Changes, nil), block.StartTime)
		p.handleNewSessions()
	}
}

// skipVoidHeight drops the candidates of the base instance and of its child. That is the whole rollback, because
// executing a block changes neither the state nor the mempool.
func (p *Producer) skipVoidHeight(void *protocol.VoidCertificate) {
	p.metrics.voidedHeights.Inc()
	message, base := &wire.Void{Certificate: *void}, p.getBase()
	p.node.Network.Send(message, base.Producers...)
	if p.liveness.PredictLeader(void.Height+1) == p.node.Self {
		p.node.Broadcast(base.Epoch, message, nil)
	}
	p.committer.add(outcome{height: void.Height, write: func() error { return p.Ledger.Store.PutVoid(void) }})
	p.closeSessions(keepNone)
	p.openSession(instance.New(p.node, base.Parent, base.ParentChanges, void), time.Time{})
	p.handleNewSessions()
}

// commit serves the receipts of consecutive blocks and makes them durable. The last one is block, whose child becomes
// the base instance. wasFollowed reports that this producer took part in its instance.
func (p *Producer) commit(blocks []ledger.FinalBlock, block *proposal.Valid, wasFollowed bool) {
	certificate := blocks[len(blocks)-1].Certificate
	base, header := p.getBase(), &certificate.Header
	base.MarkStage(api.StageCertificate) // The certificate may have arrived before the instance started.
	for _, final := range blocks {
		p.backlog.Advance(final.Certificate)
	}
	if !wasFollowed {
		p.guard.HandleCatchUp(p.node.Directory.GetEpoch(header.Number))
	}
	var servedTime time.Time
	p.committer.add(outcome{height: header.Height, write: func() error {
		for _, final := range blocks {
			err := p.Ledger.Commit(final.Certificate, final.Block, wasFollowed, func(published blockstore.Final) {
				p.HandlePublished(published)
				servedTime = p.node.Loop.Now()
			})
			if err != nil {
				return err
			}
			p.admission.Pool.Finalize(mempool.NewHead(&final.Body.Header), final.Body.Transfers)
		}
		return p.options.Database.Sync()
	}, onWritten: func() {
		if wasFollowed {
			base.MarkStageAt(api.StageCommit, servedTime)
			p.options.Records.PutTimings(base.GetTimings(header, block.IsOwn))
			p.observer.HandleCertificate(certificate)
		}
		p.admission.HandleCommit(len(block.Body.Transfers), getBlockTimes(base, block))
		p.maintainer.HandleCommit(blocks)
		p.metrics.observeFinal(certificate, block.StartTime, base.GetStageTime(api.StageCertificate))
		p.node.Logger.Debug("block is final", "number", header.Number, "height", header.Height, "transactions", header.TransactionCount)
	}})
	p.closeSessions(func(session *agreement.Session) bool { return session.ParentHash == header.Hash() })
	if len(p.sessions) == 0 {
		p.openSession(instance.New(p.node, header, block.Changes, nil), block.StartTime)
	}
	p.handleNewSessions()
}

// getBlockTimes returns the stages that the block of session has passed.
func getBlockTimes(session *agreement.Session, block *proposal.Valid) admission.BlockTimes {
	ordered := slices.MaxFunc([]time.Time{session.GetStageTime(api.StageBuild), session.GetStageTime(api.StageSeal)}, time.Time.Compare)
	return admission.BlockTimes{Start: block.StartTime, Ordered: ordered, Certified: session.GetStageTime(api.StageCertificate)}
}

func (p *Producer) handleOutcomeSynced() {
	p.agreement.Log.Release(p.committer.syncedHeight + 1)
	p.agreement.Proposals.BodyLog.Release(p.committer.syncedHeight + 1)
	for _, session := range p.sessions {
		session.SetSyncedHeight(p.committer.syncedHeight)
	}
	p.publishStatus()
	p.advancePipeline()
	p.syncer.Advance()
}

// follower implements blocksync.Follower.
type follower struct{ *Producer }

func (f follower) IsCommitting() bool { return len(f.committer.queue) > 0 }

func (f follower) IsExecuting(hash protocol.Hash) bool { return f.getBase().Blocks.HasBody(hash) }

func (f follower) AcceptCertificate(certificate *protocol.Certificate, onAccepted func()) {
	f.tracker.AcceptCertificate(certificate, f.node.Loop.Guard(onAccepted))
}

func (f follower) CommitFetchedBlocks(blocks []ledger.FinalBlock) {
	f.commit(blocks, &proposal.Valid{Block: blocks[len(blocks)-1].Block}, false)
}

func (f follower) InstallSnapshot(certificate *protocol.Certificate) {
	header, closed := &certificate.Header, f.sessions[:1]
	f.backlog.Advance(certificate)
	f.guard.HandleCatchUp(f.node.Directory.GetEpoch(header.Number))
	f.closeSessions(keepNone)
	f.sessions = closed
	f.committer.add(outcome{height: header.Height, write: func() error {
		if err := f.Ledger.InstallSnapshot(certificate); err != nil {
			return err
		}
		f.admission.Pool.Reload(mempool.NewHead(header))
		return nil
	}, onWritten: func() {
		f.maintainer.HandleSnapshot()
		f.sessions = nil
		f.openSession(instance.New(f.node, header, nil, nil), time.Time{})
		f.handleNewSessions()
	}})
}

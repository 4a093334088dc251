package producer

import (
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/agreement"
	"github.com/sitarapay/bucketchain/internal/producer/instance"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/internal/producer/proposal"
	"github.com/sitarapay/bucketchain/protocol"
)

// This file moves the producer from one instance to the next.

// startSession opens the instance of session. The outcome of every earlier height must be durable.
func (p *Producer) startSession(session *agreement.Session) {
	p.session = session
	p.certifier.Advance(session.Height)
	p.lists.Advance(session.Parent.Header.Number)
	session.Start(p.pacer.getDueDelay(session.Instance, p.options.Policy.GetBlockInterval(p.Chain)), p.guard.IsVotingAllowed(session.Height))
	p.early.Replay(p.HandleMessage)
	p.publishStatus()
	p.finishInstanceIfReady()
}

// closeSession ends all work on the open instance.
func (p *Producer) closeSession() {
	p.session.Loop.Close()
	p.session.Blocks.Release()
	p.certifier.Stop(p.session.Instance)
	p.syncer.Rebuilder.Release(p.session.Height)
	p.metrics.rounds.Add(float64(p.session.GetRound() + 1))
}

// finishInstanceIfReady commits the next block once it is both certified and executed, or skips a void height.
func (p *Producer) finishInstanceIfReady() {
	session := p.session
	if !session.IsOpen() || p.node.Loop.IsClosed() {
		return
	}
	if certificate := p.backlog.GetNext(); certificate != nil {
		if block := session.Blocks.GetValid(certificate.Header.Hash()); block != nil {
			p.commit(certificate, block, true)
			return
		}
	}
	if void := p.tracker.GetVoid(); void != nil && void.Height >= session.Height && void.ParentHash == session.ParentHash {
		p.skipVoidHeight(void)
	}
}

// skipVoidHeight drops the instance's candidates. That is the whole rollback, because executing a block changes
// neither the state nor the mempool.
func (p *Producer) skipVoidHeight(void *protocol.VoidCertificate) {
	p.metrics.voidedHeights.Inc()
	message, parent := &wire.Void{Certificate: *void}, p.session.Parent
	p.node.Network.Send(message, p.node.Producers...)
	if p.liveness.PredictLeader(void.Height+1) == p.node.Self {
		p.node.Network.Send(message, p.node.Hosts...)
	}
	p.closeSession()
	p.node.Write(func() error { return p.Ledger.Store.PutVoid(void) }, func() { p.startInstance(parent, void) })
}

func (p *Producer) startInstance(parent *protocol.Certificate, void *protocol.VoidCertificate) {
	p.startSession(agreement.NewSession(instance.New(p.node, parent, void), p.agreement))
	p.syncer.Advance()
}

// beginCommit closes the open instance. wasFollowed reports that this producer took part in the new head's instance.
func (p *Producer) beginCommit(head *protocol.Certificate, wasFollowed bool) {
	p.closeSession()
	p.backlog.Advance(head)
	if !wasFollowed {
		p.guard.HandleCatchUp()
	}
	p.publishStatus()
}

// commit serves the block's receipts, makes it durable and starts the next instance.
func (p *Producer) commit(certificate *protocol.Certificate, block *proposal.Valid, wasFollowed bool) {
	session, header := p.session, &certificate.Header
	session.MarkStage(api.StageCertificate) // The certificate may have arrived before the instance started.
	p.beginCommit(certificate, wasFollowed)
	var servedTime time.Time
	p.node.Write(func() error {
		err := p.Ledger.Commit(certificate, block.Block, wasFollowed, func(final blockstore.Final) {
			p.HandlePublished(final)
			servedTime = p.node.Loop.Now()
		})
		if err != nil {
			return err
		}
		p.admission.Pool.Finalize(mempool.NewHead(header), block.Body.Transfers)
		return p.options.Database.Sync()
	}, func() {
		if wasFollowed {
			session.MarkStageAt(api.StageCommit, servedTime)
			p.options.Records.PutTimings(session.GetTimings(header, block.IsOwn))
		}
		p.pacer.startTime = block.StartTime
		p.admission.HandleCommit(len(block.Body.Transfers), block.StartTime)
		p.maintainer.HandleCommit(certificate)
		p.metrics.observeFinal(certificate, block.StartTime, session.GetStageTime(api.StageCertificate))
		p.node.Logger.Debug("block is final", "number", header.Number, "height", header.Height, "transactions", header.TransactionCount)
		p.startInstance(certificate, nil)
	})
}

// follower implements blocksync.Follower.
type follower struct{ *Producer }

func (f follower) IsCommitting() bool { return !f.session.IsOpen() }

func (f follower) IsExecuting(hash protocol.Hash) bool { return f.session.Blocks.HasBody(hash) }

func (f follower) AcceptCertificate(certificate *protocol.Certificate, onAccepted func()) {
	f.tracker.AcceptCertificate(certificate, f.node.Loop.Guard(onAccepted))
}

func (f follower) CommitFetchedBlock(certificate *protocol.Certificate, block *ledger.Block) {
	f.commit(certificate, &proposal.Valid{Block: block}, false)
}

func (f follower) InstallSnapshot(certificate *protocol.Certificate, accounts *state.State) {
	f.beginCommit(certificate, false)
	f.node.Write(func() error {
		if err := f.Ledger.InstallSnapshot(certificate, accounts); err != nil {
			return err
		}
		f.admission.Pool.Reload(mempool.NewHead(&certificate.Header))
		return nil
	}, func() {
		f.node.Logger.Info("installed a snapshot", "number", certificate.Header.Number, "accounts", accounts.GetAccountCount())
		f.maintainer.HandleSnapshot()
		f.pacer = pacer{}
		f.startInstance(certificate, nil)
	})
}

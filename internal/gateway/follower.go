package gateway

import (
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// This file commits the blocks that are both executed and final.

// handleCertificate takes each certificate that the tracker accepted.
func (g *Gateway) handleCertificate(certificate *protocol.Certificate, isNewHead bool) {
	if isNewHead {
		g.node.SetFinalNumber(certificate.Header.Number)
		g.options.Upstreams.FinalNumber.Store(certificate.Header.Number)
	}
	if g.syncer.AddCertificate(certificate, isNewHead) {
		g.commitNextBlock()
		g.Feed.Publish(&wire.Final{Certificate: *certificate})
		g.observer.HandleCertificate(certificate)
	}
	g.publishStatus()
	g.health.ObserveHead(&certificate.Header)
}

func (g *Gateway) handleExecutedBlock(body *wire.SealedBody) {
	g.commitNextBlock()
	g.Feed.Publish(body)
	g.gossip.ObserveSealedHeader(&body.Sealed)
}

func (g *Gateway) commitNextBlock() {
	certificate := g.backlog.GetNext()
	if certificate == nil || g.isCommitting || g.node.Loop.IsClosed() {
		return
	}
	if block := g.executor.findExecuted(certificate.Header.Hash()); block != nil {
		stageTimes := map[string]time.Time{api.StageBuild: block.endTime, api.StageCertificate: g.node.Loop.Now()}
		g.commitBlocks([]ledger.FinalBlock{{Certificate: certificate, Block: block.Block}})
		g.options.Records.PutTimings(api.NewBlockTimings(&certificate.Header, stageTimes))
	}
}

// commitBlocks syncs, because an export must not depend on an upstream that returns what a crash has lost.
func (g *Gateway) commitBlocks(blocks []ledger.FinalBlock) {
	last := blocks[len(blocks)-1]
	for _, block := range blocks {
		g.backlog.Advance(block.Certificate)
	}
	g.changeLedger(func() error {
		for _, block := range blocks {
			if err := g.Ledger.Commit(block.Certificate, block.Block, false, g.HandlePublished); err != nil {
				return err
			}
		}
		return g.options.Database.Sync()
	}, func() {
		g.maintainer.HandleCommit(blocks)
		g.requestNamedLists()
	})
	g.executor.advance(&last.Certificate.Header, last.Changes)
}

func (g *Gateway) changeLedger(write func() error, onWritten func()) {
	g.isCommitting = true
	g.node.Write(write, func() {
		onWritten()
		g.isCommitting = false
		g.commitNextBlock()
		g.syncer.Advance()
		g.publishStatus()
	})
}

// follower implements blocksync.Follower.
type follower struct{ *Gateway }

func (f follower) IsCommitting() bool { return f.isCommitting }

func (f follower) IsExecuting(hash protocol.Hash) bool { return f.executor.hasBody(hash) }

func (f follower) AcceptCertificate(certificate *protocol.Certificate, onAccepted func()) {
	f.tracker.AcceptCertificate(certificate, f.node.Loop.Guard(onAccepted))
}

// CommitFetchedBlocks also passes current blocks on, so that other gateways can follow one that depends on hosts.
func (f follower) CommitFetchedBlocks(blocks []ledger.FinalBlock) {
	f.commitBlocks(blocks)
	f.options.Upstreams.ReportFetchedBlock()
	if f.backlog.IsBehind() {
		return
	}
	for _, block := range blocks {
		f.Feed.Publish(ledger.NewSealedBody(block.Certificate.SealedHeader(), block.Block))
		f.Feed.Publish(&wire.Final{Certificate: *block.Certificate})
	}
}

func (f follower) InstallSnapshot(certificate *protocol.Certificate) {
	f.backlog.Advance(certificate)
	f.executor.suspend()
	f.changeLedger(func() error { return f.Ledger.InstallSnapshot(certificate) }, func() {
		f.maintainer.HandleSnapshot()
		f.executor.resume(&certificate.Header)
	})
}

package producer

import (
	"cmp"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/proposal"
	"github.com/sitarapay/bucketchain/protocol"
)

// This file connects one component's events to the others.

// handleFinal takes a peer's unverified certificate.
func (p *Producer) handleFinal(sender wire.Peer, certificate *protocol.Certificate) {
	number, nextNumber := certificate.Header.Number, p.backlog.GetNextNumber()
	// The next leader's certificate is the one that its proposal will name.
	if number == nextNumber && p.backlog.GetNext() == nil || number+1 >= nextNumber && sender == p.liveness.PredictLeader(certificate.Header.Height+1) {
		p.tracker.VerifyCertificate(sender, certificate)
	} else {
		p.tracker.HandleCertificate(sender, certificate)
	}
}

func (p *Producer) handleOwnCertificate(certificate *protocol.Certificate) {
	if p.liveness.PredictLeader(certificate.Header.Height+1) != p.node.Self {
		p.node.Network.Send(&wire.Final{Certificate: *certificate}, p.node.Producers...)
	}
	p.tracker.AcceptCertificate(certificate, nil)
}

// handleCertificate takes each certificate that the tracker accepted.
func (p *Producer) handleCertificate(certificate *protocol.Certificate, isNewHead bool) {
	isFirst := p.backlog.Add(certificate)
	if isNewHead && p.backlog.IsBehind() { // An export must not pass the stored state off as the last final one.
		p.node.Write(func() error {
			return cmp.Or(p.Ledger.Records.PutHighestCertificate(certificate), p.options.Database.Sync())
		}, func() {})
	}
	// Reads must count as stale before the monitor takes the new head as the end of a pause.
	p.publishStatus()
	p.status.ObserveHead(&certificate.Header)
	if p.node.Loop.IsClosed() || !isFirst || certificate != p.backlog.GetNext() {
		return
	}
	if certificate.Header.Height == p.session.Height {
		p.session.MarkStage(api.StageCertificate)
		p.certifier.Stop(p.session.Instance)
	}
	if isNewHead && p.liveness.PredictLeader(certificate.Header.Height+1) == p.node.Self {
		p.node.Network.Send(&wire.Final{Certificate: *certificate}, p.node.Producers...)
		p.announcer.announce(certificate)
	}
	p.finishInstanceIfReady()
}

// handleSealedBlock learns a seal from a peer, and the outcome of the previous height from its attachments.
func (p *Producer) handleSealedBlock(sender wire.Peer, message *wire.SealedBlock) {
	sealed, isEarly := &message.Sealed, message.Sealed.Header.Height > p.session.Height
	if message.Parent != nil && isEarly {
		p.handleFinal(sender, message.Parent)
	}
	if message.Void != nil {
		p.tracker.HandleVoid(sender, message.Void)
	}
	if isEarly && sender.IsProducer(p.Chain) {
		p.early.Add(sender, sealed.Header.Height, &wire.SealedBlock{Sealed: *sealed})
	}
	p.certifier.AttachParent(sealed.Header.Hash(), message.Parent)
	if p.certifier.IsSealNeeded(&sealed.Header) {
		p.node.Verify(sender, verification.ComputeKey(sealed), func() error { return p.Chain.VerifySeal(sealed) }, func() {
			p.acceptSeal(sealed)
			p.certifier.AttachParent(sealed.Header.Hash(), message.Parent)
		})
	}
}

// acceptSeal starts to collect the votes for a verified seal.
func (p *Producer) acceptSeal(sealed *protocol.SealedHeader) {
	session := p.session
	if !p.certifier.IsSealNeeded(&sealed.Header) {
		return
	}
	if sealed.Header.Height != session.Height || !session.IsOpen() {
		p.certifier.AddSeal(sealed, nil)
		return
	}
	if !session.IsSealed() {
		session.SetSealed(sealed)
	}
	p.certifier.AddSeal(sealed, session.Instance)
	if block := session.Blocks.GetValid(sealed.Header.Hash()); block != nil {
		p.certifier.AttachBlock(block.Block)
	}
}

func (p *Producer) handleValidBlock(block *proposal.Valid) {
	p.certifier.AttachBlock(block.Block)
	p.finishInstanceIfReady()
}

func (p *Producer) handleList(list *protocol.ListProposal) {
	p.gossip.ObserveListProposal(list)
	if p.session.IsOpen() {
		p.session.BuildIfReady()
		p.certifier.Tick()
	}
}

// handleFraud receives each verified proof against a sealed header.
func (p *Producer) handleFraud(proof *protocol.FraudProof) {
	p.node.Logger.Warn("a sealed block is proven invalid", "height", proof.Header.Height, "hash", proof.Header.Hash(), "bucket", proof.Data.Bucket)
	if p.tracker.HandleFraud(proof.Header); !p.node.Loop.IsClosed() {
		p.acceptSeal(&protocol.SealedHeader{Header: proof.Header, Seal: proof.Seal})
	}
}

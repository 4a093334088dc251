package producer

import (
	"cmp"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/proposal"
	"github.com/sitarapay/bucketchain/protocol"
)

// This file connects one component's events to the others.

// handleFinal takes a peer's unverified certificate.
func (p *Producer) handleFinal(sender wire.Peer, certificate *protocol.Certificate) {
	if number, next := certificate.Header.Number, p.backlog.GetNextNumber(); number <= next && number+p.Chain.GetDepth() >= next && p.backlog.Get(number) == nil {
		p.tracker.VerifyCertificate(sender, certificate)
	} else if !p.syncer.HandleCertificate(sender, certificate) {
		p.tracker.HandleCertificate(sender, certificate)
	}
}

func (p *Producer) handleAnnouncement(leader wire.Peer, certificate *protocol.Certificate) {
	number := certificate.Header.Number
	if number <= p.announcer.latestNumbers[leader] || number+p.Chain.GetDepth() < p.backlog.GetNextNumber() {
		p.handleFinal(leader, certificate)
		return
	}
	p.announcer.latestNumbers[leader] = number
	p.node.Verify(leader, verification.ComputeKey(certificate), func() error { return p.Chain.VerifyCertificate(certificate) }, func() {
		p.announcer.sendToHosts(certificate)
		p.tracker.AcceptCertificate(certificate, nil)
	})
}

// predictAnnouncer returns the leader whose header will name certificate.
func (p *Producer) predictAnnouncer(certificate *protocol.Certificate) wire.Peer {
	return p.liveness.PredictLeader(certificate.Header.Height + p.Chain.GetDepth())
}

func (p *Producer) handleOwnCertificate(certificate *protocol.Certificate) {
	if err := p.Chain.CheckFinalHeader(&certificate.Header); err != nil {
		p.node.Logger.Error("the pool has voted for a block of another chain version or epoch", "error", err)
		return
	}
	p.tracker.AcceptCertificate(certificate, nil)
	p.node.Network.Send(&wire.Final{Certificate: *certificate}, p.predictAnnouncer(certificate))
}

// handleCertificate takes each certificate that the tracker accepted.
func (p *Producer) handleCertificate(certificate *protocol.Certificate, isNewHead bool) {
	if isNewHead {
		p.node.SetFinalNumber(certificate.Header.Number)
		p.clock.ObserveFinal(&certificate.Header)
	}
	p.lists.HandleCertificate(certificate)
	isFirst := p.syncer.AddCertificate(certificate, isNewHead)
	if isFirst {
		p.Feed.Publish(&wire.Final{Certificate: *certificate})
	}
	// Reads must count as stale before the monitor takes the new head as the end of a pause.
	p.publishStatus()
	if p.status.ObserveHead(&certificate.Header); p.node.Loop.IsClosed() || !isFirst {
		return
	}
	if session := p.findSession(p.Chain.GetInstanceID(&certificate.Header)); session != nil {
		session.MarkStage(api.StageCertificate)
		p.certifier.Stop(session.Instance)
		if isNewHead && p.predictAnnouncer(certificate) == p.node.Self {
			defer p.announcer.announce(certificate)
		}
		if last := p.sessions[len(p.sessions)-1]; last.ParentHash == certificate.Header.Hash() && last.IsSealed() {
			p.announcer.sendParent(certificate)
		}
	}
	p.advancePipeline()
	p.getBase().BuildIfReady()
}

// handleSealedBlock learns a seal from a peer, and the outcome of earlier heights from its attachments.
func (p *Producer) handleSealedBlock(sender wire.Peer, message *wire.SealedBlock) {
	sealed := &message.Sealed
	if message.Void != nil {
		p.tracker.HandleVoid(sender, message.Void)
	}
	if p.isEarly(p.Chain.GetInstanceID(&sealed.Header)) {
		if p.node.Directory.IsProducer(sender) {
			p.early.Add(sender, sealed.Header.Height, &wire.SealedBlock{Sealed: *sealed})
		}
		if message.Named != nil {
			p.handleFinal(sender, message.Named)
		}
		return
	}
	p.certifier.AttachNamed(sealed.Header.Hash(), message.Named)
	if epoch := p.findNeededSealEpoch(&sealed.Header); epoch != nil {
		p.node.VerifySeal(sender, epoch, sealed, func() {
			p.acceptSealOfEpoch(sealed, epoch.Epoch)
			p.certifier.AttachNamed(sealed.Header.Hash(), message.Named)
		})
	}
}

// findNeededSealEpoch returns the epoch of header, or nil if its producers do not have that height or the certifier would not keep its seal.
func (p *Producer) findNeededSealEpoch(header *protocol.Header) *membership.Epoch {
	session := p.findSession(p.Chain.GetInstanceID(header))
	if !p.certifier.IsSealNeeded(header, session != nil) {
		return nil
	} else if session != nil {
		return session.Epoch
	}
	var parent *protocol.Header
	if final := p.tracker.FindHeader(header.ParentHash); final != nil {
		parent = &final.Header
	}
	epoch, _ := p.tracker.FindHeaderEpoch(header, parent)
	return epoch
}

// isEarly reports whether an instance is not open, but may still open.
func (p *Producer) isEarly(instanceID protocol.InstanceID) bool {
	return instanceID.Height > p.getBase().Height && p.findSession(instanceID) == nil
}

// acceptSeal takes the seal that a session has combined. Its shares may be from the other side of a migration.
func (p *Producer) acceptSeal(sealed *protocol.SealedHeader) {
	if session := p.findSession(p.Chain.GetInstanceID(&sealed.Header)); session != nil && sealed.Header.IsVersion3 == (session.Epoch.Record != nil) {
		p.acceptSealOfEpoch(sealed, session.Epoch.Epoch)
	}
}

// acceptSealOfEpoch starts to collect the votes for a seal that is valid in sealEpoch.
func (p *Producer) acceptSealOfEpoch(sealed *protocol.SealedHeader, sealEpoch *protocol.Epoch) {
	instanceID, epoch := p.Chain.GetInstanceID(&sealed.Header), p.findNeededSealEpoch(&sealed.Header)
	if p.isEarly(instanceID) || epoch == nil || !epoch.HasSealKeyOf(sealEpoch) {
		return
	}
	session := p.findSession(instanceID)
	if session != nil && session.GetOwnIndex() < 0 {
		return
	} else if session == nil {
		p.certifier.AddSeal(sealed, epoch, nil, nil)
		return
	}
	if !session.IsSealed() {
		session.SetSealed(sealed)
	}
	p.announcer.sendParent(p.backlog.Get(session.Parent.Number))
	named := p.backlog.Get(session.GetNamedNumber())
	if block := session.Blocks.GetValid(sealed.Header.Hash()); block != nil {
		named = cmp.Or(block.Body.Named, named)
	}
	p.certifier.AddSeal(sealed, epoch, session.Instance, named)
	if block := session.Blocks.GetValid(sealed.Header.Hash()); block != nil {
		p.handleValidBlock(block)
	}
}

func (p *Producer) handleValidBlock(block *proposal.Valid) {
	if named := block.Body.Named; named != nil {
		p.lists.AddListSet(named.ListSet)
	}
	p.certifier.AttachBlock(block.Block, block.Parent)
	if session := p.findSession(p.Chain.GetInstanceID(&block.Body.Header)); session != nil && block.Block != p.publishedBlock {
		if sealed := session.Blocks.GetSealedHeader(); sealed != nil && sealed.Header == block.Body.Header {
			p.publishedBlock = block.Block
			p.Feed.Publish(ledger.NewSealedBody(sealed, block.Block))
		}
	}
	p.advancePipeline()
}

func (p *Producer) handleEpochChange() {
	p.syncer.Sources = p.node.Directory.ListProducers()
	p.admission.UpdateRecipients()
	p.tracker.RetryHeldCertificates()
	for _, session := range p.sessions {
		session.Blocks.HandleEpochChange()
	}
	p.advancePipeline()
}

func (p *Producer) handleList(list *protocol.ListProposal) {
	p.gossip.ObserveListProposal(list)
	for _, session := range p.sessions {
		session.BuildIfReady()
	}
	p.certifier.Tick()
}

// handleFraud receives each verified proof against a sealed header.
func (p *Producer) handleFraud(proof *protocol.FraudProof) {
	p.node.Logger.Warn("a sealed block is proven invalid", "height", proof.Header.Height, "hash", proof.Header.Hash(), "bucket", proof.Data.Bucket)
	if p.tracker.HandleFraud(proof.Header); !p.node.Loop.IsClosed() {
		p.acceptSealOfEpoch(&protocol.SealedHeader{Header: proof.Header, Seal: proof.Seal}, p.Chain.GetFraudEpoch(proof))
	}
}

package producer

import (
	"fmt"
	"math"

	"github.com/sitarapay/bucketchain/internal/consensus/aggregator"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// handleFraud receives each verified proof against a sealed header.
func (p *Producer) handleFraud(proof *protocol.FraudProof) {
	if p.loop.isClosed {
		return
	}
	header := proof.Header
	p.logger.Warn("a sealed block is proven invalid", "height", header.Height, "hash", header.Hash(), "bucket", proof.Data.Bucket)
	p.acceptSeal(&protocol.SealedHeader{Header: header, Seal: proof.Seal})
	p.loop.Go(func() func() {
		reason, err := p.findAlarm(&header)
		switch {
		case err != nil:
			return func() { p.fail(err) }
		case reason != "":
			return func() { p.halt(reason) }
		}
		return nil
	})
}

// findAlarm returns the reason to halt if the header of a fraud proof is final, and otherwise "".
func (p *Producer) findAlarm(header *protocol.Header) (string, error) {
	certificate, err := p.records.GetCertificate(header.Number)
	if err != nil || certificate == nil || certificate.Header != *header {
		return "", err
	}
	return describeFinalFraud(header), nil
}

func describeFinalFraud(header *protocol.Header) string {
	return fmt.Sprintf("alarm: final block %s at number %d is proven invalid, so the stake assumption has failed", header.Hash(), header.Number)
}

// loadAlarm keeps a producer halted after a restart.
func (p *Producer) loadAlarm() error {
	for _, record := range p.records.ListRecords(0, math.MaxInt, wire.KindSealedFraud) {
		encoded, err := p.records.ReadRecord(record)
		if err != nil {
			return err
		}
		var proof protocol.FraudProof
		if err := protocol.Decode(encoded, &proof); err != nil {
			return err
		}
		reason, err := p.findAlarm(&proof.Header)
		if reason != "" {
			p.halt(reason)
		}
		if reason != "" || err != nil {
			return err
		}
	}
	return nil
}

func (p *Producer) handleVoidVote(sender wire.Peer, vote *wire.VoidVote) {
	block := p.findVotedBlock(sender, vote.Height, vote.HeaderHash, vote)
	if block == nil || block.sealed.Header.Height != p.height.index || !p.height.isOpen() {
		return
	}
	header := &block.sealed.Header
	if block.voidVotes == nil {
		message := p.chain.BuildVoidMessage(header.Height, block.hash, header.ParentHash)
		block.voidVotes = aggregator.NewCollector(p.verifier, message, func(quorum protocol.QuorumSignature) {
			p.acceptVoid(&protocol.VoidCertificate{Height: header.Height, HeaderHash: block.hash, ParentHash: header.ParentHash, Quorum: quorum})
		})
	}
	host := sender.HostIndex(p.chain)
	first, end := p.chain.CheckerRange(host)
	checkers := make([]uint32, end-first)
	for offset := range checkers {
		checkers[offset] = first + uint32(offset)
	}
	if err := block.voidVotes.AddSignature(host, checkers, vote.Signature); err != nil {
		p.reportInvalidMessage(sender, err)
	}
}

func (p *Producer) isVoidNeeded(void *protocol.VoidCertificate) bool {
	return p.height.isOpen() && void.Height >= p.height.index && void.ParentHash == p.height.parentHash
}

func (p *Producer) handleVoid(sender wire.Peer, void *protocol.VoidCertificate) {
	p.verify(sender, func() bool { return p.isVoidNeeded(void) }, func() error { return p.chain.VerifyVoidCertificate(void) }, func() { p.acceptVoid(void) })
}

// acceptVoid skips a height. Executing a block changes neither the state nor the mempool, so dropping the height's
// candidates is the whole rollback.
func (p *Producer) acceptVoid(void *protocol.VoidCertificate) {
	if !p.isVoidNeeded(void) {
		return
	}
	p.logger.Warn("height is void", "height", void.Height, "hash", void.HeaderHash)
	p.metrics.voidedHeights.Inc()
	message, parent := &wire.Void{Certificate: *void}, p.height.parent
	p.network.Send(message, p.others...)
	if p.predictLeader(void.Height+1) == p.options.Index {
		p.network.Send(message, p.hosts...)
	}
	p.closeHeight()
	p.write(func() error {
		if err := p.records.PutVoidCertificate(void); err != nil {
			return err
		}
		return p.store.PutVoid(void)
	}, func() { p.startHeight(p.newHeight(parent, void)) })
}

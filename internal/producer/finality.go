package producer

import (
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// overdueDelay is the time after a block is due from which hosts are asked whether it is final, every pollInterval.
	overdueDelay = time.Second
	pollInterval = 500 * time.Millisecond
	// pollHostCount is the count of hosts that one poll asks.
	pollHostCount = 3
	// verifiedCertificateCount is the size of the cache of verified certificates.
	verifiedCertificateCount = 16
)

// finality holds the verified certificates of blocks that are not committed yet.
type finality struct {
	// highest has the highest known number. next belongs to the block after the head, or is nil.
	highest, next *protocol.Certificate
	// advancedAt is the uptime of the last commit. behindSince is that from which highest has been ahead without one.
	advancedAt, behindSince time.Duration
	number                  uint64
	// verified holds the hashes of recent verified certificates, so that a proposal's parent needs no verification.
	verified []protocol.Hash
	// announced is the last certificate that this producer sent to the hosts.
	announced *protocol.Certificate
	// votingTime is the time from the seal to the last certificate that this producer built.
	votingTime time.Duration
}

func (f *finality) rememberVerified(certificate *protocol.Certificate) {
	if hash := certificate.Hash(); !slices.Contains(f.verified, hash) {
		f.verified = append(f.verified[max(0, len(f.verified)+1-verifiedCertificateCount):], hash)
	}
}

// advance runs when a height for the block with the given number starts.
func (f *finality) advance(number uint64, uptime time.Duration) {
	if number == f.number {
		return
	}
	f.number, f.advancedAt, f.behindSince, f.next = number, uptime, uptime, nil
	if f.highest.Header.Number == number {
		f.next = f.highest
	}
}

// isFinalAhead reports a verified certificate of the open height's number or a later one.
func (p *Producer) isFinalAhead() bool {
	return p.finality.highest.Header.Number >= p.height.getNumber()
}

func (p *Producer) handleCertificate(sender wire.Peer, certificate *protocol.Certificate) {
	header := &certificate.Header
	isNeeded := func() bool {
		parent := &p.height.parent.Header
		switch {
		case header.Number > p.finality.highest.Header.Number, header.Number == parent.Number+1 && p.finality.next == nil:
			return true
		case header.Number == parent.Number && *header != *parent:
			return true
		}
		// The next leader's certificate is the one that its proposal will name.
		return header.Number >= parent.Number && int(sender) == p.predictLeader(header.Height+1) && !slices.Contains(p.finality.verified, certificate.Hash())
	}
	p.verify(sender, isNeeded, func() error { return p.chain.VerifyCertificate(certificate) }, func() { p.acceptCertificate(certificate, false) })
}

// acceptCertificate takes a verified certificate. isOwn marks one that this producer aggregated.
func (p *Producer) acceptCertificate(certificate *protocol.Certificate, isOwn bool) {
	h, f, header := p.height, &p.finality, &certificate.Header
	if header.Number == h.parent.Header.Number && *header != h.parent.Header || header.Number == h.getNumber() && header.ParentHash != h.parentHash {
		p.halt(fmt.Sprintf("alarm: the certificate of block %s at number %d conflicts with the final chain", header.Hash(), header.Number))
		return
	}
	f.rememberVerified(certificate)
	if header.Number > f.highest.Header.Number {
		if !p.isFinalAhead() {
			f.behindSince = p.uptime
		}
		f.highest = certificate
	}
	if header.Number != h.getNumber() || f.next != nil {
		return
	}
	f.next = certificate
	if h.sealed != nil && !h.sealed.votes.lastTime.IsZero() {
		h.stageTimes[api.StageVotes] = h.sealed.votes.lastTime
	}
	p.markStage(api.StageCertificate)
	isNextLeader := f.highest == certificate && p.predictLeader(header.Height+1) == p.options.Index
	if isOwn || isNextLeader {
		p.network.Send(&wire.Final{Certificate: *certificate}, p.others...)
	}
	if isNextLeader {
		p.announce(certificate)
	}
	p.commitIfReady()
}

// announce sends certificate to every host. Normally only the next leader does, whose header then names it.
func (p *Producer) announce(certificate *protocol.Certificate) {
	if p.finality.announced != certificate && certificate.Header.Number > 0 {
		p.finality.announced = certificate
		p.network.Send(&wire.Final{Certificate: *certificate}, p.hosts...)
	}
}

// pollFinalityIfOverdue covers a leader that did not announce the parent, and a certificate that only hosts have.
func (p *Producer) pollFinalityIfOverdue() {
	if h := p.height; !p.isFinalAhead() && p.isTimerDue(&h.nextPoll, pollInterval) {
		p.announce(h.parent)
		p.network.Send(&wire.FinalRequest{}, p.sampleHosts(pollHostCount)...)
	}
}

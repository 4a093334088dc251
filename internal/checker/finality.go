package checker

import (
	"errors"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	certificateCacheSize = 16
	// pollInterval is how long the host waits for an overdue certificate before each request.
	pollInterval = 300 * time.Millisecond
)

// loadFinality restores what the records know beyond the latest certificate.
func (h *Host) loadFinality() error {
	h.rememberCertificate(h.final)
	h.durableFinal = h.final
	for {
		void, err := h.options.Records.GetVoidCertificate(h.getDecidedHeight() + 1)
		if void == nil || err != nil {
			return err
		}
		h.void = void
	}
}

// getDecidedHeight returns the highest height that is known to be final or void.
func (h *Host) getDecidedHeight() uint64 {
	if h.void != nil {
		return max(h.final.Header.Height, h.void.Height)
	}
	return h.final.Header.Height
}

func (h *Host) isDecided(height uint64) bool { return height <= h.getDecidedHeight() }

func (h *Host) rememberCertificate(certificate *protocol.Certificate) {
	h.certificates.Add(certificate.Hash(), certificate)
}

// handleFinal verifies a certificate if it is the first of its header.
func (h *Host) handleFinal(sender wire.Peer, certificate *protocol.Certificate) {
	header := &certificate.Header
	if sender.IsProducer(h.chain) && header.Number >= h.final.Header.Number {
		h.announced[sender] = certificate
	}
	if *header == h.final.Header {
		h.advance()
		return
	}
	if header.Number <= h.final.Header.Number {
		if header.Number < h.options.Records.GetFirstNumber() || !h.allowReply(sender) {
			return
		}
		stored, err := h.options.Records.GetCertificate(header.Number)
		h.reportFatal(err)
		if stored != nil && stored.Header == *header {
			return
		}
	}
	h.verifyCertificate(sender, certificate)
}

func (h *Host) verifyCertificate(sender wire.Peer, certificate *protocol.Certificate) {
	h.queue.Verify(sender, verification.ComputeKey(certificate), func() error { return h.chain.VerifyCertificate(certificate) }, func() {
		h.acceptCertificate(certificate)
	})
}

// acceptCertificate handles a verified certificate of any number.
func (h *Host) acceptCertificate(certificate *protocol.Certificate) {
	if h.certificates.Contains(certificate.Hash()) {
		return
	}
	h.rememberCertificate(certificate)
	header, hash := &certificate.Header, certificate.Header.Hash()
	if header.Number > 0 {
		h.queue.MarkValid(verification.ComputeKey(certificate.SealedHeader()))
		h.gossip.ObserveSealedHeader(certificate.SealedHeader())
	}
	if h.storeCertificate(certificate) && header.Number > h.final.Header.Number {
		previous := h.final
		h.final, h.finalTime = certificate, h.options.Loop.Now()
		h.freshness.ObserveHead(header, h.finalTime)
		h.countMissedVotes(previous)
		h.closeDecidedBlocks()
		h.lists.HandleFinal(header.Number)
		h.syncFinal()
	}
	if h.options.Records.FindSealedFraudProof(hash) != nil {
		h.raiseFraudAlarm(certificate)
	}
	h.advance()
}

// syncFinal advances durableFinal, with one sync outstanding. Voting does not wait for it.
func (h *Host) syncFinal() {
	if h.isSyncingFinal || h.durableFinal == h.final {
		return
	}
	final := h.final
	h.isSyncingFinal = true
	h.options.Loop.Go(func() func() {
		err := h.options.Database.Sync()
		return func() {
			if h.reportFatal(err); err == nil {
				h.durableFinal, h.isSyncingFinal = final, false
				h.publishStatus()
				h.syncFinal()
			}
		}
	})
}

// storeCertificate reports false, and raises the alarm, if certificate contradicts a known one.
func (h *Host) storeCertificate(certificate *protocol.Certificate) bool {
	header, latest := &certificate.Header, &h.final.Header
	if header.Number == latest.Number+1 && header.ParentHash != latest.Hash() || header.Number+1 == latest.Number && header.Hash() != latest.ParentHash {
		h.raiseForkAlarm(h.final, certificate)
		return false
	}
	err := h.options.Records.PutCertificate(certificate)
	if errors.Is(err, records.ErrConflict) {
		stored, err := h.options.Records.GetCertificate(header.Number)
		if h.reportFatal(err); stored != nil {
			h.raiseForkAlarm(stored, certificate)
		}
		return false
	}
	h.reportFatal(err)
	if h.void != nil && h.void.Height == header.Height {
		h.raiseVoidAlarm(certificate, h.void)
	}
	return true
}

func (h *Host) handleVoid(sender wire.Peer, void *protocol.VoidCertificate) {
	if h.isDecided(void.Height) && void.Height != h.final.Header.Height {
		return
	}
	h.queue.Verify(sender, verification.ComputeKey(void), func() error { return h.chain.VerifyVoidCertificate(void) }, func() {
		if void.Height == h.final.Header.Height {
			h.raiseVoidAlarm(h.final, void)
		}
		if h.isDecided(void.Height) {
			return
		}
		h.options.Logger.Warn("height is void", "height", void.Height, "header", void.HeaderHash)
		h.void = void
		h.reportFatal(h.options.Records.PutVoidCertificate(void))
		h.closeDecidedBlocks()
		h.advance()
	})
}

// pollFinality asks for certificates that are overdue: the producers after a vote, and any node after a block interval.
func (h *Host) pollFinality() {
	now := h.options.Loop.Now()
	if wait := h.nextPollTime.Sub(now); wait > 0 && wait <= pollInterval {
		return
	}
	var peers []wire.Peer
	for _, block := range h.blocks {
		if !h.isDecided(block.getHeight()) && !block.voteTime.IsZero() && now.Sub(block.voteTime) >= pollInterval {
			peers = h.samplePeers(h.producers, 1)
		}
	}
	request := &wire.FinalRequest{Number: h.final.Header.Number + 1}
	if now.Sub(h.finalTime).Abs() >= h.chain.BlockInterval()+pollInterval {
		peers, request.Number = append(h.samplePeers(h.producers, 1), h.samplePeers(h.hosts, 1)...), 0
	}
	if len(peers) > 0 {
		h.nextPollTime = now.Add(pollInterval)
		h.options.Network.Send(request, peers...)
	}
}

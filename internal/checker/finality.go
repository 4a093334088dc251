package checker

import (
	"cmp"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker/bucketstore"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// pollInterval is how long the host waits for an overdue certificate before the first request, and at least between two.
const pollInterval = 300 * time.Millisecond

func (h *Host) handleCertificate(certificate *protocol.Certificate, isNewHead bool) {
	header := &certificate.Header
	if header.Number > 0 {
		h.environment.Verifications.MarkValid(verification.ComputeKey(certificate.SealedHeader()))
		h.gossip.ObserveSealedHeader(certificate.SealedHeader())
	}
	if isNewHead {
		h.environment.SetFinalNumber(header.Number)
		h.health.ObserveHead(header)
		h.nextPollTime = min(h.nextPollTime, h.environment.Loop.Elapsed()+pollInterval)
		h.relay.Homes.HandleHead(certificate)
		h.observer.HandleCertificate(certificate)
		h.voter.HandleFinal(header.Number)
		h.restorer.HandleHead(header.Number)
		h.closeDecidedBlocks()
	}
	h.lists.HandleCertificate(certificate)
	h.advance()
}

func (h *Host) handleEpochChange() {
	h.finality.RetryHeldCertificates()
	h.advance()
}

func (h *Host) handleVoid(*protocol.VoidCertificate) {
	h.closeDecidedBlocks()
	h.advance()
}

func (h *Host) closeDecidedBlocks() {
	h.blocks.CloseDecidedBlocks()
	h.relay.Release(h.finality.GetDecidedHeight())
}

func (h *Host) handleSyncedHead(head *protocol.Certificate) {
	h.syncedHead = head
	h.writer.ReleaseInputs(head.Header.Number)
	h.publishStatus()
}

// syncDecisions implements recovery.Options.AfterDecisionsSync.
func (h *Host) syncDecisions(callback func()) {
	head := h.finality.GetHead()
	inputs := bucketstore.Inputs{Certificates: []*protocol.Certificate{head}}
	if h.finality.GetDecidedHeight() > head.Header.Height {
		inputs.Voids = []*protocol.VoidCertificate{h.finality.GetVoid()}
	}
	h.writer.AddInputs(head.Header.Number+1, inputs)
	h.writer.AfterSync(func() {
		callback()
		h.environment.Loop.Post(h.advance)
	})
}

func (h *Host) handleAlarm(reason string) {
	h.signer.RaiseAlarm(reason)
	h.publishStatus()
}

func (h *Host) isHeadOverdue() bool {
	return h.health.GetTimeSinceHead() >= h.environment.GetCurrentEpoch().BlockInterval()+pollInterval
}

// pollFinality asks for certificates that are overdue: a producer after a vote, and any node after a block interval.
func (h *Host) pollFinality() {
	e, isHeadOverdue := h.environment, h.isHeadOverdue()
	if e.Loop.Elapsed() < h.nextPollTime || !isHeadOverdue && !h.voter.HasOverdueVote(pollInterval) {
		return
	}
	request, peers := &wire.FinalRequest{Number: h.finality.GetHead().Header.Number + 1}, wire.SamplePeers(e.Network.IsConnected, e.Random, e.Producers, 1)
	if isHeadOverdue {
		request.Number, peers = 0, append(peers, e.SampleHosts(1)...)
	}
	if len(peers) > 0 {
		h.nextPollTime = e.Loop.Elapsed() + e.DrawRetryDelay(h.health.GetTimeSinceHead()-e.GetCurrentEpoch().BlockInterval(), pollInterval)
		e.Network.Send(request, peers...)
	}
}

func (h *Host) handleFinalRequest(sender wire.Peer, request *wire.FinalRequest) {
	if head := h.finality.GetHead(); request.Number == 0 || request.Number == head.Header.Number {
		h.options.Network.Send(&wire.Final{Certificate: *head}, sender)
	} else if request.Number < head.Header.Number {
		h.environment.Serve(sender, func() (wire.Message, error) { return h.readFinal(request.Number, nil) })
	}
}

// sendDecision tells a producer that still works on a decided height how it ended.
func (h *Host) sendDecision(sender wire.Peer, header *protocol.Header) {
	head := h.finality.GetHead()
	// An announcement that was sent just before the certificate needs no answer.
	isRecent := header.Height == head.Header.Height && h.health.GetTimeSinceHead() < pollInterval
	if !h.environment.Directory.IsProducer(sender) || !h.finality.IsDecided(header.Height) || isRecent || !h.replies.Allow(sender) {
		return
	}
	h.environment.Serve(sender, func() (wire.Message, error) {
		if void, err := h.options.Records.GetVoidCertificate(header.Height); err != nil {
			return nil, err
		} else if void != nil {
			return &wire.Void{Certificate: *void}, nil
		}
		return h.readFinal(header.Number, head)
	})
}

// readFinal runs outside the loop. It returns the certificate of number, or else fallback, which may be nil.
func (h *Host) readFinal(number uint64, fallback *protocol.Certificate) (wire.Message, error) {
	certificate, err := h.finality.ReadCertificate(number)
	if certificate = cmp.Or(certificate, fallback); certificate == nil || err != nil {
		return nil, err
	}
	return &wire.Final{Certificate: *certificate}, nil
}

package checker

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/finality"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/node/health"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// pollInterval is how long the host waits for an overdue certificate before each request.
const pollInterval = 300 * time.Millisecond

func (h *Host) openFinality() (err error) {
	options := &h.options
	h.finality, err = finality.Open(finality.Options{
		Chain: h.chain, Loop: options.Loop, Network: options.Network, Queue: h.queue, Database: options.Database, Records: options.Records,
		Logger: options.Logger, OnCertificate: h.handleCertificate, OnFatal: h.reportFatal,
		OnVoid: func(*protocol.VoidCertificate) {
			h.closeDecidedBlocks()
			h.advance()
		},
		OnSynced: func(head *protocol.Certificate) {
			h.syncedHead = head
			h.publishStatus()
		},
		OnAlarm: func(reason string) {
			h.signer.RaiseAlarm(reason)
			h.publishStatus()
		},
	})
	if err != nil {
		return err
	}
	h.syncedHead, h.previousNumber = h.finality.GetHead(), h.finality.GetHead().Header.Number
	h.health = health.NewMonitor(health.Options{
		Chain: h.chain, Self: h.self, Loop: options.Loop, Logger: options.Logger, Metrics: options.Metrics,
		IsReachable: options.Network.IsConnected, MaxClockLag: h.chain.MaxClockDrift(),
	}, h.previousNumber)
	return nil
}

func (h *Host) handleFinal(sender wire.Peer, certificate *protocol.Certificate) {
	if sender.IsProducer(h.chain) && certificate.Header.Number >= h.finality.GetHead().Header.Number {
		h.announced[sender] = certificate
	}
	h.finality.HandleCertificate(sender, certificate)
	if certificate.Header == h.finality.GetHead().Header {
		h.advance()
	}
}

func (h *Host) handleCertificate(certificate *protocol.Certificate, isNewHead bool) {
	header := &certificate.Header
	if header.Number > 0 {
		h.queue.MarkValid(verification.ComputeKey(certificate.SealedHeader()))
		h.gossip.ObserveSealedHeader(certificate.SealedHeader())
	}
	if isNewHead {
		h.health.ObserveHead(header)
		h.countMissedVotes()
		h.closeDecidedBlocks()
		h.lists.HandleFinal(header.Number)
	}
	h.advance()
}

// pollFinality asks for certificates that are overdue: the producers after a vote, and any node after a block interval.
func (h *Host) pollFinality() {
	now := h.options.Loop.Now()
	if wait := h.nextPollTime.Sub(now); wait > 0 && wait <= pollInterval {
		return
	}
	var peers []wire.Peer
	for _, block := range h.blocks {
		if !h.finality.IsDecided(block.getHeight()) && !block.voteTime.IsZero() && now.Sub(block.voteTime) >= pollInterval {
			peers = h.samplePeers(h.producers, 1)
		}
	}
	request := &wire.FinalRequest{Number: h.finality.GetHead().Header.Number + 1}
	if h.health.GetTimeSinceHead() >= h.chain.BlockInterval()+pollInterval {
		peers, request.Number = append(h.samplePeers(h.producers, 1), h.samplePeers(h.hosts, 1)...), 0
	}
	if len(peers) > 0 {
		h.nextPollTime = now.Add(pollInterval)
		h.options.Network.Send(request, peers...)
	}
}

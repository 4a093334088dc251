package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker/bucketstore"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// receiptPause separates two receipt queries, which bounds their share of the CPU.
const receiptPause = 5 * time.Millisecond

// handleQuery answers the requests that cost one small reply.
func (h *Host) handleQuery(sender wire.Peer, message wire.Message) {
	if !h.allowReply(sender) {
		return
	}
	switch message := message.(type) {
	case *wire.FinalRequest:
		h.sendCertificate(sender, message.Number)
	case *wire.SealedBlockRequest:
		if block := h.findBlock(message.HeaderHash); block != nil && block.justification != nil {
			reply := &wire.SealedBlock{Sealed: *block.sealed, Parent: block.parent}
			if block.getHeight() > block.parent.Header.Height+1 {
				reply.Void = block.justification.Void
			}
			h.options.Network.Send(reply, sender)
		}
	case *wire.SealQuery:
		answer := &wire.SealAnswer{Nonce: message.Nonce}
		if headers := h.listSealedHeaders(); len(headers) > 0 {
			answer.Sealed = slices.MaxFunc(headers, func(a, b *protocol.SealedHeader) int { return cmp.Compare(a.Header.Height, b.Header.Height) })
		}
		h.options.Network.Send(answer, sender)
	case *wire.RecoveryQuery:
		h.options.Network.Send(h.buildRecoveryAnswer(message), sender)
	}
}

// listSealedHeaders returns the distinct headers of the latest certificate, the signing record and the blocks, in that order.
func (h *Host) listSealedHeaders() []*protocol.SealedHeader {
	var headers []*protocol.SealedHeader
	add := func(sealed *protocol.SealedHeader) {
		if sealed != nil && !slices.ContainsFunc(headers, func(known *protocol.SealedHeader) bool { return *known == *sealed }) {
			headers = append(headers, sealed)
		}
	}
	if h.finality.GetHead().Header.Number > 0 {
		add(h.finality.GetHead().SealedHeader())
	}
	add(h.signer.GetSignedHeader())
	for _, block := range h.blocks {
		add(block.sealed)
	}
	return headers
}

// sendCertificate sends the certificate of number, or the latest if number is 0, and reports whether there is one.
func (h *Host) sendCertificate(peer wire.Peer, number uint64) bool {
	certificate, err := h.finality.ReadCertificate(cmp.Or(number, h.finality.GetHead().Header.Number))
	if h.reportFatal(err); certificate == nil {
		return false
	}
	h.options.Network.Send(&wire.Final{Certificate: *certificate}, peer)
	return true
}

func (h *Host) handleStoredBucketRequest(sender wire.Peer, request *wire.StoredBucketRequest) {
	budget := h.budgets.reads[sender]
	if !budget.AllowN(h.options.Loop.Now(), minReadCost) {
		h.metrics.refusedRequests.Inc()
		return
	}
	h.options.Loop.Go(func() func() {
		data, err := h.buckets.Get(bucketstore.Key(*request))
		return func() {
			if h.reportFatal(err); data != nil && budget.AllowN(h.options.Loop.Now(), max(len(data.Payload)-minReadCost, 0)) {
				h.options.Network.Send(&wire.StoredBucket{Height: request.Height, HeaderHash: request.HeaderHash, Data: *data}, sender)
			}
		}
	})
}

// receiptQueue answers one receipt query at a time, and holds only the latest of each host.
type receiptQueue struct {
	waiting []receiptJob
	isBusy  bool
}

type receiptJob struct {
	sender wire.Peer
	query  *wire.ReceiptQuery
}

func (h *Host) handleReceiptQuery(sender wire.Peer, query *wire.ReceiptQuery) {
	if sender.IsProducer(h.chain) || len(query.IDs) > wire.MaxReceiptQuerySize || !h.allowReply(sender) {
		return
	}
	if index := slices.IndexFunc(h.receipts.waiting, func(job receiptJob) bool { return job.sender == sender }); index >= 0 {
		h.receipts.waiting[index].query = query
	} else {
		h.receipts.waiting = append(h.receipts.waiting, receiptJob{sender, query})
	}
	h.answerReceiptQuery()
}

func (h *Host) answerReceiptQuery() {
	queue := &h.receipts
	if queue.isBusy || len(queue.waiting) == 0 {
		return
	}
	job := queue.waiting[0]
	queue.isBusy, queue.waiting = true, slices.Delete(queue.waiting, 0, 1)
	h.options.Loop.Go(func() func() {
		answers, err := h.buckets.ProveTransactions(job.query.IDs, h.finality.ReadCertificate)
		return func() {
			h.reportFatal(err)
			// The oldest goes first: it holds the execution, if a later block skipped the same transfer.
			for _, answer := range slices.Backward(answers) {
				if job.sender == h.self {
					h.lists.HandleMessage(h.self, answer)
				} else {
					h.options.Network.Send(answer, job.sender)
				}
			}
			h.options.Loop.After(receiptPause, func() {
				queue.isBusy = false
				h.answerReceiptQuery()
			})
		}
	})
}

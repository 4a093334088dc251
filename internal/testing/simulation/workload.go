package simulation

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	readGap       = 150 * time.Millisecond
	probeRetryGap = 100 * time.Millisecond
)

// workload is the wallets. They use only the nodes' service interfaces.
type workload struct {
	*simulation
	// transfers holds every transfer that a wallet signed.
	transfers []protocol.Transfer
	// submissions holds the transfers that a node accepted.
	submissions []submission
}

type submission struct {
	node *node
	id   protocol.Hash
}

func startWorkload(s *simulation) *workload {
	w := &workload{simulation: s}
	s.repeat(s.MeanTransferGap, func() {
		if !s.isHealed {
			w.submit(w.chooseNode(!s.drawChance(s.ListRate)), w.drawTransfer())
		}
	})
	if s.repeat(readGap, w.readNodes); s.JoinerCount > 0 {
		w.startChurn()
	}
	if s.changesProducers {
		w.startProducerChanges()
	}
	return w
}

func (w *workload) signTransfer(sender int, transfer protocol.Transfer) protocol.Transfer {
	transfer.Sign(w.chain.ID, getTestKeys()[sender])
	if sponsor, isSponsored := transfer.GetSponsor(); isSponsored {
		assertSuccess(transfer.SignAsSponsor(w.chain.ID, getTestKeys()[slices.IndexFunc(getTestKeys(), func(key protocol.PrivateKey) bool { return key.PublicKey() == sponsor })]))
	}
	w.transfers = append(w.transfers, transfer)
	return transfer
}

// drawTransfer returns a transfer that may overdraw, conflict, expire, leave a nonce gap or have no sender account.
func (w *workload) drawTransfer() protocol.Transfer {
	sender, head := w.random.IntN(workloadAccountCount), w.observer.getHead()
	transfer := protocol.Transfer{
		Recipient: getAddress(w.random.IntN(workloadAccountCount)), Fee: w.chain.GetGenesisEpoch().MinFee + w.random.Uint64N(2),
		Amount: 1 + w.random.Uint64N(choose[uint64](w.random, 100, 100, 100, 10*genesisBalance)),
		Nonce:  head.accounts[getAddress(sender).TrieKey()].Nonce + choose[uint64](w.random, 0, 0, 0, 0, 1),
		Expiry: choose(w.random, math.MaxUint64, math.MaxUint64, head.getHeader().Number+w.random.Uint64N(5)),
	}
	if w.chain.Epochs != nil {
		w.drawKind(sender, &transfer)
	}
	return w.signTransfer(sender, transfer)
}

// drawKind may give transfer a sponsor, which may lack the fee, or make it a valid or mistaken payment to the treasury.
func (w *workload) drawKind(sender int, transfer *protocol.Transfer) {
	switch w.random.IntN(8) {
	case 0, 1:
		transfer.SetSponsor(getTestKeys()[(sender+1+w.random.IntN(workloadAccountCount-1))%workloadAccountCount].PublicKey())
		transfer.Fee += choose[uint64](w.random, 0, 1, 5)
	case 2, 3:
		transfer.SetDeposit(protocol.Deposit{})
		transfer.Recipient = choose(w.random, protocol.GetTreasuryAddress(), protocol.GetTreasuryAddress(), transfer.Recipient)
		transfer.Amount = choose[uint64](w.random, bondAmount, bondAmount, bondAmount-1)
	case 4:
		transfer.Recipient = protocol.GetTreasuryAddress()
	}
}

// chooseNode returns a responsive producer or host, or nil.
func (w *workload) chooseNode(isProducer bool) *node {
	candidates := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool {
		return n.isProducer() != isProducer || !n.isResponsive() || w.isHealed && !isProducer && !w.staysInPool(n.peer)
	})
	if len(candidates) == 0 {
		return nil
	}
	return choose(w.random, candidates...)
}

// submit hands transfer to n, which may be nil or refuse it.
func (w *workload) submit(n *node, transfer protocol.Transfer) {
	if n == nil {
		return
	}
	var err error
	switch target := n.process.stateMachine.(type) {
	case service.Producer:
		_, errs := target.SubmitTransfers([]protocol.Transfer{transfer})
		err = errs[0]
	case service.Checker:
		var funds *service.Account
		if source := w.chooseNode(true); source != nil && w.drawChance(0.3) {
			funds = w.observer.receipts.checkAccount(source, transfer.Sender.Address())
		}
		_, err = target.SubmitForInclusion(&transfer, funds, "wallet")
	}
	id := transfer.ComputeID(w.chain.ID)
	w.writeTrace("wallet submits %.6s to %s: %v", id, n.name, err)
	if err == nil && !slices.Contains(w.submissions, submission{n, id}) {
		w.submissions = append(w.submissions, submission{n, id})
	}
}

// readNodes checks one node's status and one account there, and the answers for one submission.
func (w *workload) readNodes() {
	n := choose(w.random, w.nodes...)
	if n.isResponsive() {
		w.observer.receipts.checkStatus(n)
		w.observer.receipts.checkAccount(n, getAddress(w.random.IntN(workloadAccountCount)))
	}
	if len(w.submissions) == 0 {
		return
	}
	submitted := choose(w.random, w.submissions...)
	for _, source := range []*node{n, submitted.node} {
		if source.isResponsive() {
			w.observer.receipts.checkReceipt(source, submitted.id)
			if !source.isProducer() {
				w.observer.receipts.checkServedList(source, submitted.id)
			}
		}
	}
}

// startProbe submits an executable transfer to one producer or host until it is accepted, and sets *isFinal once that
// node serves its receipt. If the receipt leaves the retention between two reads, the same node must serve a second
// transfer's. There is no third transfer, and no second one after a read that should have returned the receipt.
func (w *workload) startProbe(account int, isProducer bool, isFinal *bool) {
	signProbe := func(nonce uint64) protocol.Transfer {
		return w.signTransfer(account, protocol.Transfer{Recipient: getAddress(1), Amount: 1, Fee: w.chain.GetGenesisEpoch().MinFee, Nonce: nonce, Expiry: math.MaxUint64})
	}
	transfer, target := signProbe(0), w.chooseNode(isProducer)
	mayRepeat := isProducer
	// The reads must be closer than the shortest retention, which is 3 blocks.
	w.repeat(min(probeRetryGap, w.chain.GetGenesisEpoch().BlockInterval()*2/5), func() {
		id := transfer.ComputeID(w.chain.ID)
		if !slices.Contains(w.submissions, submission{target, id}) {
			w.submit(target, transfer)
		} else if !*isFinal {
			*isFinal = w.observer.receipts.checkReceipt(target, id) == protocol.ResultExecuted
			if !*isFinal && mayRepeat {
				availability := w.getReceiptAvailability(target, id)
				mayRepeat = availability == receiptPending
				if availability == receiptBeyondRetention {
					transfer = signProbe(1)
				}
			}
		}
	})
}

// receiptAvailability is what the retention settings require of one producer for one transfer.
type receiptAvailability int

const (
	// receiptPending: the producer has yet to commit or backfill the transfer's block.
	receiptPending receiptAvailability = iota
	// receiptRequired: the producer stores the block, or executed it within its retention.
	receiptRequired
	// receiptBeyondRetention: the block is older than the producer's retention, or a snapshot skipped it and no other
	// honest producer's retention covers it.
	receiptBeyondRetention
)

func (w *workload) getReceiptAvailability(producer *node, id protocol.Hash) receiptAvailability {
	index := slices.IndexFunc(w.observer.finalBlocks, func(final *block) bool {
		return slices.Contains(w.observer.listResults(final, id), protocol.ResultExecuted)
	})
	if index < 0 || producer.process.GetStatus().FinalNumber < uint64(index) {
		return receiptPending
	}
	number := uint64(index)
	isRetained := func(n *node) bool {
		return n.isProducer() && (n.process == nil || n.process.GetStatus().FinalNumber < number+n.process.retentionBlocks)
	}
	_, err := producer.process.stateMachine.(service.Producer).GetBlock(number)
	var refusal *api.Error
	switch {
	case !errors.As(err, &refusal) || refusal.Code != api.CodePruned:
		return receiptRequired
	case !isRetained(producer):
		return receiptBeyondRetention
	case producer.process.snapshotNumber < number:
		return receiptRequired
	case slices.ContainsFunc(w.nodes, func(n *node) bool { return n != producer && isRetained(n) }):
		return receiptPending
	default:
		return receiptBeyondRetention
	}
}

package inclusion

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/checker/bucketstore"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

const (
	lookupInterval = 200 * time.Millisecond
	// A lookup asks random hosts with checkersPerBucket checkers for each bucket, and at least minLookupHostCount.
	// With 30% of them faulty it reaches a given bucket with probability 1-e^-2.1, or 88%.
	checkersPerBucket  = 3
	minLookupHostCount = 3
	// maxLookupsPerNumber limits the lookups of a transfer while the final number is below its deadline and unchanged.
	maxLookupsPerNumber = 3
	// maxLookupsAfterDeadline is the count of lookups after which the host gives up.
	maxLookupsAfterDeadline = 50
	// maxSkippedLookups is the count of lookups for an earlier result after which a skipped result is conclusive.
	// They all miss one that the hosts' indexes cover with probability 4e-8.
	maxSkippedLookups = 8
)

// receiptFinder obtains the receipts and account proofs of listed transfers from the hosts that verified their buckets.
type receiptFinder struct {
	*componentState
	pending        *pendingTable
	nextLookupTime time.Duration
	// lookupNumber is the final number at the latest call of lookUpReceipts that was due.
	lookupNumber uint64
}

// hasConclusiveReceipt reports whether the search for a receipt has ended. It continues after a skipped result while an earlier block
// may have an executed or failed one, or if it is after the deadline, since an earlier one then exists.
func (p *pendingTransfer) hasConclusiveReceipt() bool {
	return p.receipt.Proof != nil && (p.receipt.Status != api.StatusSkipped || p.skippedLookupCount > maxSkippedLookups ||
		!p.mayHaveExecuted() && p.receipt.Certificate.Header.Number <= p.list.Deadline())
}

// mayHaveExecuted reports a skipped result that no proof distinguishes from the repetition of an executed or failed transfer.
func (p *pendingTransfer) mayHaveExecuted() bool {
	return p.receipt.Status == api.StatusSkipped && !p.isNonceUnused && !p.hasOtherNonceUser
}

// lookUpReceipts asks for the results of listed transfers. The caller holds the table's mutex.
func (r *receiptFinder) lookUpReceipts() {
	table, now := r.pending, r.Loop.Elapsed()
	if len(table.transfers) == 0 || now < r.nextLookupTime {
		return
	}
	for _, transfer := range table.transfers {
		if transfer.list != nil && r.lookupNumber < min(r.finalNumber, transfer.list.Deadline()) {
			transfer.lookupCount = 0
		}
	}
	r.lookupNumber = r.finalNumber
	table.remove(func(transfer *pendingTransfer) bool {
		return transfer.list != nil && (transfer.hasConclusiveReceipt() && transfer.hasAccount || transfer.lookupCount >= maxLookupsAfterDeadline)
	})
	isPastDeadline := func(transfer *pendingTransfer) bool {
		return r.finalNumber >= transfer.list.Deadline() || transfer.receipt.Status == api.StatusSkipped
	}
	due := slices.DeleteFunc(slices.Clone(table.transfers), func(transfer *pendingTransfer) bool {
		return transfer.list == nil || !isPastDeadline(transfer) && transfer.lookupCount >= maxLookupsPerNumber
	})
	if len(due) == 0 {
		return
	}
	getUrgency := func(transfer *pendingTransfer) int {
		if isPastDeadline(transfer) {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(due, func(a, b *pendingTransfer) int {
		return cmp.Or(cmp.Compare(getClass(&a.ListCandidate), getClass(&b.ListCandidate)),
			cmp.Compare(getUrgency(a), getUrgency(b)), cmp.Compare(a.lookupCount, b.lookupCount))
	})
	query, hasChanged := &wire.ReceiptQuery{}, false
	for _, transfer := range due {
		ids := []protocol.Hash{transfer.id}
		if transfer.mayHaveExecuted() {
			ids = append(ids, bucketstore.ComputeNonceID(&transfer.Transfer))
		}
		if len(query.IDs)+len(ids) > wire.MaxReceiptQuerySize {
			break
		}
		query.IDs = append(query.IDs, ids...)
		transfer.lookupCount++
		if transfer.receipt.Status == api.StatusSkipped {
			transfer.skippedLookupCount++
			hasChanged = hasChanged || transfer.skippedLookupCount == maxSkippedLookups+1
		}
	}
	if hasChanged {
		table.notifyWatchers()
	}
	r.nextLookupTime = now + lookupInterval
	r.QueryOwnBuckets(query)
	r.Network.Send(query, r.sampleLookupHosts()...)
}

func (r *receiptFinder) sampleLookupHosts() []wire.Peer {
	epoch := r.GetCurrentEpoch()
	var peers []wire.Peer
	var checkerCount uint32
	for peer := range wire.ShufflePeers(r.IsReachable, r.Random, epoch.HostPeers) {
		if len(peers) >= minLookupHostCount && checkerCount >= checkersPerBucket*epoch.BucketCount {
			break
		}
		if !r.Verifications.IsBanned(peer) {
			peers, checkerCount = append(peers, peer), checkerCount+uint32(epoch.GetStake(peer))
		}
	}
	return peers
}

// provenBlock is the verified part of a wire.ReceiptAnswer that concerns pending transfers.
type provenBlock struct {
	certificate  *protocol.Certificate
	ids          []protocol.Hash
	transactions []protocol.TransactionProof
	accounts     []protocol.AccountProof
	slots        []trie.Slot
}

func (r *receiptFinder) handleAnswer(sender wire.Peer, answer *wire.ReceiptAnswer) {
	if len(answer.Transactions) > 2*wire.MaxReceiptQuerySize || len(answer.Accounts) > 2*len(answer.Transactions) {
		return
	}
	block, isParty := &provenBlock{}, map[protocol.Address]bool{}
	r.pending.mutex.Lock()
	for _, proof := range answer.Transactions {
		mayUsePendingNonce := proof.Result != protocol.ResultSkipped && r.pending.senderCounts[proof.Transfer.Sender] > 0
		if id := proof.Transfer.ComputeID(r.Chain.ID); r.pending.byID[id] != nil || mayUsePendingNonce {
			block.ids, block.transactions = append(block.ids, id), append(block.transactions, proof)
			isParty[proof.Transfer.Sender.Address()], isParty[proof.Transfer.Recipient] = true, true
		}
	}
	r.pending.mutex.Unlock()
	for _, proof := range answer.Accounts {
		if isParty[proof.Address] && proof.IsAfterBucket {
			block.accounts = append(block.accounts, proof)
		}
	}
	if len(block.ids) > 0 {
		certificate := answer.Certificate // a copy, so that keeping it does not keep the answer
		r.Verify(sender, verification.Key{}, func() error { return r.verifyBlock(block, &certificate) }, func() { r.storeProofs(block) })
	}
}

// verifyBlock runs outside the loop.
func (r *receiptFinder) verifyBlock(block *provenBlock, certificate *protocol.Certificate) (err error) {
	for index := range block.transactions {
		if _, err := r.Chain.VerifyTransactionProof(&certificate.Header, &block.transactions[index]); err != nil {
			return fmt.Errorf("receipt answer: %w", err)
		}
	}
	block.slots = make([]trie.Slot, len(block.accounts))
	for index := range block.accounts {
		if block.slots[index], err = r.Chain.VerifyAccountProof(&certificate.Header, &block.accounts[index]); err != nil {
			return fmt.Errorf("receipt answer: %w", err)
		}
	}
	block.certificate, err = r.funds.resolveCertificate(certificate)
	return err
}

func (r *receiptFinder) storeProofs(block *provenBlock) {
	table, number := r.pending, block.certificate.Header.Number
	table.mutex.Lock()
	defer table.mutex.Unlock()
	type accountKey struct {
		address protocol.Address
		bucket  uint32
	}
	slots := map[accountKey]trie.Slot{}
	for index, proof := range block.accounts {
		slots[accountKey{proof.Address, proof.Bucket}] = block.slots[index]
		known, exists := table.accounts.get(proof.Address)
		if !exists || cmp.Or(cmp.Compare(number, known.Certificate.Header.Number), cmp.Compare(proof.Bucket, known.Proof.Bucket)) > 0 {
			class := classUnfunded
			if block.slots[index].Exists {
				class = classFunded
			}
			table.accounts.add(proof.Address, service.Account{Certificate: block.certificate, Proof: proof, Slot: block.slots[index]}, class)
		}
	}
	hasChanged := r.markOtherNonceUsers(block)
	for index, proof := range block.transactions {
		transfer, isSkipped := table.byID[block.ids[index]], proof.Result == protocol.ResultSkipped
		// A skipped result that precedes the list comes from another, and the current one may still execute.
		if transfer == nil || isSkipped && (transfer.list == nil || number < transfer.list.Proposal.GetFirstNumber()) {
			continue
		}
		wasConclusive := transfer.hasConclusiveReceipt()
		if transfer.receipt.Proof == nil || transfer.receipt.Status == api.StatusSkipped && (!isSkipped || number < transfer.receipt.Certificate.Header.Number) {
			transfer.receipt = service.Transaction{Status: api.TransactionStatus(proof.Result.String()), Certificate: block.certificate, Proof: &proof}
			wasConclusive = false
		}
		if sender, exists := slots[accountKey{proof.Transfer.Sender.Address(), proof.Bucket}]; exists {
			transfer.hasAccount = true
			transfer.isNonceUnused = transfer.isNonceUnused || isSkipped && sender.Nonce <= proof.Transfer.Nonce
		}
		hasChanged = hasChanged || !wasConclusive && transfer.hasConclusiveReceipt()
	}
	if hasChanged {
		table.notifyWatchers()
	}
}

// markOtherNonceUsers reports whether block has used the nonce of a skipped transfer for another one. The caller holds the table's mutex.
func (r *receiptFinder) markOtherNonceUsers(block *provenBlock) (hasChanged bool) {
	for _, transfer := range r.pending.transfers {
		for index := 0; index < len(block.ids) && transfer.mayHaveExecuted(); index++ {
			proof := &block.transactions[index]
			if proof.Transfer.Nonce == transfer.Transfer.Nonce && proof.Transfer.Sender == transfer.Transfer.Sender &&
				proof.Result != protocol.ResultSkipped && block.ids[index] != transfer.id {
				transfer.hasOtherNonceUser, hasChanged = true, true
			}
		}
	}
	return hasChanged
}

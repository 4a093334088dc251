package main

import (
	"fmt"
	"math"
	"slices"
)

// statePosition is the state after one bucket of one block.
type statePosition struct {
	number uint64
	bucket uint32
}

type provenAccount struct {
	read  *AccountRead
	value account
}

// replayResult holds the verdicts that need the state at a position, which exists only during the replay.
type replayResult struct {
	buckets, balances, payments promiseResult
}

// ledger executes transfers by the table in docs/protocol.md.
type ledger struct{ root *trieNode }

func createGenesisLedger(accountCount uint64) *ledger {
	keys := make([]Hash, accountCount)
	forEachInParallel(len(keys), func(index int) { keys[index] = computeTrieKey(deriveAddress(uint64(index))) })
	l := &ledger{}
	for _, key := range keys {
		l.root = l.root.setAccount(key, account{true, genesisBalance, 0, 0}, 0)
	}
	return l
}

func (l *ledger) executeTransfer(t *transfer, number uint64) byte {
	senderKey, recipientKey := computeTrieKey(computeAddress(t.senderKey)), computeTrieKey(t.recipient)
	sender := l.root.getAccount(senderKey)
	if !sender.exists || sender.nonce != t.nonce || number > t.expiry || sender.nonce == math.MaxUint64 {
		return resultSkipped
	}
	if sender.balance < t.amount+t.fee || senderKey != recipientKey && l.root.getAccount(recipientKey).balance > math.MaxUint64-t.amount {
		l.root = l.root.setAccount(senderKey, account{true, sender.balance - min(t.fee, sender.balance), sender.nonce + 1, sender.sponsoredCount}, 0)
		return resultFailed
	}
	l.root = l.root.setAccount(senderKey, account{true, sender.balance - t.amount - t.fee, sender.nonce + 1, sender.sponsoredCount}, 0)
	recipient := l.root.getAccount(recipientKey)
	l.root = l.root.setAccount(recipientKey, account{true, recipient.balance + t.amount, recipient.nonce, recipient.sponsoredCount}, 0)
	return resultExecuted
}

// executeVersion3 executes by the table of version 3, and also returns the encoded result.
func (l *ledger) executeVersion3(t *transfer, id Hash, number, bondAmount uint64) (byte, []byte) {
	sender, recipient, treasury := computeTrieKey(computeAddress(t.senderKey)), computeTrieKey(t.recipient), computeTrieKey(computeAddress(treasuryKey))
	change := func(key Hash, balanceDelta, nonceDelta uint64) {
		if value := l.root.getAccount(key); balanceDelta|nonceDelta != 0 {
			l.root = l.root.setAccount(key, account{true, value.balance + balanceDelta, value.nonce + nonceDelta, value.sponsoredCount}, 0)
		}
	}
	if value := l.root.getAccount(sender); t.form != formPayout {
		if !value.exists || value.nonce != t.nonce || number > t.expiry || value.nonce == math.MaxUint64 {
			return resultSkipped, []byte{resultSkipped}
		}
		change(sender, 0, 1)
	}
	payer := sender
	if t.form == formSponsored {
		payer = computeTrieKey(computeAddress(Hash(t.fields)))
		if value := l.root.getAccount(payer); value.balance|value.nonce|value.sponsoredCount != 0 || t.fee == 0 {
			l.root = l.root.setAccount(payer, account{true, value.balance, value.nonce, value.sponsoredCount + 1}, 0)
		}
	}
	paidFee, overflows := min(t.fee, l.root.getAccount(payer).balance), sender != recipient && l.root.getAccount(recipient).balance > math.MaxUint64-t.amount
	change(payer, -paidFee, 0)
	change(treasury, paidFee, 0)
	if paidFee < t.fee || l.root.getAccount(sender).balance < t.amount || overflows || (t.form == formDeposit) != (recipient == treasury) || t.form == formDeposit && t.amount != bondAmount {
		return resultFailed, append([]byte{resultFailedWithFee}, encodeU64(paidFee)...)
	}
	change(sender, -t.amount, 0)
	change(recipient, t.amount, 0)
	if t.form == formDeposit {
		change(treasury, 0, 1)
		change(computeTrieKey(hashTagged(tagMarker, id[:])), 0, l.root.getAccount(treasury).nonce)
	}
	return resultExecuted, []byte{resultExecuted}
}

// executeInEpoch returns the result of t in the block with number, and its encoding. e is nil before version 3.
func (l *ledger) executeInEpoch(e *epoch, t *transfer, id Hash, number uint64) (byte, []byte) {
	if e != nil {
		return l.executeVersion3(t, id, number, e.settings.BondAmount)
	}
	result := l.executeTransfer(t, number)
	return result, []byte{result}
}

// verifyAccountReads verifies each balance's proof, and groups the valid ones by the state that they claim.
func (a *analysis) verifyAccountReads() map[statePosition][]provenAccount {
	reads := map[statePosition][]provenAccount{}
	for index := range a.Accounts {
		read := &a.Accounts[index]
		h := a.getValidHeader(read.Certificate)
		if h == nil {
			a.replay.balances.expect(false, "%s: no valid certificate", a.describeCall(read.Call))
			continue
		}
		value, bucket, err := a.verifyAccountProof(h, read.Address, read.Proof)
		if claimed := (account{read.Exists, read.Balance, read.Nonce, value.sponsoredCount}); err != nil || value != claimed && !read.IsProofOnly {
			a.replay.balances.expect(false, "%s: claims %+v and proves %+v, error %v", a.describeCall(read.Call), claimed, value, err)
			continue
		}
		position := statePosition{h.number, bucket}
		reads[position] = append(reads[position], provenAccount{read, value})
	}
	return reads
}

// replayChain executes every final block from the genesis, and indexes the transfers of this run.
func (a *analysis) replayChain() {
	reads, l := a.verifyAccountReads(), createGenesisLedger(a.Spec.AccountCount)
	compareReads := func(position statePosition) {
		for _, proven := range reads[position] {
			expected := l.root.getAccount(computeTrieKey(proven.read.Address))
			a.replay.balances.expect(proven.value == expected, "%s: account %+v at %+v, the replay has %+v",
				a.describeCall(proven.read.Call), proven.value, position, expected)
		}
	}
	a.replay.buckets.require(l.root.computeHash() == a.Spec.StateRoot, "the derived accounts do not have the genesis state root")
	compareReads(statePosition{0, a.BucketCount - 1})
	isUsed := map[senderNonce]bool{}
	for number := uint64(1); number <= a.lastNumber; number++ {
		b, err := a.decodeFinalBlock(number)
		if err != nil {
			a.replay.buckets.expect(false, "the replay stops at number %d: %v", number, err)
			return
		}
		e := a.findEpoch(number)
		payoutCount, hasValidPayouts := a.countPayouts(b)
		a.replay.buckets.require(hasValidPayouts, "number %d does not start with the payouts of its epoch", number)
		ids, isValid := make([]Hash, len(b.transfers)), make([]bool, len(b.transfers))
		forEachInParallel(len(ids), func(index int) {
			t := &b.transfers[index]
			ids[index], isValid[index] = a.computeTransferID(t), index < payoutCount || (e != nil || t.form == 0) && a.passesStatelessChecks(t)
		})
		index := 0
		for bucket, d := range b.descriptors {
			var leaves []Hash
			var problem string
			for ; index < int(d.endIndex); index++ {
				t, claimed := &b.transfers[index], b.results[index]
				if result, encoded := l.executeInEpoch(e, t, ids[index], number); !slices.Equal(encoded, b.encodedResults[index]) || !isValid[index] {
					problem = fmt.Sprintf("transfer %s is %s, the replay gives %s, valid: %t", ids[index], resultNames[claimed], resultNames[result], isValid[index])
				}
				leaves = append(leaves, hashTagged(tagResultLeaf, ids[index][:], b.encodedResults[index]))
				a.indexTransfer(l, t, ids[index], inclusion{number, claimed}, isUsed)
			}
			if problem == "" && (l.root.computeHash() != d.stateRoot || computeMerkleRoot(leaves) != d.resultRoot) {
				problem = "the state root or the result root differs from the replay"
			}
			a.replay.buckets.expect(problem == "", "number %d bucket %d: %s", number, bucket, problem)
			compareReads(statePosition{number, uint32(bucket)})
		}
	}
}

// indexTransfer requires that t is the last transfer that l executed.
func (a *analysis) indexTransfer(l *ledger, t *transfer, id Hash, entry inclusion, isUsed map[senderNonce]bool) {
	sender, isIndexed := computeAddress(t.senderKey), a.sent[id] != nil
	for _, address := range slices.Compact([]Hash{sender, t.recipient}) {
		if entries, isTracked := a.entries[address]; isTracked && entry.result != resultSkipped {
			reported := ReportedTransfer{ID: id, Result: resultNames[entry.result], Number: entry.number, Balance: l.root.getAccount(computeTrieKey(address)).balance}
			a.entries[address], isIndexed = append(entries, accountEntry{reported, *t, address == sender}), true
		}
	}
	if isIndexed {
		a.inclusions[id] = append(a.inclusions[id], entry)
	}
	if key := (senderNonce{t.senderKey, t.nonce}); entry.result != resultSkipped && t.form != formPayout {
		a.replay.payments.expect(!isUsed[key], "number %d uses nonce %d of sender key %s again", entry.number, t.nonce, t.senderKey)
		isUsed[key] = true
		if users, isTracked := a.nonceUsers[key]; isTracked {
			a.nonceUsers[key] = append(users, id)
		}
	}
}

// decodeFinalBlock returns a block whose descriptors match its certified header and partition its transfers.
func (a *analysis) decodeFinalBlock(number uint64) (*block, error) {
	digest, exists := a.blocks[number]
	if !exists {
		return nil, fmt.Errorf("no node served a certificate and a block for number %d", number)
	}
	b, err := decodeAll(a.Blobs[digest], readBlock)
	if err != nil {
		return nil, err
	}
	var leaves []Hash
	endIndex := uint64(0)
	for bucket, d := range b.descriptors {
		if endIndex += uint64(d.transactionCount); endIndex != uint64(d.endIndex) {
			return nil, fmt.Errorf("bucket %d has end_index %d, expected %d", bucket, d.endIndex, endIndex)
		}
		leaves = append(leaves, d.leaf)
	}
	if len(leaves) != int(a.getPool(number).BucketCount) || computeMerkleRoot(leaves) != b.descriptorRoot || b.descriptors[len(leaves)-1].stateRoot != b.stateRoot ||
		endIndex != uint64(b.transactionCount) || len(b.transfers) != int(b.transactionCount) {
		return nil, fmt.Errorf("the descriptors or the transaction count do not match header %s", b.hash)
	}
	return b, nil
}

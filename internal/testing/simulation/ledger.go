package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// This file is a second implementation of block validity, from docs/protocol.md. It shares only hashing and
// encoding with the production code.

var errInvalidParent = errors.New("the parent is invalid")

// bucketFault is the first invalid bucket of a block. A later bucket may be valid on the state that it claims.
type bucketFault struct {
	bucket uint32
	reason string
}

func (f *bucketFault) Error() string { return fmt.Sprintf("bucket %d: %s", f.bucket, f.reason) }

// moneyMutation names a wrong rule of execution in version 3. A run must notice that the nodes disagree with it.
type moneyMutation string

const (
	mutationBurnedFees      moneyMutation = "fees are burned"
	mutationSenderPays      moneyMutation = "the sender pays a sponsored fee"
	mutationUncountedFees   moneyMutation = "a sponsored fee is not counted"
	mutationFreeSponsor     moneyMutation = "an unpaid fee creates its sponsor"
	mutationWholeFee        moneyMutation = "a failed transfer reports its whole fee"
	mutationAnyDeposit      moneyMutation = "a deposit may have any amount"
	mutationOpenTreasury    moneyMutation = "any transfer may pay the treasury"
	mutationMissingPosition moneyMutation = "a deposit gets no position"
)

var treasuryKey = protocol.GetTreasuryAddress().TrieKey()

// listAccountKeys returns the sender, the recipient and, in version 3, the treasury and any sponsor or deposit marker.
func (s *simulation) listAccountKeys(transfer *protocol.Transfer) []trie.Key {
	keys := []trie.Key{transfer.Sender.Address().TrieKey(), transfer.Recipient.TrieKey()}
	if s.chain.Epochs != nil {
		keys = append(keys, treasuryKey)
	}
	if sponsor, isSponsored := transfer.GetSponsor(); isSponsored {
		keys = append(keys, sponsor.Address().TrieKey())
	} else if transfer.Kind() == protocol.KindDeposit {
		keys = append(keys, protocol.GetDepositMarker(transfer.ComputeID(s.chain.ID)).TrieKey())
	}
	return keys
}

// applyTransfer executes transfer in the block with the given number. Simulated balances cannot overflow.
func (s *simulation) applyTransfer(accounts testchain.Accounts, transfer *protocol.Transfer, number uint64) (_ protocol.Result, paidFee uint64) {
	keys, kind, isVersion3 := s.listAccountKeys(transfer), transfer.Kind(), s.chain.Epochs != nil
	addToBalance := func(key trie.Key, delta uint64) {
		if delta != 0 {
			account := accounts[key]
			account.Balance += delta
			accounts[key] = account
		}
	}
	sender, exists := accounts[keys[0]]
	if kind != protocol.KindPayout {
		if !exists || sender.Nonce != transfer.Nonce || number > transfer.Expiry {
			return protocol.ResultSkipped, 0
		}
		sender.Nonce++
		accounts[keys[0]] = sender
	}
	if kind == protocol.KindSponsored && s.moneyMutation != mutationUncountedFees {
		if sponsor := accounts[keys[3]]; sponsor != (trie.Account{}) || transfer.Fee == 0 || s.moneyMutation == mutationFreeSponsor {
			sponsor.SponsoredCount++
			accounts[keys[3]] = sponsor
		}
	}
	payerKey := keys[0]
	if kind == protocol.KindSponsored && s.moneyMutation != mutationSenderPays {
		payerKey = keys[3]
	}
	paidFee = min(transfer.Fee, accounts[payerKey].Balance)
	if addToBalance(payerKey, -paidFee); isVersion3 && s.moneyMutation != mutationBurnedFees {
		addToBalance(treasuryKey, paidFee)
	}
	isAllowed := !isVersion3 || keys[1] != treasuryKey || s.moneyMutation == mutationOpenTreasury
	if kind == protocol.KindDeposit {
		isAllowed = keys[1] == treasuryKey && (transfer.Amount == bondAmount || s.moneyMutation == mutationAnyDeposit)
	}
	if paidFee < transfer.Fee || accounts[keys[0]].Balance < transfer.Amount || !isAllowed {
		if s.moneyMutation == mutationWholeFee {
			paidFee = transfer.Fee
		}
		return protocol.ResultFailed, paidFee
	}
	addToBalance(keys[0], -transfer.Amount)
	addToBalance(keys[1], transfer.Amount)
	if kind == protocol.KindDeposit && s.moneyMutation != mutationMissingPosition {
		treasury := accounts[treasuryKey]
		treasury.Nonce++
		accounts[treasuryKey], accounts[keys[3]] = treasury, trie.Account{Nonce: treasury.Nonce}
	}
	return protocol.ResultExecuted, 0
}

// findFault returns nil if b is a valid child of a valid block. It does not check the height's succession, or the
// signatures of the named certificate.
func (o *observer) findFault(b *block) error {
	if b.fault == nil && b.accounts == nil {
		b.accounts, b.fault = o.replayBlock(b.getHeader())
	}
	return b.fault
}

// getListedTransfers returns the transfers that a child of parent that names certificate must begin with.
func (o *observer) getListedTransfers(parent *protocol.Header, certificate *protocol.Certificate) []protocol.Transfer {
	var proposals []protocol.ListProposal
	for _, hash := range certificate.ListSet {
		proposals = append(proposals, *o.lists[hash].proposal)
	}
	return o.chain.BuildListed(parent, proposals)
}

// getNamedBlock returns the block whose certificate a child of parent must name.
func (o *observer) getNamedBlock(parent *block) *block {
	if o.Parameters.PipelineDepth == 2 && parent.getHeader().Number > 0 {
		return o.blocks[parent.getHeader().ParentHash]
	}
	return parent
}

func (o *observer) replayBlock(header *protocol.Header) (testchain.Accounts, error) {
	certificate, content := o.certificates[header.ParentCertificateHash], o.bodies[header.DescriptorRoot]
	parent := o.blocks[header.ParentHash]
	if err := o.findFault(parent); err != nil {
		return nil, errInvalidParent
	}
	listed, expectedHeader := o.getListedTransfers(parent.getHeader(), certificate), o.chain.NewHeader(parent.getHeader(), certificate, header.Height, header.TimestampMS, content.Descriptors)
	expectedHeader.NextEpochHash = cmp.Or(expectedHeader.NextEpochHash, header.NextEpochHash) // checkVotedAnnouncement covers the first one.
	switch count := len(content.transfers); {
	case *header != expectedHeader:
		return nil, errors.New("the header does not match its parent and descriptors")
	case certificate.Header != *o.getNamedBlock(parent).getHeader():
		return nil, errors.New("the header names the certificate of a wrong block")
	case header.Height <= parent.getHeader().Height || header.TimestampMS <= parent.getHeader().TimestampMS:
		return nil, errors.New("the height or the timestamp is not above the parent's")
	case count < len(listed) || count > len(listed)+int(o.chain.GetGenesisEpoch().MaxBlockTransactions):
		return nil, fmt.Errorf("%d transactions with %d listed", count, len(listed))
	}
	accounts, start := maps.Clone(parent.accounts), 0
	for bucket, descriptor := range content.Descriptors {
		end := int(descriptor.EndIndex)
		expected, reason := o.replayBucket(accounts, header.Number, content.transfers[start:end], listed[min(start, len(listed)):])
		if expected.EndIndex = descriptor.EndIndex; reason == "" && expected != descriptor {
			reason = fmt.Sprintf("the descriptor is %+v, expected %+v", descriptor, expected)
		}
		if reason != "" {
			return nil, &bucketFault{uint32(bucket), reason}
		}
		start = end
	}
	return accounts, nil
}

// replayBucket updates accounts. It returns the bucket's descriptor without EndIndex, or why there is no valid one.
func (o *observer) replayBucket(accounts testchain.Accounts, number uint64, transfers, listed []protocol.Transfer) (protocol.Descriptor, string) {
	var keys []trie.Key
	for _, transfer := range transfers {
		keys = append(keys, o.listAccountKeys(&transfer)...)
	}
	slices.SortFunc(keys, trie.CompareKeys)
	payload := protocol.Payload{Transfers: transfers, Multiproof: trie.BuildMultiproof(accounts.ListLeaves(), slices.Compact(keys))}
	for index, transfer := range transfers {
		result, paidFee := o.applyTransfer(accounts, &transfer, number)
		switch {
		case !slices.Contains(o.workload.transfers, transfer) && (transfer.Kind() != protocol.KindPayout || index >= len(listed)):
			return protocol.Descriptor{}, fmt.Sprintf("no wallet signed transaction %d", index)
		case index < len(listed) && transfer != listed[index]:
			return protocol.Descriptor{}, fmt.Sprintf("transaction %d is not the listed one", index)
		case index >= len(listed) && result == protocol.ResultSkipped:
			return protocol.Descriptor{}, fmt.Sprintf("transaction %d is skipped but not listed", index)
		}
		if payload.Results = append(payload.Results, result); o.chain.Epochs != nil {
			payload.PaidFees = append(payload.PaidFees, paidFee)
		}
	}
	encoded := payload.Encode()
	return protocol.Descriptor{
		StateRoot: accounts.ComputeRoot(), TransactionCount: uint32(len(transfers)), PayloadSize: uint32(len(encoded)), PayloadHash: protocol.HashPayload(encoded),
		ResultRoot: protocol.NewResultTreeWithFees(protocol.ComputeTransferIDs(o.chain.ID, transfers), payload.Results, payload.PaidFees).Root(),
	}, ""
}

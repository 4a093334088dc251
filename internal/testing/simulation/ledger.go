package simulation

import (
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

// applyTransfer executes transfer in the block with the given number. Simulated balances cannot overflow.
func applyTransfer(accounts testchain.Accounts, transfer *protocol.Transfer, number uint64) protocol.Result {
	senderKey, recipientKey := transfer.Sender.Address().TrieKey(), transfer.Recipient.TrieKey()
	sender, exists := accounts[senderKey]
	if !exists || sender.Nonce != transfer.Nonce || number > transfer.Expiry {
		return protocol.ResultSkipped
	}
	if sender.Balance < transfer.Amount+transfer.Fee {
		accounts[senderKey] = trie.Account{Nonce: sender.Nonce + 1, Balance: sender.Balance - min(sender.Balance, transfer.Fee)}
		return protocol.ResultFailed
	}
	accounts[senderKey] = trie.Account{Nonce: sender.Nonce + 1, Balance: sender.Balance - transfer.Amount - transfer.Fee}
	recipient := accounts[recipientKey]
	recipient.Balance += transfer.Amount
	accounts[recipientKey] = recipient
	return protocol.ResultExecuted
}

// findFault returns nil if b is a valid child of a valid block. It does not check the height's succession, or the
// signatures of the named certificate.
func (o *observer) findFault(b *block) error {
	if b.fault == nil && b.accounts == nil {
		b.accounts, b.fault = o.replayBlock(b.getHeader())
	}
	return b.fault
}

// getListedTransfers returns the transfers that a block naming certificate must begin with.
func (o *observer) getListedTransfers(certificate *protocol.Certificate) []protocol.Transfer {
	var proposals []protocol.ListProposal
	for _, hash := range certificate.ListSet {
		proposals = append(proposals, *o.lists[hash].proposal)
	}
	return o.chain.MergeLists(proposals)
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
	listed := o.getListedTransfers(certificate)
	switch count := len(content.transfers); {
	case *header != o.chain.NewHeader(parent.getHeader(), certificate, header.Height, header.TimestampMS, content.Descriptors):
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
		keys = append(keys, transfer.Sender.Address().TrieKey(), transfer.Recipient.TrieKey())
	}
	slices.SortFunc(keys, trie.CompareKeys)
	payload := protocol.Payload{Transfers: transfers, Multiproof: trie.BuildMultiproof(accounts.ListLeaves(), slices.Compact(keys))}
	for index, transfer := range transfers {
		result := applyTransfer(accounts, &transfer, number)
		switch {
		case !slices.Contains(o.workload.transfers, transfer):
			return protocol.Descriptor{}, fmt.Sprintf("no wallet signed transaction %d", index)
		case index < len(listed) && transfer != listed[index]:
			return protocol.Descriptor{}, fmt.Sprintf("transaction %d is not the listed one", index)
		case index >= len(listed) && result == protocol.ResultSkipped:
			return protocol.Descriptor{}, fmt.Sprintf("transaction %d is skipped but not listed", index)
		}
		payload.Results = append(payload.Results, result)
	}
	encoded := payload.Encode()
	return protocol.Descriptor{
		StateRoot: accounts.ComputeRoot(), TransactionCount: uint32(len(transfers)), PayloadSize: uint32(len(encoded)), PayloadHash: protocol.HashPayload(encoded),
		ResultRoot: protocol.NewResultTree(protocol.ComputeTransferIDs(o.chain.ID, transfers), payload.Results).Root(),
	}, ""
}

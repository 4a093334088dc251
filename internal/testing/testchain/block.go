package testchain

import (
	"cmp"
	"maps"
	"slices"

	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// Accounts is a whole state.
type Accounts map[trie.Key]trie.Account

// ListLeaves returns the accounts in key order.
func (a Accounts) ListLeaves() []trie.Leaf {
	var leaves []trie.Leaf
	for _, key := range slices.SortedFunc(maps.Keys(a), trie.CompareKeys) {
		leaves = append(leaves, trie.Leaf{Key: key, Account: a[key]})
	}
	return leaves
}

// ComputeRoot returns the state root.
func (a Accounts) ComputeRoot() protocol.Hash { return trie.HashSubtree(a.ListLeaves(), 0) }

// Block is a sealed block with everything that any role knows of it.
type Block struct {
	protocol.Block
	Sealed  *protocol.SealedHeader
	Context *protocol.BlockContext
	Buckets []protocol.BucketData
	// Certificate is signed by every checker, even if the block is invalid. SetLists replaces it.
	Certificate *protocol.Certificate
	// Lists are the proposals of Certificate.ListSet.
	Lists []protocol.ListProposal
	// Accounts is the state after the block.
	Accounts Accounts
	// parent is nil in the genesis block.
	parent *Block
}

// Edits change a block before it is sealed, usually to make it invalid. Nil fields change nothing.
type Edits struct {
	// Payload runs before a bucket's result root and payload hash are computed.
	Payload func(bucket int, payload *protocol.Payload)
	// PayloadBytes runs before a bucket's payload hash is computed.
	PayloadBytes func(bucket int, payload []byte) []byte
	// Accounts runs after a bucket is executed and before its state root is computed.
	Accounts    func(bucket int, accounts Accounts)
	Descriptors func(descriptors []protocol.Descriptor)
	Header      func(header *protocol.Header)
	// Named is the block whose certificate the header names.
	Named *Block
}

// BuildBlock returns the child of parent that holds transfers, cut evenly. It does not add listed transfers.
func (n *Network) BuildBlock(parent *Block, transfers ...protocol.Transfer) *Block {
	return n.BuildEditedBlock(parent, Edits{}, transfers...)
}

// BuildEditedBlock is BuildBlock with edits.
func (n *Network) BuildEditedBlock(parent *Block, edits Edits, transfers ...protocol.Transfer) *Block {
	chain, bucketCount := n.Chain, int(n.Chain.GetGenesisEpoch().BucketCount)
	block := &Block{Accounts: maps.Clone(parent.Accounts), parent: parent}
	var payloads [][]byte
	for bucket := range bucketCount {
		start, end := bucket*len(transfers)/bucketCount, (bucket+1)*len(transfers)/bucketCount
		payload := executeBucket(chain.GetChildEpoch(&parent.Header), block.Accounts, parent.Header.Number+1, transfers[start:end])
		if edits.Payload != nil {
			edits.Payload(bucket, payload)
		}
		if edits.Accounts != nil {
			edits.Accounts(bucket, block.Accounts)
		}
		encoded := payload.Encode()
		if edits.PayloadBytes != nil {
			encoded = edits.PayloadBytes(bucket, encoded)
		}
		payloads = append(payloads, encoded)
		block.AppendTransactions(payload)
		block.Descriptors = append(block.Descriptors, protocol.Descriptor{
			StateRoot: block.Accounts.ComputeRoot(), EndIndex: uint32(end), TransactionCount: uint32(end - start),
			ResultRoot:  protocol.NewResultTreeWithFees(protocol.ComputeTransferIDs(chain.ID, payload.Transfers), payload.Results, payload.PaidFees).Root(),
			PayloadSize: uint32(len(encoded)), PayloadHash: protocol.HashPayload(encoded),
		})
	}
	if edits.Descriptors != nil {
		edits.Descriptors(block.Descriptors)
	}
	named := parent
	if chain.GetDepth() > 1 && parent.parent != nil {
		named = parent.parent
	}
	named = cmp.Or(edits.Named, named)
	block.Header = chain.NewHeader(&parent.Header, named.Certificate, parent.Header.Height+1, parent.Header.TimestampMS+uint64(chain.GetGenesisEpoch().BlockIntervalMS), block.Descriptors)
	if edits.Header != nil {
		edits.Header(&block.Header)
	}
	block.Buckets = protocol.NewBucketData(block.Descriptors, payloads)
	block.Context = requireValue(chain.NewBlockContext(&block.Header, &parent.Header, named.Certificate, named.Lists))
	block.Sealed = n.Seal(block.Header)
	n.SetLists(block)
	return block
}

// SetLists replaces the block's certificate with one by every checker whose list set holds lists.
func (n *Network) SetLists(block *Block, lists ...protocol.ListProposal) {
	byHash := map[protocol.Hash]protocol.ListProposal{}
	for _, list := range lists {
		byHash[list.Hash()] = list
	}
	set := protocol.NewListSet(slices.Collect(maps.Keys(byHash))...)
	block.Lists = nil
	for _, hash := range set {
		block.Lists = append(block.Lists, byHash[hash])
	}
	block.Certificate = n.Certify(block.Sealed, set, n.ListCheckers())
}

func executeBucket(epoch *protocol.Epoch, accounts Accounts, number uint64, transfers []protocol.Transfer) *protocol.Payload {
	touched := epoch.NewExecutionPlan(transfers)
	payload := &protocol.Payload{Transfers: slices.Clone(transfers), Multiproof: trie.BuildMultiproof(accounts.ListLeaves(), touched.Keys)}
	slots := make([]trie.Slot, len(touched.Keys))
	for index, key := range touched.Keys {
		slots[index].Account, slots[index].Exists = accounts[key]
	}
	if len(transfers) > 0 {
		payload.Results, payload.PaidFees = touched.Execute(slots, number)
	}
	for index, key := range touched.Keys {
		if slots[index].Exists {
			accounts[key] = slots[index].Account
		}
	}
	return payload
}

// BuildReceipt returns the receipt of the block's transaction at index.
func (b *Block) BuildReceipt(index int) *protocol.Receipt {
	bucket := slices.IndexFunc(b.Descriptors, func(descriptor protocol.Descriptor) bool { return index < int(descriptor.EndIndex) })
	return &protocol.Receipt{Certificate: *b.Certificate, Proof: b.newBucketProver(bucket)(index)}
}

// ProveTransfers returns the proof of each transfer. It hashes each bucket once.
func (b *Block) ProveTransfers() (proofs []protocol.TransactionProof) {
	for bucket := 0; len(proofs) < len(b.Transfers); bucket++ {
		for prove := b.newBucketProver(bucket); len(proofs) < int(b.Descriptors[bucket].EndIndex); {
			proofs = append(proofs, prove(len(proofs)))
		}
	}
	return proofs
}

// newBucketProver returns a function that proves a transfer of bucket by its index in the block.
func (b *Block) newBucketProver(bucket int) func(index int) protocol.TransactionProof {
	end := int(b.Descriptors[bucket].EndIndex)
	start := end - int(b.Descriptors[bucket].TransactionCount)
	tree := protocol.NewResultTreeWithFees(protocol.ComputeTransferIDs(b.Header.ChainID, b.Transfers[start:end]), b.Results[start:end], protocol.SlicePaidFees(b.PaidFees, start, end))
	return func(index int) protocol.TransactionProof {
		return protocol.NewTransactionProof(uint32(bucket), b.Buckets[bucket].Current, tree, index-start, b.Transfers[index], b.Results[index]).WithPaidFee(b.PaidFees, index)
	}
}

// ProveAccount returns the proof of address after the block.
func (b *Block) ProveAccount(address protocol.Address) *protocol.AccountProof {
	return &protocol.AccountProof{Address: address, Path: trie.BuildMultiproof(b.Accounts.ListLeaves(), []trie.Key{address.TrieKey()})}
}

// BuildFraudProof returns the accusation against a bucket, which verifies only if that bucket is invalid.
func (b *Block) BuildFraudProof(bucket int) *protocol.FraudProof {
	return protocol.NewFraudProof(b.Context, b.Sealed.Seal, &b.Buckets[bucket])
}

package protocol_test

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/bls"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

const testBondAmount = 1000

// migratedNetwork is a chain that ran one block of version 1 or 2 and then migrated. It holds every key.
type migratedNetwork struct {
	t       testing.TB
	genesis *testchain.Network
	// lastOldBlock is the block before the migration.
	lastOldBlock *testchain.Block
	chain        *protocol.Chain
	// state is that of the chain's latest epoch.
	state    *protocol.EpochState
	accounts testchain.Accounts
	// head and previous are the last two headers.
	head, previous protocol.Header
	checkerKeys    map[protocol.BLSKey]*bls.SecretKey
	// pools and sealShares hold the secret keys of each epoch.
	pools      []*protocol.BLSCheckerKeys
	sealShares [][]*bls.SecretKey
	// deposits are the executed ones, in order.
	deposits []protocol.Transfer
	proofs   []*protocol.EpochProof
}

type version3Block struct {
	protocol.Block
	context *protocol.BlockContext
	buckets []protocol.BucketData
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newVersion3Options(checkerCount, bucketCount, depth uint32) testchain.Options {
	options := testchain.NewOptions()
	options.CheckerCount, options.BucketCount, options.PipelineDepth, options.MinFee, options.MaxBlockTransactions = checkerCount, bucketCount, depth, 1, 1000
	return options
}

func newMigratedNetwork(t testing.TB, options testchain.Options) *migratedNetwork {
	genesis := testchain.New(options)
	last := genesis.BuildBlock(genesis.GenesisBlock, genesis.NewTransfer(18, 19, 5, 0), genesis.NewTransfer(19, 18, math.MaxUint64-1, 0))
	n := &migratedNetwork{
		t: t, genesis: genesis, lastOldBlock: last, chain: genesis.Chain, accounts: maps.Clone(last.Accounts), head: last.Header, previous: genesis.GenesisBlock.Header,
		checkerKeys: map[protocol.BLSKey]*bls.SecretKey{}, pools: []*protocol.BLSCheckerKeys{genesis.PoolKeys}, sealShares: [][]*bls.SecretKey{genesis.SealKeys},
	}
	for index, key := range genesis.PoolKeys.Keys {
		n.checkerKeys[protocol.BLSKey(genesis.Genesis.CheckerKeys[index*bls.PublicKeySize:])] = key
	}
	n.applyState(requireValue(protocol.ComputeFirstEpoch(n.chain, last.Certificate, n.signConfiguration(n.newFirstConfiguration(), genesis.SealKeys))), genesis.SealKeys)
	n.proofs = append(n.proofs, &protocol.EpochProof{Certificate: *n.certify(n.addBlock().Header), Record: n.state.Record})
	return n
}

func (n *migratedNetwork) newFirstConfiguration() protocol.Configuration {
	spec := &n.genesis.Chain.Spec
	configuration := protocol.Configuration{
		Parameters: spec.Parameters, SealKey: spec.SealKey, EpochDurationMS: 20_000, UnbondingEpochs: 2, BondAmount: testBondAmount,
		ProducerShare: 2000, Unit: protocol.Unit{Name: "INR", Decimals: 2}, MinCommitteeSize: uint64(spec.CheckerCount / spec.BucketCount * 3 / 4),
	}
	for index, producer := range spec.Producers {
		configuration.Producers = append(configuration.Producers, protocol.PaidProducer{Producer: producer, PayoutAddress: testchain.GetAddress(9000 + uint64(index))})
	}
	return configuration
}

// newConfiguration returns the current configuration with the next sequence.
func (n *migratedNetwork) newConfiguration() protocol.Configuration {
	configuration := *n.chain.GetLatestEpoch().Configuration
	configuration.Sequence, configuration.Producers = configuration.Sequence+1, slices.Clone(configuration.Producers)
	return configuration
}

// replaceProducer changes the first producer and deals new seal shares.
func (n *migratedNetwork) replaceProducer(configuration *protocol.Configuration) []*bls.SecretKey {
	entropy := sha256.Sum256(fmt.Append(nil, "seal", configuration.Sequence))
	sealKey, shares := bls.DealShares(entropy, protocol.Quorum(len(configuration.Producers)), len(configuration.Producers))
	configuration.SealKey, configuration.Producers[0].NodeKey = sealKey.Bytes(), protocol.NewPrivateKey(entropy).PublicKey()
	for index, share := range shares {
		configuration.Producers[index].SealShareKey = share.PublicKey().Bytes()
	}
	return shares
}

func (n *migratedNetwork) getSealShares() []*bls.SecretKey { return n.sealShares[len(n.sealShares)-1] }

func (n *migratedNetwork) signWithShares(message []byte, keys []*bls.SecretKey) protocol.Signature {
	shares := make([]protocol.SealShare, protocol.Quorum(len(keys)))
	for producer := range shares {
		shares[producer] = protocol.SealShare{Producer: producer, Signature: keys[producer].Sign(message)}
	}
	return requireValue(n.chain.GetGenesisEpoch().Scheme.CombineSealShares(shares))
}

func listIndexes(count uint32) []uint32 {
	indexes := make([]uint32, count)
	for index := range indexes {
		indexes[index] = uint32(index)
	}
	return indexes
}

func newBitmap(size int, indexes ...uint32) protocol.Bitmap {
	bitmap := protocol.NewBitmap(size)
	for _, index := range indexes {
		bitmap.Set(index)
	}
	return bitmap
}

// signQuorum returns the signature of the epoch's first signerCount checkers.
func (n *migratedNetwork) signQuorum(epoch *protocol.Epoch, message []byte, signerCount uint32) protocol.QuorumSignature {
	signers := listIndexes(signerCount)
	return protocol.QuorumSignature{Signers: newBitmap(int(epoch.CheckerCount), signers...), Signature: n.pools[epoch.Index].Sign(message, signers)}
}

func (n *migratedNetwork) signConfiguration(configuration protocol.Configuration, shares []*bls.SecretKey) *protocol.SignedConfiguration {
	epoch, message := n.chain.GetLatestEpoch(), protocol.BuildConfigurationMessage(n.chain.ID, configuration.Hash())
	return &protocol.SignedConfiguration{Configuration: configuration, Quorum: n.signQuorum(epoch, message, uint32(epoch.PoolQuorum())), Seal: n.signWithShares(message, shares)}
}

func (n *migratedNetwork) seal(header protocol.Header) *protocol.SealedHeader {
	return &protocol.SealedHeader{Header: header, Seal: n.signWithShares(n.chain.BuildSealMessage(header.Hash()), n.sealShares[n.chain.GetEpoch(header.Number).Index])}
}

func (n *migratedNetwork) vote(sealed *protocol.SealedHeader, draw uint32, checkers ...uint32) protocol.Vote {
	vote := protocol.Vote{HeaderHash: sealed.Header.Hash(), ListSetHash: protocol.ListSet{}.Hash(), Draw: draw, Checkers: checkers}
	vote.Signature = n.pools[n.chain.GetEpoch(sealed.Header.Number).Index].Sign(n.chain.BuildVoteMessage(vote.HeaderHash, sealed.Seed(), vote.ListSetHash, draw), checkers)
	return vote
}

func (n *migratedNetwork) certify(header protocol.Header) *protocol.Certificate {
	sealed, checkers := n.seal(header), listIndexes(n.chain.GetEpoch(header.Number).CheckerCount)
	return &protocol.Certificate{Header: header, Seal: sealed.Seal, Signers: newBitmap(len(checkers), checkers...), Signature: n.vote(sealed, 0, checkers...).Signature}
}

func (n *migratedNetwork) applyState(state *protocol.EpochState, sealShares []*bls.SecretKey) {
	n.chain, n.state = requireValue(protocol.ApplyEpochState(n.chain, state)), state
	pool := &protocol.BLSCheckerKeys{}
	for _, bond := range state.Table.Bonds {
		if bond.IsInPool() {
			pool.Keys = append(pool.Keys, n.checkerKeys[bond.CheckerKey])
		}
	}
	n.pools, n.sealShares = append(n.pools, pool), append(n.sealShares, sealShares)
}

// buildBlock returns a child of the head with exactly transfers, and the state after it.
func (n *migratedNetwork) buildBlock(edits testchain.Edits, transfers ...protocol.Transfer) (*version3Block, testchain.Accounts) {
	epoch, accounts, block := n.chain.GetChildEpoch(&n.head), maps.Clone(n.accounts), &version3Block{}
	block.Transfers, block.PaidFees = transfers, make([]uint64, len(transfers))
	var payloads [][]byte
	for bucket := range int(epoch.BucketCount) {
		start, end := bucket*len(transfers)/int(epoch.BucketCount), (bucket+1)*len(transfers)/int(epoch.BucketCount)
		payload, ids := protocol.Payload{Transfers: transfers[start:end]}, protocol.ComputeTransferIDs(n.chain.ID, transfers[start:end])
		plan := epoch.NewExecutionPlan(payload.Transfers)
		payload.Multiproof = trie.BuildMultiproof(accounts.ListLeaves(), plan.Keys)
		slots := make([]trie.Slot, len(plan.Keys))
		for index, key := range plan.Keys {
			slots[index].Account, slots[index].Exists = accounts[key]
		}
		payload.Results, payload.PaidFees = plan.Execute(slots, n.head.Number+1)
		for index, key := range plan.Keys {
			if slots[index].Exists {
				accounts[key] = slots[index].Account
			}
		}
		if edits.Payload != nil {
			edits.Payload(bucket, &payload)
		}
		copy(block.PaidFees[start:], payload.PaidFees)
		block.Results, payloads = append(block.Results, payload.Results...), append(payloads, payload.Encode())
		block.Descriptors = append(block.Descriptors, protocol.Descriptor{
			StateRoot: accounts.ComputeRoot(), EndIndex: uint32(end), TransactionCount: uint32(end - start), PayloadSize: uint32(len(payloads[bucket])),
			ResultRoot: protocol.NewResultTreeWithFees(ids, payload.Results, payload.PaidFees).Root(), PayloadHash: protocol.HashPayload(payloads[bucket]),
		})
	}
	// Nothing verifies the named certificate's signatures.
	named := &protocol.Certificate{Header: n.head}
	if n.chain.GetDepth() > 1 {
		named.Header = n.previous
	}
	block.Header = n.chain.NewHeader(&n.head, named, n.head.Height+1, n.head.TimestampMS+1000, block.Descriptors)
	if edits.Header != nil {
		edits.Header(&block.Header)
	}
	block.context, block.buckets = requireValue(n.chain.NewBlockContext(&block.Header, &n.head, named, nil)), protocol.NewBucketData(block.Descriptors, payloads)
	return block, accounts
}

// findFraud returns the first invalid bucket with its error, or -1.
func (b *version3Block) findFraud() (int, error) {
	for bucket := range b.buckets {
		if _, err := protocol.VerifyBucket(b.context, &b.buckets[bucket]); err != nil {
			return bucket, err
		}
	}
	return -1, nil
}

// addBlock extends the chain with a block that must be valid.
func (n *migratedNetwork) addBlock(transfers ...protocol.Transfer) *version3Block {
	return n.addEditedBlock(testchain.Edits{}, transfers...)
}

func (n *migratedNetwork) addEditedBlock(edits testchain.Edits, transfers ...protocol.Transfer) *version3Block {
	n.t.Helper()
	block, accounts := n.buildBlock(edits, transfers...)
	_, err := block.findFraud()
	requireNoError(n.t, err)
	n.previous, n.head, n.accounts = n.head, block.Header, accounts
	for index := range transfers {
		if transfers[index].Kind() == protocol.KindDeposit && block.Results[index] == protocol.ResultExecuted {
			n.deposits = append(n.deposits, transfers[index])
		}
	}
	return block
}

func (n *migratedNetwork) buildReceipt(block *version3Block, index int) *protocol.Receipt {
	bucket := slices.IndexFunc(block.Descriptors, func(descriptor protocol.Descriptor) bool { return index < int(descriptor.EndIndex) })
	end := int(block.Descriptors[bucket].EndIndex)
	start := end - int(block.Descriptors[bucket].TransactionCount)
	tree := protocol.NewResultTreeWithFees(protocol.ComputeTransferIDs(n.chain.ID, block.Transfers[start:end]), block.Results[start:end], block.PaidFees[start:end])
	proof := protocol.NewTransactionProof(uint32(bucket), block.buckets[bucket].Current, tree, index-start, block.Transfers[index], block.Results[index])
	proof.HasPaidFee, proof.PaidFee = proof.Result == protocol.ResultFailed, block.PaidFees[index]
	return &protocol.Receipt{Certificate: *n.certify(block.Header), Proof: proof}
}

func (n *migratedNetwork) getAccount(address protocol.Address) trie.Account {
	return n.accounts[address.TrieKey()]
}

// newTransfer returns a transfer between test accounts with the sender's next nonce. setKind may be nil.
func (n *migratedNetwork) newTransfer(sender uint64, recipient protocol.Address, amount, fee uint64, setKind func(*protocol.Transfer)) protocol.Transfer {
	transfer := protocol.Transfer{Recipient: recipient, Amount: amount, Fee: fee, Nonce: n.getAccount(testchain.GetAddress(sender)).Nonce, Expiry: math.MaxUint64}
	if setKind != nil {
		setKind(&transfer)
	}
	transfer.Sign(n.chain.ID, protocol.DeriveTestAccountKey(sender))
	return transfer
}

func (n *migratedNetwork) newSponsored(sender uint64, recipient protocol.Address, sponsor, amount, fee uint64) protocol.Transfer {
	key := protocol.DeriveTestAccountKey(sponsor)
	transfer := n.newTransfer(sender, recipient, amount, fee, func(transfer *protocol.Transfer) { transfer.SetSponsor(key.PublicKey()) })
	requireNoError(n.t, transfer.SignAsSponsor(n.chain.ID, key))
	return transfer
}

func getNodeKey(node uint64) protocol.PrivateKey { return protocol.DeriveTestAccountKey(1<<32 + node) }

// newKeys returns the consent of a node key and of the checker key with the given number to a bond of owner.
func (n *migratedNetwork) newKeys(owner uint64, nodeKey protocol.PrivateKey, checker uint64) protocol.Deposit {
	key := bls.DeriveSecretKey(sha256.Sum256(fmt.Append(nil, "checker", checker)))
	deposit := protocol.NewDeposit(n.chain.ID, protocol.DeriveTestAccountKey(owner).PublicKey(), nodeKey, key)
	n.checkerKeys[deposit.CheckerKey] = key
	return deposit
}

func (n *migratedNetwork) newDeposit(owner, amount uint64, keys protocol.Deposit) protocol.Transfer {
	return n.newTransfer(owner, protocol.GetTreasuryAddress(), amount, 1, func(transfer *protocol.Transfer) { transfer.SetDeposit(keys) })
}

// newUpdate returns a valid update without notices, whose snapshot is the head.
func (n *migratedNetwork) newUpdate() *protocol.Update {
	table, configuration := &n.state.Table, n.chain.GetLatestEpoch().Configuration
	update := &protocol.Update{
		FirstNumber: n.head.Number + 2*configuration.GetLead(), TimestampMS: n.state.Record.TimestampMS + configuration.EpochDurationMS, Snapshot: *n.certify(n.head),
		Exiting: newBitmap(len(table.Bonds)), Alive: newBitmap(len(table.Bonds)), Guilty: newBitmap(len(table.Bonds)), Suspected: newBitmap(len(table.Bonds)),
	}
	n.setDeposits(update, n.deposits[table.DepositCount:][:protocol.CountCollectedDeposits(table, n.getAccount(protocol.GetTreasuryAddress()).Nonce)]...)
	return update
}

func (n *migratedNetwork) setDeposits(update *protocol.Update, deposits ...protocol.Transfer) {
	update.Deposits, update.Multiproof = deposits, trie.BuildMultiproof(n.accounts.ListLeaves(), protocol.ListUpdateKeys(n.chain.ID, deposits))
}

// announceEpoch announces the update's epoch, and skips to the number before its first.
func (n *migratedNetwork) announceEpoch(update *protocol.Update, sealShares []*bls.SecretKey) {
	n.t.Helper()
	state, err := protocol.ComputeNextEpoch(n.chain, &n.state.Table, update)
	requireNoError(n.t, err)
	block := n.addEditedBlock(testchain.Edits{Header: func(header *protocol.Header) { header.NextEpochHash = state.Record.Hash() }})
	n.proofs = append(n.proofs, &protocol.EpochProof{Certificate: *n.certify(block.Header), Record: state.Record})
	n.applyState(state, sealShares)
	n.head.Number = state.Record.FirstNumber - 1
}

// startEpoch announces the update's epoch and adds its first block.
func (n *migratedNetwork) startEpoch(update *protocol.Update) *version3Block {
	n.t.Helper()
	n.announceEpoch(update, n.getSealShares())
	return n.payPayouts()
}

func (n *migratedNetwork) payPayouts() *version3Block {
	return n.addBlock(n.state.Payouts.ListTransfers(n.state.Record.FirstNumber)...)
}

// findBond returns the table index of the bond with id, or -1.
func (n *migratedNetwork) findBond(id uint64) int {
	return slices.IndexFunc(n.state.Table.Bonds, func(bond protocol.Bond) bool { return bond.ID == id })
}

// openLightChain returns the chain of a light client that has applied proofs.
func (n *migratedNetwork) openLightChain(proofs ...*protocol.EpochProof) *protocol.Chain {
	n.t.Helper()
	chain, err := n.genesis.Genesis.Light().Open(n.chain.ID)
	requireNoError(n.t, err)
	for _, proof := range proofs {
		chain, err = protocol.ApplyEpochProof(chain, copyValue(proof))
		requireNoError(n.t, err)
	}
	return chain
}

// copyValue returns the result of encoding and decoding value.
func copyValue[T any, P interface {
	*T
	protocol.Encodable
}](value P) P {
	copied := P(new(T))
	return requireValue(copied, protocol.Decode(protocol.Encode(value), copied))
}

package protocol_test

import (
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// executeNaively is the specification's table of results, on a whole state.
func executeNaively(accounts testchain.Accounts, transfer *protocol.Transfer, id protocol.Hash) (protocol.Result, uint64) {
	edit := func(address protocol.Address, change func(*trie.Account)) {
		account := accounts[address.TrieKey()]
		change(&account)
		accounts[address.TrieKey()] = account
	}
	move := func(source, destination protocol.Address, amount uint64) {
		if amount > 0 {
			edit(source, func(account *trie.Account) { account.Balance -= amount })
			edit(destination, func(account *trie.Account) { account.Balance += amount })
		}
	}
	sender, treasury, isDeposit := transfer.Sender.Address(), protocol.GetTreasuryAddress(), transfer.Kind() == protocol.KindDeposit
	if account, exists := accounts[sender.TrieKey()]; !exists || account.Nonce != transfer.Nonce {
		return protocol.ResultSkipped, 0
	}
	edit(sender, func(account *trie.Account) { account.Nonce++ })
	payer := sender
	if sponsor, isSponsored := transfer.GetSponsor(); isSponsored {
		if payer = sponsor.Address(); accounts[payer.TrieKey()] != (trie.Account{}) || transfer.Fee == 0 {
			edit(payer, func(account *trie.Account) { account.SponsoredCount++ })
		}
	}
	paidFee := min(transfer.Fee, accounts[payer.TrieKey()].Balance)
	move(payer, treasury, paidFee)
	if paidFee < transfer.Fee || accounts[sender.TrieKey()].Balance < transfer.Amount || isDeposit != (transfer.Recipient == treasury) || isDeposit && transfer.Amount != testBondAmount {
		return protocol.ResultFailed, paidFee
	}
	move(sender, transfer.Recipient, transfer.Amount)
	if isDeposit {
		edit(treasury, func(account *trie.Account) { account.Nonce++ })
		accounts[protocol.GetDepositMarker(id).TrieKey()] = trie.Account{Nonce: accounts[treasury.TrieKey()].Nonce}
	}
	return protocol.ResultExecuted, 0
}

func TestVersion3ExecutionMatchesANaiveModel(t *testing.T) {
	t.Parallel()
	n, random := newMigratedNetwork(t, newVersion3Options(12, 3, 2)), rand.New(rand.NewPCG(3, 3))
	keys, outcomes := n.newKeys(0, getNodeKey(0), 0), map[[2]uint8]bool{}
	for range 60 {
		// Few accounts with small balances make every overlap of sender, recipient and sponsor frequent. Account 104 does not exist.
		for account := range uint64(4) {
			n.accounts[testchain.GetAddress(100+account).TrieKey()] = trie.Account{Balance: []uint64{0, 3, 1004, 3000}[random.IntN(4)]}
		}
		delete(n.accounts, testchain.GetAddress(104).TrieKey())
		n.head.StateRoot = n.accounts.ComputeRoot()
		original, expected := n.accounts, maps.Clone(n.accounts)
		var transfers []protocol.Transfer
		var results []protocol.Result
		var paidFees []uint64
		for n.accounts = expected; len(transfers) < 9; {
			sender, amount, fee := 100+random.Uint64N(4), []uint64{1, 3, testBondAmount}[random.IntN(3)], 1+random.Uint64N(4)
			recipient := []protocol.Address{testchain.GetAddress(100 + random.Uint64N(5)), protocol.GetTreasuryAddress()}[random.IntN(3)/2]
			transfer := n.newTransfer(sender, recipient, amount, fee, nil)
			if sponsor := 100 + random.Uint64N(5); random.IntN(2) == 0 && sponsor != sender {
				transfer = n.newSponsored(sender, recipient, sponsor, amount, fee)
			} else if random.IntN(2) == 0 {
				transfer = n.newTransfer(sender, recipient, amount, fee, func(transfer *protocol.Transfer) { transfer.Expiry = n.head.Number + 1; transfer.SetDeposit(keys) })
			}
			result, paidFee := executeNaively(expected, &transfer, transfer.ComputeID(n.chain.ID))
			transfers, results, paidFees = append(transfers, transfer), append(results, result), append(paidFees, paidFee)
			outcomes[[2]uint8{uint8(transfer.Kind()), uint8(result)}] = true
		}
		n.accounts = original
		block := n.addBlock(transfers...)
		if !slices.Equal(block.Results, results) || !slices.Equal(block.PaidFees, paidFees) || !maps.Equal(n.accounts, expected) {
			t.Fatalf("results are %v with fees %v, expected %v with %v, or the states differ", block.Results, block.PaidFees, results, paidFees)
		}
		_, err := n.chain.CheckBlockCommitment(copyValue(&block.Block))
		requireNoError(t, err)
	}
	if len(outcomes) != 6 {
		t.Errorf("only these kinds and results occurred: %v", outcomes)
	}
}

func TestSkippedTransferPaysNoFee(t *testing.T) {
	n := newMigratedNetwork(t, newVersion3Options(12, 1, 1))
	transfers := []protocol.Transfer{n.newSponsored(500, testchain.GetAddress(1), 2, 1, 1), n.newDeposit(501, 1, n.newKeys(501, getNodeKey(0), 0))}
	block, accounts := n.buildBlock(testchain.Edits{}, transfers...)
	if !slices.Equal(block.Results, []protocol.Result{protocol.ResultSkipped, protocol.ResultSkipped}) || !maps.Equal(accounts, n.accounts) {
		t.Errorf("results are %v, expected skipped ones that change no account", block.Results)
	}
}

// newNetworkAtBoundary returns a network whose next block starts an epoch with payouts.
func newNetworkAtBoundary(t testing.TB, depth uint32) *migratedNetwork {
	n := newMigratedNetwork(t, newVersion3Options(12, 3, depth))
	n.addBlock(n.newTransfer(0, testchain.GetAddress(1), 1, 100, nil))
	n.announceEpoch(n.newUpdate(), n.getSealShares())
	return n
}

func TestVersion3FraudsHaveProofs(t *testing.T) {
	t.Parallel()
	for depth := range uint32(3) {
		n := newNetworkAtBoundary(t, depth)
		payouts := n.state.Payouts.ListTransfers(n.state.Record.FirstNumber)
		requireFraud := func(name string, expected protocol.FraudKind, edits testchain.Edits, transfers ...protocol.Transfer) {
			t.Helper()
			block, _ := n.buildBlock(edits, transfers...)
			bucket, _ := block.findFraud()
			if bucket < 0 {
				t.Fatalf("%s: every bucket is valid", name)
			}
			proof := copyValue(protocol.NewFraudProof(block.context, n.seal(block.Header).Seal, &block.buckets[bucket]))
			light := n.openLightChain(n.proofs...)
			if fraud, err := light.VerifyFraudProof(proof); err != nil || fraud.Kind != expected {
				t.Errorf("%s at depth %d: fraud is %v with error %v, expected %s", name, depth, fraud, err, expected)
			}
			proof.Payouts = append(proof.Payouts, protocol.Payout{Amount: 1})
			_, err := light.VerifyFraudProof(proof)
			requireError(t, err, protocol.ErrUncommitted)
		}
		stolen := protocol.Payouts{{Recipient: testchain.GetAddress(7), Amount: 1}}.ListTransfers(n.state.Record.FirstNumber)
		requireFraud("missing payout", protocol.FraudListed, testchain.Edits{}, payouts[1:]...)
		requireFraud("replaced payout", protocol.FraudListed, testchain.Edits{}, slices.Concat(stolen, payouts[1:])...)
		requireFraud("repeated payout", protocol.FraudTransfer, testchain.Edits{}, slices.Concat(payouts, payouts[:1])...)
		requireFraud("previous epoch's hash", protocol.FraudHeader, testchain.Edits{Header: func(header *protocol.Header) { header.RegistryHash = n.head.RegistryHash }}, payouts...)
		n.payPayouts()
		requireFraud("payout in a later block", protocol.FraudTransfer, testchain.Edits{}, stolen...)

		failing := n.newTransfer(3, protocol.GetTreasuryAddress(), 5, 2, nil)
		editPayload := func(edit func(*protocol.Payload)) testchain.Edits {
			return testchain.Edits{Payload: func(_ int, payload *protocol.Payload) {
				if len(payload.Transfers) > 0 {
					edit(payload)
				}
			}}
		}
		requireFraud("wrong paid fee", protocol.FraudResult, editPayload(func(payload *protocol.Payload) { payload.PaidFees[0]-- }), failing)
		requireFraud("no paid fee", protocol.FraudUnparsable, editPayload(func(payload *protocol.Payload) { payload.PaidFees = nil }), failing)
		requireFraud("multiproof without the treasury", protocol.FraudMultiproof, editPayload(func(payload *protocol.Payload) {
			payload.Multiproof = trie.BuildMultiproof(n.accounts.ListLeaves(), protocol.GetTouchedKeys(payload.Transfers).Keys)
		}), n.newTransfer(3, testchain.GetAddress(4), 5, 2, nil))
		unsigned := n.newTransfer(3, testchain.GetAddress(4), 5, 2, func(transfer *protocol.Transfer) { transfer.SetSponsor(protocol.DeriveTestAccountKey(5).PublicKey()) })
		requireFraud("no sponsor's signature", protocol.FraudTransfer, testchain.Edits{}, unsigned)
		requireFraud("own sponsor", protocol.FraudTransfer, testchain.Edits{}, n.newSponsored(3, testchain.GetAddress(4), 3, 5, 2))

		n.addEditedBlock(testchain.Edits{Header: func(header *protocol.Header) { header.NextEpochHash[0] = 1 }})
		n.addBlock()
		requireFraud("retracted announcement", protocol.FraudHeader, testchain.Edits{Header: func(header *protocol.Header) { header.NextEpochHash[0] = 0 }})
	}
}

// Under ZIP-215, R = identity and S = 0 sign every message for a key of small order.
func TestNobodySignsForTheTreasury(t *testing.T) {
	payout, forgery := protocol.Payouts{{Amount: 1}}.ListTransfers(1)[0], protocol.Ed25519Signature{0: 1}
	if payout.Sender.Address() != protocol.GetTreasuryAddress() || payout.Sender.Verify([]byte("any"), forgery) || !(protocol.PublicKey{}).Verify([]byte("any"), forgery) {
		t.Error("the forgery must be valid for the zero key, and not for the treasury's")
	}
}

func TestEachSponsorSignatureIsCheckedAndSignsNothingElse(t *testing.T) {
	n := newMigratedNetwork(t, newVersion3Options(12, 3, 1))
	var transfers []protocol.Transfer
	for amount := range uint64(40) {
		transfers = append(transfers, n.newTransfer(0, testchain.GetAddress(1), 1+amount, 1, nil), n.newSponsored(0, testchain.GetAddress(1), 2, 1+amount, 1))
	}
	replaceSponsorSignature := func(transfer *protocol.Transfer, signature []byte) {
		encoded := protocol.Encode(transfer)
		copy(encoded[len(encoded)-len(signature):], signature)
		*transfer = protocol.Transfer{}
		requireNoError(t, protocol.Decode(encoded, transfer))
	}
	id := transfers[7].ComputeID(n.chain.ID)
	asSender := protocol.DeriveTestAccountKey(2).Sign(protocol.BuildMessage("transfer", n.chain.ID, id[:]))
	replaceSponsorSignature(&transfers[7], asSender[:])
	replaceSponsorSignature(&transfers[61], protocol.Encode(&transfers[63])[transfers[63].Size()-64:])
	_, errs := n.chain.GetLatestEpoch().VerifyTransfers(transfers)
	for index, err := range errs {
		if (err != nil) != (index == 7 || index == 61) {
			t.Errorf("transfer %d has error %v, expected one only for 7 and 61", index, err)
		}
	}
}

func TestMergedListsKeepOneSponsorSignature(t *testing.T) {
	n := newMigratedNetwork(t, newVersion3Options(12, 3, 1))
	signed := n.newSponsored(0, testchain.GetAddress(1), 2, 1, 1)
	other := signed
	other.SetSponsor(protocol.DeriveTestAccountKey(2).PublicKey())
	for _, transfers := range [][]protocol.Transfer{{signed, other}, {other, signed}} {
		if merged := n.chain.MergeLists([]protocol.ListProposal{{Transfers: transfers}}); len(merged) != 1 || merged[0] != other {
			t.Errorf("merged lists are %v, expected only the transfer with the lower signature", merged)
		}
	}
}

func TestEarlierVersionsRefuseEveryEncodingOfVersion3(t *testing.T) {
	t.Parallel()
	for depth := range uint32(3) {
		n := newMigratedNetwork(t, newVersion3Options(12, 3, depth))
		old, parent := n.genesis, n.lastOldBlock
		chain, epoch := old.Chain, old.Chain.GetGenesisEpoch()
		requireRefusal := func(_ any, err error) { t.Helper(); requireError(t, err, protocol.ErrInvalid) }
		requireUnparsable := func(block *testchain.Block) {
			t.Helper()
			var fraud *protocol.FraudError
			if _, err := protocol.VerifyBucket(block.Context, &block.Buckets[2]); !errors.As(err, &fraud) || fraud.Kind != protocol.FraudUnparsable {
				t.Errorf("error is %v, expected an unparsable payload", err)
			}
		}
		for _, transfer := range []protocol.Transfer{
			n.newSponsored(0, testchain.GetAddress(1), 2, 1, 1), n.newDeposit(0, 1, n.newKeys(0, getNodeKey(0), 0)), protocol.Payouts{{Amount: 1}}.ListTransfers(9)[0],
		} {
			_, errs := epoch.VerifyTransfers([]protocol.Transfer{transfer})
			list, block := old.ProposeList(1, 0, transfer), old.BuildBlock(parent, transfer)
			for _, err := range []error{
				errs[0], epoch.CheckTransferFields(&transfer), chain.VerifyListProposal(&list), chain.VerifyCertifiedList(old.CertifyList(list)), chain.VerifyInclusionList(old.ConfirmList(list)),
				chain.VerifyEvidence(&protocol.Evidence{Kind: protocol.EvidenceDoubleList, Lists: [2]protocol.ListProposal{list, old.ProposeList(1, 0)}}),
			} {
				requireError(t, err, protocol.ErrInvalid)
			}
			requireUnparsable(block)
			requireRefusal(chain.CheckBlockCommitment(&block.Block))
			requireRefusal(chain.VerifyReceipt(block.BuildReceipt(0)))
			named := *block.Context.Named
			named.ListSet = protocol.NewListSet(list.Hash())
			block.Header.ParentCertificateHash = named.Hash()
			requireRefusal(chain.NewBlockContext(&block.Header, &parent.Header, &named, []protocol.ListProposal{list}))
		}

		failing := old.NewTransfer(0, 1, math.MaxUint64-1, 0)
		requireUnparsable(old.BuildEditedBlock(parent, testchain.Edits{Payload: func(_ int, payload *protocol.Payload) { payload.PaidFees = []uint64{1} }}, failing))
		block := old.BuildBlock(parent, failing)
		receipt := block.BuildReceipt(0)
		receipt.Proof.HasPaidFee = true
		requireRefusal(chain.VerifyReceipt(receipt))

		header := block.Header
		header.IsVersion3 = true
		sealed, proposer := old.Seal(header), old.Propose(0, &header)
		requireError(t, epoch.VerifySeal(sealed), protocol.ErrInvalid)
		requireError(t, epoch.VerifyProposerSignature(&header, &proposer), protocol.ErrInvalid)
		requireError(t, chain.VerifyCertificate(old.Certify(sealed, nil, old.ListCheckers())), protocol.ErrUnknownEpoch)
		requireRefusal(chain.NewBlockContext(&header, &parent.Header, block.Context.Named, nil))
		requireRefusal(protocol.VerifyNotice(chain, &n.state.Table, protocol.NewExitNotice(chain.ID, 0, old.NodeKeys[4])))
	}
}

func TestPayloadCannotMixFailedResultsWithAndWithoutFees(t *testing.T) {
	payload := protocol.Payload{Transfers: make([]protocol.Transfer, 2), Results: []protocol.Result{protocol.ResultFailed, protocol.ResultFailed}, PaidFees: []uint64{0, 0}}
	encoded, offset := payload.Encode(), 4+2*protocol.MinTransferSize
	requireNoError(t, protocol.Decode(encoded, &protocol.Payload{}))
	for _, start := range []int{offset, offset + 9} {
		requireError(t, protocol.Decode(slices.Replace(slices.Clone(encoded), start, start+9, byte(protocol.ResultFailed)), &protocol.Payload{}), protocol.ErrMalformed)
	}
}

// BenchmarkVerifyBucket times a bucket of 1,000 transfers among 20,000 accounts in versions 2 and 3.
func BenchmarkVerifyBucket(b *testing.B) {
	options := newVersion3Options(12, 1, 2)
	options.AccountCount = 20_000
	n := newMigratedNetwork(b, options)
	var transfers []protocol.Transfer
	for sender := range uint64(1000) {
		transfers = append(transfers, n.genesis.NewTransfer(100+sender, 5000+sender, 1, 0))
	}
	old, block := n.genesis.BuildBlock(n.lastOldBlock, transfers...), n.addBlock(transfers...)
	run := func(name string, context *protocol.BlockContext, data *protocol.BucketData) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := protocol.VerifyBucket(context, data)
				requireNoError(b, err)
			}
		})
	}
	run("version=2", old.Context, &old.Buckets[0])
	run("version=3", block.context, &block.buckets[0])
	for index := range uint64(len(transfers)) {
		transfers[index] = n.newSponsored(100+index, testchain.GetAddress(5000+index), 10_000+index, 1, 1)
	}
	block = n.addBlock(transfers...)
	run("version=3/sponsored", block.context, &block.buckets[0])
}

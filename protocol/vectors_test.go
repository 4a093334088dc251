package protocol_test

import (
	"bytes"
	"crypto/sha512"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"os"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// vectorChains is indexed by pipeline_depth, where 0 is version 1.
var vectorChains = []struct {
	path       string
	intervalMS uint32
}{{"testdata/vectors.json", 1000}, {"testdata/vectors_depth_1.json", 30}, {"testdata/vectors_depth_2.json", 100}}

var shouldUpdateVectors = flag.Bool("update", false, "rewrite the vectors in testdata")

// vectorFile is the committed set of examples that every implementation runs. Byte slices are base64.
type vectorFile struct {
	Version      int           `json:"version"`
	ChainID      protocol.Hash `json:"chain_id"`
	LightGenesis []byte        `json:"light_genesis"`
	// Committees holds the committees of the first two draws of Seed, by draw and bucket.
	Seed       protocol.Hash `json:"seed"`
	Committees [][][]uint32  `json:"committees"`
	// Authors are those of slot 7.
	Authors []uint32 `json:"authors_of_anchor_7"`
	Cases   []vector `json:"cases"`
}

type vector struct {
	Type string `json:"type"`
	Name string `json:"name"`
	Data []byte `json:"data"`
	// Certificate is the valid certificate that an account proof belongs to, or the newest one that a client
	// saw before a successor genesis.
	Certificate []byte `json:"certificate,omitempty"`
	IsValid     bool   `json:"valid"`
	// Value is what verifyVector returns for a valid case.
	Value string `json:"value,omitempty"`
}

// verifyVector decodes and verifies a case, and describes what it proves.
func verifyVector(chain *protocol.Chain, test vector) (string, error) {
	var context protocol.Certificate
	if test.Certificate != nil {
		if err := protocol.Decode(test.Certificate, &context); err != nil {
			return "", err
		}
	}
	value := newEncodables()[test.Type]
	if err := protocol.Decode(test.Data, value); err != nil {
		return "", err
	}
	switch value := value.(type) {
	case *protocol.Transfer:
		ids, errs := chain.GetGenesisEpoch().VerifyTransfers([]protocol.Transfer{*value})
		return ids[0].String(), errs[0]
	case *protocol.Certificate:
		return value.Header.Hash().String(), chain.VerifyCertificate(value)
	case *protocol.Receipt:
		id, err := chain.VerifyReceipt(value)
		return fmt.Sprint(id, " ", value.Proof.Result), err
	case *protocol.AccountProof:
		slot, err := chain.VerifyAccountProof(&context.Header, value)
		return fmt.Sprintf("exists=%t balance=%d nonce=%d", slot.Exists, slot.Balance, slot.Nonce), err
	case *protocol.InclusionList:
		return fmt.Sprint("deadline=", value.Deadline()), chain.VerifyInclusionList(value)
	case *protocol.VoidCertificate:
		return fmt.Sprint("height=", value.Height), chain.GetGenesisEpoch().VerifyVoidCertificate(value)
	case *protocol.Evidence:
		return value.Kind.String(), chain.VerifyEvidence(value)
	case *protocol.LightGenesis:
		return value.Spec.Hash().String(), value.VerifySuccession(chain, &context.Header)
	case *protocol.FraudProof:
		fraud, err := chain.VerifyFraudProof(value)
		if err != nil {
			return "", err
		}
		return string(fraud.Kind), nil
	}
	panic("no verifier for the type " + test.Type)
}

func newVector(typeName, name string, isValid bool, value protocol.Encodable) vector {
	return vector{Type: typeName, Name: name, IsValid: isValid, Data: protocol.Encode(value)}
}

func (f *fixture) buildTransferVectors() []vector {
	edit := func(name string, isValid bool, change func(*protocol.Transfer)) vector {
		transfer := f.NewTransfer(0, 1, 5, 0)
		change(&transfer)
		transfer.Sign(f.Chain.ID, protocol.DeriveTestAccountKey(0))
		return newVector("transfer", name, isValid, &transfer)
	}
	foreign := f.NewTransfer(0, 1, 5, 0)
	foreign.Sign(protocol.Hash{1}, protocol.DeriveTestAccountKey(0))
	smallOrder, nonCanonical := f.buildSmallOrderTransfer(), f.buildNonCanonicalTransfer()
	return []vector{
		edit("from test account 0", true, func(*protocol.Transfer) {}),
		edit("longest memo", true, func(t *protocol.Transfer) { t.Memo = string(bytes.Repeat([]byte{0xfe}, 256)) }),
		edit("memo too long", false, func(t *protocol.Transfer) { t.Memo = string(make([]byte, 257)) }),
		edit("zero amount", false, func(t *protocol.Transfer) { t.Amount = 0 }),
		edit("fee below the minimum", false, func(t *protocol.Transfer) { t.Fee = 0 }),
		edit("amount plus fee overflows", false, func(t *protocol.Transfer) { t.Amount = math.MaxUint64 }),
		newVector("transfer", "signed for another chain", false, &foreign),
		newVector("transfer", "small-order key, valid under ZIP-215", true, &smallOrder),
		newVector("transfer", "non-canonical R that is hashed as sent, valid under ZIP-215", true, &nonCanonical),
	}
}

// buildSmallOrderTransfer returns a transfer whose key and R have order 4, and whose S is 0.
func (f *fixture) buildSmallOrderTransfer() protocol.Transfer {
	return protocol.Transfer{Amount: 1, Fee: f.Chain.GetGenesisEpoch().MinFee}
}

// buildNonCanonicalTransfer returns a transfer whose R is the identity with its sign bit set, so that S = H(R, A, M) * a.
func (f *fixture) buildNonCanonicalTransfer() protocol.Transfer {
	transfer, seed := f.NewTransfer(0, 1, 5, 0), protocol.DeriveTestAccountKey(0).Seed()
	id, encodedR, secret := transfer.ComputeID(f.Chain.ID), [32]byte{0: 1, 31: 0x80}, sha512.Sum512(seed[:])
	secret[0], secret[31] = secret[0]&0xf8, secret[31]&0x3f|0x40
	challenge := sha512.Sum512(slices.Concat(encodedR[:], transfer.Sender[:], protocol.BuildMessage("transfer", f.Chain.ID, id[:])))
	secretScalar, _ := scalar.NewFromBytesModOrder(secret[:32])
	product, _ := scalar.NewFromBytesModOrderWide(challenge[:])
	encodedS, _ := product.Mul(product, secretScalar).MarshalBinary()
	transfer.Signature = protocol.Ed25519Signature(slices.Concat(encodedR[:], encodedS))
	return transfer
}

func (f *fixture) buildCertificateVectors() []vector {
	sealed, all := f.blocks[1].Sealed, f.ListCheckers()
	committee := f.Chain.GetGenesisEpoch().NewCommittees(sealed.Seed()).Draw(0).Committee(1)
	certify := func(name string, isValid bool, signers []uint32, backups ...protocol.Backup) vector {
		return newVector("certificate", name, isValid, f.Certify(sealed, nil, signers, backups...))
	}
	edit := func(name string, change func(*protocol.Certificate)) vector {
		certificate := f.buildBackedCertificate()
		change(certificate)
		return newVector("certificate", name, false, certificate)
	}
	everyBackup := []protocol.Backup{testchain.NewBackup(4, 1, 13, 13)}
	for bucket := range uint32(4) {
		everyBackup = slices.Insert(everyBackup, int(bucket), testchain.NewBackup(bucket, 1, 12, 12))
	}
	otherGenesis := f.Chain.GenesisCertificate()
	otherGenesis.Header.StateRoot[0] ^= 1
	unsealed := &protocol.SealedHeader{Header: sealed.Header, Seal: f.SealKeys[0].Sign(f.Chain.BuildSealMessage(sealed.Header.Hash()))}
	return []vector{
		newVector("certificate", "genesis", true, f.Chain.GenesisCertificate()),
		newVector("certificate", "genesis with another state", false, otherGenesis),
		newVector("certificate", "fully signed with number 0", true, f.Certify(f.Seal(otherGenesis.Header), nil, all)),
		newVector("certificate", "number 0 and one short of a pool quorum", false, f.Certify(f.Seal(otherGenesis.Header), nil, all[:40], everyBackup...)),
		newVector("certificate", "with lists", true, f.blocks[3].Certificate),
		newVector("certificate", "with backups", true, f.buildBackedCertificate()),
		newVector("certificate", "one share as the seal", false, f.Certify(unsealed, nil, all)),
		newVector("certificate", "unsorted list set", false, f.Certify(sealed, protocol.ListSet{{2}, {1}}, all)),
		certify("every checker", true, all),
		certify("exact committee quorum", true, excludeMembers(f.Network, committee, 3)),
		certify("one short of a committee quorum", false, excludeMembers(f.Network, committee, 4)),
		certify("backup one short of a quorum", false, all, testchain.NewBackup(1, 1, 8, 12)),
		certify("backup in draw 0", false, all, testchain.NewBackup(1, 0, 12, 12)),
		certify("repeated backup", false, all, testchain.NewBackup(1, 1, 12, 12), testchain.NewBackup(1, 2, 12, 12)),
		certify("backups out of order", false, all, testchain.NewBackup(2, 1, 12, 12), testchain.NewBackup(1, 1, 12, 12)),
		certify("exact pool quorum", true, all[:41], everyBackup...),
		certify("one short of a pool quorum", false, all[:40], everyBackup...),
		edit("draw of max_draws", func(c *protocol.Certificate) { c.Backups[1].Draw = 64 }),
		edit("backup of a bucket out of range", func(c *protocol.Certificate) { c.Backups[1].Bucket = 5 }),
		edit("bit beyond the pool", func(c *protocol.Certificate) { c.Signers.Set(61) }),
		edit("padded bitmap", func(c *protocol.Certificate) { c.Signers = append(c.Signers, 0) }),
		edit("claimed signer", func(c *protocol.Certificate) { c.Signers.Set(committee[0]) }),
		edit("signature at infinity", func(c *protocol.Certificate) { c.Signature = protocol.Signature{0xc0} }),
		{Type: "certificate", Name: "trailing byte", Data: append(protocol.Encode(f.blocks[1].Certificate), 0)},
	}
}

func (f *fixture) buildProofVectors() []vector {
	editReceipt := func(name string, change func(*protocol.Receipt)) vector {
		receipt := f.blocks[1].BuildReceipt(2)
		change(receipt)
		return newVector("receipt", name, false, receipt)
	}
	proveAccount := func(name string, isValid bool, number int, proof *protocol.AccountProof) vector {
		test := newVector("account_proof", name, isValid, proof)
		test.Certificate = protocol.Encode(f.blocks[number].Certificate)
		return test
	}
	afterBucket := func(bucket uint32) *protocol.AccountProof {
		proof := f.blocks[1].ProveAccount(testchain.GetAddress(0))
		proof.IsAfterBucket, proof.Bucket, proof.Descriptor = true, bucket, f.blocks[1].Buckets[4].Current
		return proof
	}
	misaddressed := f.blocks[1].ProveAccount(testchain.GetAddress(0))
	misaddressed.Address = testchain.GetAddress(1)
	return []vector{
		newVector("receipt", "executed with a memo", true, f.blocks[1].BuildReceipt(0)),
		newVector("receipt", "failed", true, f.blocks[1].BuildReceipt(2)),
		newVector("receipt", "last transaction", true, f.blocks[1].BuildReceipt(14)),
		newVector("receipt", "skipped", true, f.blocks[4].BuildReceipt(slices.Index(f.blocks[4].Results, protocol.ResultSkipped))),
		editReceipt("failure shown as executed", func(r *protocol.Receipt) { r.Proof.Result = protocol.ResultExecuted }),
		editReceipt("another amount", func(r *protocol.Receipt) { r.Proof.Transfer.Amount-- }),
		editReceipt("index beyond the count", func(r *protocol.Receipt) { r.Proof.Index += 4 }),
		editReceipt("another bucket", func(r *protocol.Receipt) { r.Proof.Bucket++ }),
		editReceipt("extra sibling", func(r *protocol.Receipt) { r.Proof.Path = append(r.Proof.Path, protocol.Hash{}) }),
		editReceipt("certificate of another block", func(r *protocol.Receipt) { r.Certificate = *f.blocks[2].Certificate }),
		editReceipt("seal without votes", func(r *protocol.Receipt) { r.Certificate.Signature = r.Certificate.Seal }),
		proveAccount("sender", true, 1, f.blocks[1].ProveAccount(testchain.GetAddress(0))),
		proveAccount("at genesis", true, 0, f.blocks[0].ProveAccount(testchain.GetAddress(0))),
		proveAccount("absent", true, 1, f.blocks[1].ProveAccount(testchain.GetAddress(500))),
		proveAccount("after a bucket", true, 1, afterBucket(4)),
		proveAccount("after another bucket", false, 1, afterBucket(3)),
		proveAccount("older state", false, 1, f.blocks[0].ProveAccount(testchain.GetAddress(0))),
		proveAccount("another address", false, 1, misaddressed),
	}
}

func (f *fixture) buildAccusationVectors() []vector {
	all, cases := f.ListCheckers(), f.buildFraudCases()
	invalid, honest := cases[0].block, f.blocks[4]
	acknowledged, short := protocol.InclusionList{Proposal: f.lists[0], Quorum: f.CertifyList(f.lists[0]).Quorum}, f.ConfirmList(f.lists[0])
	short.Quorum = f.SignQuorum(f.Chain.BuildConfirmationMessage(f.lists[0].Hash(), 0), all[:40])
	otherVoid := f.Void(&invalid.Header)
	otherVoid.ParentHash[0] ^= 1
	wrongSeal, wrongProposer := invalid.BuildFraudProof(3), f.Propose(1, &invalid.Header)
	wrongSeal.Seal, wrongProposer.Producer = honest.Sealed.Seal, 2
	headers := [2]protocol.SealedHeader{*honest.Sealed, *invalid.Sealed}
	doubleVote := func(first, second []uint32) *protocol.Evidence {
		votes := [2]protocol.Vote{f.Vote(honest.Sealed, nil, 0, first), f.Vote(invalid.Sealed, nil, 1, second)}
		return &protocol.Evidence{Kind: protocol.EvidenceDoubleVote, Headers: headers, Votes: votes}
	}
	doubleList := func(second protocol.ListProposal) *protocol.Evidence {
		return &protocol.Evidence{Kind: protocol.EvidenceDoubleList, Lists: [2]protocol.ListProposal{f.lists[0], second}}
	}
	// Double-list evidence proves only that a checker signed twice, whatever the proposals hold.
	outsider := all[slices.IndexFunc(all, func(checker uint32) bool { return !slices.Contains(f.Chain.SampleAuthors(0), checker) })]
	outsiderLists := [2]protocol.ListProposal{{Author: outsider}, {Author: outsider, Transfers: []protocol.Transfer{{}}}}
	for index := range outsiderLists {
		outsiderLists[index].Signature = f.PoolKeys.Sign(f.Chain.BuildListMessage(&outsiderLists[index]), []uint32{outsider})
	}
	unsignedList := f.ProposeList(0, 0, f.transfers[5])
	unsignedList.Signature = f.lists[0].Signature
	vectors := []vector{
		newVector("inclusion_list", "confirmed", true, f.ConfirmList(f.lists[0])),
		newVector("inclusion_list", "only acknowledged", false, &acknowledged),
		newVector("inclusion_list", "one short of a pool quorum", false, short),
		newVector("inclusion_list", "confirmed for a later anchor", f.Chain.GetGenesisEpoch().GetVersion() == 2, f.ConfirmListAt(f.lists[0], 9)),
		newVector("void_certificate", "every checker", true, f.Void(&invalid.Header)),
		newVector("void_certificate", "another parent", false, otherVoid),
		newVector("evidence", "double seal", true, &protocol.Evidence{Kind: protocol.EvidenceDoubleSeal, Headers: headers}),
		newVector("evidence", "one seal twice", false, &protocol.Evidence{Kind: protocol.EvidenceDoubleSeal, Headers: [2]protocol.SealedHeader{headers[0], headers[0]}}),
		newVector("evidence", "seals of two heights", false, &protocol.Evidence{Kind: protocol.EvidenceDoubleSeal, Headers: [2]protocol.SealedHeader{headers[0], *f.blocks[1].Sealed}}),
		newVector("evidence", "double vote", true, doubleVote(all[:3], all[2:5])),
		newVector("evidence", "votes of different checkers", false, doubleVote(all[:3], all[3:5])),
		newVector("evidence", "double list", true, doubleList(f.ProposeList(0, 0, f.transfers[5]))),
		newVector("evidence", "double list of a non-author with invalid transfers", true, &protocol.Evidence{Kind: protocol.EvidenceDoubleList, Lists: outsiderLists}),
		newVector("evidence", "double list with a copied signature", false, doubleList(unsignedList)),
		newVector("evidence", "lists of two authors", false, doubleList(f.lists[1])),
		newVector("fraud_proof", "valid bucket with listed transactions", false, honest.BuildFraudProof(1)),
		newVector("fraud_proof", "valid bucket of the first block", false, f.blocks[1].BuildFraudProof(0)),
		newVector("fraud_proof", "valid empty bucket", false, f.blocks[2].BuildFraudProof(4)),
		newVector("fraud_proof", "valid bucket that creates accounts", false, honest.BuildFraudProof(2)),
		newVector("fraud_proof", "seal of another header", false, wrongSeal),
		newVector("fraud_proof", "payload of another block", false, protocol.NewFraudProof(honest.Context, honest.Sealed.Seal, &invalid.Buckets[3])),
		newVector("fraud_proof", "proposal", true, protocol.NewProposalFraudProof(invalid.Context, f.Propose(1, &invalid.Header), &invalid.Buckets[3])),
		newVector("fraud_proof", "proposal of another producer", false, protocol.NewProposalFraudProof(invalid.Context, wrongProposer, &invalid.Buckets[3])),
	}
	for _, test := range cases {
		vectors = append(vectors, newVector("fraud_proof", test.name, true, test.block.BuildFraudProof(test.bucket)))
	}
	return vectors
}

// buildWindowVectors returns the cases of version 2's lists.
func (f *fixture) buildWindowVectors() []vector {
	certifySet := func(name string, isValid bool, size int) vector {
		set := make(protocol.ListSet, size)
		for index := range set {
			set[index][0] = byte(index)
		}
		return newVector("certificate", name, isValid, f.Certify(f.blocks[1].Sealed, set, f.ListCheckers()))
	}
	moveAnchor := func(name string, anchor uint64) vector {
		list := f.ConfirmListAt(f.lists[0], 9)
		list.Anchor = anchor
		return newVector("inclusion_list", name, false, list)
	}
	hash, unanchored := f.lists[0].Hash(), f.ConfirmList(f.lists[0])
	unanchored.Quorum = f.SignQuorum(protocol.BuildMessage("confirm", f.Chain.ID, hash[:]), f.ListCheckers())
	return []vector{
		certifySet("full list set", true, f.Chain.GetGenesisEpoch().GetListSetLimit()),
		certifySet("list set above the limit", false, f.Chain.GetGenesisEpoch().GetListSetLimit()+1),
		moveAnchor("another anchor", 8),
		moveAnchor("anchor removed", 0),
		newVector("inclusion_list", "anchor below the slot", false, f.ConfirmListAt(f.ProposeList(3, 0, f.transfers[0]), 2)),
		newVector("inclusion_list", "message of version 1", false, unanchored),
		{Type: "inclusion_list", Name: "slot repeated as the anchor", Data: append(protocol.Encode(f.ConfirmList(f.lists[0])), make([]byte, 8)...)},
	}
}

// buildDepthVectors returns the cases that depend on the pipeline depth.
func (f *fixture) buildDepthVectors() []vector {
	isPipelined, invalid := f.Chain.GetDepth() == 2, f.buildFraudCases()[0]
	setParent := func(name string, isValid bool, proof *protocol.FraudProof, parent *protocol.Header) vector {
		proof.Parent = parent
		return newVector("fraud_proof", name, isValid, proof)
	}
	otherParent := f.BuildBlock(f.blocks[2], f.NewTransfer(9, 1, 1, 0))
	headers, voters := [2]protocol.SealedHeader{*f.blocks[4].Sealed, *f.BuildBlock(otherParent).Sealed}, f.ListCheckers()[:3]
	votes := [2]protocol.Vote{f.Vote(&headers[0], nil, 0, voters), f.Vote(&headers[1], nil, 0, voters)}
	return []vector{
		setParent("with the parent header", isPipelined, invalid.block.BuildFraudProof(invalid.bucket), &f.blocks[3].Header),
		setParent("without the parent header", !isPipelined, invalid.block.BuildFraudProof(invalid.bucket), nil),
		setParent("valid bucket with a false parent header", false, f.blocks[4].BuildFraudProof(0), &otherParent.Header),
		newVector("evidence", "seals of one height on two parents", !isPipelined, &protocol.Evidence{Kind: protocol.EvidenceDoubleSeal, Headers: headers}),
		newVector("evidence", "votes at one height on two parents", true, &protocol.Evidence{Kind: protocol.EvidenceDoubleVote, Headers: headers, Votes: votes}),
	}
}

func (f *fixture) buildSuccessorVectors() []vector {
	options := testchain.NewOptions()
	options.Name, options.CheckerCount, options.PipelineDepth = "successor", 8, f.Chain.GetGenesisEpoch().PipelineDepth
	succeed := func(name string, isValid bool, seen *testchain.Block, change func(*protocol.LightGenesis)) vector {
		genesis := testchain.NewSuccessor(options, f.blocks[2]).Genesis.Light()
		change(genesis)
		test := newVector("successor_genesis", name, isValid, genesis)
		test.Certificate = protocol.Encode(seen.Certificate)
		return test
	}
	keep := func(*protocol.LightGenesis) {}
	return []vector{
		succeed("from the newest seen block", true, f.blocks[2], keep),
		succeed("from a later block", true, f.blocks[1], keep),
		succeed("from an earlier block", false, f.blocks[3], keep),
		succeed("from a conflicting block", false, f.BuildBlock(f.blocks[1], f.NewTransfer(9, 1, 1, 0)), keep),
		succeed("another state", false, f.blocks[1], func(g *protocol.LightGenesis) { g.Spec.StateRoot[0] ^= 1 }),
		succeed("block that is not final", false, f.blocks[1], func(g *protocol.LightGenesis) {
			g.PredecessorCertificate = protocol.Encode(f.Certify(f.blocks[2].Sealed, nil, f.ListCheckers()[:40]))
		}),
	}
}

func (f *fixture) buildVectorFile() vectorFile {
	file := vectorFile{
		Version: int(f.Chain.GetGenesisEpoch().GetVersion()), ChainID: f.Chain.ID, LightGenesis: protocol.Encode(f.Genesis.Light()),
		Seed: f.blocks[1].Sealed.Seed(), Committees: make([][][]uint32, 2), Authors: f.Chain.SampleAuthors(7),
	}
	if f.Chain.GetGenesisEpoch().GetVersion() == 1 {
		file.Cases = slices.Concat(f.buildTransferVectors(), f.buildCertificateVectors(), f.buildProofVectors(), f.buildAccusationVectors(), f.buildSuccessorVectors())
	} else {
		file.Cases = slices.Concat(f.buildWindowVectors(), f.buildDepthVectors(), f.buildAccusationVectors(), f.buildSuccessorVectors()[:1])
	}
	for draw := range file.Committees {
		for bucket := range f.Chain.GetGenesisEpoch().BucketCount {
			file.Committees[draw] = append(file.Committees[draw], f.Chain.GetGenesisEpoch().NewCommittees(file.Seed).Draw(uint32(draw)).Committee(bucket))
		}
	}
	for index, test := range file.Cases {
		if test.IsValid {
			file.Cases[index].Value, _ = verifyVector(f.Chain, test)
		}
	}
	return file
}

func readVectorFile(t testing.TB, path string) (vectorFile, *protocol.Chain) {
	data, err := os.ReadFile(path)
	requireNoError(t, err)
	var file vectorFile
	requireNoError(t, json.Unmarshal(data, &file))
	var genesis protocol.LightGenesis
	requireNoError(t, protocol.Decode(file.LightGenesis, &genesis))
	chain, err := genesis.Open(file.ChainID)
	requireNoError(t, err)
	return file, chain
}

func TestEncodingsMatchTheCommittedVectors(t *testing.T) {
	for depth, chain := range vectorChains {
		built, err := json.MarshalIndent(newFixture(uint32(depth), chain.intervalMS).buildVectorFile(), "", " ")
		requireNoError(t, err)
		if *shouldUpdateVectors {
			requireNoError(t, os.WriteFile(chain.path, built, 0o644))
		}
		committed, err := os.ReadFile(chain.path)
		requireNoError(t, err)
		if !bytes.Equal(built, committed) {
			t.Errorf("%s differs from the built vectors; if only cases were added, run the test with -update", chain.path)
		}
	}
}

func TestCommittedVectorsVerifyAsLabelled(t *testing.T) {
	for _, entry := range vectorChains {
		file, chain := readVectorFile(t, entry.path)
		for _, test := range file.Cases {
			value, err := verifyVector(chain, test)
			if (err == nil) != test.IsValid || test.IsValid && value != test.Value {
				t.Errorf("%s: %s %q: value %q and error %v, expected valid=%t and value %q", entry.path, test.Type, test.Name, value, err, test.IsValid, test.Value)
			}
		}
	}
}

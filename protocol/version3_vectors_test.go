package protocol_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"testing"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

const version3VectorPath = "testdata/version_3_vectors.json"

// version3VectorFile holds examples for a chain that migrated from version 2. Byte slices are base64.
type version3VectorFile struct {
	ChainID      protocol.Hash `json:"chain_id"`
	LightGenesis []byte        `json:"light_genesis"`
	// EpochProofs lead to the epoch under which the cases are verified. Table is its bond table.
	EpochProofs [][]byte `json:"epoch_proofs"`
	Table       []byte   `json:"table"`
	Cases       []vector `json:"cases"`
}

type version3Verifier struct {
	chain *protocol.Chain
	table protocol.BondTable
}

var version3Types = map[string]func() protocol.Encodable{
	"transfer": func() protocol.Encodable { return &protocol.Transfer{} }, "receipt": func() protocol.Encodable { return &protocol.Receipt{} },
	"block": func() protocol.Encodable { return &protocol.Block{} }, "fraud_proof": func() protocol.Encodable { return &protocol.FraudProof{} },
	"notice": func() protocol.Encodable { return &protocol.Notice{} }, "update": func() protocol.Encodable { return &protocol.Update{} },
	"epoch_proof": func() protocol.Encodable { return &protocol.EpochProof{} }, "epoch_state": func() protocol.Encodable { return &protocol.EpochState{} },
}

// verify returns a case's value: an ID, a receipt's ID and result, a header hash, a kind of fraud, the changed table indexes or the next epoch's hash.
func (v *version3Verifier) verify(value protocol.Encodable) (string, error) {
	getEpochHash := func(chain *protocol.Chain, err error) (string, error) {
		if err != nil {
			return "", err
		}
		return chain.GetLatestEpoch().RegistryHash.String(), nil
	}
	switch value := value.(type) {
	case *protocol.Transfer:
		ids, errs := v.chain.GetLatestEpoch().VerifyTransfers([]protocol.Transfer{*value})
		return ids[0].String(), errs[0]
	case *protocol.Receipt:
		id, err := v.chain.VerifyReceipt(value)
		return fmt.Sprint(id, " ", value.Proof.Result), err
	case *protocol.Block:
		_, err := v.chain.CheckBlockCommitment(value)
		return value.Header.Hash().String(), err
	case *protocol.FraudProof:
		fraud, err := v.chain.VerifyFraudProof(value)
		if err != nil {
			return "", err
		}
		return string(fraud.Kind), nil
	case *protocol.Notice:
		indexes, err := protocol.VerifyNotice(v.chain, &v.table, value)
		return fmt.Sprint(indexes), err
	case *protocol.Update:
		state, err := protocol.ComputeNextEpoch(v.chain, &v.table, value)
		if err != nil {
			return "", err
		}
		return getEpochHash(protocol.ApplyEpochState(v.chain, state))
	case *protocol.EpochProof:
		return getEpochHash(protocol.ApplyEpochProof(v.chain, value))
	}
	return getEpochHash(protocol.ApplyEpochState(v.chain, value.(*protocol.EpochState)))
}

func (v *version3Verifier) verifyBytes(typeName string, data []byte) (string, error) {
	value := version3Types[typeName]()
	if err := protocol.Decode(data, value); err != nil {
		return "", err
	}
	return v.verify(value)
}

func buildVersion3Vectors(t testing.TB) *version3VectorFile {
	n := newChangedNetwork(t)
	file := &version3VectorFile{ChainID: n.chain.ID, LightGenesis: protocol.Encode(n.genesis.Genesis.Light())}
	add := func(typeName, name string, isValid bool, value protocol.Encodable) {
		file.Cases = append(file.Cases, vector{Type: typeName, Name: name, IsValid: isValid, Data: protocol.Encode(value)})
	}
	update := n.newUpdate()
	update.Suspected.Set(3)
	n.addBlock(n.newTransfer(1, testchain.GetAddress(2), 1, 500, nil))
	n.startEpoch(update)
	n.announceEpoch(n.newUpdate(), n.getSealShares())
	withoutPayouts, _ := n.buildBlock(testchain.Edits{})
	add("fraud_proof", "omitted payouts", true, protocol.NewFraudProof(withoutPayouts.context, n.seal(withoutPayouts.Header).Seal, &withoutPayouts.buckets[0]))
	first := n.payPayouts()
	add("fraud_proof", "valid payouts", false, protocol.NewFraudProof(first.context, n.seal(first.Header).Seal, &first.buckets[0]))
	add("receipt", "payout", true, n.buildReceipt(first, 0))
	add("transfer", "payout", false, &first.Transfers[0])

	sponsored, deposit := n.newSponsored(2, testchain.GetAddress(3), 4, 5, 6), n.newDeposit(5, testBondAmount, n.newKeys(5, getNodeKey(0), 1))
	invalid, _ := n.buildBlock(testchain.Edits{}, n.newTransfer(3, testchain.GetAddress(4), 0, 1, nil))
	block := n.addBlock(sponsored, deposit, n.newTransfer(6, testchain.GetAddress(7), math.MaxUint64-9, 9, nil), n.newSponsored(8, testchain.GetAddress(9), 500, 1, 1))
	add("transfer", "sponsored", true, &sponsored)
	add("transfer", "deposit", true, &deposit)
	sponsored.SetSponsor(protocol.DeriveTestAccountKey(4).PublicKey())
	add("transfer", "without the sponsor's signature", false, &sponsored)
	add("block", "every kind of result", true, &block.Block)
	for index, name := range []string{"sponsored", "deposit", "failed with a fee of 9", "failed with a fee of 0"} {
		add("receipt", name, true, n.buildReceipt(block, index))
	}
	add("receipt", "failed in version 2", true, n.lastOldBlock.BuildReceipt(1))

	exit, heartbeat := protocol.NewExitNotice(n.chain.ID, 12, protocol.DeriveTestAccountKey(0)), protocol.NewHeartbeatNotice(n.chain.ID, &n.state.Table.Bonds[n.findBond(3)], n.genesis.NodeKeys[5])
	invalidVote, _ := n.newInvalidVote(invalid, 2, 1)
	configuration := n.signConfiguration(n.newConfiguration(), n.getSealShares())
	add("notice", "exit", true, exit)
	add("notice", "exit by another key", false, protocol.NewExitNotice(n.chain.ID, 12, getNodeKey(0)))
	add("notice", "heartbeat", true, heartbeat)
	add("notice", "double vote", true, n.newDoubleVote([2]protocol.Header{invalid.Header, block.Header}, [2][]uint32{{1, 2}, {2, 3}}))
	add("notice", "invalid vote", true, invalidVote)
	add("notice", "configuration", true, &protocol.Notice{Kind: protocol.NoticeConfiguration, Configuration: *configuration})

	for _, proof := range n.proofs {
		file.EpochProofs = append(file.EpochProofs, protocol.Encode(proof))
	}
	file.Table = protocol.Encode(&n.state.Table)
	add("epoch_proof", "known epoch", false, n.proofs[len(n.proofs)-1])
	update = n.newUpdate()
	update.Exiting.Set(uint32(n.findBond(12)))
	update.Alive.Set(uint32(n.findBond(3)))
	update.Guilty.Set(uint32(n.findBond(5)))
	update.Configuration = configuration
	add("update", "with a deposit and notices", true, update)
	n.announceEpoch(update, n.getSealShares())
	add("epoch_proof", "next epoch", true, n.proofs[len(n.proofs)-1])
	add("epoch_state", "next epoch", true, n.state)

	verifier := file.openVerifier(t)
	for index, test := range file.Cases {
		if value, err := verifier.verifyBytes(test.Type, test.Data); err == nil {
			file.Cases[index].Value = value
		}
	}
	return file
}

func (f *version3VectorFile) openVerifier(t testing.TB) *version3Verifier {
	var genesis protocol.LightGenesis
	requireNoError(t, protocol.Decode(f.LightGenesis, &genesis))
	verifier := &version3Verifier{chain: requireValue(genesis.Open(f.ChainID))}
	for _, encoded := range f.EpochProofs {
		var proof protocol.EpochProof
		requireNoError(t, protocol.Decode(encoded, &proof))
		verifier.chain = requireValue(protocol.ApplyEpochProof(verifier.chain, &proof))
	}
	requireNoError(t, protocol.Decode(f.Table, &verifier.table))
	return verifier
}

func readVersion3Vectors(t testing.TB) (*version3VectorFile, *version3Verifier) {
	var file version3VectorFile
	requireNoError(t, json.Unmarshal(requireValue(os.ReadFile(version3VectorPath)), &file))
	return &file, file.openVerifier(t)
}

func TestVersion3VectorsAreCurrentAndVerifyAsLabelled(t *testing.T) {
	built := append(requireValue(json.MarshalIndent(buildVersion3Vectors(t), "", " ")), '\n')
	if *shouldUpdateVectors {
		requireNoError(t, os.WriteFile(version3VectorPath, built, 0o644))
	}
	if !bytes.Equal(built, requireValue(os.ReadFile(version3VectorPath))) {
		t.Errorf("%s differs from the built vectors; if the change is intended, run the test with -update", version3VectorPath)
	}
	file, verifier := readVersion3Vectors(t)
	for _, test := range file.Cases {
		if value, err := verifier.verifyBytes(test.Type, test.Data); (err == nil) != test.IsValid || test.IsValid && value != test.Value {
			t.Errorf("%s %q: value %q and error %v, expected valid=%t and value %q", test.Type, test.Name, value, err, test.IsValid, test.Value)
		}
	}
}

func TestFlippingAnyByteOfVersion3ChangesItsOutcome(t *testing.T) {
	file, verifier := readVersion3Vectors(t)
	for _, test := range file.Cases {
		if !test.IsValid || test.Type != "transfer" && test.Type != "epoch_state" && test.Name != "failed with a fee of 9" && test.Name != "heartbeat" {
			continue
		}
		t.Run(test.Type+" "+test.Name, func(t *testing.T) {
			t.Parallel()
			forEachFlippedByte(test.Data, func(offset int, data []byte) {
				if value, err := verifier.verifyBytes(test.Type, data); err == nil && value == test.Value {
					t.Errorf("the value is unchanged after flipping byte %d", offset)
				}
			})
		})
	}
}

// FuzzDecodeVersion3 checks that every accepted encoding is canonical and that verifying it never panics.
func FuzzDecodeVersion3(f *testing.F) {
	file, verifier := readVersion3Vectors(f)
	for _, test := range file.Cases {
		f.Add(test.Data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for typeName, newValue := range version3Types {
			if value := newValue(); protocol.Decode(data, value) == nil {
				if transfer, isTransfer := value.(*protocol.Transfer); !bytes.Equal(protocol.Encode(value), data) || isTransfer && transfer.Size() != len(data) {
					t.Fatalf("%s has two encodings or a wrong size", typeName)
				}
				_, _ = verifier.verify(value)
			}
		}
	})
}

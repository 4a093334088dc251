package cli

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// buildAccusations returns encoded accusations of a block's last bucket, which mints money, and of its valid first one.
func buildAccusations(network *testchain.Network) (valid, invalid []byte) {
	lastBucket := int(network.Chain.GetGenesisEpoch().BucketCount) - 1
	var transfers []protocol.Transfer
	for sender := range uint64(lastBucket + 1) {
		transfers = append(transfers, network.NewTransfer(sender, 9, 1, 0))
	}
	block := network.BuildEditedBlock(network.GenesisBlock, testchain.Edits{Accounts: func(bucket int, accounts testchain.Accounts) {
		if bucket == lastBucket {
			accounts[testchain.GetAddress(77).TrieKey()] = trie.Account{Balance: 1}
		}
	}}, transfers...)
	return protocol.Encode(block.BuildFraudProof(lastBucket)), protocol.Encode(block.BuildFraudProof(0))
}

func (f *fixture) encodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	f.requireSuccess(err)
	return encoded
}

func TestFraudVerifyAcceptsOnlyProofsOfFraud(t *testing.T) {
	f := newFixture(t)
	valid, invalid := buildAccusations(f.Network.Network)
	expected, err := client.VerifyFraudProof(f.Chain, valid)
	f.requireSuccess(err)
	// The file's own description is false, and must not be printed.
	for _, content := range [][]byte{valid, f.encodeJSON(api.FraudProof{Proof: valid, Height: 99})} {
		var page api.FraudProofPage
		f.requireJSON(&page, buildArguments("fraud verify", f.genesisFlags, f.writeFile("proof", content)))
		if len(page.FraudProofs) != 1 || page.FraudProofs[0].Height != 1 || page.FraudProofs[0].Kind != expected.Kind {
			t.Errorf("proofs are %+v, expected one of kind %s at height 1", page.FraudProofs, expected.Kind)
		}
	}
	otherOptions := testapi.NewOptions()
	otherOptions.Name = "other"
	otherChainProof, _ := buildAccusations(testchain.New(otherOptions))
	mixed := f.encodeJSON(api.FraudProofPage{FraudProofs: []api.FraudProof{{Proof: valid}, {Proof: invalid}}})
	for index, content := range [][]byte{invalid, otherChainProof, valid[:len(valid)-1], mixed, []byte(`{"fraud_proofs":[]}`), nil} {
		path := f.writeFile("proof", content)
		if stdout := f.requireFailure(path, buildArguments("fraud verify", f.genesisFlags, path)); stdout != "" {
			t.Errorf("file %d printed %q", index, stdout)
		}
	}
}

func TestFraudVerifyPassesOverAnEndpointThatLacksTheEpoch(t *testing.T) {
	options := testapi.NewOptions()
	options.EpochDuration = 4 * time.Second
	history := testchain.NewHistory(options)
	history.SkipToNextEpoch()
	history.SkipToNextEpoch()
	invalid := history.BuildEditedBlock(history.GetHead(), testchain.Edits{Accounts: func(_ int, accounts testchain.Accounts) {
		accounts[testchain.GetAddress(77).TrieKey()] = trie.Account{Balance: 1}
	}})
	f := startFixture(t, history.First)
	serveEpochs := func(lastIndex int) testapi.Behavior {
		return testapi.EditResponse(func(page *api.EpochPage) {
			for _, proof := range history.Proofs[2 : lastIndex+1] {
				page.Epochs = append(page.Epochs, api.NewEpoch(proof))
			}
		})
	}
	arguments := buildArguments("fraud verify", f.networkFlags, f.writeFile("proof", protocol.Encode(invalid.BuildFraudProof(0))))
	testapi.SetBehavior(serveEpochs(2), f.Producers...)
	f.requireFailure("names a later epoch than 2", arguments)
	testapi.SetBehavior(serveEpochs(3), f.Hosts...)
	f.requireOutput(arguments)
}

func TestFraudListKeepsOnlyVerifiedProofs(t *testing.T) {
	f := newFixture(t)
	valid, invalid := buildAccusations(f.Network.Network)
	serveProof := func(encoded []byte) testapi.Behavior {
		return testapi.EditResponse(func(page *api.FraudProofPage) { page.FraudProofs = []api.FraudProof{{Proof: encoded}} })
	}
	testapi.SetBehavior(serveProof(invalid), f.Producers...)
	testapi.SetBehavior(serveProof(valid), f.Hosts...)
	var page api.FraudProofPage
	listed := f.requireOutput(buildArguments("fraud list --json", f.networkFlags))
	f.requireJSON(&page, buildArguments("fraud verify", f.genesisFlags, f.writeFile("listed.json", []byte(listed))))
	if len(page.FraudProofs) != 1 {
		t.Fatalf("%d proofs are listed, expected 1", len(page.FraudProofs))
	}
	testapi.SetBehavior(testapi.Refuse(api.CodeNotReady), f.Hosts...)
	f.requireFailure("no endpoint", buildArguments("fraud list", f.networkFlags))
}

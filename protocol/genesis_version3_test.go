package protocol_test

import (
	"encoding/json"
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func newVersion3Genesis() *testchain.Network {
	options := newVersion3Options(60, 4, 2)
	options.EpochDuration = time.Hour
	return testchain.New(options)
}

func copyThroughJSON(genesis *protocol.Genesis) *protocol.Genesis {
	return requireValue(protocol.ParseGenesis(requireValue(json.Marshal(genesis))))
}

func TestGenesisOfVersion3StartsWithEpoch1ForNodesAndLightClients(t *testing.T) {
	network := newVersion3Genesis()
	chain, block := requireValue(copyThroughJSON(network.Genesis).Open()), network.BuildBlock(network.GenesisBlock, network.NewDeposit(0, testchain.BondAmount, 0))
	if epoch := chain.GetEpoch(1); chain.ID != network.Chain.ID || epoch.Index != 1 || !block.Header.IsVersion3 || chain.VerifyCertificate(block.Certificate) != nil {
		t.Fatalf("number 1 has epoch %d and header %+v", epoch.Index, block.Header)
	}
	var light protocol.LightGenesis
	if err := protocol.Decode(protocol.Encode(network.Genesis.Light()), &light); err != nil || !reflect.DeepEqual(&light, network.Genesis.Light()) {
		t.Fatalf("decoded %+v with error %v", light.Spec, err)
	}
	record, lightChain := chain.GetFirstEpochState().Record, requireValue(light.Open(chain.ID))
	requireValue(requireValue(protocol.ApplyEpochProof(lightChain, &protocol.EpochProof{Certificate: *block.Certificate, Record: record})).VerifyReceipt(block.BuildReceipt(0)))

	configuration, later := *record.Configuration, record
	configuration.BondAmount++
	record.Configuration, later.FirstNumber = &configuration, 2
	for _, forged := range []*protocol.EpochRecord{&record, &later} {
		if _, err := protocol.ApplyEpochRecord(lightChain, forged); !errors.Is(err, protocol.ErrInvalid) {
			t.Errorf("a first epoch other than the pinned one gives error %v", err)
		}
	}
}

func TestSpecOfVersion3HasOneEncoding(t *testing.T) {
	spec := newVersion3Genesis().Genesis.Spec
	encoded := protocol.Encode(&spec)
	for index := range encoded {
		var decoded protocol.Spec
		encoded[index] ^= 1
		if protocol.Decode(encoded, &decoded) == nil && !reflect.DeepEqual(protocol.Encode(&decoded), encoded) {
			t.Errorf("a change of byte %d decodes to a spec with another encoding", index)
		}
		encoded[index] ^= 1
	}
}

func TestSuccessorRepaysInheritedBonds(t *testing.T) {
	network := newVersion3Genesis()
	genesis, deposit := copyThroughJSON(network.Genesis), network.NewDeposit(3, testchain.BondAmount, 0)
	genesis.InheritedBonds = protocol.InheritBonds(&protocol.BondTable{Bonds: []protocol.Bond{{ID: 7, Balance: 9, Status: protocol.BondActive}}, ForfeitedTotal: 4, DepositCount: 2}, []protocol.Transfer{deposit})
	genesis.Spec.Predecessor.Number = 5
	if _, err := genesis.Open(); !errors.Is(err, protocol.ErrInvalid) {
		t.Errorf("bonds that the spec does not name give error %v", err)
	}
	genesis.Spec.InheritedBondsHash = genesis.InheritedBonds.Hash()
	table := requireValue(copyThroughJSON(genesis).Open()).GetFirstEpochState().Table
	expected := protocol.Bond{ID: 1<<63 + 1, OwnerKey: deposit.Sender, Balance: testchain.BondAmount, Status: protocol.BondClosed, StatusEpoch: 1}
	if len(table.Bonds) != 62 || table.Bonds[61] != expected || table.DepositCount != 3 || table.ForfeitedTotal != 4 {
		t.Errorf("the table has %d bonds, deposit_count %d and forfeited_total %d", len(table.Bonds), table.DepositCount, table.ForfeitedTotal)
	}
	genesis.InheritedBonds.Bonds[0].Status = protocol.BondActive
	genesis.Spec.InheritedBondsHash = genesis.InheritedBonds.Hash()
	if _, err := genesis.Open(); !errors.Is(err, protocol.ErrInvalid) {
		t.Errorf("an active inherited bond gives error %v", err)
	}
}

func TestMigrationNeedsAPoolQuorumOfStatementsUpToItsLastBlock(t *testing.T) {
	network := testchain.New(newVersion3Options(60, 4, 2))
	first := network.BuildBlock(network.GenesisBlock)
	last, epoch := network.BuildBlock(first), network.Chain.GetGenesisEpoch()
	migrated := network.Migrate(last, time.Hour)
	if chain := requireValue(copyThroughJSON(migrated.Genesis).Open()); chain.ID != network.Chain.ID || chain.GetEpoch(2).Index != 0 || chain.GetEpoch(3).Index != 1 || chain.GetMigration() == nil {
		t.Fatalf("the migrated chain has ID %s and epoch %d at number 3", chain.ID, chain.GetEpoch(3).Index)
	}
	sign := func(signer *protocol.Epoch, count int) func(*protocol.Migration) {
		return func(m *protocol.Migration) {
			quorum := network.SignQuorum(signer.BuildStopMessage(2, last.Header.Hash()), network.ListCheckers()[:count])
			m.Stops[0].Signers, m.StopSignature = quorum.Signers, quorum.Signature
		}
	}
	for name, edit := range map[string]func(*protocol.Migration){
		"an earlier block":      func(m *protocol.Migration) { m.Last = *first.Certificate },
		"too few signers":       sign(epoch, epoch.PoolQuorum()-1),
		"version 3's purpose":   sign(migrated.Chain.GetLatestEpoch(), 60),
		"a lowered number":      func(m *protocol.Migration) { m.Last, m.Stops[0].LastNumber = *first.Certificate, 1 },
		"another configuration": func(m *protocol.Migration) { m.Configuration.Configuration.BondAmount++ },
		"repeated signers": func(m *protocol.Migration) {
			sign(epoch, 30)(m)
			point := requireValue(epoch.Scheme.DecodeSignature(m.StopSignature))
			m.Stops, m.StopSignature = append(m.Stops, m.Stops[0]), epoch.Scheme.EncodeSignature(epoch.Scheme.Aggregate([]protocol.Point{point, point}))
		},
	} {
		genesis := copyThroughJSON(migrated.Genesis)
		edit(genesis.Migration)
		if _, err := genesis.Open(); !errors.Is(err, protocol.ErrInvalid) {
			t.Errorf("%s: error is %v, expected ErrInvalid", name, err)
		}
	}
}

func FuzzMigrationHasOneEncodingAndNeverPanics(f *testing.F) {
	network := testchain.New(newVersion3Options(12, 1, 2))
	f.Add(protocol.Encode(network.Migrate(network.BuildBlock(network.GenesisBlock), time.Hour).Genesis.Migration))
	f.Fuzz(func(t *testing.T, data []byte) {
		var migration protocol.Migration
		if protocol.Decode(data, &migration) == nil {
			if _, _ = protocol.VerifyMigration(network.Chain, &migration); !reflect.DeepEqual(protocol.Encode(&migration), data) {
				t.Fatal("the migration has another encoding")
			}
		}
	})
}

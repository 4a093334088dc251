package signer

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestMigrationLowersTheHeightOnceAndKeepsFloorsAndLists(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	network := testchain.New(testchain.NewOptions())
	last := network.BuildBlock(network.GenesisBlock)
	migrated, fileSystem, lastNumber := network.Migrate(last, time.Hour), storage.NewMemoryFileSystem(), uint64(2)
	old := &record{
		ChainID: network.Chain.ID, NodeKey: network.Genesis.Hosts[0].NodeKey, VotedNumber: 2, Floors: Floors{MinHeight: 2, MinNumber: 1, MinSlot: 1}, LastNumber: &lastNumber,
		Sealed: &base64Value[protocol.SealedHeader]{*network.BuildBlock(last).Sealed}, Parent: &base64Value[protocol.Certificate]{*last.Certificate},
		Confirmed: []requiredList{newRequiredList(network.CertifyList(network.ProposeList(1, 0, network.NewTransfer(0, 1, 1, 0))))},
	}
	check(createRecordLog(fileSystem, old))
	check(MigrateRecord(fileSystem, migrated.Chain, migrated.Chain.GetGenesisEpoch().Hosts[0].NodeKey))
	log, stored, err := openRecord(fileSystem, migrated.Chain, migrated.Chain.GetGenesisEpoch().Hosts[0].NodeKey, slog.Default())
	check(err)
	if stored.Sealed.value != *last.Sealed || stored.LastNumber != nil || stored.VotedNumber != 2 || stored.Floors != old.Floors || len(stored.Confirmed) != 1 {
		t.Errorf("the migrated record is %s", stored.encode())
	}

	// Neither a repetition nor an export from before the migration undoes a vote or a stop statement of version 3.
	next, laterNumber := migrated.BuildBlock(last).Sealed, uint64(9)
	check(errors.Join(log.Append((&record{Sealed: &base64Value[protocol.SealedHeader]{*next}, LastNumber: &laterNumber}).encode()), log.Close()))
	check(errors.Join(MigrateRecord(fileSystem, migrated.Chain, migrated.Chain.GetGenesisEpoch().Hosts[0].NodeKey), ImportRecord(fileSystem, migrated.Chain, migrated.Chain.GetGenesisEpoch().Hosts[0].NodeKey, old.encode())))
	log, stored, err = openRecord(fileSystem, migrated.Chain, migrated.Chain.GetGenesisEpoch().Hosts[0].NodeKey, slog.Default())
	check(errors.Join(err, log.Close()))
	if stored.Sealed.value != *next || stored.LastNumber == nil || *stored.LastNumber != laterNumber || stored.MinHeight != 2 {
		t.Errorf("the record after a repetition is %s", stored.encode())
	}
	if _, _, err := openRecord(fileSystem, network.Chain, network.Chain.GetGenesisEpoch().Hosts[0].NodeKey, slog.Default()); err == nil {
		t.Error("the genesis without its migration opens the migrated record")
	}
}

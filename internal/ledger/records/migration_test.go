package records

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestMigrationDropsVoidsAndVotesAboveItsLastBlockOnce(t *testing.T) {
	network, database := testchain.New(testchain.NewOptions()), storage.NewMemoryDatabase()
	first := network.BuildBlock(network.GenesisBlock)
	last := network.BuildBlock(first)
	migrated := network.Migrate(last, time.Hour)
	open := func(chain *protocol.Chain) *Store {
		store, err := Open(database, chain, NewArchiveRetention())
		if err != nil {
			t.Fatal(err)
		}
		return store
	}
	putAttempt := func(signers *testchain.Network, store *Store) {
		next := signers.BuildBlock(last)
		if err := errors.Join(store.PutVoidCertificate(signers.Void(&next.Header)), store.PutVotes(next.Sealed, nil, []protocol.Vote{signers.Vote(next.Sealed, nil, 0, []uint32{0})})); err != nil {
			t.Fatal(err)
		}
	}
	requireAttempt := func(store *Store, isExpected bool) {
		t.Helper()
		void, voidErr := store.GetVoidCertificate(3)
		votes, votesErr := store.GetVotes(3)
		if voidErr != nil || votesErr != nil || (void != nil) != isExpected || (len(votes) > 0) != isExpected {
			t.Errorf("height 3 has the void certificate %v and %d blocks with votes, expected them: %t", void, len(votes), isExpected)
		}
	}
	store := open(network.Chain)
	if putAttempt(network, store); store.PutCertificate(first.Certificate) != nil {
		t.Fatal("storing number 1 failed")
	}
	if store = open(migrated.Chain); store.GetLatestCertificate().Header != last.Header {
		t.Errorf("the latest number is %d, expected 2", store.GetLatestCertificate().Header.Number)
	}
	requireAttempt(store, false)
	putAttempt(migrated, store)
	requireAttempt(open(migrated.Chain), true)
	for name, chain := range map[string]*protocol.Chain{"no migration": network.Chain, "another migration": network.Migrate(last, 2*time.Hour).Chain} {
		if _, err := Open(database, chain, NewArchiveRetention()); !errors.Is(err, storage.ErrFormat) {
			t.Errorf("%s: error is %v, expected ErrFormat", name, err)
		}
	}

	database = storage.NewMemoryDatabase()
	if err := open(network.Chain).PutCertificate(last.Certificate); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(database, network.Migrate(first, time.Hour).Chain, NewArchiveRetention()); !errors.Is(err, ErrConflict) {
		t.Errorf("a migration that reverts a final block gives error %v, expected ErrConflict", err)
	}
}

func TestMigrationDropsOnlyTheAccusationsOfSupersededHeaders(t *testing.T) {
	network, database := testchain.New(testchain.NewOptions()), storage.NewMemoryDatabase()
	last := network.BuildBlock(network.GenesisBlock)
	migrated := network.Migrate(last, time.Hour)
	// requireHeights opens the store with the chain of signers, and then stores accusations of two children of each parent.
	requireHeights := func(signers *testchain.Network, expected []uint64, parents ...*testchain.Block) {
		t.Helper()
		store, err := Open(database, signers.Chain, NewArchiveRetention())
		if err != nil {
			t.Fatal(err)
		}
		var heights []uint64
		for _, record := range store.ListRecords(0, 100, wire.KindSealedFraud, wire.KindDoubleSeal) {
			heights = append(heights, record.Key.Height)
		}
		if !slices.Equal(heights, expected) {
			t.Errorf("the accusations have the heights %v, expected %v", heights, expected)
		}
		for _, parent := range parents {
			first, second := signers.BuildBlock(parent), signers.BuildBlock(parent, signers.NewTransfer(0, 1, 1, 0))
			_, proofErr := store.PutFraudProof(second.BuildFraudProof(0), &protocol.FraudError{})
			_, evidenceErr := store.PutEvidence(&protocol.Evidence{Kind: protocol.EvidenceDoubleSeal, Headers: [2]protocol.SealedHeader{*first.Sealed, *second.Sealed}})
			if err := errors.Join(proofErr, evidenceErr); err != nil {
				t.Fatal(err)
			}
		}
	}
	requireHeights(network, nil, network.GenesisBlock, last)
	requireHeights(migrated, []uint64{1, 1}, last)
	requireHeights(migrated, []uint64{1, 1, 2, 2})
}

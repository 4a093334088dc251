package records

import (
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

var network = testchain.New(testchain.NewOptions())

// requireValue panics on an error, which fails the test.
func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

// The store verifies nothing, so these values are unsigned.
func newCertificate(number uint64) *protocol.Certificate {
	return &protocol.Certificate{Header: protocol.Header{ChainID: network.Chain.ID, Number: number, Height: number}}
}

func newProof(height uint64, isSealed bool, producer uint32) *protocol.FraudProof {
	return &protocol.FraudProof{Header: protocol.Header{Height: height}, IsSealed: isSealed, Proposer: protocol.ProposerSignature{Producer: producer}}
}

func newDoubleList(anchor uint64, author uint32) *protocol.Evidence {
	return &protocol.Evidence{Kind: protocol.EvidenceDoubleList, Lists: [2]protocol.ListProposal{{Slot: anchor, Author: author}, {}}}
}

var fraud = &protocol.FraudError{Kind: protocol.FraudJoin, Detail: "detail"}

func TestCertificatesArriveInAnyOrderAndConflictsAreReported(t *testing.T) {
	database := storage.NewMemoryDatabase()
	store := requireValue(Open(database, network.Chain, NewDefaultRetention()))
	if store.GetLatestCertificate().Hash() != network.Chain.GenesisCertificate().Hash() {
		t.Error("an empty store's latest certificate is not the genesis certificate")
	}
	for _, number := range []uint64{5, 2, 5} {
		requireSuccess(store.PutCertificate(newCertificate(number)))
	}
	store = requireValue(Open(database, network.Chain, NewDefaultRetention()))
	if store.GetLatestCertificate().Header.Number != 5 || requireValue(store.GetCertificate(2)) == nil || requireValue(store.GetCertificate(3)) != nil {
		t.Error("after a restart the store does not have exactly the numbers 2 and 5")
	}
	conflicting := newCertificate(2)
	conflicting.Header.TimestampMS++
	if err := store.PutCertificate(conflicting); !errors.Is(err, ErrConflict) {
		t.Errorf("error is %v, expected ErrConflict", err)
	}
	otherChain := *network.Chain
	otherChain.ID[0]++
	if _, err := Open(database, &otherChain, NewDefaultRetention()); !errors.Is(err, storage.ErrFormat) {
		t.Errorf("error for another chain is %v, expected ErrFormat", err)
	}
}

func TestProofsAndEvidenceSurviveAPowerLoss(t *testing.T) {
	database := storage.NewMemoryDatabase()
	store, proof := requireValue(Open(database, network.Chain, NewDefaultRetention())), newProof(1, true, 0)
	for _, put := range []func() (bool, error){
		func() (bool, error) { return store.PutFraudProof(proof, fraud) },
		func() (bool, error) { return store.PutEvidence(newDoubleList(1, 0)) },
	} {
		isNew := requireValue(put())
		database.Crash(0)
		store = requireValue(Open(database, network.Chain, NewDefaultRetention()))
		if !isNew || requireValue(put()) {
			t.Error("a record is not new exactly once")
		}
	}
	if requireValue(store.GetSealedFraudProof(proof.Header.Hash())) == nil || *store.FindRecord(GetFraudProofKey(proof)).Fraud != *fraud {
		t.Error("the proof or its fraud is lost")
	}
}

func TestOneSignerCannotDisplaceTheRecordsOfAnother(t *testing.T) {
	retention := NewDefaultRetention()
	retention.ProposalFraudSize = 3 * minCharge
	store := requireValue(Open(storage.NewMemoryDatabase(), network.Chain, retention))
	requireValue(store.PutFraudProof(newProof(1, false, 1), fraud))
	for height := range uint64(20) {
		requireValue(store.PutFraudProof(newProof(height, false, 0), fraud))
		requireValue(store.PutEvidence(newDoubleList(height, uint32(height%10))))
	}
	var heights []uint64
	for _, record := range store.ListRecords(0, 100, wire.KindProposalFraud) {
		heights = append(heights, record.Key.Height)
	}
	if !slices.Equal(heights, []uint64{1, 17, 18, 19}) {
		t.Errorf("proposal proofs have the heights %v", heights)
	}
	if count := len(store.ListRecords(0, 100, wire.KindDoubleList)); count != MaxEvidencePerHost || !requireValue(store.PutEvidence(newDoubleList(1, 10))) {
		t.Errorf("host 0 has %d double lists, or that of host 1 is refused", count)
	}
}

func TestPruningBoundsTheDatabase(t *testing.T) {
	database, retention := storage.NewMemoryDatabase(), NewDefaultRetention()
	retention.CertificateCount, retention.VoteHeightCount, retention.InclusionListSize = 20, 10, 5*minCharge
	store := requireValue(Open(database, network.Chain, retention))
	lastNumber := 20 * network.Chain.GetGenesisEpoch().CountBlocks(pruneInterval)
	for number := uint64(1); number <= lastNumber; number++ {
		requireSuccess(store.PutVotes(newCertificate(number).SealedHeader(), nil, []protocol.Vote{{Checkers: []uint32{1}}}))
		requireSuccess(store.PutVoidCertificate(&protocol.VoidCertificate{Height: number}))
		requireSuccess(store.PutInclusionList(&protocol.InclusionList{Proposal: protocol.ListProposal{Slot: number}}))
		requireSuccess(store.PutCertificate(newCertificate(number)))
	}
	keyCount := 0
	requireSuccess(database.Scan([]byte{'r'}, []byte{'s'}, func(_, _ []byte) bool { keyCount++; return true }))
	if expected := 4 + 2*20 + 2*10 + 2*5; keyCount != expected {
		t.Errorf("the database has %d keys, expected %d", keyCount, expected)
	}
	if requireValue(store.GetCertificate(lastNumber-19)) == nil || len(requireValue(store.GetVotes(lastNumber-9))) != 1 {
		t.Error("a certificate or vote within the retention is missing")
	}
}

// scanHookDatabase runs onVisit after each key of a Scan, and reads the next key only then.
type scanHookDatabase struct {
	storage.Database
	onVisit func()
}

func (d *scanHookDatabase) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	for {
		var key, value []byte
		if err := d.Database.Scan(start, end, func(storedKey, storedValue []byte) bool {
			key, value = slices.Clone(storedKey), slices.Clone(storedValue)
			return false
		}); key == nil || !visit(key, value) {
			return err
		}
		start = slices.Concat(key, []byte{0})
		d.onVisit()
	}
}

func TestVotesThatArePrunedDuringTheirReadAreNotServedInPart(t *testing.T) {
	database, retention := &scanHookDatabase{storage.NewMemoryDatabase(), func() {}}, NewDefaultRetention()
	retention.VoteHeightCount = 10
	store := requireValue(Open(database, network.Chain, retention))
	for checker := range uint32(2) {
		requireSuccess(store.PutVotes(newCertificate(1).SealedHeader(), nil, []protocol.Vote{{Checkers: []uint32{checker}}}))
	}
	database.onVisit = func() {
		database.onVisit = func() {}
		requireSuccess(store.PutCertificate(newCertificate(100_000)))
	}
	if blocks := requireValue(store.GetVotes(1)); blocks != nil {
		t.Errorf("the first block has %d of 2 votes, expected no block", len(blocks[0].Votes))
	}
}

func TestVotesAccumulateByHeader(t *testing.T) {
	store := requireValue(Open(storage.NewMemoryDatabase(), network.Chain, NewDefaultRetention()))
	first, second := newCertificate(1).SealedHeader(), newCertificate(1).SealedHeader()
	second.Header.TimestampMS++
	requireSuccess(store.PutVotes(first, []protocol.Hash{{1}}, []protocol.Vote{{Checkers: []uint32{1}}, {Checkers: []uint32{math.MaxUint32}}}))
	requireSuccess(store.PutVotes(second, nil, []protocol.Vote{{Checkers: []uint32{2}}}))
	requireSuccess(store.PutVotes(newCertificate(2).SealedHeader(), nil, []protocol.Vote{{Checkers: []uint32{2}}}))
	for range 2 {
		requireSuccess(store.PutVotes(first, []protocol.Hash{{}, {2}}, []protocol.Vote{{Checkers: []uint32{3}}}))
	}
	blocks := requireValue(store.GetVotes(1))
	block := blocks[slices.IndexFunc(blocks, func(block BlockVotes) bool { return block.Sealed == *first })]
	if len(blocks) != 2 || len(block.Votes) != 2 || !slices.Equal(block.Roots, []protocol.Hash{{1}, {2}, {}, {}}) {
		t.Errorf("votes are %+v", blocks)
	}
}

func TestResumedReaderSeesEverySurvivingEventOnceInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		database := storage.NewMemoryDatabase()
		store := requireValue(Open(database, network.Chain, NewDefaultRetention()))
		// Events are identified by their heights, which increase.
		var height, position uint64
		var seen []uint64
		read := func(limit int) int {
			events := requireValue(store.ListEvents(position, limit))
			for _, event := range events {
				position, seen = event.Sequence, append(seen, event.Key.Height)
			}
			return len(events)
		}
		t.Repeat(map[string]func(*rapid.T){
			"certificate": func(*rapid.T) { height++; requireSuccess(store.PutCertificate(newCertificate(height))) },
			"proof":       func(*rapid.T) { height++; requireValue(store.PutFraudProof(newProof(height, true, 0), fraud)) },
			"read":        func(t *rapid.T) { read(rapid.IntRange(1, 3).Draw(t, "limit")) },
			"crash": func(t *rapid.T) {
				database.Crash(rapid.IntRange(0, database.CountUnsyncedWrites()).Draw(t, "kept writes"))
				store = requireValue(Open(database, network.Chain, NewDefaultRetention()))
			},
		})
		read(1 << 20)
		if !slices.IsSorted(seen) || len(slices.Compact(slices.Clone(seen))) != len(seen) {
			t.Fatalf("events %v repeat or are out of order", seen)
		}
		for stored := uint64(1); stored <= height; stored++ {
			exists := requireValue(store.GetCertificate(stored)) != nil || store.FindRecord(GetFraudProofKey(newProof(stored, true, 0))) != nil
			if exists && !slices.Contains(seen, stored) {
				t.Fatalf("events %v lack %d", seen, stored)
			}
		}
	})
}

func TestTimingsAreBoundedAndReplaced(t *testing.T) {
	store := requireValue(Open(storage.NewMemoryDatabase(), network.Chain, NewDefaultRetention()))
	for number := range uint64(4096 + 10) {
		store.PutTimings(api.BlockTimings{Number: number})
	}
	store.PutTimings(api.BlockTimings{Number: 20, IsLeader: true})
	if len(store.ListTimings(0)) != 4096 || !store.ListTimings(20)[0].IsLeader {
		t.Error("timings exceed their bound, or number 20 was not replaced")
	}
}

func TestDefaultRetentionIsTheSameTimeAtAnyInterval(t *testing.T) {
	for _, blocksPerSecond := range []uint64{1, 50} {
		chain := testchain.WithBlockInterval(network.Chain, time.Second/time.Duration(blocksPerSecond))
		store := requireValue(Open(storage.NewMemoryDatabase(), chain, NewDefaultRetention()))
		const end = 10_000_000
		requireSuccess(store.PutCertificate(newCertificate(end - 1)))
		if store.GetFirstNumber() != end-86_400*blocksPerSecond || store.GetFirstVoteHeight() != end-3600*blocksPerSecond {
			t.Errorf("at %d blocks a second, number %d and height %d are the first retained", blocksPerSecond, store.GetFirstNumber(), store.GetFirstVoteHeight())
		}
	}
}

func TestSequencesContinueAcrossRestartsButNotAcrossARestore(t *testing.T) {
	database := storage.NewMemoryDatabase()
	// Version 1, opened twice, with one event in the first session.
	requireSuccess(database.Write(
		storage.Entry{Key: makeKey(tableFormat), Value: []byte{1, 0, 0, 0, 0, 0, 0, 0, 2}}, storage.Entry{Key: makeKey(tableEvent, 1), Value: make([]byte, 8)}))
	open := func(database storage.Database, number uint64) (store *Store, sequence uint64) {
		store = requireValue(Open(database, network.Chain, NewDefaultRetention()))
		requireSuccess(store.PutCertificate(newCertificate(number)))
		sequence, _ = store.WatchEvents()
		return store, sequence
	}
	_, shared := open(database, 2)
	backup := database.Clone()
	original, lost := open(database, 3)
	restored, replacement := open(backup, 4)
	for _, test := range []struct {
		store           *Store
		after, expected uint64
	}{{original, 1, shared}, {original, 1 << 32, shared}, {original, 2, 0}, {original, shared, lost}, {restored, shared, replacement}, {restored, lost, 0}} {
		if next, isKnown := test.store.GetNextSequence(test.after); next != test.expected || isKnown != (test.expected > 0) {
			t.Errorf("sequence %d is followed by %d, expected %d", test.after, next, test.expected)
		}
	}
}

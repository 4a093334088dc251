package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/protocol/trie"
)

func makeRandomLeaves(seed uint64, count int) []trie.Leaf {
	random, leaves := rand.New(rand.NewPCG(seed, 1)), make([]trie.Leaf, count)
	for i := range leaves {
		for offset := 0; offset < len(trie.Key{}); offset += 8 {
			binary.BigEndian.PutUint64(leaves[i].Key[offset:], random.Uint64())
		}
		leaves[i].Account = trie.Account{Balance: random.Uint64N(1 << 32), Nonce: random.Uint64N(100)}
	}
	return leaves
}

func sortLeaves(leaves []trie.Leaf) []trie.Leaf {
	return slices.SortedFunc(slices.Values(leaves), func(a, b trie.Leaf) int { return trie.CompareKeys(a.Key, b.Key) })
}

// must returns value, and panics on an error that the test does not expect.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func encodeFile(snapshot *Snapshot) []byte {
	var file bytes.Buffer
	must(snapshot.WriteTo(&file))
	return file.Bytes()
}

func encodeState(s *State) []byte {
	snapshot := s.OpenSnapshot()
	defer snapshot.Close()
	return encodeFile(snapshot)
}

func TestSnapshotFileRoundTripsAtEverySize(t *testing.T) {
	clustered := makeRandomLeaves(1, 2*maxChunkAccounts)
	for i := range clustered {
		copy(clustered[i].Key[:], "a shared 24-byte prefix.")
	}
	sponsors := makeRandomLeaves(1, maxChunkAccounts)
	for i := range sponsors {
		sponsors[i].SponsoredCount = 1 + uint64(i)
	}
	clustered[0].Nonce, clustered[1].SponsoredCount, clustered[2].Account = overflowNonce, math.MaxUint64, trie.Account{SponsoredCount: 1}
	for _, leaves := range [][]trie.Leaf{
		sponsors, nil, makeRandomLeaves(1, 1), makeRandomLeaves(1, 20), makeRandomLeaves(1, maxChunkAccounts),
		makeRandomLeaves(1, maxChunkAccounts+1), makeRandomLeaves(1, pageSize+1000), append(clustered, trie.Leaf{}),
	} {
		sorted := sortLeaves(leaves)
		file := encodeState(must(Build(7, leaves)))
		loaded, expected := must(ReadSnapshot(bytes.NewReader(file))), trie.HashSubtree(sorted, 0)
		if number, root := loaded.GetHead(); number != 7 || root != expected || loaded.GetAccountCount() != len(leaves) {
			t.Fatalf("%d accounts: head is %d, %x, expected 7, %x", len(leaves), number, root, expected)
		}
		var scanned []trie.Leaf
		must(ScanSnapshot(bytes.NewReader(file), func(leaf trie.Leaf) error {
			scanned = append(scanned, leaf)
			return nil
		}))
		if !slices.Equal(scanned, sorted) || !bytes.Equal(encodeState(loaded), file) {
			t.Fatalf("%d accounts: the scan or the second snapshot differs from the input", len(leaves))
		}
	}
}

func TestBuildRejectsDuplicatesAndSupplyOverflow(t *testing.T) {
	withHalves := func(leaves []trie.Leaf) []trie.Leaf {
		half := trie.Account{Balance: 1 << 63}
		return append(leaves, trie.Leaf{Key: trie.Key{0}, Account: half}, trie.Leaf{Key: trie.Key{0xff}, Account: half})
	}
	for name, test := range map[string]struct {
		leaves   []trie.Leaf
		expected error
	}{
		"one duplicate":           {append(makeRandomLeaves(1, 50), makeRandomLeaves(1, 1)...), ErrDuplicateAccount},
		"a chunk of duplicates":   {make([]trie.Leaf, maxChunkAccounts+1), ErrDuplicateAccount},
		"overflow within a chunk": {withHalves(nil), ErrSupplyOverflow},
		"overflow across chunks":  {withHalves(makeRandomLeaves(1, maxChunkAccounts)), ErrSupplyOverflow},
		"the largest supply":      {[]trie.Leaf{{Account: trie.Account{Balance: math.MaxUint64}}}, nil},
	} {
		if _, err := Build(0, test.leaves); !errors.Is(err, test.expected) {
			t.Errorf("%s: error is %v, expected %v", name, err, test.expected)
		}
	}
}

func TestInvalidChunksAreRejectedAndDoNotAffectTheBuilder(t *testing.T) {
	source := must(Build(3, makeRandomLeaves(2, 3*maxChunkAccounts)))
	snapshot := source.OpenSnapshot()
	builder, chunk := NewBuilder(must(DecodeManifest(snapshot.GetManifest()))), snapshot.EncodeChunk(0)
	first, second, rest := chunk[:recordSize], chunk[recordSize:2*recordSize], chunk[2*recordSize:]
	changedBalance := slices.Clone(chunk)
	changedBalance[39]++
	for name, invalid := range map[string][]byte{
		"empty": nil, "partial record": chunk[1:], "omitted account": chunk[recordSize:], "changed balance": changedBalance,
		"repeated account": slices.Concat(first, chunk), "unsorted": slices.Concat(second, first, rest),
		"another chunk": snapshot.EncodeChunk(1), "oversized": make([]byte, MaxChunkSize+recordSize),
		"keys that differ only in the prefix": slices.Concat(first, []byte{first[0] | 0x80}, first[1:]),
	} {
		if err := builder.AddChunk(0, invalid); !errors.Is(err, ErrInvalidSnapshot) {
			t.Errorf("%s: error is %v, expected ErrInvalidSnapshot", name, err)
		}
	}
	for _, index := range []int{-1, snapshot.GetChunkCount()} {
		if err := builder.AddChunk(index, chunk); !errors.Is(err, ErrInvalidSnapshot) {
			t.Errorf("index %d: error is %v, expected ErrInvalidSnapshot", index, err)
		}
	}
	for index := snapshot.GetChunkCount() - 1; index >= 0; index-- {
		if _, err := builder.Finish(); !errors.Is(err, ErrIncompleteSnapshot) {
			t.Fatalf("error without chunk %d is %v, expected ErrIncompleteSnapshot", index, err)
		}
		valid := snapshot.EncodeChunk(index)
		if err := errors.Join(builder.AddChunk(index, valid), builder.AddChunk(index, valid)); err != nil {
			t.Fatal(err)
		}
	}
	loaded := must(builder.Finish())
	if loaded.GetAccountCount() != source.GetAccountCount() || !bytes.Equal(encodeState(loaded), encodeFile(snapshot)) {
		t.Fatal("the loaded state differs from the source")
	}
}

func TestChunkHasOneEncodingOfASponsoredCount(t *testing.T) {
	sponsor, other := trie.Leaf{Key: trie.Key{1}, Account: trie.Account{Balance: 5, SponsoredCount: 2}}, trie.Leaf{Key: trie.Key{2}}
	snapshot := must(Build(0, []trie.Leaf{sponsor, other})).OpenSnapshot()
	manifest, chunk := must(DecodeManifest(snapshot.GetManifest())), snapshot.EncodeChunk(0)
	first, count, last := chunk[:recordSize], chunk[recordSize:2*recordSize], chunk[2*recordSize:]
	for name, invalid := range map[string][]byte{
		"omitted": slices.Concat(first, last), "repeated": slices.Concat(first, count, count, last), "explicit 0": slices.Concat(chunk, last),
		"before its account": slices.Concat(count, first, last), "with a nonce": slices.Concat(first, count[:recordSize-1], []byte{1}, last),
	} {
		if err := manifest.VerifyChunk(0, invalid); !errors.Is(err, ErrInvalidSnapshot) {
			t.Errorf("%s: error is %v, expected ErrInvalidSnapshot", name, err)
		}
	}
	if err := manifest.VerifyChunk(0, chunk); err != nil {
		t.Fatal(err)
	}
}

func TestAnyCorruptionOfASnapshotFileOrManifestIsRejected(t *testing.T) {
	mutate := func(valid []byte, firstBit int) [][]byte {
		mutants := [][]byte{append(slices.Clone(valid), 0)}
		for bit := firstBit; bit < 8*len(valid); bit++ {
			mutant := slices.Clone(valid)
			mutant[bit/8] ^= 1 << (bit % 8)
			mutants = append(mutants, mutant, valid[:bit/8])
		}
		return mutants
	}
	for _, file := range mutate(encodeState(must(Build(1, makeRandomLeaves(3, 4)))), 0) {
		_, readErr := ReadSnapshot(bytes.NewReader(file))
		_, scanErr := ScanSnapshot(bytes.NewReader(file), func(trie.Leaf) error { return nil })
		if !errors.Is(readErr, ErrInvalidSnapshot) || !errors.Is(scanErr, ErrInvalidSnapshot) {
			t.Fatalf("file %x gave errors %v and %v", file, readErr, scanErr)
		}
	}
	// The number, in the first 9 bytes, is authenticated by the caller.
	for _, manifest := range mutate(must(Build(1, makeRandomLeaves(3, 3*maxChunkAccounts))).OpenSnapshot().GetManifest(), 9*8) {
		if _, err := DecodeManifest(manifest); !errors.Is(err, ErrInvalidSnapshot) {
			t.Fatalf("manifest %x gave error %v", manifest, err)
		}
	}
}

func FuzzReadSnapshotAgreesWithScanSnapshot(f *testing.F) {
	for count := range 4 {
		f.Add(encodeState(must(Build(1, makeRandomLeaves(4, count)))))
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		s, readErr := ReadSnapshot(bytes.NewReader(file))
		manifest, scanErr := ScanSnapshot(bytes.NewReader(file), func(trie.Leaf) error { return nil })
		if (readErr == nil) != (scanErr == nil) || readErr == nil && s.root != manifest.Root {
			t.Fatalf("ReadSnapshot (error %v) and ScanSnapshot (error %v) disagree", readErr, scanErr)
		}
	})
}

func FuzzBuilderYieldsOnlyTheManifestRoot(f *testing.F) {
	snapshot := must(Build(1, makeRandomLeaves(5, 3))).OpenSnapshot()
	f.Add(snapshot.GetManifest(), snapshot.EncodeChunk(0))
	f.Add(must(Build(1, makeRandomLeaves(5, 3*maxChunkAccounts))).OpenSnapshot().GetManifest(), snapshot.EncodeChunk(0))
	f.Fuzz(func(t *testing.T, encodedManifest, chunk []byte) {
		manifest, err := DecodeManifest(encodedManifest)
		if err != nil {
			return
		}
		builder := NewBuilder(manifest)
		_ = builder.AddChunk(0, chunk)
		if s, err := builder.Finish(); err == nil && s.root != manifest.Root {
			t.Fatalf("root is %x, expected %x", s.root, manifest.Root)
		}
	})
}

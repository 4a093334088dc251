package mempool

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/protocol"
)

func TestFindCutoffMatchesASort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		keys, offset := make([]uint64, 1+random.IntN(100)), random.Uint64()*uint64(random.IntN(2))
		for i := range keys {
			keys[i] = offset ^ random.Uint64()>>random.IntN(65)
		}
		count := random.IntN(len(keys) + 1)
		if cutoff, expected := findCutoff(keys, count), slices.Sorted(slices.Values(keys))[max(count, 1)-1]; cutoff != expected {
			t.Fatalf("cutoff of %d among %v is %d, expected %d", count, keys, cutoff, expected)
		}
	}
}

func TestSelectionOfManyRangesHoldsTheOldestInKeyOrder(t *testing.T) {
	const senderCount, limit = 5 * hashChunkSize, 3 * hashChunkSize
	c := newChain(NewConfig(senderCount), senderCount)
	c.admitSenders(Forwarded, 0, senderCount)
	selected, previousPrefix := c.finalize(t, limit), uint32(0)
	for index, entry := range selected {
		key, sender := entry.Sender.TrieKey(), binary.BigEndian.Uint64(entry.Transfer.Sender[:])
		prefix := binary.BigEndian.Uint32(key[:])
		if prefix < previousPrefix || sender >= limit {
			t.Fatalf("transfer %d has sender %d and key prefix %x, expected a sender below %d and a prefix of at least %x", index, sender, prefix, limit, previousPrefix)
		}
		previousPrefix = prefix
	}
	if stats := c.pool.GetStats(); len(selected) != limit || stats.ExecutableCount != senderCount-limit {
		t.Errorf("%d transfers are selected and %d remain, expected %d and %d", len(selected), stats.ExecutableCount, limit, senderCount-limit)
	}
}

func TestEntriesHaveTheScalarHashesAndDistinctShortIDs(t *testing.T) {
	chainID, transfers := protocol.Hash{1}, make([]protocol.Transfer, 40)
	for i := range transfers {
		transfers[i] = makeTransfer(i/4, 0, 0)
		transfers[i].SetSponsor(protocol.PublicKey{2})
		transfers[i].Signature[0] = byte(i % 2)
		encoded := protocol.Encode(&transfers[i])
		encoded[len(encoded)-1] = byte(i / 2 % 2) // The sponsor's signature is last.
		if err := protocol.Decode(encoded, &transfers[i]); err != nil {
			t.Fatal(err)
		}
	}
	shortIDs := map[uint64]bool{}
	for i, entry := range NewEntries(chainID, transfers) {
		if entry.ID != transfers[i/4*4].ComputeID(chainID) || entry.Sender != transfers[i].Sender.Address() || *entry != *NewEntry(chainID, transfers[i]) || shortIDs[entry.ShortID] {
			t.Fatalf("entry %d is %+v, expected the hashes of its transfer and a new short ID", i, entry)
		}
		shortIDs[entry.ShortID] = true
	}
}

func TestDependentChainAndBurstAreSelectedAcrossRanges(t *testing.T) {
	const senderCount, chainLength, burstCount = 5 * hashChunkSize, 50, 500
	const burstSender, firstLink = senderCount, senderCount + 1
	c := newChain(NewConfig(2*senderCount), senderCount+2)
	c.admitSenders(Forwarded, 0, senderCount)
	for nonce := range uint64(burstCount) {
		requireError(t, c.submit(makePayment(burstSender, 0, nonce, 1, 0)), nil)
	}
	// Only the first link is funded, and each transfer funds the next one.
	for link := firstLink; link < firstLink+chainLength; link++ {
		c.setAccount(link+1, 0, 0)
		requireError(t, c.submit(makePayment(link, link+1, 0, 1000, 0)), nil)
	}
	requireCount(t, "selected transfers", len(c.finalize(t, 2*senderCount)), senderCount+burstCount+chainLength)
	requireCount(t, "units at the chain's end", int(c.accounts[getAddress(firstLink+chainLength)].Balance), 1000)
}

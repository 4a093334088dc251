package epochs_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/epochstore"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// startWithLostValues returns a host with five epochs, of which the last has changed the pool, and without the given
// indexes of table. segmentdb drops a value whose checksum fails, so each deletion equals one changed bit.
func startWithLostValues(t *testing.T, table string, indexes ...uint64) (*fixture, *node) {
	f := newFixture(t, 60)
	for range 3 {
		f.SkipToNextEpoch()
	}
	update := f.NewUpdate()
	update.Exiting.Set(0)
	f.AnnounceEpoch(update)
	n := f.startCurrentNode(firstHost)
	f.followChain(n, producer)
	for _, index := range indexes {
		f.requireSuccess(n.database.Write(storage.Entry{Key: binary.BigEndian.AppendUint64([]byte(table), index)}))
	}
	f.requireSuccess(n.database.Sync())
	return f, n
}

func TestLostStateOfANeededEpochIsDownloadedAgain(t *testing.T) {
	for _, index := range []uint64{4, 5} {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			f, n := startWithLostValues(t, "es", index)
			f.startCurrentNode(producer)
			n = f.crashNode(n)
			f.waitUntil("the node has both states", func() bool {
				epochs := n.Chain.ListEpochs()
				return len(epochs) == 6 && epochs[4].HasState() && epochs[5].HasState() && epochs[5].HasKnownHosts()
			})
			f.requireLatestState(f.crashNode(n))
		})
	}
}

func TestRunningNodeFetchesLostProofsAgain(t *testing.T) {
	f, n := startWithLostValues(t, "ep", 2, 5)
	if _, err := n.Store.ReadProofs(2, epochstore.MaxPageCount); !errors.Is(err, epochstore.ErrLostProof) {
		t.Fatalf("the error is %v, expected %v", err, epochstore.ErrLostProof)
	}
	unannounced, unsigned := *f.Proofs[2], *f.Proofs[2]
	unannounced.Certificate, unsigned.Certificate.Header.TimestampMS = *f.Blocks[1].Certificate, 1
	for sender, forged := range []protocol.EpochProof{unannounced, unsigned} {
		n.HandleMessage(wire.Peer(1+sender), &wire.EpochProofs{Proofs: []protocol.EpochProof{forged}})
	}
	if f.scheduler.RunFor(5 * time.Second); n.Store.GetLostIndex() != 2 {
		t.Fatalf("the lost index is %d after forged proofs, expected 2", n.Store.GetLostIndex())
	}
	f.startCurrentNode(producer)
	f.waitUntil("no proof is lost", func() bool { return n.Store.GetLostIndex() == 0 })
	page, err := f.crashNode(n).Store.ReadProofs(1, epochstore.MaxPageCount)
	if f.requireSuccess(err); len(page.Proofs) != 5 || page.HasMore {
		t.Errorf("the page has %d proofs and has_more %t, expected all 5", len(page.Proofs), page.HasMore)
	}
}

package producer_test

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

func TestKnownBugOrderingLogsWithoutAnyCopyOfTheirBlockHaltFinality(t *testing.T) {
	n := decideBlockWithoutHosts(t)
	n.removeBodyFiles(0, 1, 2)
	n.removeDatabases(0, 1, 2)
	for index := range n.nodes {
		n.start(index)
	}
	n.expectHalt("supplies its body")
}

func TestKnownBugBackupThatIsOlderThanTheBucketsCannotBeRestored(t *testing.T) {
	n := newNetwork(t, 4, nil)
	n.startAll()
	fileSystem, database := n.createRestoredDisk(0)
	n.runWithLoad(0, 3)
	n.runFor(3 * time.Second)
	n.stopGracefully(n.wipe, 0, 1, 2, 3)
	// A host sends no answer for a bucket that its retention has deleted.
	dropMessages(n, func(_, _ wire.Peer, _ *wire.StoredBuckets) bool { return true })
	n.nodes[0].fileSystem, n.nodes[0].database = fileSystem, database
	for index := range n.getProducers() {
		n.start(index)
	}
	n.expectHalt("catching up")
}

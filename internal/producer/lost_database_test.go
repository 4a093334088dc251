package producer_test

import (
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/producer/agreement"
	"github.com/sitarapay/bucketchain/internal/producer/proposal"
	"github.com/sitarapay/bucketchain/protocol"
)

// listFiles returns the names with prefix on the disk of a node.
func (n *network) listFiles(index int, prefix string) (matches []string) {
	names, err := n.nodes[index].fileSystem.ListFiles()
	n.check(err)
	for _, name := range names {
		if strings.HasPrefix(name, prefix) {
			matches = append(matches, name)
		}
	}
	return matches
}

// removeDatabases crashes producers, and repairs them as "Damaged files" in docs/operations.md says.
func (n *network) removeDatabases(indexes ...int) {
	n.crash(indexes...)
	for _, index := range indexes {
		n.nodes[index].database = storage.NewMemoryDatabase()
		for _, name := range n.listFiles(index, "") {
			if !strings.HasPrefix(name, agreement.LogFileName) {
				n.check(n.nodes[index].fileSystem.Remove(name))
			}
		}
	}
}

func TestKeptOrderingLogsFinishADecidedBlockAfterTheDatabasesAreLost(t *testing.T) {
	n := startIdleNetwork(t)
	ids := n.submit(0, 3)
	n.crash(3, 4, 5, 6, 7)
	n.runFor(4 * time.Second)
	n.removeDatabases(0, 1, 2)
	for index := range n.nodes {
		n.start(index)
	}
	n.check(n.checkFinalityResumes())
	n.waitForReceipts(3, ids, time.Second)
}

// removeBodyFiles leaves the disks of stopped producers as release 0.2.0 did.
func (n *network) removeBodyFiles(indexes ...int) {
	for _, index := range indexes {
		for _, name := range n.listFiles(index, proposal.BodyFilePrefix) {
			n.check(n.nodes[index].fileSystem.Remove(name))
		}
		n.check(n.nodes[index].fileSystem.SyncDirectory())
	}
}

// decideBlockWithoutHosts returns a stopped network, in which only the producers 0 to 2 have a decided block.
func decideBlockWithoutHosts(t *testing.T) *network {
	n := startIdleNetwork(t)
	n.submit(0, 3)
	n.crash(3, 4, 5, 6, 7)
	n.runFor(4 * time.Second)
	n.crash(0, 1, 2)
	return n
}

func TestStartWritesTheMissingBodyFileOfADecidedBlock(t *testing.T) {
	n := decideBlockWithoutHosts(t)
	n.removeBodyFiles(0, 1, 2)
	n.start(0) // It needs no peer for that.
	n.runFor(time.Second)
	n.removeDatabases(0, 1, 2)
	for index := range n.nodes {
		n.start(index)
	}
	n.check(n.checkFinalityResumes())
}

func TestBodyFilesFinishASealedBlockWhoseBucketsNoHostHas(t *testing.T) {
	n := startIdleNetwork(t)
	dropMessages(n, func(_, _ wire.Peer, _ *wire.Shards) bool { return true })
	ids := n.submit(0, 3)
	n.waitForMatchingSeal(func(header *protocol.Header) bool { return header.TransactionCount > 0 })
	n.runFor(100 * time.Millisecond)
	n.removeDatabases(0, 1, 2, 3)
	// Only the files of producer 3 stay readable.
	for index, offset := range []int64{0, 5, 100} {
		for _, name := range n.listFiles(index, proposal.BodyFilePrefix) {
			file, err := n.nodes[index].fileSystem.OpenFile(name, 200)
			n.check(err)
			_, err = file.WriteAt([]byte{0xff, 0xff}, offset)
			n.check(err)
		}
	}
	n.links.Filter = nil
	n.restartProducers()
	n.check(n.checkFinalityResumes())
	n.waitForReceipts(0, ids, time.Second)
}

func TestBodyFilesAreReused(t *testing.T) {
	n := startIdleNetwork(t)
	dropMessages(n, func(_, _ wire.Peer, _ *wire.Vote) bool { return true })
	for range 8 { // Each start stores the open block again.
		n.runFor(time.Second)
		n.crash(0)
		n.start(0)
	}
	if names := n.listFiles(0, proposal.BodyFilePrefix); len(names) <= 6 {
		t.Fatalf("body files during the stall are %v, expected over 6", names)
	}
	n.links.Filter = nil
	n.waitForBlocks(10, 20*time.Second)
	if names := n.listFiles(0, proposal.BodyFilePrefix); len(names) > 6 {
		t.Errorf("body files are %v, expected at most 6", names)
	}
}

func TestLoneProducerCommitsTheBlockOfItsStoredCertificate(t *testing.T) {
	n := startIdleNetwork(t)
	dropMessages(n, func(_, receiver wire.Peer, _ *wire.Vote) bool { return receiver == 0 })
	n.waitForBlocks(1, 2*time.Second)
	n.crash(0, 1, 2, 3, 4, 5, 6, 7)
	var certificate *protocol.Certificate
	for _, machine := range n.getProducers() {
		if latest := machine.records.GetLatestCertificate(); latest.Header.Number == n.getFinalNumber() {
			certificate = latest
		}
	}
	// The crash falls between the sync of the certificate and the write of its block.
	n.check(n.nodes[0].records.PutHighestCertificate(certificate))
	n.start(0)
	if number := n.nodes[0].producer.GetStatus().FinalNumber; number >= certificate.Header.Number {
		t.Fatalf("producer 0 starts with number %d, expected less than %d", number, certificate.Header.Number)
	}
	n.runFor(time.Second)
	if status := n.nodes[0].producer.GetStatus(); status.FinalNumber != certificate.Header.Number || status.Ready {
		t.Errorf("status is %+v, expected number %d and not ready", status, certificate.Header.Number)
	}
}

package producer_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/producer/agreement"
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

// removeDerivedFiles crashes producers, and leaves them only their ordering logs and their segments, which node.database models.
func (n *network) removeDerivedFiles(indexes ...int) {
	n.crash(indexes...)
	for _, index := range indexes {
		for _, name := range n.listFiles(index, "") {
			if !strings.HasPrefix(name, agreement.LogFileName) {
				n.check(n.nodes[index].fileSystem.Remove(name))
			}
		}
	}
}

// removeSegments also removes the segments, and leaves the undecided bodies in the files of release 0.3.0 if hasBodyFiles is set.
func (n *network) removeSegments(hasBodyFiles bool, indexes ...int) {
	n.removeDerivedFiles(indexes...)
	for _, index := range indexes {
		if hasBodyFiles {
			n.writeBodyFiles(index)
		}
		n.nodes[index].database = storage.NewMemoryDatabase()
	}
}

const bodyFilePrefix = "ordering.log.body-"

func (n *network) writeBodyFiles(index int) {
	machine := n.nodes[index]
	store, err := ledger.OpenStore(n.Chain, machine.database, storage.NewMemoryFileSystem(), n.settings.Settings, n.newLogger(index))
	n.check(err)
	for offset := range uint64(protocol.MaxPipelineDepth + 1) {
		height := store.GetHead().Header.Height + 1 + offset
		for _, hash := range store.ListBodies(height) {
			body, err := store.GetBody(height, hash)
			n.check(err)
			record, err := cbor.Marshal(map[string]any{"Sequence": height, "Body": body, "Transfers": new(protocol.TransferList(body.Transfers))})
			n.check(err)
			content := append(binary.BigEndian.AppendUint32([]byte{1}, uint32(len(record))), record...)
			file, err := machine.fileSystem.OpenFile(fmt.Sprint(bodyFilePrefix, len(n.listFiles(index, bodyFilePrefix))), 0)
			n.check(err)
			_, err = file.Write(append(binary.BigEndian.AppendUint32(nil, crc32.Checksum(content, crc32.MakeTable(crc32.Castagnoli))), content...))
			n.check(errors.Join(err, file.Sync(), machine.fileSystem.SyncDirectory()))
		}
	}
}

func TestKeptOrderingLogsFinishADecidedBlockAfterTheIndexesAreLost(t *testing.T) {
	n := startIdleNetwork(t)
	ids := n.submit(0, 3)
	n.crash(3, 4, 5, 6, 7)
	n.runFor(4 * time.Second)
	n.removeDerivedFiles(0, 1, 2)
	for index := range n.nodes {
		n.start(index)
	}
	n.check(n.checkFinalityResumes())
	n.waitForReceipts(3, ids, time.Second)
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

func TestBodyFilesOfTheEarlierReleaseAreImportedAndRemoved(t *testing.T) {
	n := decideBlockWithoutHosts(t)
	n.removeSegments(true, 0, 1, 2)
	// Only the files of producer 2 stay readable.
	for index, offset := range []int64{5, 100} {
		for _, name := range n.listFiles(index, bodyFilePrefix) {
			file, err := n.nodes[index].fileSystem.OpenFile(name, 200)
			n.check(err)
			_, err = file.WriteAt([]byte{0xff, 0xff}, offset)
			n.check(err)
		}
	}
	if n.start(2); len(n.listFiles(2, bodyFilePrefix)) > 0 {
		t.Errorf("%q remain", n.listFiles(2, bodyFilePrefix))
	}
	n.crash(2)
	n.startEveryNode()
	n.check(n.checkFinalityResumes())
}

func TestSegmentsFinishASealedBlockWhoseBucketsNoHostHas(t *testing.T) {
	n := startIdleNetwork(t)
	dropMessages(n, func(_, _ wire.Peer, _ *wire.Shards) bool { return true })
	ids := n.submit(0, 3)
	n.waitForMatchingSeal(func(header *protocol.Header) bool { return header.TransactionCount > 0 })
	n.runFor(100 * time.Millisecond)
	n.removeSegments(false, 0, 1, 2)
	n.removeDerivedFiles(3)
	n.links.Filter = nil
	n.restartProducers()
	n.check(n.checkFinalityResumes())
	n.waitForReceipts(0, ids, time.Second)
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

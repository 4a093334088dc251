package blockstore

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// newRandomBlock returns a block of 100 buckets between random accounts. It is not executable.
func newRandomBlock(random *rand.ChaCha8, number uint64, transferCount int) Final {
	block := &protocol.Block{Header: protocol.Header{ChainID: testNetwork.Chain.ID, Height: number, Number: number, TransactionCount: uint32(transferCount)}}
	for _, end := range state.CutBuckets(transferCount, 100) {
		block.Descriptors = append(block.Descriptors, protocol.Descriptor{EndIndex: end})
	}
	block.Transfers, block.Results = make([]protocol.Transfer, transferCount), make([]protocol.Result, transferCount)
	for index := range block.Transfers {
		transfer := &block.Transfers[index]
		_, _ = random.Read(transfer.Sender[:])
		_, _ = random.Read(transfer.Recipient[:])
		_, _ = random.Read(transfer.Signature[:])
		block.Results[index] = protocol.ResultExecuted
	}
	ids := protocol.ComputeTransferIDs(testNetwork.Chain.ID, block.Transfers)
	return Final{Certificate: &protocol.Certificate{Header: block.Header}, Block: NewBlock(testNetwork.Chain.ID, block, ids)}
}

func getUsage() (cpuTime time.Duration, writtenBytes int64) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), usage.Oublock * 512
}

// writeOneKeyPerEntry is the conventional index that the packed pages are compared with.
func writeOneKeyPerEntry(database storage.Database, block *Block) error {
	var entries []storage.Entry
	for _, table := range []table{tableAccounts, tableIDs} {
		for _, entry := range block.getEntries(table) {
			key := binary.BigEndian.AppendUint32(makeKey(table, entry.key, block.Header.Number), entry.index)
			entries = append(entries, storage.Entry{Key: key, Value: []byte{}})
		}
	}
	return database.Write(entries...)
}

// BenchmarkCommit stores blocks of 50,000 transfers in Pebble. Run it with -benchtime 200x, so that compactions count.
// The CPU time includes making the blocks, which "baseline" measures alone.
func BenchmarkCommit(b *testing.B) {
	const transferCount = 50_000
	for _, variant := range []string{"baseline", "packed", "key-per-entry"} {
		b.Run(variant, func(b *testing.B) {
			f, random := &fixture{t: b}, rand.NewChaCha8([32]byte{})
			database, err := storage.OpenDatabase(b.TempDir(), storage.ProducerProfile, slog.New(slog.DiscardHandler))
			f.check(err)
			defer func() { f.check(database.Close()) }()
			store, err := Open(Config{Chain: testNetwork.Chain, Database: database})
			f.check(err)
			var ids []protocol.Hash
			var bodyTime time.Duration
			startCPU, startBytes := getUsage()
			for number := uint64(1); b.Loop(); number++ {
				final := newRandomBlock(random, number, transferCount)
				if variant == "baseline" {
					continue
				}
				start := time.Now()
				f.check(store.PutBody(getBody(final)))
				bodyTime += time.Since(start)
				f.check(store.WriteFinal(final, true))
				if variant == "packed" {
					store.Publish(final)
					f.check(store.Maintain())
					ids = append(ids, final.Block.GetIDs()[number%transferCount])
				} else {
					f.check(writeOneKeyPerEntry(database, final.Block))
				}
			}
			endCPU, endBytes := getUsage()
			b.ReportMetric(float64((endCPU-startCPU).Milliseconds())/float64(b.N), "cpu-ms/block")
			b.ReportMetric(float64(endBytes-startBytes)/float64(b.N*transferCount), "disk-B/transfer")
			b.ReportMetric(float64(bodyTime.Milliseconds())/float64(b.N), "body-ms/block")
			start := time.Now()
			for _, id := range ids {
				if transaction, err := store.FindTransaction(id); transaction == nil {
					b.Fatalf("transaction %s is missing: %v", id, err)
				}
			}
			b.ReportMetric(float64(time.Since(start).Microseconds())/float64(max(1, len(ids))), "us/old-receipt")
		})
	}
}

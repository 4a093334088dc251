package query

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/platform/storage/segmentdb"
	"github.com/sitarapay/bucketchain/internal/serving/httpserver"
	"github.com/sitarapay/bucketchain/internal/serving/service/servicetest"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

const accountCount, bucketCount, checkerCount = 3_000_000, 100, 20_000

var (
	transferCount = flag.Uint64("transfers", 1_000_000, "the transfers that BenchmarkHistory stores")
	blockSize     = flag.Uint64("block-size", 5000, "the transfers of one block")
	voteCount     = flag.Int("votes", 0, "the votes that are stored with each block")
	dataDirectory = flag.String("directory", "", "a directory that keeps the stored blocks between runs")

	network = testchain.New(testchain.NewOptions())
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func fillBytes(data []byte, source *rand.PCG) {
	for ; len(data) > 0; data = data[8:] {
		binary.BigEndian.PutUint64(data, source.Uint64())
	}
}

func getAccountKey(account uint64) (key protocol.PublicKey) {
	fillBytes(key[:], rand.NewPCG(account, 1))
	return key
}

// newTransfer returns the unsigned transfer at index of the chain. Recipients follow Zipf's law.
func newTransfer(index uint64) protocol.Transfer {
	source := rand.NewPCG(index, 2)
	recipient := uint64(math.Pow(accountCount, float64(source.Uint64())/math.MaxUint64))
	transfer := protocol.Transfer{Sender: getAccountKey(source.Uint64() % accountCount), Recipient: getAccountKey(recipient).Address(), Nonce: index}
	fillBytes(transfer.Signature[:], source)
	return transfer
}

func newFinal(number, size uint64) blockstore.Final {
	block := &protocol.Block{Header: protocol.Header{ChainID: network.Chain.ID, Height: number, Number: number, TransactionCount: uint32(size)}}
	for _, end := range state.CutBuckets(int(size), bucketCount) {
		block.Descriptors = append(block.Descriptors, protocol.Descriptor{EndIndex: end})
	}
	block.Transfers, block.Results = make([]protocol.Transfer, size), make([]protocol.Result, size)
	for index := range size {
		block.Transfers[index], block.Results[index] = newTransfer((number-1)*size+index), protocol.ResultExecuted
	}
	return blockstore.Final{
		Certificate: &protocol.Certificate{Header: block.Header, Signers: protocol.NewBitmap(checkerCount)},
		Block:       blockstore.NewBlock(network.Chain.ID, block, protocol.ComputeTransferIDs(network.Chain.ID, block.Transfers)),
	}
}

func getUsage() (cpuTime time.Duration, writtenBytes int64) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), usage.Oublock * 512
}

// loadBlocks commits the missing blocks as a producer does, and prints the costs apart from making them.
func loadBlocks(stored *ledger.Ledger) {
	store, durations := stored.Store, map[string]time.Duration{}
	first, last := store.GetHead().Header.Number+1, *transferCount / *blockSize
	votes := make([]protocol.Vote, *voteCount)
	for index := range votes {
		for checker := range uint32(checkerCount / 1000) {
			votes[index].Checkers = append(votes[index].Checkers, checker)
		}
	}
	measure := func(step string, run func() error) {
		start := time.Now()
		requireValue(0, run())
		durations[step] += time.Since(start) / time.Duration(last+1-first)
	}
	startCPU, startBytes := getUsage()
	for number := first; number <= last; number++ {
		var final blockstore.Final
		measure("make", func() error { final = newFinal(number, *blockSize); return nil })
		block := final.Block
		measure("PutBody", func() error {
			return store.PutBody(&blockstore.Body{Header: block.Header, Descriptors: block.Descriptors, Transfers: block.Transfers, Named: store.GetHead()})
		})
		store.Publish(final)
		measure("PutCertificate", func() error { return stored.Records.PutCertificate(final.Certificate) })
		measure("WriteFinal", func() error { return store.WriteFinal(final, true) })
		measure("PutVotes", func() error { return stored.Records.PutVotes(final.Certificate.SealedHeader(), nil, votes) })
		for hasMoreWork := true; hasMoreWork; {
			measure("Maintain", func() (err error) { hasMoreWork, err = store.Maintain(); return err })
		}
	}
	if endCPU, endBytes := getUsage(); first <= last {
		blockCount := int64(last + 1 - first)
		fmt.Printf("per block: %v, CPU %v; %d bytes written per transfer\n",
			durations, (endCPU-startCPU)/time.Duration(blockCount)-durations["make"], (endBytes-startBytes)/blockCount/int64(*blockSize))
	}
}

// acceptingProducer accepts every transfer without a check.
type acceptingProducer struct{ servicetest.Producer }

func (acceptingProducer) SubmitTransfers(transfers []protocol.Transfer) ([]protocol.Hash, []error) {
	return protocol.ComputeTransferIDs(network.Chain.ID, transfers), make([]error, len(transfers))
}

func startServer(b *testing.B, options httpserver.Options, stored *ledger.Ledger, isPending func(protocol.Hash) bool) (address string, _ *Service) {
	node := struct {
		*Service
		acceptingProducer
	}{
		&Service{Chain: network.Chain, Ledger: stored, IsPending: isPending, CheckCurrent: func() error { return nil }},
		acceptingProducer{servicetest.Producer{Node: servicetest.NewNode(network, api.RoleProducer, records.NewDefaultRetention())}},
	}
	options.Chain, options.Node, options.Settings = network.Chain, node, httpserver.NewDefaultSettings()
	server := requireValue(httpserver.New(options))
	listener, result := requireValue(net.Listen("tcp", "127.0.0.1:0")), make(chan error)
	go func() { result <- server.Serve(b.Context(), listener) }()
	b.Cleanup(func() { requireValue(0, <-result) })
	return listener.Addr().String(), node.Service
}

func checkResponse(b *testing.B, reader *bufio.Reader, expectedStatus int) {
	response, err := http.ReadResponse(reader, nil)
	requireValue(0, err)
	requireValue(io.Copy(io.Discard, response.Body))
	if response.Body.Close(); response.StatusCode != expectedStatus {
		b.Errorf("status is %d, expected %d", response.StatusCode, expectedStatus)
	}
}

// BenchmarkPublish measures the time from a block's publication until the last client has its receipts. An eighth of
// the block's transfers wait on this node, each request on a new connection.
func BenchmarkPublish(b *testing.B) {
	for _, load := range []struct{ blockSize, batchSize int }{{500, 1}, {5000, 1}, {7500, 100}, {75_000, 1000}} {
		b.Run(fmt.Sprintf("block=%d/batch=%d", load.blockSize, load.batchSize), func(b *testing.B) {
			store := requireValue(blockstore.Open(blockstore.Config{Chain: network.Chain, Database: storage.NewMemoryDatabase(), FileSystem: storage.NewMemoryFileSystem()}))
			var pending, clients sync.WaitGroup
			address, node := startServer(b, httpserver.Options{}, &ledger.Ledger{Store: store}, func(protocol.Hash) bool { pending.Done(); return true })
			var delays []time.Duration
			var cpuTime time.Duration
			requestCount := load.blockSize / 8 / load.batchSize
			for number := uint64(1); b.Loop(); number++ {
				final := newFinal(number, uint64(load.blockSize))
				startCPU, _ := getUsage()
				for request := range requestCount {
					var submission api.SubmitRequest
					for index := range load.batchSize {
						submission.Transactions = append(submission.Transactions, protocol.Encode(&final.Block.Transfers[8*(index*requestCount+request)]))
					}
					body, connection := requireValue(json.Marshal(submission)), requireValue(net.Dial("tcp", address))
					pending.Add(load.batchSize)
					clients.Go(func() {
						defer connection.Close()
						requireValue(fmt.Fprintf(connection, "POST /v1/transactions?wait=final HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n%s", len(body), body))
						checkResponse(b, bufio.NewReaderSize(connection, 8<<10), http.StatusOK)
					})
				}
				final.Block.PrepareLookups()
				pending.Wait()
				start := time.Now()
				store.Publish(final)
				node.HandlePublished(final)
				clients.Wait()
				endCPU, _ := getUsage()
				delays, cpuTime = append(delays, time.Since(start)), cpuTime+endCPU-startCPU
			}
			slices.Sort(delays)
			b.ReportMetric(delays[len(delays)/2].Seconds()*1000, "median-ms")
			b.ReportMetric(float64(cpuTime.Microseconds())/float64(b.N*requestCount*load.batchSize), "cpu-us/transfer")
		})
	}
}

// BenchmarkHistory fills a store with synthetic blocks and reads it over loopback HTTP, from a server with a gateway's
// limits. The CPU time includes the clients.
func BenchmarkHistory(b *testing.B) {
	logger := slog.New(slog.DiscardHandler)
	directory := requireValue(storage.OpenDirectory(cmp.Or(*dataDirectory, b.TempDir()), "benchmark"))
	defer directory.Close()
	profile := segmentdb.ProducerProfile
	profile.MaxOpenFiles = 16_384 // that of a node whose limit on open files is at least 131,072
	database := requireValue(segmentdb.Open(directory.GetPath(""), profile, logger))
	defer database.Close()
	store := requireValue(blockstore.Open(blockstore.Config{Chain: network.Chain, Database: database, FileSystem: directory, Logger: logger}))
	defer store.Close()
	stored := &ledger.Ledger{Store: store, Records: requireValue(records.Open(database, network.Chain, records.NewDefaultRetention()))}
	loadBlocks(stored)

	// The server has a gateway's worker counts, and a node's minimum heap growth between garbage collections.
	ballast := make([]byte, 40<<20)
	defer runtime.KeepAlive(ballast)
	gatewayOptions := httpserver.Options{ForwardTransfers: func([]protocol.Transfer, []protocol.Hash, []error) {}}
	address, _ := startServer(b, gatewayOptions, stored, func(protocol.Hash) bool { return false })
	getPath := func(index uint64) string {
		return "transactions/" + new(newTransfer(index)).ComputeID(network.Chain.ID).String()
	}
	for _, read := range []struct {
		name           string
		expectedStatus int
		getPath        func() string
	}{
		{"unknown-id", http.StatusNotFound, func() string { return getPath(*transferCount + rand.Uint64N(1<<60)) }},
		{"receipt", http.StatusOK, func() string { return getPath(rand.Uint64N(*transferCount)) }},
		{"empty-page", http.StatusOK, func() string { return "accounts/" + getAccountKey(rand.Uint64()).Address().Hex() + "/transactions" }},
		// These accounts have about 60 transfers or more.
		{"page-of-20", http.StatusOK, func() string {
			return "accounts/" + getAccountKey(1+rand.Uint64N(*transferCount/1000)).Address().Hex() + "/transactions?limit=20"
		}},
	} {
		b.Run(read.name, func(b *testing.B) {
			startCPU, _ := getUsage()
			b.SetParallelism(4)
			b.RunParallel(func(iterations *testing.PB) {
				connection := requireValue(net.Dial("tcp", address))
				defer connection.Close()
				for reader := bufio.NewReaderSize(connection, 1<<16); iterations.Next(); {
					requireValue(fmt.Fprintf(connection, "GET /v1/%s HTTP/1.1\r\nHost: node\r\n\r\n", read.getPath()))
					checkResponse(b, reader, read.expectedStatus)
				}
			})
			endCPU, _ := getUsage()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "requests/s")
			b.ReportMetric(float64((endCPU-startCPU).Microseconds())/float64(b.N), "cpu-us/op")
		})
	}
}

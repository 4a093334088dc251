// Command gateway-reads offers reads to the gateways of a test network and verifies every answer. docs/gateways.md has its results.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/tools/bench"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	pageSize, pageAccountCount = 20, 500
	// sampledBlockCount is below the count of certificates that a verifier caches.
	sampledAccountCount, sampledBlockCount = 50_000, 500
	preparationConcurrency                 = 16
	requestTimeout                         = 10 * time.Second
)

var (
	genesisPath     = flag.String("genesis", "", "the genesis file")
	endpointURLs    = flag.String("endpoints", "", "API URLs, separated by commas")
	kind            = flag.String("kind", "balance", "balance, receipt or page")
	rate            = flag.Float64("rate", 0, "reads per second; with 0, each connection sends its next request at once")
	connectionCount = flag.Int("connections", 128, "concurrent requests")
	duration        = flag.Duration("duration", 30*time.Second, "the length of the run")
	startSeconds    = flag.Int64("start-at", 0, "the start in Unix seconds")
)

// readFunction sends one request and verifies its answer.
type readFunction func(context.Context, *client.Endpoint) error

func main() {
	flag.Parse()
	debug.SetGCPercent(1000)
	_, chain, err := genesis.Load(*genesisPath)
	if err != nil {
		log.Fatal(err)
	}
	var endpoints []*client.Endpoint
	for url := range strings.SplitSeq(*endpointURLs, ",") {
		endpoints = append(endpoints, client.NewEndpoint(url, nil))
	}
	read, err := prepareReads(chain, endpoints[0])
	if err != nil {
		log.Fatal(err)
	}
	time.Sleep(time.Until(time.Unix(*startSeconds, 0)))
	offerReads(read, endpoints)
}

func prepareReads(chain *protocol.Chain, source *client.Endpoint) (readFunction, error) {
	verifier := client.NewVerifier(chain, nil)
	if *kind == "balance" {
		addresses := make([]protocol.Address, sampledAccountCount)
		for index := range addresses {
			addresses[index] = protocol.DeriveTestAccountKey(rand.Uint64N(chain.AccountCount)).PublicKey().Address()
		}
		return func(ctx context.Context, endpoint *client.Endpoint) error {
			address := addresses[rand.N(len(addresses))]
			answer, err := endpoint.GetAccount(ctx, address)
			if err == nil {
				_, err = verifier.VerifyAccount(address, answer)
			}
			return err
		}, nil
	}
	transfers, err := sampleTransfers(source)
	if err != nil {
		return nil, err
	}
	if *kind == "receipt" {
		return func(ctx context.Context, endpoint *client.Endpoint) error {
			id := transfers[rand.N(len(transfers))].ComputeID(chain.ID)
			answer, err := endpoint.GetTransaction(ctx, id, 0)
			if err != nil {
				return err
			}
			receipt, err := verifier.VerifyReceipt(answer.Receipt)
			if err == nil && receipt.ID != id {
				err = fmt.Errorf("the receipt is of %s, expected %s", receipt.ID, id)
			}
			return err
		}, nil
	}
	if *kind != "page" {
		return nil, fmt.Errorf("-kind is %q, expected balance, receipt or page", *kind)
	}
	reader := &pageReader{chain: chain, verifier: verifier}
	return reader.readPage, reader.findFullPages(source, transfers)
}

// sampleTransfers returns transfers of random blocks.
func sampleTransfers(source *client.Endpoint) (transfers []protocol.Transfer, _ error) {
	status, err := source.GetStatus(context.Background())
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(preparationConcurrency)
	for range sampledBlockCount {
		group.Go(func() error {
			block, err := source.GetBlock(context.Background(), 1+rand.Uint64N(status.FinalNumber))
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				transfers = append(transfers, block.Transfers...)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil || len(transfers) == 0 {
		return nil, cmp.Or(err, errors.New("the sampled blocks have no transfer; run bench first"))
	}
	rand.Shuffle(len(transfers), func(a, b int) { transfers[a], transfers[b] = transfers[b], transfers[a] })
	return transfers, nil
}

// pageReader reads the latest history page of accounts that have a full one.
type pageReader struct {
	chain     *protocol.Chain
	verifier  *client.Verifier
	addresses []protocol.Address
	// headers maps each verified certificate's encoding to its header. Pages name more certificates than the verifier caches.
	headers sync.Map
}

func (r *pageReader) findFullPages(source *client.Endpoint, transfers []protocol.Transfer) error {
	isSeen := map[protocol.Address]bool{}
	for index := 0; index < len(transfers) && len(isSeen) < pageAccountCount; index++ {
		if address := transfers[index].Recipient; !isSeen[address] {
			page, err := source.ListAccountTransactions(context.Background(), address, "", pageSize)
			if err != nil {
				return err
			}
			if isSeen[address] = true; len(page.Results) == pageSize {
				r.addresses = append(r.addresses, address)
			}
		}
	}
	if len(r.addresses) == 0 {
		return fmt.Errorf("no sampled recipient has %d transfers", pageSize)
	}
	return nil
}

func (r *pageReader) readPage(ctx context.Context, endpoint *client.Endpoint) error {
	address := r.addresses[rand.N(len(r.addresses))]
	page, err := endpoint.ListAccountTransactions(ctx, address, "", pageSize)
	if err != nil {
		return err
	} else if len(page.Results) != pageSize {
		return fmt.Errorf("the page of %s has %d results, expected %d", address, len(page.Results), pageSize)
	}
	headers := map[uint64]*protocol.Header{}
	for _, answer := range page.Certificates {
		header, isVerified := r.headers.Load(string(answer.Certificate))
		if !isVerified {
			certificate, err := r.verifier.VerifyCertificate(answer.Certificate)
			if err != nil {
				return err
			}
			header = &certificate.Header
			r.headers.Store(string(answer.Certificate), header)
		}
		headers[answer.Number] = header.(*protocol.Header)
	}
	for _, result := range page.Results {
		var proof protocol.TransactionProof
		if err := protocol.Decode(result.Proof, &proof); err != nil {
			return err
		}
		if _, err := r.chain.VerifyTransactionProof(cmp.Or(headers[result.Number], new(protocol.Header)), &proof); err != nil {
			return err
		}
	}
	return nil
}

// offerReads prints the rate of verified answers and their latency from the scheduled send.
func offerReads(read readFunction, endpoints []*client.Endpoint) {
	var mutex sync.Mutex
	var latencies bench.Histogram
	var verifiedCount, failedCount int
	var lastError error
	var nextIndex atomic.Int64
	var workers sync.WaitGroup
	startTime := time.Now()
	for workerIndex := range *connectionCount {
		workers.Go(func() {
			for endpointIndex := workerIndex; time.Since(startTime) < *duration; {
				sendTime := time.Now()
				if *rate > 0 {
					sendTime = startTime.Add(time.Duration(float64(nextIndex.Add(1)) / *rate * float64(time.Second)))
					time.Sleep(time.Until(sendTime))
				}
				ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
				err := read(ctx, endpoints[endpointIndex%len(endpoints)])
				cancel()
				mutex.Lock()
				if err == nil {
					verifiedCount++
					latencies.Add(time.Since(sendTime))
				} else {
					failedCount, lastError, endpointIndex = failedCount+1, err, rand.Int()
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	summary := latencies.Summarize()
	fmt.Printf("%s: %.0f verified/s, p50 %.1f ms, p99 %.1f ms; %d failed, last error: %v\n",
		*kind, float64(verifiedCount)/time.Since(startTime).Seconds(), summary.P50, summary.P99, failedCount, lastError)
}

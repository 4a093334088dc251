package client_test

import (
	"crypto/rand"
	"errors"
	"flag"
	mathrand "math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/tools/devnet"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

var (
	devnetDirectory = flag.String("devnet", "", "absolute directory of a running devnet, for BenchmarkBusySender")
	isOnlyDevice    = flag.Bool("only-device", true, "SenderOptions.IsOnlyDevice in BenchmarkBusySender")
	paymentRate     = flag.Int("rate", 2000, "payments per second in BenchmarkBusySender")
)

// BenchmarkBusySender calls Send on one sender with a FileStore, open loop, and times each from its scheduled start.
func BenchmarkBusySender(b *testing.B) {
	if *devnetDirectory == "" {
		b.Skip("-devnet is not set")
	}
	manifest, manifestError := devnet.LoadManifest(*devnetDirectory)
	_, chain, genesisError := genesis.Load(filepath.Join(*devnetDirectory, genesis.FileName))
	store, storeError := client.OpenFileStore(b.TempDir())
	if err := errors.Join(manifestError, genesisError, storeError); err != nil {
		b.Fatal(err)
	}
	config := client.Config{GenesisHash: chain.ID, Store: store}
	for _, node := range manifest.Nodes {
		config.Endpoints = append(config.Endpoints, node.APIURL)
	}
	opened, err := client.Open(b.Context(), config)
	if err != nil {
		b.Fatal(err)
	}
	sender, err := opened.OpenSender(b.Context(), protocol.DeriveTestAccountKey(mathrand.Uint64N(chain.AccountCount)), client.SenderOptions{IsOnlyDevice: *isOnlyDevice})
	if err != nil {
		b.Fatal(err)
	}
	defer sender.Close()
	b.ResetTimer()
	var sends sync.WaitGroup
	latencies, startTime := make([]time.Duration, b.N), time.Now()
	for index := range b.N {
		dueTime := startTime.Add(time.Duration(index) * time.Second / time.Duration(*paymentRate))
		time.Sleep(time.Until(dueTime))
		sends.Go(func() {
			if _, err := sender.Send(b.Context(), client.PaymentRequest{IdempotencyKey: rand.Text(), IsNewKey: true, Recipient: testchain.GetAddress(uint64(index)), Amount: 1}); err != nil {
				b.Error(err)
			}
			latencies[index] = time.Since(dueTime)
		})
	}
	sends.Wait()
	slices.Sort(latencies)
	for name, index := range map[string]int{"p50-ms": b.N / 2, "p99-ms": b.N * 99 / 100, "max-ms": b.N - 1} {
		b.ReportMetric(float64(latencies[index].Milliseconds()), name)
	}
}

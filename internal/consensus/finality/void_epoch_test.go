package finality_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/finality"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// The two pools share no key. The second starts at number 30, and heights 21 and 30 are void.
func TestVoidCountsOnlyInThePoolOfItsParentsChild(t *testing.T) {
	const firstNumber = 30
	chain, networks := testchain.NewTwoEpochs(firstNumber)
	headers, certificates := []protocol.Header{chain.GenesisCertificate().Header}, []*protocol.Certificate{nil}
	for number := uint64(1); number <= 60; number++ {
		parent, epoch := headers[number-1], chain.GetEpoch(number)
		header := protocol.Header{ChainID: chain.ID, Number: number, Height: parent.Height + 1, ParentHash: parent.Hash(), RegistryHash: epoch.RegistryHash}
		if header.Height == 21 || header.Height == 30 {
			header.Height++
		}
		headers, certificates = append(headers, header), append(certificates, &protocol.Certificate{Header: header})
	}
	for _, test := range []struct {
		name                             string
		headNumber, parentNumber, height uint64
		// expectedPool is -1 if the node must accept neither.
		expectedPool int
	}{
		{"child of the head", 28, 28, 30, 0},
		{"first height of the second pool", 29, 29, 32, 1},
		{"unknown parent far from the boundary", 10, 20, 21, 0},
		{"unknown parent near the boundary", 25, 29, 32, -1},
		{"old height far from the boundary", 60, 20, 21, 0},
		{"old height at the boundary", 60, 28, 30, 0},
	} {
		for pool, signers := range networks {
			scheduler, database, logger := looptest.NewScheduler(1), storage.NewMemoryDatabase(), slog.New(slog.DiscardHandler)
			store, err := records.Open(database, chain, records.NewArchiveRetention())
			if err != nil {
				t.Fatal(err)
			}
			loop := scheduler.NewLoop()
			tracker, err := finality.Open(finality.Options{
				Chain: chain, Loop: loop, Queue: verification.NewQueue(membership.NewChainDirectory(chain), loop, logger), Database: database, Records: store, Logger: logger,
				OnCertificate: func(*protocol.Certificate, bool) {}, OnVoid: func(*protocol.VoidCertificate) {}, OnSynced: func(*protocol.Certificate) {},
			})
			if err != nil {
				t.Fatal(err)
			}
			for _, certificate := range certificates[1 : test.headNumber+1] {
				tracker.AcceptCertificate(certificate, nil)
			}
			scheduler.RunFor(time.Second)
			tracker.HandleVoid(0, signers.Void(&protocol.Header{Height: test.height, ParentHash: headers[test.parentNumber].Hash()}))
			scheduler.RunFor(time.Second)
			if stored, _ := store.GetVoidCertificate(test.height); stored != nil != (pool == test.expectedPool) {
				t.Errorf("%s: the void of pool %d is accepted: %t, expected that of pool %d", test.name, pool, stored != nil, test.expectedPool)
			}
		}
	}
}

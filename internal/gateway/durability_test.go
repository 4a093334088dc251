package gateway

import (
	"errors"
	"testing"

	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

func TestServedBlockSurvivesACrash(t *testing.T) {
	f := newFixture(t)
	block := f.head
	for nonce := range uint64(3) { // The maintenance after the first commit syncs too.
		block = network.BuildBlock(block, network.NewTransfer(0, 1, 5, nonce))
		f.deliver(f.first, newBody(block), newFinal(block))
	}
	f.requireHead(block)
	f.options.Database.(*storage.MemoryDatabase).Crash(0)
	store, err := ledger.OpenStore(network.Chain, f.options.Database, f.options.FileSystem, f.options.Settings.Settings, f.options.Logger)
	if f.check(err); store.GetHead().Header != block.Header {
		t.Errorf("the stored head has number %d, expected %d", store.GetHead().Header.Number, block.Header.Number)
	}
}

func TestDirectoryThatStaysAnArchiveKeepsItsCertificates(t *testing.T) {
	f := newFixture(t)
	block := f.head
	for range 3 {
		block = network.BuildBlock(block)
		f.deliver(f.first, newBody(block), newFinal(block))
	}
	f.check(f.Close())
	for _, pruneArchive := range []bool{false, true} {
		options, retention := f.options, records.NewDefaultRetention()
		options.Loop, options.Settings.Archive, options.Settings.PruneArchive, retention.CertificateCount = f.scheduler.NewLoop(), false, pruneArchive, 1
		var err error
		options.Records, err = records.Open(options.Database, network.Chain, retention)
		f.check(err)
		restarted, err := New(options)
		f.check(err)
		certificate, err := options.Records.GetCertificate(2)
		if f.check(errors.Join(err, restarted.Close())); (certificate == nil) != pruneArchive {
			t.Errorf("with prune_archive %t, the gateway has the certificate of number 2: %t", pruneArchive, certificate != nil)
		}
	}
}

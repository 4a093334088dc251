package signer_test

import (
	"testing"

	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

func TestLastNumberCoversEveryVoteAndNeverRises(t *testing.T) {
	h := newHarness(t)
	h.check(h.vote(3, 0)) // two numbers above the final one
	unlimited := h.export()
	_, err := signer.RecordLastNumber(h.fileSystem, h.Chain, 0, 1, new(uint64(2)))
	h.checkRefused(err)
	for _, requested := range []*uint64{nil, new(uint64(5))} {
		if limit, err := signer.RecordLastNumber(h.fileSystem, h.Chain, 0, 1, requested); err != nil || limit != 3 {
			t.Fatalf("limit is %d with error %v, expected 3", limit, err)
		}
	}
	limited := h.export()
	h.fileSystem = storage.NewMemoryFileSystem()
	_, err = signer.RecordLastNumber(h.fileSystem, h.Chain, 0, 1, nil)
	h.checkRefused(err)
	h.check(signer.ImportRecord(h.fileSystem, h.Chain, 0, limited))
	h.check(signer.ImportRecord(h.fileSystem, h.Chain, 0, unlimited))
	h.restart()
	h.check(h.vote(3, 0))
	h.checkRefused(h.vote(4, 0))
	h.checkRefused(h.SignVoid(h.blocks[4][0], ignoreSignature))
	h.checkRefused(h.SignConfirmation(h.lists[3][0], 3, ignoreSignature))
}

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
	_, err := signer.RecordLastNumber(h.fileSystem, h.Chain, h.Chain.GetGenesisEpoch().Hosts[0].NodeKey, 1, new(uint64(2)))
	h.checkRefused(err)
	for _, requested := range []*uint64{nil, new(uint64(5))} {
		if limit, err := signer.RecordLastNumber(h.fileSystem, h.Chain, h.Chain.GetGenesisEpoch().Hosts[0].NodeKey, 1, requested); err != nil || limit != 3 {
			t.Fatalf("limit is %d with error %v, expected 3", limit, err)
		}
	}
	limited := h.export()
	h.fileSystem = storage.NewMemoryFileSystem()
	_, err = signer.RecordLastNumber(h.fileSystem, h.Chain, h.Chain.GetGenesisEpoch().Hosts[0].NodeKey, 1, nil)
	h.checkRefused(err)
	h.check(signer.ImportRecord(h.fileSystem, h.Chain, h.Chain.GetGenesisEpoch().Hosts[0].NodeKey, limited))
	h.check(signer.ImportRecord(h.fileSystem, h.Chain, h.Chain.GetGenesisEpoch().Hosts[0].NodeKey, unlimited))
	h.restart()
	h.check(h.vote(3, 0))
	h.checkRefused(h.vote(4, 0))
	h.checkRefused(h.SignVoid(h.blocks[4][0], ignoreSignature))
	h.checkRefused(h.SignConfirmation(h.lists[3][0], 3, ignoreSignature))
}

func (h *harness) recordLastNumber(lastNumber uint64) error {
	_, err := signer.RecordLastNumber(h.fileSystem, h.Chain, h.Chain.GetGenesisEpoch().Hosts[0].NodeKey, 0, &lastNumber)
	return err
}

func TestLastNumberCoversTheVotesBeforeARecovery(t *testing.T) {
	h := newHarness(t)
	h.Enable(signer.Floors{MinNumber: 10})
	h.settle()
	h.checkRefused(h.recordLastNumber(8))
	h.check(h.recordLastNumber(9))
}

func TestForcedRecordGivesNoLastNumberBeforeItsFirstVote(t *testing.T) {
	h := newHarness(t)
	h.fileSystem = storage.NewMemoryFileSystem()
	h.check(signer.ForceCreateRecord(h.fileSystem, h.Chain, h.Chain.GetGenesisEpoch().Hosts[0].NodeKey))
	exported := h.export()
	h.checkRefused(h.recordLastNumber(5))
	h.fileSystem = storage.NewMemoryFileSystem()
	h.importAndRestart(exported)
	h.checkRefused(h.recordLastNumber(5))
	h.restart()
	h.check(h.vote(3, 0))
	h.check(h.recordLastNumber(5))
}

func TestExportedRecordGivesNoLastNumberUntilItIsUsedAgain(t *testing.T) {
	h := newHarness(t)
	for _, resume := range []func(){h.restart, func() {
		h.check(signer.ImportRecord(h.fileSystem, h.Chain, h.Chain.GetGenesisEpoch().Hosts[0].NodeKey, h.export()))
	}} {
		h.check(signer.MarkExported(h.fileSystem))
		h.checkRefused(h.recordLastNumber(5))
		resume()
		h.check(h.recordLastNumber(5))
	}
}

func TestRecordSuppliesItsCertificateAndAlarm(t *testing.T) {
	h := newHarnessAtDepth(t, 2)
	h.check(h.vote(3, 0))
	h.RaiseAlarm("two final blocks")
	h.settle()
	if parent, votedNumber, hasAlarm, err := signer.ReadFinality(h.fileSystem); err != nil || votedNumber != 3 || parent == nil || parent.Header.Number != 2 || !hasAlarm {
		t.Fatalf("parent is %v, hasAlarm %t and the error %v, expected number 2 and an alarm", parent, hasAlarm, err)
	}
}

package signer_test

import (
	"math/rand/v2"
	"testing"

	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

// signListWithoutRecord loses the record, signs the first list of slot 1, and cuts the power. It returns the lost record.
func (h *harness) signListWithoutRecord() (exported []byte) {
	exported, h.fileSystem = h.export(), storage.NewMemoryFileSystem()
	h.check(h.open())
	h.EnableLists(1)
	h.check(h.SignAcknowledgement(&h.lists[1][0].Proposal, ignoreSignature))
	h.check(h.SignConfirmation(h.lists[1][0], 1, ignoreSignature))
	h.settle()
	h.fileSystem.Crash(rand.New(rand.NewPCG(1, 0)))
	return exported
}

func (h *harness) checkHasRecord(expected bool) {
	h.t.Helper()
	if h.check(h.open()); h.HasRecord() != expected {
		h.t.Fatalf("HasRecord is %t, expected %t", !expected, expected)
	}
}

func TestListSignaturesWithoutARecordBindEveryLaterRecord(t *testing.T) {
	for name, completeRecord := range map[string]func(h *harness, exported []byte){
		"import": func(h *harness, exported []byte) {
			h.check(signer.ImportRecord(h.fileSystem, h.Chain, h.Chain.GetGenesisEpoch().Hosts[0].NodeKey, exported))
		},
		"create": func(h *harness, _ []byte) {
			h.check(signer.ForceCreateRecord(h.fileSystem, h.Chain, h.Chain.GetGenesisEpoch().Hosts[0].NodeKey))
		},
		"recovery": func(h *harness, _ []byte) { h.restart() },
		"move": func(h *harness, exported []byte) {
			partial := h.export()
			h.fileSystem = storage.NewMemoryFileSystem()
			h.check(signer.ImportRecord(h.fileSystem, h.Chain, h.Chain.GetGenesisEpoch().Hosts[0].NodeKey, partial))
			h.check(signer.ImportRecord(h.fileSystem, h.Chain, h.Chain.GetGenesisEpoch().Hosts[0].NodeKey, exported))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			completeRecord(h, h.signListWithoutRecord())
			h.checkHasRecord(true)
			h.restart()
			h.checkRefused(h.SignAcknowledgement(&h.lists[1][1].Proposal, ignoreSignature))
			h.checkRefused(h.vote(4, 0))
			h.check(h.vote(4, 0, h.lists[1][0].Proposal.Hash()))
		})
	}
}

func TestPartialRecordCountsAsLostAfterARestartAndAMove(t *testing.T) {
	h := newHarness(t)
	h.signListWithoutRecord()
	for range 2 {
		h.checkHasRecord(false)
		h.checkRefused(h.recordLastNumber(5))
		partial := h.export()
		h.fileSystem = storage.NewMemoryFileSystem()
		h.check(signer.ImportRecord(h.fileSystem, h.Chain, h.Chain.GetGenesisEpoch().Hosts[0].NodeKey, partial))
	}
}

func TestImportOfAPartialRecordDoesNotReviveAnOlderOne(t *testing.T) {
	h := newHarness(t)
	h.check(h.vote(2, 0))
	older := h.fileSystem
	h.check(signer.MarkExported(older))
	h.signListWithoutRecord()
	partial := h.export()
	h.fileSystem = older
	h.check(signer.ImportRecord(older, h.Chain, h.Chain.GetGenesisEpoch().Hosts[0].NodeKey, partial))
	h.checkRefused(h.recordLastNumber(5))
	h.checkHasRecord(false)
	h.restart()
	h.checkRefused(h.vote(2, 1))
}

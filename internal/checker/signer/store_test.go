package signer_test

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"testing"

	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func (h *harness) export() []byte {
	exported, err := signer.ExportRecord(h.fileSystem)
	h.check(err)
	return exported
}

func (h *harness) importAndRestart(exported []byte) {
	h.check(signer.ImportRecord(h.fileSystem, h.Chain, h.Chain.GetGenesisEpoch().Hosts[0].NodeKey, exported))
	h.restart()
}

func TestImportNeverLowersARecord(t *testing.T) {
	h := newHarness(t)
	h.check(h.vote(1, 0))
	old := h.export()
	h.restart()
	h.check(h.SignConfirmation(h.lists[1][0], 1, ignoreSignature))
	h.check(h.vote(3, 0))
	h.importAndRestart(old)
	current := h.export()
	for range 2 {
		h.importAndRestart(current)
		h.checkRefused(h.vote(2, 0))
		h.checkRefused(h.vote(3, 1))
		h.checkRefused(h.vote(4, 0))
		h.check(h.vote(4, 0, h.lists[1][0].Proposal.Hash()))
		h.fileSystem = storage.NewMemoryFileSystem()
	}
}

func TestImportOfAConflictingRecordSignsNeitherSide(t *testing.T) {
	var harnesses [2]*harness
	for variant := range harnesses {
		h := newHarness(t)
		h.check(h.SignAcknowledgement(&h.lists[1][variant].Proposal, ignoreSignature))
		h.check(h.vote(2, variant))
		harnesses[variant] = h
	}
	h := harnesses[0]
	h.importAndRestart(harnesses[1].export())
	for variant := range 2 {
		h.checkRefused(h.vote(2, variant))
		h.checkRefused(h.SignAcknowledgement(&h.lists[1][variant].Proposal, ignoreSignature))
	}
	h.check(h.vote(3, 0))
}

func TestRecordOfAnotherChainOrHostOrVersionIsRefused(t *testing.T) {
	h := newHarness(t)
	exported := h.export()
	options := testchain.NewOptions()
	options.BlockIntervalMS++
	for name, test := range map[string]struct{ err, expected error }{
		"host":      {signer.ImportRecord(storage.NewMemoryFileSystem(), h.Chain, h.Chain.GetGenesisEpoch().Hosts[1].NodeKey, exported), signer.ErrForeignRecord},
		"chain":     {signer.ImportRecord(storage.NewMemoryFileSystem(), testchain.New(options).Chain, testchain.New(options).Chain.GetGenesisEpoch().Hosts[0].NodeKey, exported), signer.ErrForeignRecord},
		"version":   {signer.ImportRecord(h.fileSystem, h.Chain, h.Chain.GetGenesisEpoch().Hosts[0].NodeKey, bytes.Replace(exported, []byte(`"version": 1`), []byte(`"version": 2`), 1)), signer.ErrFormat},
		"truncated": {signer.ImportRecord(h.fileSystem, h.Chain, h.Chain.GetGenesisEpoch().Hosts[0].NodeKey, exported[:len(exported)/2]), signer.ErrFormat},
		"two":       {signer.ImportRecord(h.fileSystem, h.Chain, h.Chain.GetGenesisEpoch().Hosts[0].NodeKey, bytes.Repeat(exported, 2)), signer.ErrFormat},
		"existing":  {signer.ForceCreateRecord(h.fileSystem, h.Chain, h.Chain.GetGenesisEpoch().Hosts[0].NodeKey), fs.ErrExist},
	} {
		if !errors.Is(test.err, test.expected) {
			t.Errorf("%s: error is %v, expected %v", name, test.err, test.expected)
		}
	}
	h.options.NodeKey = h.Chain.GetGenesisEpoch().Hosts[1].NodeKey
	if err := h.open(); !errors.Is(err, signer.ErrForeignRecord) {
		t.Errorf("opening another host's record: error is %v", err)
	}
}

func TestStartWithAWrongGenesisDoesNotBindANewRecord(t *testing.T) {
	h, wrongChain := newHarness(t), *getFixtures()[1].Chain
	h.fileSystem = storage.NewMemoryFileSystem()
	h.check(signer.CreateRecord(h.fileSystem, protocol.Hash{}, h.Chain.GetGenesisEpoch().Hosts[0].NodeKey))
	wrongChain.ID[0]++
	h.options.Chain = &wrongChain
	h.check(h.open())
	h.options.Chain = h.Chain
	h.restart()
	h.options.Chain = &wrongChain
	if err := h.open(); !errors.Is(err, signer.ErrForeignRecord) {
		t.Errorf("opening a used record on another chain: error is %v", err)
	}
}

func TestDamagedRecordCountsAsLostAndDoesNotBlockTheStart(t *testing.T) {
	h := newHarness(t)
	h.check(h.vote(1, 0))
	content, err := h.fileSystem.ReadFile(signer.FileName)
	h.check(err)
	content = bytes.ReplaceAll(content, []byte("node_key"), []byte("node_kex")) // in both copies
	file, err := h.fileSystem.OpenFile(signer.FileName, 0)
	h.check(err)
	_, err = file.Write(content)
	h.check(err)
	for range 2 {
		if h.check(h.open()); h.HasRecord() {
			t.Fatal("the signer has a record")
		}
	}
	h.check(signer.ForceCreateRecord(h.fileSystem, h.Chain, h.Chain.GetGenesisEpoch().Hosts[0].NodeKey))
	if h.check(h.open()); !h.HasRecord() {
		t.Fatal("the signer has no record")
	}
}

func TestReleasedRecordKeepsItsListRestrictions(t *testing.T) {
	h := newHarnessAtDepth(t, 0)
	released, err := os.ReadFile("testdata/record-0.1.1.json")
	h.check(err)
	h.fileSystem = storage.NewMemoryFileSystem()
	h.check(signer.ImportRecord(h.fileSystem, h.Chain, h.Chain.GetGenesisEpoch().Hosts[0].NodeKey, released))
	if exported := h.export(); string(exported) != string(released) {
		t.Fatalf("the record has changed to %s", exported)
	}
	h.restart()
	h.checkRefused(h.CheckSlot(0))
	h.checkRefused(h.SignAcknowledgement(&h.lists[1][1].Proposal, ignoreSignature))
	h.checkRefused(h.vote(4, 0))
	h.check(h.vote(4, 0, h.lists[1][0].Proposal.Hash()))
}

func FuzzImportRecord(f *testing.F) {
	h := newHarness(f)
	f.Add(h.export())
	h.restart()
	h.check(h.SignAcknowledgement(&h.lists[1][0].Proposal, ignoreSignature))
	h.check(h.SignConfirmation(h.lists[1][0], 1, ignoreSignature))
	h.check(h.vote(2, 1))
	f.Add(h.export())
	f.Fuzz(func(t *testing.T, exported []byte) {
		h := newHarness(t)
		h.check(h.vote(2, 0))
		_ = signer.ImportRecord(h.fileSystem, h.Chain, h.Chain.GetGenesisEpoch().Hosts[0].NodeKey, exported)
		h.restart()
		h.checkRefused(h.vote(2, 1))
	})
}

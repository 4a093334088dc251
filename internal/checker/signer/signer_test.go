package signer_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

const fixtureLength = 7

// chainFixture has two headers for each height from 1, and two certified lists of one author for each slot from 0.
type chainFixture struct {
	*testchain.Network
	blocks [fixtureLength + 1][2]signer.Block
	lists  [fixtureLength][2]*protocol.CertifiedList
}

// getFixtures is indexed by pipeline_depth. Depth 0 is the chain of version 1 of a released record, and the others have version 3.
var getFixtures = sync.OnceValue(func() []*chainFixture { return []*chainFixture{newFixture(0), newFixture(1), newFixture(2)} })

func newFixture(pipelineDepth uint32) *chainFixture {
	options := testchain.NewOptions()
	if options.PipelineDepth = pipelineDepth; pipelineDepth > 0 {
		options.EpochDuration = time.Hour
	}
	f := &chainFixture{Network: testchain.New(options)}
	parent := f.GenesisBlock
	for number := range uint64(fixtureLength) {
		var block *testchain.Block
		for variant := range uint64(2) {
			transfer := f.NewTransfer(0, 1, 1+variant, number)
			block = f.BuildBlock(parent, transfer)
			f.blocks[number+1][variant] = signer.Block{Sealed: block.Sealed, Parent: parent.Certificate}
			f.lists[number][variant] = f.CertifyList(f.ProposeList(number, 0, transfer))
		}
		parent = block
	}
	return f
}

type failer interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// harness runs the signer of host 0.
type harness struct {
	*chainFixture
	*signer.Signer
	t          failer
	scheduler  *looptest.Scheduler
	loop       *looptest.Loop
	fileSystem *storage.MemoryFileSystem
	options    signer.Options
	fatalErr   error
}

// zeroKeys skips the cryptography in tests of the rules.
type zeroKeys struct{}

func (zeroKeys) Sign([]byte, []uint32) protocol.Signature { return protocol.Signature{} }

func newHarness(t failer) *harness { return newHarnessAtDepth(t, 1) }

func newHarnessAtDepth(t failer, pipelineDepth int) *harness {
	h := &harness{chainFixture: getFixtures()[pipelineDepth], t: t, scheduler: looptest.NewScheduler(1), fileSystem: storage.NewMemoryFileSystem()}
	h.options = signer.Options{Chain: h.Chain, Keyring: signer.Keyring{NodeKey: h.Chain.GetGenesisEpoch().Hosts[0].NodeKey, Keys: zeroKeys{}}, OnFatal: func(err error) { h.fatalErr = err }}
	h.check(signer.CreateRecord(h.fileSystem, protocol.Hash{}, h.Chain.GetGenesisEpoch().Hosts[0].NodeKey))
	h.restart()
	return h
}

func (h *harness) check(err error) {
	h.t.Helper()
	if err != nil {
		h.t.Fatalf("unexpected error: %v", err)
	}
}

func (h *harness) checkRefused(err error) {
	h.t.Helper()
	if !errors.Is(err, signer.ErrRefused) {
		h.t.Fatalf("error is %v, expected a refusal", err)
	}
}

func (h *harness) open() (err error) {
	if h.loop != nil {
		h.loop.Stop()
	}
	h.loop = h.scheduler.NewLoop()
	h.options.Loop, h.options.FileSystem = h.loop, h.fileSystem
	h.Signer, err = signer.Open(h.options)
	return err
}

func (h *harness) restart() {
	h.t.Helper()
	h.check(h.open())
	h.Enable(signer.Floors{})
	h.settle()
}

func (h *harness) settle() { h.scheduler.RunFor(time.Second) }

func (h *harness) vote(height, variant int, set ...protocol.Hash) error {
	defer h.settle()
	return h.SignVote(h.blocks[height][variant], set, 0, h.GetKeys(h.Chain.GetGenesisEpoch()).Checkers, func(protocol.Vote) {})
}

func ignoreSignature(protocol.Signature) {}

// TestReleasedSignaturesNeverConflict checks every released signature against a naive history of all earlier ones,
// while requests overlap and the power fails in the middle of writes.
func TestReleasedSignaturesNeverConflict(t *testing.T) {
	releasedCount := 0
	rapid.Check(t, func(t *rapid.T) {
		pipelineDepth := rapid.IntRange(1, 2).Draw(t, "pipelineDepth")
		h, window := newHarnessAtDepth(t, pipelineDepth), 3
		headers, acknowledged := map[int]int{}, map[int]int{}
		// coveredSets holds the released votes' list sets by number, and promised the lists that confirmations put in them.
		coveredSets, promised := map[int][]protocol.ListSet{}, map[int]protocol.ListSet{}
		release := func(signed map[int]int, key, variant int) {
			if earlier, exists := signed[key]; exists && earlier != variant {
				t.Fatalf("both variants of %d were signed", key)
			}
			signed[key] = variant
			releasedCount++
			for number, hashes := range promised {
				for _, set := range coveredSets[number] {
					if slices.ContainsFunc(hashes, func(hash protocol.Hash) bool { return !slices.Contains(set, hash) }) {
						t.Fatalf("a vote on number %d omits a confirmed list", number)
					}
				}
			}
		}
		base := 1
		for range 60 {
			height, variant := min(base+rapid.IntRange(0, 1).Draw(t, "offset"), fixtureLength), rapid.IntRange(0, 1).Draw(t, "variant")
			slot := max(height-rapid.IntRange(1, 2+window).Draw(t, "age"), 0)
			switch rapid.IntRange(0, 7).Draw(t, "operation") {
			case 0, 1:
				var set protocol.ListSet
				for _, lists := range h.lists {
					if rapid.Bool().Draw(t, "hasList") {
						set = append(set, lists[0].Proposal.Hash())
					}
				}
				_ = h.SignVote(h.blocks[height][variant], set, 0, []uint32{0}, func(protocol.Vote) {
					coveredSets[height] = append(coveredSets[height], set)
					release(headers, height, variant)
				})
			case 2:
				_ = h.SignVoid(h.blocks[height][variant], func(protocol.Signature) { release(headers, height, variant) })
			case 3:
				_ = h.SignAcknowledgement(&h.lists[slot][variant].Proposal, func(protocol.Signature) { release(acknowledged, slot, variant) })
			case 4:
				anchor := slot + rapid.IntRange(0, 2*(window-1)).Draw(t, "anchorOffset")
				_ = h.SignConfirmation(h.lists[slot][0], uint64(anchor), func(protocol.Signature) {
					number := min(anchor, slot+window-1) + 4 - pipelineDepth
					promised[number] = append(promised[number], h.lists[slot][0].Proposal.Hash())
					release(map[int]int{}, anchor, 0)
				})
			case 5:
				base = min(base+1, fixtureLength)
			case 6:
				h.fileSystem.FailAfter(rapid.IntRange(0, 2).Draw(t, "operationCount"))
				h.loop.StopDuringWork()
				h.fileSystem.Crash(rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)))
				h.restart()
				if !h.HasRecord() {
					t.Fatalf("a power loss destroyed the record")
				}
			}
			h.scheduler.RunFor(time.Duration(rapid.IntRange(0, 4).Draw(t, "delay")) * time.Millisecond)
		}
	})
	if releasedCount < 100 {
		t.Fatalf("only %d signatures were released", releasedCount)
	}
}

func TestIdenticalRequestIsRepeatedAndAConflictRefused(t *testing.T) {
	h := newHarness(t)
	h.check(h.vote(2, 0))
	h.check(h.SignAcknowledgement(&h.lists[1][0].Proposal, ignoreSignature))
	h.settle()
	h.restart()
	h.check(h.vote(2, 0))
	h.check(h.SignVoid(h.blocks[2][0], ignoreSignature))
	h.check(h.SignAcknowledgement(&h.lists[1][0].Proposal, ignoreSignature))
	h.checkRefused(h.vote(2, 1))
	h.checkRefused(h.vote(1, 0))
	h.checkRefused(h.SignVoid(h.blocks[2][1], ignoreSignature))
	h.checkRefused(h.SignProposal(&h.lists[1][1].Proposal, ignoreSignature))
	h.checkRefused(h.SignConfirmation(h.lists[0][0], 0, ignoreSignature))
	h.checkRefused(h.ReserveVote(signer.Block{Sealed: h.blocks[4][0].Sealed, Parent: h.blocks[3][0].Parent}))
}

func TestNothingIsSignedBeforeEnableOrBelowTheFloors(t *testing.T) {
	h := newHarness(t)
	h.check(h.open())
	h.checkRefused(h.vote(1, 0))
	h.checkRefused(h.CheckSlot(0))
	h.Enable(signer.Floors{MinHeight: 2, MinNumber: 3, MinSlot: 3})
	h.settle()
	h.restart()
	h.checkRefused(h.vote(2, 0))
	h.checkRefused(h.SignVoid(h.blocks[2][0], ignoreSignature))
	h.checkRefused(h.CheckSlot(2))
	h.check(h.vote(3, 0))
}

func TestDueListIsRequiredFromItsFirstAnchorUntilItIsResolvedOrItsWindowEnds(t *testing.T) {
	for depth := 1; depth <= 2; depth++ {
		h := newHarnessAtDepth(t, depth)
		list := h.lists[0][0]
		set := protocol.ListSet{list.Proposal.Hash()}
		checkRequiredNumbers := func(resolved protocol.ListSet, expected ...int) {
			t.Helper()
			var numbers []int
			for number := 1; number <= fixtureLength; number++ {
				block := h.blocks[number][0]
				if block.ResolvedLists = resolved; len(h.FindMissingLists(block, nil)) > 0 {
					numbers = append(numbers, number)
				}
			}
			if !slices.Equal(numbers, expected) {
				t.Fatalf("depth %d: the votes on %v require the list, expected %v", depth, numbers, expected)
			}
		}
		h.check(h.vote(2, 0))
		h.checkRefused(h.SignConfirmation(list, 0, ignoreSignature))
		checkRequiredNumbers(nil, 5-depth, 6-depth)
		h.restart()
		checkRequiredNumbers(nil)
		h.check(h.SignConfirmation(list, 1, ignoreSignature))
		h.settle()
		h.restart()
		checkRequiredNumbers(set)
		checkRequiredNumbers(nil, 5-depth, 6-depth)
		h.ReleaseLists(set)
		checkRequiredNumbers(nil)
		h.check(h.vote(4, 0))
		h.checkRefused(h.SignConfirmation(list, 3, ignoreSignature))
		h.checkRefused(h.SignResolvedConfirmation(set[0], 6, 1, ignoreSignature))
		h.check(h.SignResolvedConfirmation(set[0], 6, 2, ignoreSignature))
	}
}

func TestSignerStopsForGoodAfterAFailedWrite(t *testing.T) {
	h := newHarness(t)
	h.fileSystem.FailAfter(1)
	h.check(h.SignVoid(h.blocks[1][0], func(protocol.Signature) { t.Error("a signature left without a sync") }))
	h.settle()
	if !errors.Is(h.fatalErr, storage.ErrInjected) {
		t.Fatalf("the fatal error is %v", h.fatalErr)
	}
	h.checkRefused(h.vote(1, 0))
}

func TestLogStaysBoundedOnAHostThatNeverVotes(t *testing.T) {
	h := newHarness(t)
	list := *h.lists[0][0]
	list.Proposal.Transfers = make([]protocol.Transfer, protocol.MaxListTransactionsLimit)
	for list.Proposal.Slot = 0; list.Proposal.Slot < 300; list.Proposal.Slot++ {
		h.check(h.SignAcknowledgement(&list.Proposal, ignoreSignature))
		h.check(h.SignConfirmation(&list, list.Proposal.Slot, ignoreSignature))
		h.settle()
	}
	content, err := h.fileSystem.ReadFile(signer.FileName)
	h.check(err)
	h.restart()
	if len(content)/2 > 1200_000 || len(h.ListConfirmed()) != 6 {
		t.Fatalf("the two copies of the log have %d bytes and %d confirmed lists", len(content), len(h.ListConfirmed()))
	}
}

func (h *harness) signWithRealKeys(signPerChecker bool) (vote protocol.Vote) {
	h.options.Keys, h.options.SignPerChecker = h.HostKeys[0], signPerChecker
	h.restart()
	h.check(h.SignVote(h.blocks[1][0], nil, 3, h.GetKeys(h.Chain.GetGenesisEpoch()).Checkers, func(signed protocol.Vote) { vote = signed }))
	h.settle()
	return vote
}

func TestSummedKeyGivesTheAggregateOfOneSignaturePerChecker(t *testing.T) {
	h := newHarness(t)
	summed, aggregated := h.signWithRealKeys(false), h.signWithRealKeys(true)
	h.check(h.Chain.GetGenesisEpoch().VerifyVote(h.blocks[1][0].Sealed, &summed))
	if summed.Signature != aggregated.Signature {
		t.Fatal("the signatures differ")
	}
}

func BenchmarkSignVote(b *testing.B) {
	options := testchain.NewOptions()
	options.HostCount, options.CheckerCount = 1, 1250
	network := testchain.New(options)
	block := signer.Block{Sealed: network.BuildBlock(network.GenesisBlock).Sealed, Parent: network.GenesisBlock.Certificate}
	for _, checkerCount := range []int{1, 20, 1250} {
		for _, signPerChecker := range []bool{false, true} {
			b.Run(fmt.Sprintf("checkers=%d/per_checker=%t", checkerCount, signPerChecker), func(b *testing.B) {
				h := newHarness(b)
				h.fileSystem, h.options.Chain, h.options.Keys, h.options.SignPerChecker = storage.NewMemoryFileSystem(), network.Chain, network.HostKeys[0], signPerChecker
				h.restart()
				for b.Loop() {
					h.check(h.SignVote(block, nil, 0, h.GetKeys(h.Chain.GetGenesisEpoch()).Checkers[:checkerCount], func(protocol.Vote) {}))
					h.settle()
				}
			})
		}
	}
}

package audit

import (
	"errors"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/tools/history"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestHonestNetworkPassesAndEveryPromiseIsChecked(t *testing.T) {
	f := newFixture(t)
	listed, unexecutable := network.NewTransfer(3, 3, 1, 0), network.NewTransfer(4, 5, 1, 9)
	first := f.extend(payment, overdraft, network.NewTransfer(5, 0, 1, 0), network.NewTransfer(0, 5, 1, 1))
	proposal := network.ProposeList(1, 0, listed, unexecutable)
	f.nodes[firstHost].AddInclusionList(network.ConfirmList(proposal))
	f.recordList(listed, network.ConfirmList(proposal))
	f.addFraudProof(firstHost, network.BuildEditedBlock(f.last, mintMoney))
	f.extendEdited(skipHeight, listed)
	f.extend()
	voted := network.BuildBlock(f.last)
	network.SetLists(voted, proposal)
	f.finalize(voted)
	deadline := f.extend(network.Chain.MergeLists(voted.Lists)...)
	f.nodes[firstHost].AddInclusionList(network.ConfirmList(network.ProposeList(5, 0, network.NewTransfer(6, 7, 1, 0))))

	f.recordCertificate(first.Certificate)
	f.recordOutcome(payment, history.StatusExecuted, first)
	f.recordOutcome(overdraft, history.StatusFailed, first)
	f.recordOutcome(unexecutable, history.StatusSkipped, deadline)
	f.recordOutcome(expiring, history.StatusExpired, first)
	f.recordOutcome(listed, history.StatusTimedOut, nil)
	f.recordBalance(0, first)
	f.recordBalance(200, deadline)
	f.recordBalance(0, network.GenesisBlock)
	afterBucket := f.recordBalance(0, first)
	afterBucket.AfterBucket, afterBucket.Balance, afterBucket.Nonce = new(uint32(0)), protocol.TestAccountBalance-8, 1
	f.servers[1].Close()

	report := f.requireViolations()
	for _, promise := range report.Promises {
		if promise.CheckedCount == 0 {
			t.Errorf("%s has no check", promise.Name)
		}
	}
	if report.FinalNumber != 5 || report.TransactionCount != 7 || !slices.Equal(report.VoidedHeights, []uint64{2}) ||
		report.PendingListCount != 1 || !slices.Equal(report.UnreachableEndpoints, []string{f.servers[1].URL}) {
		t.Errorf("report is %+v", report)
	}
}

func TestAuditFailsWithoutItsData(t *testing.T) {
	for _, path := range []string{"/v1/status", "/v1/certificates/latest", "/v1/certificates/1", "/v1/blocks/1", "/v1/votes/", "/v1/fraud-proofs", "/v1/inclusion-lists"} {
		t.Run(path, func(t *testing.T) {
			f := newFixture(t)
			f.extend(payment)
			f.extend()
			f.intercept = func(_ int, writer http.ResponseWriter, request *http.Request) bool {
				isRefused := strings.HasPrefix(request.URL.Path, path)
				if isRefused {
					writer.WriteHeader(http.StatusGone)
				}
				return isRefused
			}
			if report, err := f.runAudit(); !errors.Is(err, ErrUnavailable) || report.Error == "" {
				t.Errorf("error is %v, expected ErrUnavailable", err)
			}
		})
	}
}

func TestAuditFailsOnAChainWithoutBlocks(t *testing.T) {
	if _, err := newFixture(t).runAudit(); !errors.Is(err, ErrUnavailable) {
		t.Errorf("error is %v, expected ErrUnavailable", err)
	}
}

func TestOverloadedNodeIsRetried(t *testing.T) {
	f := newFixture(t)
	f.extend(payment)
	f.options.RetryTimeout = time.Minute
	var refusalCount atomic.Int32
	f.intercept = func(_ int, writer http.ResponseWriter, request *http.Request) bool {
		isRefused := strings.HasPrefix(request.URL.Path, "/v1/blocks/") && refusalCount.Add(1) <= 2
		if isRefused {
			http.Error(writer, `{"code":"overloaded"}`, http.StatusTooManyRequests)
		}
		return isRefused
	}
	f.requireViolations()
}

func TestKnownDishonestHostsAreReportedSeparately(t *testing.T) {
	f := newFixture(t)
	other := network.BuildBlock(f.last, overdraft)
	f.extend(payment)
	f.addVote(0, other, network.Vote(other.Sealed, nil, 0, []uint32{10, 11}))
	f.options.DishonestHosts = []int{1}
	if report := f.requireViolations(); report.DishonestDoubleVoteCount != 2 || !slices.Equal(report.DoubleSealHeights, []uint64{1}) {
		t.Errorf("report is %+v, expected 2 dishonest double votes at height 1", report)
	}
}

func TestDiscardedChildIsNeitherADoubleSealNorTheProofOfAVoid(t *testing.T) {
	options := testchain.NewOptions()
	options.PipelineDepth = 2
	f := newFixtureOf(t, testchain.New(options))
	f.extend()
	invalid := f.network.BuildEditedBlock(f.extend(), mintMoney)
	discarded := f.network.BuildEditedBlock(invalid, mintMoney)
	f.addFraudProof(firstHost, invalid)
	f.addFraudProof(firstHost, discarded)
	f.addVote(0, discarded, f.network.Vote(discarded.Sealed, nil, 0, []uint32{10}))
	f.options.DishonestHosts = []int{1}
	sibling := f.network.BuildEditedBlock(f.last, testchain.Edits{Accounts: mintMoney.Accounts, Header: skipHeight.Header})
	f.addVote(0, sibling, f.network.Vote(sibling.Sealed, nil, 0, []uint32{0}))
	f.extendEdited(testchain.Edits{Header: func(header *protocol.Header) { header.Height += 2 }})
	f.requireViolations(PromiseFraudProofs)
	f.addFraudProof(firstHost, sibling)
	if report := f.requireViolations(); len(report.DoubleSealHeights) > 0 {
		t.Errorf("DoubleSealHeights is %v, expected none", report.DoubleSealHeights)
	}
}

func TestForgedVoteDoesNotFrameAChecker(t *testing.T) {
	f := newFixture(t)
	other := network.BuildBlock(f.last, overdraft)
	f.extend(payment)
	forged := network.Vote(other.Sealed, nil, 0, []uint32{10})
	forged.Checkers = []uint32{11}
	f.addVote(0, other, forged)
	f.requireViolations()
}

func TestSupplyThatTheGenesisMisstatesIsAViolation(t *testing.T) {
	chain := *network.Chain
	chain.TotalSupply++
	f := newFixture(t)
	f.options.Chain = &chain
	f.extend(payment)
	f.requireViolations(PromiseSupply)
}

func TestEveryLineOfALongHistoryCountsAndABadOneIsNamed(t *testing.T) {
	const outcomeCount = 6000 // about three chunks
	f := newFixture(t)
	block := f.extend(payment)
	for range outcomeCount {
		f.recordOutcome(payment, history.StatusExecuted, block)
	}
	if count := f.requireViolations().GetPromise(PromiseReceipts).CheckedCount; count != outcomeCount {
		t.Errorf("%d receipts were checked, expected %d", count, outcomeCount)
	}
	data, err := os.ReadFile(f.options.HistoryPaths[0])
	requireSuccess(t, err)
	for content, expected := range map[string]string{string(data) + "{": "line 12002", "": "empty"} {
		requireSuccess(t, os.WriteFile(f.options.HistoryPaths[0], []byte(content), 0o600))
		if _, err := Run(t.Context(), f.options); !errors.Is(err, history.ErrMalformed) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one with %q", err, expected)
		}
	}
}

func TestProofThatHostsMayHaveDeletedIsNoViolation(t *testing.T) {
	f := newFixture(t)
	deleted := network.BuildEditedBlock(f.last, mintMoney)
	f.extendEdited(skipHeight)
	f.addFraudProof(firstHost, network.BuildEditedBlock(f.last, mintMoney))
	f.extendEdited(skipHeight)
	f.requireIncomplete()
	f.addFraudProof(0, deleted)
	f.requireViolations()
}

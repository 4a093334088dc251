package audit

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/tools/history"
	"github.com/sitarapay/bucketchain/protocol"
)

type violationCase struct {
	name     string
	arrange  func(f *fixture)
	promises []string
}

func runViolationCases(t *testing.T, cases []violationCase) {
	for _, test := range cases {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			test.arrange(f)
			f.requireViolations(test.promises...)
		})
	}
}

func certifyByHalf(block *testchain.Block) *protocol.Certificate {
	return network.Certify(block.Sealed, nil, network.ListCheckers()[:30])
}

func TestForgedHistoryIsAViolation(t *testing.T) {
	runViolationCases(t, []violationCase{
		{"receipt of an absent transfer", func(f *fixture) { f.recordOutcome(payment, history.StatusExecuted, f.extend()) }, []string{PromiseReceipts}},
		{"executed receipt of a failed transfer", func(f *fixture) { f.recordOutcome(overdraft, history.StatusExecuted, f.extend(overdraft)) }, []string{PromiseReceipts}},
		{"skipped receipt of an executed transfer", func(f *fixture) { f.recordOutcome(payment, history.StatusSkipped, f.extend(payment)) }, []string{PromiseReceipts}},
		{"receipt in another block", func(f *fixture) { f.extend(payment); f.recordOutcome(payment, history.StatusExecuted, f.extend()) }, []string{PromiseReceipts}},
		{"receipt under another header", func(f *fixture) { f.recordOutcome(payment, history.StatusExecuted, f.extend(payment)).HeaderHash[0]++ }, []string{PromiseReceipts}},
		{"receipt of a block that is only sealed", func(f *fixture) {
			f.recordOutcome(payment, history.StatusExecuted, network.BuildBlock(f.extend(), payment))
		}, []string{PromiseReceipts}},
		{"failed receipt of an executed transfer", func(f *fixture) {
			f.recordOutcome(payment, history.StatusFailed, f.extend(payment))
		}, []string{PromiseReceipts, PromiseDeadTransfers}},
		{"expired transfer executes", func(f *fixture) { f.recordOutcome(expiring, history.StatusExpired, f.extend(expiring)) }, []string{PromiseDeadTransfers}},
		{"expired transfer can still execute", func(f *fixture) { f.recordOutcome(payment, history.StatusExpired, f.extend()) }, []string{PromiseDeadTransfers}},
		{"wrong balance", func(f *fixture) { f.recordBalance(0, f.extend(payment)).Balance++ }, []string{PromiseBalances}},
		{"wrong nonce", func(f *fixture) { f.recordBalance(0, f.extend(payment)).Nonce++ }, []string{PromiseBalances}},
		{"wrong balance after a bucket", func(f *fixture) { f.recordBalance(0, f.extend(payment)).AfterBucket = new(uint32(0)) }, []string{PromiseBalances}},
		{"balance beyond the chain", func(f *fixture) { f.recordBalance(0, network.BuildBlock(f.extend())) }, []string{PromiseBalances}},
		{"certificate without quorums", func(f *fixture) { f.recordCertificate(certifyByHalf(f.extend())) }, []string{PromiseQuorums}},
		{"reverted block", func(f *fixture) { f.recordCertificate(network.BuildBlock(f.extend()).Certificate) }, []string{PromiseSingleChain}},
		{"fork", func(f *fixture) {
			f.recordCertificate(network.BuildBlock(f.last, payment).Certificate)
			f.extend()
		}, []string{PromiseSingleChain, PromiseNoDoubleVote}},
		{"list of another transfer", func(f *fixture) {
			f.extend()
			f.recordList(payment, network.ConfirmList(network.ProposeList(1, 0, overdraft)))
		}, []string{PromiseInclusion}},
		{"listed transfer is absent", func(f *fixture) {
			f.recordList(payment, network.ConfirmList(network.ProposeList(0, 0, payment)))
			for range protocol.ListDeadlineOffset {
				f.extend()
			}
		}, []string{PromiseInclusion}},
	})
}

func TestCapturedChainIsAViolation(t *testing.T) {
	forged := payment
	forged.Signature[0]++
	claimFailure := testchain.Edits{Payload: func(_ int, payload *protocol.Payload) {
		for index := range payload.Results {
			payload.Results[index] = protocol.ResultFailed
		}
	}}
	runViolationCases(t, []violationCase{
		{"minted money", func(f *fixture) { f.extendEdited(mintMoney, payment) }, []string{PromiseValidBlocks, PromiseSupply}},
		{"forged signature", func(f *fixture) { f.extend(forged) }, []string{PromiseValidBlocks}},
		{"false result", func(f *fixture) { f.extendEdited(claimFailure, payment) }, []string{PromiseValidBlocks}},
		{"unlisted replay", func(f *fixture) { f.extend(payment); f.extend(payment) }, []string{PromiseValidBlocks}},
		{"fraud proof against a final header", func(f *fixture) {
			badMultiproof := testchain.Edits{Payload: func(_ int, payload *protocol.Payload) { payload.Multiproof = []byte{1, 2, 3} }}
			f.addFraudProof(0, f.extendEdited(badMultiproof, payment))
		}, []string{PromiseValidBlocks}},
		{"skipped height without a proof", func(f *fixture) { f.extendEdited(skipHeight) }, []string{PromiseFraudProofs}},
		{"proof that only a producer serves", func(f *fixture) {
			f.addFraudProof(0, network.BuildEditedBlock(f.last, mintMoney))
			f.extendEdited(skipHeight)
		}, []string{PromiseFraudProofs}},
		{"broken parent link", func(f *fixture) {
			f.extendEdited(testchain.Edits{Header: func(header *protocol.Header) { header.ParentHash[0]++ }})
		}, []string{PromiseSingleChain}},
		{"listed transfer is late", func(f *fixture) {
			f.nodes[firstHost].AddInclusionList(network.ConfirmList(network.ProposeList(0, 0, payment)))
			for range protocol.ListDeadlineOffset {
				f.extend()
			}
			f.extend(payment)
		}, []string{PromiseInclusion}},
		{"double votes on different nodes at an undecided height", func(f *fixture) {
			first, second := network.BuildBlock(f.extend(), payment), network.BuildBlock(f.last, overdraft)
			f.addVote(0, first, network.Vote(first.Sealed, nil, 0, []uint32{20, 21}))
			f.addVote(firstHost, second, network.Vote(second.Sealed, nil, 3, []uint32{21}))
		}, []string{PromiseNoDoubleVote}},
		{"vote and void vote for different headers", func(f *fixture) {
			first, second := network.BuildBlock(f.extend(), payment), network.BuildBlock(f.last, overdraft)
			f.addVote(0, first, network.Vote(first.Sealed, nil, 0, []uint32{20}))
			requireSuccess(f.t, f.nodes[1].Records.PutVoidCertificate(network.Void(&second.Header)))
		}, []string{PromiseNoDoubleVote}},
		{"double vote in evidence only", func(f *fixture) {
			first, second := network.BuildBlock(f.extend(), payment).Sealed, network.BuildBlock(f.last, overdraft).Sealed
			_, err := f.nodes[firstHost].Records.PutEvidence(&protocol.Evidence{
				Kind: protocol.EvidenceDoubleVote, Headers: [2]protocol.SealedHeader{*first, *second},
				Votes: [2]protocol.Vote{network.Vote(first, nil, 0, []uint32{5}), network.Vote(second, nil, 0, []uint32{5})},
			})
			requireSuccess(f.t, err)
		}, []string{PromiseNoDoubleVote}},
	})
}

// serveBlockCopy makes the producer that is asked first for number 1 serve an edited copy.
func serveBlockCopy(f *fixture, edit func(*protocol.Transfer)) {
	block := f.extend(payment).Block
	block.Transfers = slices.Clone(block.Transfers)
	edit(&block.Transfers[0])
	f.intercept = func(node int, writer http.ResponseWriter, request *http.Request) bool {
		isBlock := node == 1 && strings.HasPrefix(request.URL.Path, "/v1/blocks/")
		if isBlock {
			_, _ = writer.Write(protocol.Encode(&block))
		}
		return isBlock
	}
}

func TestLyingServerIsAViolation(t *testing.T) {
	runViolationCases(t, []violationCase{
		{"certificate without quorums", func(f *fixture) {
			requireSuccess(f.t, f.nodes[firstHost].Records.PutCertificate(certifyByHalf(network.BuildBlock(f.extend()))))
		}, []string{PromiseQuorums}},
		{"status beyond every certificate", func(f *fixture) {
			f.extend()
			f.nodes[0].EditStatus(func(status *api.Status) { status.FinalNumber = 1 << 60 })
		}, []string{PromiseQuorums}},
		{"status with another header", func(f *fixture) {
			f.extend()
			f.nodes[0].EditStatus(func(status *api.Status) { status.FinalHash[0]++ })
		}, []string{PromiseSingleChain}},
		{"host on a fork", func(f *fixture) {
			f.nodes[firstHost].Finalize(network.BuildBlock(f.last, payment))
			f.nodes = f.nodes[:firstHost]
			f.extend()
		}, []string{PromiseSingleChain, PromiseNoDoubleVote}},
		{"false accusation", func(f *fixture) {
			_, err := f.nodes[firstHost].Records.PutFraudProof(f.extend(payment).BuildFraudProof(0), &protocol.FraudError{})
			requireSuccess(f.t, err)
		}, []string{PromiseServedData}},
		{"unconfirmed list", func(f *fixture) {
			f.extend()
			certified := network.CertifyList(network.ProposeList(0, 0, payment))
			f.nodes[firstHost].AddInclusionList(&protocol.InclusionList{Proposal: certified.Proposal, Quorum: certified.Quorum})
		}, []string{PromiseServedData}},
		{"altered transfer", func(f *fixture) { serveBlockCopy(f, func(transfer *protocol.Transfer) { transfer.Amount++ }) }, []string{PromiseServedData}},
		{"altered signature", func(f *fixture) { serveBlockCopy(f, func(transfer *protocol.Transfer) { transfer.Signature[0]++ }) }, []string{PromiseServedData}},
	})
}

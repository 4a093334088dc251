package producer_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/agreement"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/internal/producer/proposal"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// faultyPolicy makes the block of one height invalid, and accepts that block from others.
type faultyPolicy struct {
	proposal.HonestPolicy
	height uint64
	extra  *mempool.Entry
	edit   func(*state.Execution)
}

func (p *faultyPolicy) SelectTransfers(height uint64, _ *protocol.Header, listed, pending []*mempool.Entry) []*mempool.Entry {
	if height == p.height && p.extra != nil {
		return slices.Concat(listed, pending, []*mempool.Entry{p.extra})
	}
	return slices.Concat(listed, pending)
}

func (p *faultyPolicy) ExecuteBlock(input proposal.BlockInput) (*state.Execution, error) {
	if input.Height != p.height {
		return p.HonestPolicy.ExecuteBlock(input)
	}
	execution, err := input.State.Execute(input.Block)
	if err == nil && p.edit != nil {
		p.edit(execution)
	}
	return execution, err
}

func changeStateRoot(execution *state.Execution) { execution.Descriptors[1].StateRoot[0]++ }

func (n *network) findFraudKinds(index int, kind wire.RecordKind) (kinds []protocol.FraudKind) {
	for _, record := range n.nodes[index].records.ListRecords(0, 10, kind) {
		kinds = append(kinds, record.Fraud.Kind)
	}
	return kinds
}

func TestInvalidProposalBecomesFraudProof(t *testing.T) {
	for kind, configure := range map[protocol.FraudKind]func(*network, *faultyPolicy){
		protocol.FraudStateRoot: func(_ *network, policy *faultyPolicy) { policy.edit = changeStateRoot },
		protocol.FraudJoin: func(_ *network, policy *faultyPolicy) {
			policy.edit = func(execution *state.Execution) { execution.Descriptors[2].TransactionCount++ }
		},
		protocol.FraudUnparsable: func(_ *network, policy *faultyPolicy) {
			policy.edit = func(execution *state.Execution) {
				payload := []byte("unparsable")
				execution.Payloads[2] = payload
				execution.Descriptors[2].PayloadSize, execution.Descriptors[2].PayloadHash = uint32(len(payload)), protocol.HashPayload(payload)
			}
		},
		protocol.FraudTransfer: func(n *network, policy *faultyPolicy) {
			forged := n.NewTransfer(15, 1, 1, 0)
			forged.Amount++
			policy.extra = mempool.NewEntry(n.Chain.ID, forged)
		},
		protocol.FraudResult: func(n *network, policy *faultyPolicy) {
			policy.extra = mempool.NewEntry(n.Chain.ID, n.NewTransfer(15, 1, 1, 9))
		},
	} {
		t.Run(string(kind), func(t *testing.T) {
			n := newNetwork(t, 4, nil)
			policy := &faultyPolicy{height: 2}
			configure(n, policy)
			n.nodes[2].policy = policy
			n.startAll()
			n.waitForReceipts(0, n.submit(0, 8), 1200*time.Millisecond)
			n.runFor(500 * time.Millisecond)
			if kinds := n.findFraudKinds(len(n.nodes)-1, wire.KindProposalFraud); !slices.Equal(kinds, []protocol.FraudKind{kind}) {
				t.Errorf("a host has proofs of the kinds %v, expected %s", kinds, kind)
			}
		})
	}
}

// equivocate makes a leader show the odd producers another valid block, with a later timestamp, and vote for neither.
func (n *network) equivocate(leader wire.Peer) {
	var second protocol.Header
	isForging := false
	sendForged := func(message wire.Message, receiver wire.Peer) {
		isForging = true
		n.nodes[leader].endpoint.Send(message, receiver)
		isForging = false
	}
	dropMessages(n, func(sender, receiver wire.Peer, body *wire.ProposalBody) bool {
		if sender != leader || receiver%2 == 0 || isForging {
			return false
		}
		forged := *body
		forged.Header.TimestampMS++
		second = forged.Header
		sendForged(&forged, receiver)
		return true
	})
	dropMessages(n, func(sender, receiver wire.Peer, ordering *wire.Ordering) bool {
		if sender != leader || isForging {
			return false
		}
		if proposal := ordering.Messages[0]; proposal.Step == 1 {
			if receiver%2 == 1 {
				proposal.HeaderHash = second.Hash()
				proposal.Signature = n.NodeKeys[leader].Sign(agreement.BuildOrderingMessage(n.Chain, ordering.GetInstanceID(), &proposal))
			}
			sendForged(&wire.Ordering{Height: ordering.Height, Messages: []wire.OrderingMessage{proposal}}, receiver)
		}
		return true
	})
}

func TestTwoEquivocatingLeadersCauseNoGapOverThreeSeconds(t *testing.T) {
	n := newNetwork(t, 8, nil)
	n.setRoundTrip(80 * time.Millisecond)
	n.equivocate(3)
	n.equivocate(4)
	n.startAll()
	n.waitForBlocks(4, 8*time.Second)
	n.checkGaps(1, 0, 3*time.Second)
	if gap := n.finalTimes[2] - n.finalTimes[1]; gap < 1400*time.Millisecond {
		t.Errorf("gap before number 3 is %s, so its first two rounds did not fail", gap)
	}
}

func TestForgedAndMalformedMessagesChangeNothing(t *testing.T) {
	n := newNetwork(t, 4, nil)
	n.startAll()
	n.runFor(100 * time.Millisecond)
	block := n.BuildBlock(n.GenesisBlock)
	header := block.Header
	header.Height, header.Number = 2, 2
	forgedCommit := &wire.Ordering{Height: 2}
	for signer := range uint32(5) {
		forgedCommit.Messages = append(forgedCommit.Messages, wire.OrderingMessage{Step: 3, Signer: signer, HeaderHash: header.Hash()})
	}
	certificate := *block.Certificate
	certificate.Header = header
	for _, sender := range []int{2, len(n.nodes) - 1} {
		for _, message := range []wire.Message{
			forgedCommit, &wire.Final{Certificate: certificate}, &wire.SealedBlock{Sealed: *certificate.SealedHeader()},
			&wire.Void{Certificate: protocol.VoidCertificate{Height: 2, ParentHash: n.nodes[0].producer.GetStatus().FinalHash}},
			&wire.ProposalBody{Header: header}, &wire.SealShare{Height: 2}, &wire.Transfers{Transfers: make([]protocol.Transfer, 3)},
			&wire.Vote{Height: 2}, &wire.VoidVote{Height: 2}, &wire.CertifiedList{}, &wire.ListConfirmed{}, &wire.ListRequest{},
			&wire.StoredBuckets{}, &wire.SealAnswer{}, &wire.MissingTransfers{}, &wire.MissingTransfersRequest{}, &wire.ProposalPayload{},
			&wire.ProposalPayloadRequest{}, &wire.ProposalBodyRequest{}, &wire.Blocks{}, &wire.BlocksRequest{Count: 1 << 31},
			&wire.SnapshotRequest{}, &wire.SnapshotChunkRequest{Number: 1, Index: 1 << 31}, &wire.SnapshotManifest{}, &wire.SnapshotChunk{},
		} {
			n.nodes[sender].endpoint.Send(message, positions.ListProducers(n.Chain)...)
		}
	}
	n.waitForReceipts(1, n.submit(0, 3), 2*time.Second)
	if status := n.nodes[1].producer.GetStatus(); status.FinalNumber != 2 || status.FinalHeight != 2 || status.FinalHash == header.Hash() {
		t.Errorf("status is %+v, expected an honest block at height 2", status)
	}
}

func TestSealedInvalidBlockIsVoided(t *testing.T) {
	n := newNetwork(t, 4, nil)
	// Producer 0 is honest, and must follow the void without the block.
	for _, machine := range n.getProducers()[1:] {
		machine.policy = &faultyPolicy{height: 2, edit: changeStateRoot}
	}
	n.startAll()
	n.waitForReceipts(0, n.submit(0, 8), 2*time.Second)
	n.runFor(100 * time.Millisecond)
	if status := n.nodes[0].producer.GetStatus(); status.FinalNumber != 2 || status.FinalHeight != 3 {
		t.Errorf("status is %+v, expected number 2 at height 3", status)
	}
	if void, err := n.nodes[0].records.GetVoidCertificate(2); err != nil || void == nil || n.Chain.GetEpoch(2).VerifyVoidCertificate(void) != nil {
		t.Errorf("height 2 has no valid void certificate: %v", err)
	}
}

func TestRestartAfterVoidContinuesAtNextHeight(t *testing.T) {
	n := newNetwork(t, 1, nil)
	n.nodes[0].policy = &faultyPolicy{height: 2, edit: changeStateRoot}
	n.startAll()
	n.waitUntil(2*time.Second, "height 3", func() bool { return n.nodes[0].producer.GetStatus().Height == 3 })
	n.crash(0)
	n.start(0)
	if status := n.nodes[0].producer.GetStatus(); status.FinalNumber != 1 || status.Height != 3 {
		t.Errorf("status is %+v, expected height 3 after number 1", status)
	}
	n.waitForBlocks(1, 2*time.Second)
}

func TestFraudInFinalBlockHaltsProducerAcrossRestarts(t *testing.T) {
	n := newNetwork(t, 1, nil)
	n.start(0)
	block := n.BuildEditedBlock(n.GenesisBlock, testchain.Edits{Descriptors: func(descriptors []protocol.Descriptor) { descriptors[1].StateRoot[0]++ }})
	n.check(n.nodes[0].records.PutCertificate(block.Certificate))
	_, err := n.nodes[0].producer.SubmitFraudProof(block.BuildFraudProof(1))
	n.check(err)
	for range 2 {
		n.runFor(time.Second)
		if status := n.nodes[0].producer.GetStatus(); status.Ready || !strings.HasPrefix(status.Detail, "alarm") {
			t.Errorf("status is %+v, expected an alarm", status)
		}
		n.crash(0)
		n.start(0)
	}
}

// censorPolicy proposes no transfer from the mempool, and can ignore lists.
type censorPolicy struct {
	proposal.HonestPolicy
	isIgnoringLists bool
}

func (p *censorPolicy) IsListHonored(*protocol.ListProposal) bool { return !p.isIgnoringLists }

func (*censorPolicy) SelectTransfers(_ uint64, _ *protocol.Header, listed, _ []*mempool.Entry) []*mempool.Entry {
	return listed
}

// list submits a transfer through a host and returns its ID and deadline.
func (n *network) list(transfer protocol.Transfer) (protocol.Hash, uint64) {
	n.t.Helper()
	host := n.nodes[len(n.nodes)-1].host
	id, err := host.SubmitForInclusion(&transfer, nil, "wallet")
	n.check(err)
	n.waitUntil(6*time.Second, "an inclusion list", func() bool { return host.GetInclusionList(id) != nil })
	return id, host.GetInclusionList(id).Deadline()
}

func TestListedTransferExecutesEarlyAndKeepsThatReceipt(t *testing.T) {
	n := newNetwork(t, 4, nil)
	n.startAll()
	id, deadline := n.list(n.newTransfer(0, 1, 5))
	n.waitForReceipts(0, []protocol.Hash{id}, 2*time.Second)
	n.waitForBlocks(deadline+1-n.getFinalNumber(), 6*time.Second)
	block, err := n.nodes[0].producer.GetBlock(deadline)
	n.check(err)
	if !slices.Equal(block.Results, []protocol.Result{protocol.ResultSkipped}) {
		t.Errorf("results at the deadline are %v, expected the skipped transfer", block.Results)
	}
	n.waitForReceipts(0, []protocol.Hash{id}, 0)
	if len(n.nodes[0].records.ListRecords(0, 1, wire.KindInclusionList)) == 0 {
		t.Error("the producer does not serve the inclusion list")
	}
}

func TestSkippedEntryIsNoAnswerWhileTheExecutingBlockIsMissing(t *testing.T) {
	n := newNetwork(t, 4, nil)
	n.settings.SnapshotSyncDistance = 4
	n.startAll()
	n.waitForBlocks(8, 10*time.Second)
	id, deadline := n.list(n.newTransfer(0, 1, 5))
	futureID, _ := n.list(n.NewTransfer(1, 2, 5, 1000))
	n.waitForReceipts(0, []protocol.Hash{id}, 2*time.Second)
	executedNumber := n.getFinalNumber()
	n.wipe(3)
	dropMessages(n, func(_, _ wire.Peer, blocks *wire.Blocks) bool { return blocks.FirstNumber <= executedNumber })
	n.start(3)
	n.waitForBlocks(deadline+3-n.getFinalNumber(), 10*time.Second)
	_, err := n.nodes[3].producer.GetTransaction(id)
	n.checkErrorCode(err, api.CodePruned)
	if transaction, err := n.nodes[3].producer.GetTransaction(futureID); transaction.Status != api.StatusSkipped && transaction.Status != api.StatusPending {
		t.Errorf("the transfer with an unused nonce is %q: %v", transaction.Status, err)
	}
}

func TestVotesAreRequestedAgainWithMissingList(t *testing.T) {
	n := newNetwork(t, 4, nil)
	policy := &censorPolicy{}
	for _, machine := range n.getProducers() {
		machine.policy = policy
	}
	n.startAll()
	// Producers learn the list only from the hosts' answers to a vote request.
	isHidden := true
	dropMessages(n, func(_, receiver wire.Peer, _ *wire.CertifiedList) bool {
		return isHidden && positions.IsProducer(n.Chain, receiver)
	})
	id, deadline := n.list(n.newTransfer(0, 1, 5))
	lastNumber := deadline - n.Chain.GetDepth() - 1
	n.waitForBlocks(lastNumber-n.getFinalNumber(), 4*time.Second)
	isHidden, policy.isIgnoringLists = false, true
	n.runFor(3 * time.Second)
	if n.getFinalNumber() != lastNumber {
		t.Fatalf("number %d is final although lists are ignored, the deadline is %d", n.getFinalNumber(), deadline)
	}
	policy.isIgnoringLists = false
	n.waitForReceipts(1, []protocol.Hash{id}, 2*time.Second)
	if n.getFinalNumber() > deadline {
		t.Errorf("receipt came at number %d, after the deadline %d", n.getFinalNumber(), deadline)
	}
}

// One queue verifies every peer's certificates and lists, so a host must not be able to keep it busy.
func TestFloodingHostCostsAtMostOneVerification(t *testing.T) {
	for name, newMessage := range map[string]func(n *network, index byte) wire.Message{
		"forged certificates": func(n *network, index byte) wire.Message {
			header := protocol.Header{ChainID: n.Chain.ID, Number: 100 + uint64(index)}
			return &wire.Final{Certificate: *n.Certify(&protocol.SealedHeader{Header: header}, nil, n.ListCheckers())}
		},
		"valid confirmations of unknown lists": func(n *network, index byte) wire.Message {
			hash := protocol.Hash{index}
			return &wire.ListConfirmed{ProposalHash: hash, Quorum: n.SignQuorum(n.Chain.BuildConfirmationMessage(hash, 0), n.ListCheckers())}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1, nil)
			n.startAll()
			n.runFor(100 * time.Millisecond)
			verificationCount := &n.Chain.GetGenesisEpoch().Scheme.(*cachingScheme).verificationCount
			initialCount := verificationCount.Load()
			for index := range byte(20) {
				n.nodes[1].endpoint.Send(newMessage(n, index), 0)
				n.runFor(time.Duration(index%2) * 10 * time.Millisecond)
			}
			if count := verificationCount.Load() - initialCount; count > 1 {
				t.Errorf("the flood caused %d verifications, expected at most 1", count)
			}
			n.waitForReceipts(0, n.submit(0, 3), 2*time.Second)
		})
	}
}

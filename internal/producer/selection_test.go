package producer_test

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/internal/producer/proposal"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// countingPolicy counts the executions of blocks that have transfers.
type countingPolicy struct {
	proposal.HonestPolicy
	executionCount int
}

func (p *countingPolicy) ExecuteBlock(input proposal.BlockInput) (*state.Execution, error) {
	if len(input.Transfers) > 0 {
		p.executionCount++
	}
	return p.HonestPolicy.ExecuteBlock(input)
}

// startCountingExecutions starts the network, and returns each producer's policy once the first block is final.
func (n *network) startCountingExecutions() (policies []*countingPolicy) {
	for _, machine := range n.getProducers() {
		policies = append(policies, &countingPolicy{})
		machine.policy = policies[len(policies)-1]
	}
	n.startAll()
	n.waitForBlocks(1, 2*time.Second)
	return policies
}

// replaceMessages sends what replace returns in place of each message of type T.
func replaceMessages[T any](n *network, replace func(message T) []wire.Message) {
	isReplacing := false
	dropMessages(n, func(sender, receiver wire.Peer, message *T) bool {
		if isReplacing {
			return false
		}
		isReplacing = true
		for _, replacement := range replace(*message) {
			n.nodes[sender].endpoint.Send(replacement, receiver)
		}
		isReplacing = false
		return true
	})
}

func TestProducersExecuteASelectionOnceAndBeforeItsBody(t *testing.T) {
	for name, isForwarded := range map[string]bool{"forwarded": true, "fetched": false} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4, nil)
			policies, requestCount := n.startCountingExecutions(), countMessages[wire.ProposalBodyRequest](n)
			var sendBodies []func()
			isHeld := true
			dropMessages(n, func(sender, receiver wire.Peer, body *wire.ProposalBody) bool {
				if isHeld && body.Header.TransactionCount > 0 {
					sendBodies = append(sendBodies, func() { n.nodes[sender].endpoint.Send(body, receiver) })
					return true
				}
				return false
			})
			dropMessages(n, func(_, _ wire.Peer, _ *wire.Transfers) bool { return !isForwarded })
			ids := n.submit(2, 10)
			n.waitUntil(5*time.Second, "every producer's execution", func() bool {
				return !slices.ContainsFunc(policies, func(policy *countingPolicy) bool { return policy.executionCount == 0 })
			})
			isHeld = false
			for _, send := range sendBodies {
				send()
			}
			n.waitForReceipts(0, ids, time.Second)
			if index := slices.IndexFunc(policies, func(policy *countingPolicy) bool { return policy.executionCount != 1 }); index >= 0 || *requestCount != 0 {
				t.Errorf("producer %d executed twice, or %d bodies were requested, expected neither", index, *requestCount)
			}
		})
	}
}

func TestFalseOrLostSelectionCostsOnlyARequestForTheBody(t *testing.T) {
	for name, edit := range map[string]func(*wire.ProposalSelection){
		"another instance":      func(x *wire.ProposalSelection) { x.ParentHash[0]++ },
		"another ID":            func(x *wire.ProposalSelection) { x.ID[0]++ },
		"another order":         func(x *wire.ProposalSelection) { x.ShortIDs = slices.Concat(x.ShortIDs[8:], x.ShortIDs[:8]) },
		"repeated transfer":     func(x *wire.ProposalSelection) { x.ShortIDs = bytes.Repeat(x.ShortIDs[:8], len(x.ShortIDs)/8) },
		"fewer transfers":       func(x *wire.ProposalSelection) { x.ShortIDs = x.ShortIDs[8:] },
		"partial short ID":      func(x *wire.ProposalSelection) { x.ShortIDs = x.ShortIDs[1:] },
		"end beyond the block":  func(x *wire.ProposalSelection) { x.EndIndexes = bytes.Repeat([]byte{0xff}, len(x.EndIndexes)) },
		"missing end indexes":   func(x *wire.ProposalSelection) { x.EndIndexes = x.EndIndexes[4:] },
		"false listed transfer": func(x *wire.ProposalSelection) { x.Listed = protocol.Payouts{{Amount: 5}}.ListTransfers(1) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4, nil)
			n.startCountingExecutions()
			replaceMessages(n, func(selection wire.ProposalSelection) []wire.Message {
				edit(&selection)
				return []wire.Message{&selection}
			})
			requestCount := countMessages[wire.ProposalBodyRequest](n)
			n.waitForReceipts(0, n.submit(0, 10), 1100*time.Millisecond)
			n.runFor(500 * time.Millisecond)
			if kinds := n.findFraudKinds(len(n.nodes)-1, wire.KindProposalFraud); len(kinds) > 0 || *requestCount != 3 {
				t.Errorf("fraud proofs are %v after %d requests, expected none after 3", kinds, *requestCount)
			}
		})
	}
}

func TestUnansweredRequestForTransfersEndsInARequestForTheBody(t *testing.T) {
	n := newNetwork(t, 4, nil)
	n.startCountingExecutions()
	dropMessages(n, func(_, _ wire.Peer, _ *wire.Transfers) bool { return true })
	dropMessages(n, func(_, _ wire.Peer, _ *wire.MissingTransfers) bool { return true })
	n.waitForReceipts(0, n.submit(2, 10), 5*time.Second)
}

func TestFloodOfSelectionsCausesOneFurtherExecutionInARound(t *testing.T) {
	n := newNetwork(t, 4, nil)
	policies, floodCount := n.startCountingExecutions(), 0
	replaceMessages(n, func(selection wire.ProposalSelection) (flood []wire.Message) {
		for index := range 50 {
			other := selection
			other.ID[0] += byte(1 + index)
			flood, floodCount = append(flood, &other), floodCount+1
		}
		return append(flood, &selection)
	})
	// One producer that does not lead floods first.
	dropMessages(n, func(sender, receiver wire.Peer, selection *wire.ProposalSelection) bool {
		for index, machine := range n.getProducers() {
			if floodCount == 0 && index != int(sender) && index != int(receiver) {
				floodCount++
				machine.endpoint.Send(selection, receiver)
			}
		}
		return false
	})
	n.waitForReceipts(0, n.submit(0, 10), 1100*time.Millisecond)
	for index, policy := range policies {
		if policy.executionCount > 2 || floodCount < 200 {
			t.Errorf("producer %d executed %d blocks after %d selections, expected at most 2 after at least 200", index, policy.executionCount, floodCount)
		}
	}
}

func TestSelectionOfAProducerThatDoesNotLeadIsNotExecuted(t *testing.T) {
	n := newNetwork(t, 4, nil)
	policies, sentCount := n.startCountingExecutions(), 0
	// Only one other producer gets the leader's selection. The other two get a copy from that producer.
	var relay *wire.Peer
	dropMessages(n, func(sender, receiver wire.Peer, selection *wire.ProposalSelection) bool {
		if relay == nil {
			relay = &receiver
		} else if sender != *relay {
			sentCount++
			n.nodes[*relay].endpoint.Send(selection, receiver)
			return true
		}
		return false
	})
	dropMessages(n, func(_, _ wire.Peer, body *wire.ProposalBody) bool { return body.Header.TransactionCount > 0 })
	n.submit(0, 10)
	n.waitUntil(2*time.Second, "two copies", func() bool { return sentCount == 2 })
	n.runFor(30 * time.Millisecond)
	if executed := slices.DeleteFunc(policies, func(policy *countingPolicy) bool { return policy.executionCount == 0 }); len(executed) != 2 {
		t.Errorf("%d producers executed the selection, expected the leader and one more", len(executed))
	}
}

// omittingPolicy builds one block that has substitute in place of its listed transfers.
type omittingPolicy struct {
	proposal.HonestPolicy
	substitute *mempool.Entry
	hasOmitted bool
}

func (p *omittingPolicy) SelectTransfers(_ uint64, _ *protocol.Header, listed, _ []*mempool.Entry) []*mempool.Entry {
	if len(listed) == 0 || p.hasOmitted {
		return listed
	}
	p.hasOmitted = true
	return []*mempool.Entry{p.substitute}
}

func (p *omittingPolicy) ExecuteBlock(input proposal.BlockInput) (*state.Execution, error) {
	if input.IsOwn {
		input.Listed = nil
	}
	return p.HonestPolicy.ExecuteBlock(input)
}

func TestSelectionThatHidesTheListedTransfersIsRejectedBeforeTheSeal(t *testing.T) {
	n := newNetwork(t, 4, nil)
	policy := &omittingPolicy{substitute: mempool.NewEntry(n.Chain.ID, n.newTransfer(3, 4, 1))}
	for _, machine := range n.getProducers() {
		machine.policy = policy
	}
	n.startAll()
	replaceMessages(n, func(selection wire.ProposalSelection) []wire.Message {
		selection.Listed = nil
		return []wire.Message{&selection}
	})
	id, _ := n.list(n.newTransfer(0, 1, 5))
	n.waitForReceipts(0, []protocol.Hash{id}, 10*time.Second)
	if kinds := n.findFraudKinds(len(n.nodes)-1, wire.KindProposalFraud); !slices.Equal(kinds, []protocol.FraudKind{protocol.FraudListed}) {
		t.Errorf("proofs against proposals have the kinds %v, expected %s", kinds, protocol.FraudListed)
	}
}

// Producers execute the payouts of a selection before any check of them, so execution must accept every value.
func TestForgedPayoutsInASelectionCostOnlyOneExecution(t *testing.T) {
	for name, epochDuration := range map[string]time.Duration{"version 2": 0, "version 3": time.Hour} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4, func(options *testchain.Options) { options.EpochDuration = epochDuration })
			policies, template := n.startCountingExecutions(), n.newTransfer(11, 12, 1)
			replaceMessages(n, func(selection wire.ProposalSelection) []wire.Message {
				var payouts protocol.Payouts
				for _, recipient := range []protocol.Address{{}, template.Recipient, template.Sender.Address()} {
					payouts = append(payouts, protocol.Payouts{{Recipient: recipient}, {Recipient: recipient, Amount: math.MaxUint64}}...)
				}
				selection.Listed, selection.ShortIDs = payouts.ListTransfers(math.MaxUint64), nil
				selection.Listed[0].Fee, selection.Listed[1].Fee, selection.Listed[2].Sender = math.MaxUint64, 1, template.Sender
				selection.Listed[3].Recipient, selection.Listed[4].Nonce = selection.Listed[3].Sender.Address(), math.MaxUint64
				for _, entry := range mempool.NewEntries(n.Chain.ID, selection.Listed) {
					selection.ShortIDs = binary.BigEndian.AppendUint64(selection.ShortIDs, entry.ShortID)
				}
				selection.EndIndexes = bytes.Repeat([]byte{0, 0, 0, byte(len(payouts))}, len(selection.EndIndexes)/4)
				return []wire.Message{&selection}
			})
			n.waitForReceipts(0, n.submit(0, 10), 1100*time.Millisecond)
			executionCount := 0
			for _, policy := range policies {
				executionCount += policy.executionCount
			}
			if kinds := n.findFraudKinds(len(n.nodes)-1, wire.KindProposalFraud); len(kinds) > 0 || executionCount != 7 {
				t.Errorf("fraud proofs are %v after %d executions, expected none after 4 of the block and 3 of the selection", kinds, executionCount)
			}
		})
	}
}

func TestSelectionWaitsForTransfersBehindALongVerificationQueue(t *testing.T) {
	n := newNetwork(t, 4, nil)
	n.settings.WorkerCount = 1
	n.startCountingExecutions()
	var forwarded []protocol.Transfer
	isQueueing, queueCount := false, 0
	dropMessages(n, func(_, _ wire.Peer, message *wire.Transfers) bool {
		if !isQueueing {
			forwarded = message.Transfers
		}
		return !isQueueing
	})
	// Each selection arrives behind 10 full jobs of 12 ms, and its last transfer is at the end of them.
	dropMessages(n, func(sender, receiver wire.Peer, _ *wire.ProposalSelection) bool {
		n.nodes[receiver].loop.MinWorkDelay, isQueueing, queueCount = 12*time.Millisecond, true, queueCount+1
		for range 10 {
			n.nodes[sender].endpoint.Send(&wire.Transfers{Transfers: slices.Repeat(forwarded[:1], 1024)}, receiver)
		}
		n.nodes[sender].endpoint.Send(&wire.Transfers{Transfers: forwarded}, receiver)
		isQueueing = false
		return false
	})
	fetchCount := countMessages[wire.MissingTransfersRequest](n)
	n.waitForReceipts(0, n.submit(2, 10), 5*time.Second)
	if *fetchCount != 0 || queueCount != 3 {
		t.Errorf("%d selections caused %d requests for transfers, expected 3 and none", queueCount, *fetchCount)
	}
}

package producer_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// parameterLoad pays and requests lists at each block, with the lowest fees that the nodes accept.
type parameterLoad struct {
	*network
	configuration protocol.Configuration
	// accepted holds the transfers that a producer has admitted, and executed those among them with a receipt.
	accepted, executed []protocol.Transfer
	nextAmount         uint64
}

func (l *parameterLoad) getChain() *protocol.Chain { return l.nodes[0].producer.Chain }

func (l *parameterLoad) signTransfer(sender, nonce, fee uint64) protocol.Transfer {
	l.nextAmount++
	transfer := protocol.Transfer{Recipient: testchain.GetAddress(0), Amount: l.nextAmount, Fee: fee, Nonce: nonce, Expiry: math.MaxUint64}
	transfer.Sign(l.Chain.ID, protocol.DeriveTestAccountKey(sender))
	return transfer
}

func (l *parameterLoad) signNextTransfer(sender, fee uint64) protocol.Transfer {
	l.nonces[sender]++
	return l.signTransfer(sender, l.nonces[sender]-1, fee)
}

func (l *parameterLoad) submitTransfer(index int, transfer protocol.Transfer) error {
	_, errs := l.nodes[index].producer.SubmitTransfers([]protocol.Transfer{transfer})
	return errs[0]
}

// runBlock pays the current min_fee up to the last block of an epoch. It resends every admitted transfer without a
// receipt, which must never be called invalid and then execute.
func (l *parameterLoad) runBlock(isRefused map[protocol.Hash]bool) {
	number := l.getFinalNumber()
	minFee := l.getChain().GetEpoch(number + 1).MinFee
	if transfer := l.signTransfer(1, l.nonces[1], minFee); l.submitTransfer(int(number%4), transfer) == nil {
		l.nonces[1], l.accepted = l.nonces[1]+1, append(l.accepted, transfer)
	}
	// This nonce never executes, so the transfer stays with the host until it is listed.
	unexecutable := l.signTransfer(2, 1<<40, minFee)
	_, _ = l.nodes[4+number%4].host.SubmitForInclusion(&unexecutable, nil, "load") // The host may be in another epoch.
	for range 4 {
		l.runFor(l.getChain().GetEpoch(number+1).BlockInterval() / 4)
		for _, transfer := range l.accepted[max(len(l.accepted)-6, 0):] {
			if client.GetErrorCode(l.submitTransfer(0, transfer)) == api.CodeInvalidTransfer {
				isRefused[transfer.ComputeID(l.Chain.ID)] = true
			}
		}
	}
}

// changeParameters runs the load until a few blocks after the change.
func (l *parameterLoad) changeParameters(edit func(*protocol.Parameters)) {
	l.configuration.Sequence++
	edit(&l.configuration.Parameters)
	notice := protocol.Notice{Kind: protocol.NoticeConfiguration, Configuration: *l.SignConfiguration(&l.configuration)}
	l.check(l.nodes[0].producer.SubmitNotices([]protocol.Notice{notice}))
	isRefused := map[protocol.Hash]bool{}
	for count := 0; l.getChain().GetEpoch(max(l.getFinalNumber(), 7)-6).Configuration.Sequence != l.configuration.Sequence; count++ {
		if l.runBlock(isRefused); count == 400 {
			l.t.Fatalf("configuration %d does not apply at number %d", l.configuration.Sequence, l.getFinalNumber())
		}
	}
	l.runFor(5 * l.configuration.Parameters.BlockInterval())
	for _, transfer := range l.accepted {
		id := transfer.ComputeID(l.Chain.ID)
		if transaction, _ := l.nodes[0].producer.GetTransaction(id); transaction.Status == api.StatusExecuted {
			if l.executed = append(l.executed, transfer); isRefused[id] {
				l.t.Errorf("transfer %d with fee %d was refused as invalid, and is executed", transfer.Nonce, transfer.Fee)
			}
		}
	}
	l.accepted, l.nonces[1] = nil, uint64(len(l.executed))
}

func TestEveryParameterRisesAndFallsUnderLoadWithLists(t *testing.T) {
	low := protocol.Parameters{
		BucketCount: 2, MaxDraws: 32, BlockIntervalMS: 500, MaxClockDriftMS: 30_000, MaxBlockTransactions: 20, MaxPayloadSize: 2 << 20,
		ListAuthorCount: 4, MaxListTransactions: 8, MinFee: 1,
	}
	high := protocol.Parameters{
		BucketCount: 4, MaxDraws: 64, BlockIntervalMS: 2000, MaxClockDriftMS: 60_000, MaxBlockTransactions: 1000, MaxPayloadSize: 4 << 20,
		ListAuthorCount: 8, MaxListTransactions: 64, MinFee: 50,
	}
	replaceLimits := func(parameters *protocol.Parameters, limits protocol.Parameters) {
		limits.CheckerCount, limits.PipelineDepth = parameters.CheckerCount, parameters.PipelineDepth
		*parameters = limits
	}
	n := newNetwork(t, 4, func(options *testchain.Options) {
		options.EpochDuration = 32 * time.Second
		replaceLimits(&options.Parameters, low)
	})
	n.startAll()
	l := &parameterLoad{network: n, configuration: *n.Chain.GetLatestEpoch().Configuration}
	for _, limits := range []protocol.Parameters{high, low} {
		l.changeParameters(func(parameters *protocol.Parameters) { replaceLimits(parameters, limits) })
		interval := limits.BlockInterval()
		n.Chain = l.getChain() // Receipts need the later epochs.
		for _, transfer := range l.executed {
			if err := l.submitTransfer(1, transfer); err != nil {
				t.Fatalf("min_fee %d: the executed transfer %d with fee %d is refused: %v", limits.MinFee, transfer.Nonce, transfer.Fee, err)
			}
		}
		if err := l.submitTransfer(1, l.signTransfer(3, l.nonces[3], limits.MinFee-1)); client.GetErrorCode(err) != api.CodeInvalidTransfer {
			t.Errorf("min_fee %d: error of a lower fee is %v, expected invalid_transfer", limits.MinFee, err)
		}
		for index, machine := range n.nodes[4:] {
			transfer := l.signNextTransfer(3, limits.MinFee)
			id, err := machine.host.SubmitForInclusion(&transfer, nil, "wallet")
			n.check(err)
			n.waitUntil(2*time.Second+interval, fmt.Sprintf("a list from host %d", index), func() bool { return machine.host.GetInclusionList(id) != nil })
			n.waitForReceipts(0, []protocol.Hash{id}, 6*interval)
		}
		// A full block is admitted at once, which is above the mempool's limit for the lower max_block_transactions.
		burst := make([]protocol.Transfer, min(limits.MaxBlockTransactions, 200))
		for index := range burst {
			burst[index] = l.signNextTransfer(4+uint64(index%8), limits.MinFee)
		}
		ids, errs := n.nodes[2].producer.SubmitTransfers(burst)
		for _, err := range errs {
			n.check(err)
		}
		n.waitForReceipts(0, ids, 4*interval)
	}
	n.crash(4, 5, 6, 7)
	n.waitUntil(6*time.Second, "the stall timeout of the lower interval", func() bool { return n.nodes[0].producer.GetStatus().Stalled })
}

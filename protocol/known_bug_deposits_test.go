package protocol_test

import (
	"fmt"
	"testing"

	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/protocol"
)

// The reserve is queued_amount_limit for each queued deposit, and that limit falls only at a snapshot with an empty queue.
func TestKnownBugQueuedDepositOfALoweredBondAmountWithholdsRewards(t *testing.T) {
	t.Parallel()
	n := newMigratedNetwork(t, newVersion3Options(12, 1, 2))
	update, configuration := n.newUpdate(), n.newConfiguration()
	configuration.BondAmount = 1
	update.Configuration = n.signConfiguration(configuration, n.getSealShares())
	n.startEpoch(update)
	n.addBlock(n.newKeylessDeposits(protocol.MaxCollectedCount+1, 1)...)
	n.startEpoch(n.newUpdate())
	unassigned := n.getAccount(protocol.GetTreasuryAddress()).Balance
	for _, bond := range n.state.Table.Bonds {
		unassigned -= bond.Balance
	}
	// Each share of the surplus is rounded down by less than 1.
	epoch := n.chain.GetLatestEpoch()
	var violation error
	if limit := 1 + uint64(epoch.CheckerCount) + uint64(len(epoch.Producers)); unassigned > limit {
		violation = fmt.Errorf("the treasury withholds %d for one queued deposit of 1, expected at most %d", unassigned, limit)
	}
	knownbug.ExpectFailure(t, violation)
}

// An update collects the oldest MaxCollectedCount deposits, and refused ones count.
func TestKnownBugRefusedDepositsDelayALaterJoin(t *testing.T) {
	t.Parallel()
	n := newMigratedNetwork(t, newVersion3Options(12, 1, 2))
	n.addBlock(n.newKeylessDeposits(protocol.MaxCollectedCount, testBondAmount)...)
	n.addBlock(n.newDeposit(1, testBondAmount, n.newKeys(1, getNodeKey(1), 1)))
	const bondID = 12 + protocol.MaxCollectedCount
	var violation error
	if n.startEpoch(n.newUpdate()); n.findBond(bondID) < 0 {
		violation = fmt.Errorf("the only valid deposit has no bond in the next epoch, behind %d refused ones", protocol.MaxCollectedCount)
		n.startEpoch(n.newUpdate())
	}
	if index := n.findBond(bondID); index < 0 || n.state.Table.Bonds[index].Status != protocol.BondWaiting {
		t.Fatalf("bond %d is not waiting in epoch %d", bondID, n.state.Record.Index)
	}
	knownbug.ExpectFailure(t, violation)
}

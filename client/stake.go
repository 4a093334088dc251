package client

import (
	"context"
	"slices"

	"github.com/sitarapay/bucketchain/protocol"
)

// Earnings is the verified flow of money between one owner and the treasury, up to a final block.
type Earnings struct {
	// Deposited is the sum of the deposits that have become bonds, and of the stakes from a predecessor. Queued is that of the later ones.
	Deposited, Queued uint64
	// Paid is the sum of the payouts: rewards, repaid stakes and a producer's share.
	Paid uint64
	// Held is the sum of the balances of the owner's bonds.
	Held uint64
}

// GetEarned returns the rewards, paid or held, less any forfeited stake. It is at least 0.
func (e *Earnings) GetEarned() uint64 { return max(e.Paid+e.Held, e.Deposited) - e.Deposited }

// ListOwned returns the bonds whose payouts go to owner, in table order.
func (b *Bonds) ListOwned(owner protocol.Address) []protocol.Bond {
	return slices.DeleteFunc(slices.Clone(b.Table.Bonds), func(bond protocol.Bond) bool { return bond.OwnerKey.Address() != owner })
}

// GetEarnings returns the earnings of owner at the block of bonds. Like GetStatement, it needs a producer or gateway
// with the owner's whole history. On a successor they count from its genesis.
func (c *Client) GetEarnings(ctx context.Context, bonds *Bonds, owner protocol.Address) (*Earnings, error) {
	statement, err := c.GetStatement(ctx, owner, StatementOptions{FromNumber: 1, ToNumber: bonds.Certificate.Header.Number})
	if err != nil {
		return nil, err
	}
	earnings, mayBeQueued := &Earnings{}, true
	for _, bond := range bonds.ListOwned(owner) {
		earnings.Held += bond.Balance
	}
	if c.chain.InheritedBondsHash != (protocol.Hash{}) {
		first, err := c.requestBonds(ctx, c.chain.GetEpoch(1), nil)
		if err != nil {
			return nil, err
		}
		for _, bond := range first.ListOwned(owner) { // Only an inherited bond starts with a balance.
			earnings.Deposited += bond.Balance
		}
	}
	for _, entry := range slices.Backward(statement.Entries) {
		switch kind := entry.Proof.Transfer.Kind(); {
		case kind == protocol.KindPayout:
			earnings.Paid += entry.Credit
		case kind == protocol.KindDeposit && entry.Debit > 0:
			// Deposits are collected in order, so the search ends at the newest collected one.
			if mayBeQueued {
				marker, err := c.GetAccount(ctx, protocol.GetDepositMarker(entry.ID))
				if marker == nil {
					return nil, err
				}
				mayBeQueued = marker.Nonce > bonds.Table.DepositCount
			}
			if mayBeQueued {
				earnings.Queued += entry.Debit
			} else {
				earnings.Deposited += entry.Debit
			}
		}
	}
	return earnings, nil
}

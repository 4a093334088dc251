package wallet

import (
	"fmt"
	"io"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/protocol"
)

var bondStatusNames = map[protocol.BondStatus]string{
	protocol.BondWaiting: "waiting", protocol.BondActive: "active", protocol.BondLeaving: "leaving", protocol.BondUnbonding: "unbonding", protocol.BondClosed: "closed",
}

// StakeView is the printed form of one owner's verified bonds and earnings.
type StakeView struct {
	Owner        string     `json:"owner"`
	Epoch        uint64     `json:"epoch"`
	Number       uint64     `json:"number"`
	BlockTime    time.Time  `json:"block_time"`
	CheckerCount uint32     `json:"checker_count"`
	BondAmount   uint64     `json:"bond_amount,string"`
	Bonds        []BondView `json:"bonds"`
	// Earnings is nil if no endpoint proves the owner's whole history.
	Earnings *EarningsView `json:"earnings,omitempty"`
	Unit     protocol.Unit `json:"unit,omitzero"`
}

// BondView is the printed form of a protocol.Bond.
type BondView struct {
	ID             uint64             `json:"id,string"`
	NodeKey        protocol.PublicKey `json:"node_key"`
	Status         string             `json:"status"`
	StatusEpoch    uint64             `json:"status_epoch"`
	SuspectedEpoch uint64             `json:"suspected_epoch,omitempty"`
	// ClosingEpoch is the first epoch that can repay an unbonding bond.
	ClosingEpoch uint64 `json:"closing_epoch,omitempty"`
	IsForfeited  bool   `json:"forfeited"`
	Balance      uint64 `json:"balance,string"`
}

// EarningsView is the printed form of client.Earnings.
type EarningsView struct {
	Earned    uint64 `json:"earned,string"`
	Paid      uint64 `json:"paid,string"`
	Held      uint64 `json:"held,string"`
	Deposited uint64 `json:"deposited,string"`
	Queued    uint64 `json:"queued,string"`
}

// NewStakeView returns the view of the bonds of owner. earnings may be nil.
func NewStakeView(owner protocol.Address, bonds *client.Bonds, earnings *client.Earnings) *StakeView {
	header, configuration := &bonds.Certificate.Header, bonds.Epoch.Configuration
	view := &StakeView{
		Owner: owner.String(), Epoch: bonds.Epoch.Index, Number: header.Number, BlockTime: convertTimestamp(header.TimestampMS),
		CheckerCount: bonds.Epoch.CheckerCount, BondAmount: configuration.BondAmount, Bonds: []BondView{}, Unit: configuration.Unit,
	}
	for _, bond := range bonds.ListOwned(owner) {
		converted := BondView{
			ID: bond.ID, NodeKey: bond.NodeKey, Status: bondStatusNames[bond.Status], StatusEpoch: bond.StatusEpoch, SuspectedEpoch: bond.SuspectedEpoch,
			IsForfeited: bond.IsForfeited, Balance: bond.Balance,
		}
		if bond.Status == protocol.BondUnbonding {
			converted.ClosingEpoch = bond.StatusEpoch + configuration.UnbondingEpochs
		}
		view.Bonds = append(view.Bonds, converted)
	}
	if earnings != nil {
		view.Earnings = &EarningsView{earnings.GetEarned(), earnings.Paid, earnings.Held, earnings.Deposited, earnings.Queued}
	}
	return view
}

// WriteText prints the stake for people.
func (v *StakeView) WriteText(writer io.Writer) {
	format := v.Unit.FormatAmount
	fmt.Fprintf(writer, "Verified bonds: %d\n", len(v.Bonds))
	writeField(writer, "owner", "%s", v.Owner)
	writeField(writer, "epoch", "%d, with %d checkers and a bond amount of %s", v.Epoch, v.CheckerCount, format(v.BondAmount))
	writeField(writer, "final block", "%d at %s", v.Number, v.BlockTime.Format(time.RFC3339))
	if e := v.Earnings; e != nil {
		writeField(writer, "earned", "%s: %s paid out and %s in bonds, less %s deposited", format(e.Earned), format(e.Paid), format(e.Held), format(e.Deposited))
		if e.Queued > 0 {
			writeField(writer, "queued", "%s in deposits that a later epoch turns into bonds", format(e.Queued))
		}
	}
	for _, bond := range v.Bonds {
		description := fmt.Sprintf("%s since epoch %d, balance %s", bond.Status, bond.StatusEpoch, format(bond.Balance))
		switch {
		case bond.IsForfeited:
			description += ", forfeited"
		case bond.SuspectedEpoch > 0:
			description += fmt.Sprintf(", without a heartbeat since epoch %d", bond.SuspectedEpoch)
		case bond.ClosingEpoch > 0:
			description += fmt.Sprintf(", repaid from epoch %d on", bond.ClosingEpoch)
		}
		writeField(writer, fmt.Sprint("bond ", bond.ID), "%s", description)
	}
}

package wallet

import (
	"cmp"
	"fmt"
	"io"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/protocol"
)

// BondingView is the printed result of client.Client.BondCheckers.
type BondingView struct {
	Owner    string               `json:"owner"`
	NodeKey  protocol.PublicKey   `json:"node_key"`
	Checkers []CheckerBondingView `json:"checkers"`
	Unit     protocol.Unit        `json:"unit,omitzero"`
}

// CheckerBondingView describes one checker key, which has a bond or else a deposit.
type CheckerBondingView struct {
	// Status is that of the bond, or else the deposit's state or "unsent".
	Status    string         `json:"status"`
	BondID    *uint64        `json:"bond_id,string,omitempty"`
	DepositID *protocol.Hash `json:"deposit_id,omitempty"`
	Amount    uint64         `json:"amount,string"`
}

// NewBondingView returns the view of the checker keys of one host.
func NewBondingView(owner protocol.Address, nodeKey protocol.PublicKey, bondings []client.Bonding, unit protocol.Unit) *BondingView {
	view := &BondingView{Owner: owner.String(), NodeKey: nodeKey, Unit: unit}
	for _, bonding := range bondings {
		checker := CheckerBondingView{Status: cmp.Or(string(bonding.Deposit.State), "unsent"), Amount: bonding.Deposit.Transfer.Amount}
		if bond := bonding.Bond; bond != nil {
			checker = CheckerBondingView{Status: bondStatusNames[bond.Status], BondID: &bond.ID, Amount: bond.Balance}
		} else if bonding.Deposit.State != "" {
			checker.DepositID = &bonding.Deposit.ID
		}
		view.Checkers = append(view.Checkers, checker)
	}
	return view
}

// WriteText prints the bonds and deposits for people.
func (v *BondingView) WriteText(writer io.Writer) {
	fmt.Fprintf(writer, "Checker keys: %d\n", len(v.Checkers))
	writeField(writer, "owner", "%s", v.Owner)
	writeField(writer, "node key", "%x", v.NodeKey)
	for index, checker := range v.Checkers {
		switch name := fmt.Sprint("checker ", index); {
		case checker.BondID != nil:
			writeField(writer, name, "bond %d is %s, balance %s", *checker.BondID, checker.Status, v.Unit.FormatAmount(checker.Amount))
		case checker.DepositID != nil:
			writeField(writer, name, "deposit %s of %s is %s", checker.DepositID, v.Unit.FormatAmount(checker.Amount), checker.Status)
		default:
			writeField(writer, name, "no deposit was sent")
		}
	}
}

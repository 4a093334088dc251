package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/bls"
)

// ErrDepositSpent reports a final deposit that no longer has a bond with its checker key: an update has refused it, or
// its bond has closed. See BondRequest.Round.
var ErrDepositSpent = errors.New("the key's deposit has been refused or repaid")

// ErrKeysUnchecked reports that no endpoint served the queued deposits or the evidence. See BondRequest.AllowUnchecked.
var ErrKeysUnchecked = errors.New("a key may have a queued deposit or a double vote")

// BondRequest asks for one bond for each of a host's checker keys.
type BondRequest struct {
	NodeKey     protocol.PrivateKey
	CheckerKeys []*bls.SecretKey
	// Round counts the earlier bonds of these keys. An owner pays one deposit for each key and round, from any store.
	Round uint64
	// AllowUnchecked skips the search for queued deposits and evidence, which needs a producer or gateway that answers.
	AllowUnchecked bool
	// Fee, IsFeeExact and AllowHighFee are those of a PaymentRequest.
	Fee                      uint64
	IsFeeExact, AllowHighFee bool
}

// Bonding is the state of one checker key.
type Bonding struct {
	CheckerKey protocol.BLSKey
	// Bond is set if the bond table has the key. Otherwise Deposit is its payment, whose State is empty if it has not started.
	Bond    *protocol.Bond
	Deposit Payment
}

// BondCheckers pays bond_amount from sender's account for each key that has neither a bond nor a live deposit, and waits
// for the receipts. The error is nil only if each key has a bond or a queued deposit. Repeat the call after any other
// error than ErrDepositSpent: it signs again only for a deposit that provably moved no money.
//
// An update turns a queued deposit into a waiting bond. That joins the pool once its host sends a heartbeat, and is
// refunded after unbonding_epochs if none arrives within three epochs.
func (c *Client) BondCheckers(ctx context.Context, sender *Sender, request BondRequest) ([]Bonding, error) {
	latest, err := c.RefreshLatestCertificate(ctx)
	if err != nil {
		return nil, err
	}
	bonds, err := c.GetBonds(ctx, latest)
	if err != nil {
		return nil, err
	}
	bondings, payments, err := c.planDeposits(ctx, sender, &request, bonds)
	if err != nil {
		return nil, fmt.Errorf("nothing was signed: %w", err)
	} else if len(payments) == 0 {
		return bondings, nil
	}
	deposits, err := sender.SendBatch(ctx, payments, nil)
	for index := range bondings {
		if bondings[index].Bond == nil && bondings[index].Deposit.State == "" && len(deposits) > 0 {
			bondings[index].Deposit, deposits = deposits[0], deposits[1:]
			if err == nil {
				err = c.checkDepositIsQueued(ctx, bonds, &bondings[index].Deposit)
			}
		}
	}
	return bondings, err
}

// planDeposits returns the state of each key in bonds, and a payment for each that has neither a bond nor a queued deposit.
func (c *Client) planDeposits(ctx context.Context, sender *Sender, request *BondRequest, bonds *Bonds) (bondings []Bonding, payments []PaymentRequest, _ error) {
	owner, bondsByKey, memberCount := sender.publicKey, map[protocol.BLSKey]*protocol.Bond{}, 0
	for index := range bonds.Table.Bonds {
		bond := &bonds.Table.Bonds[index]
		if bondsByKey[bond.CheckerKey] = bond; bond.Status <= protocol.BondLeaving {
			memberCount++
		}
	}
	unbondedKeys := map[protocol.BLSKey]bool{}
	for _, secretKey := range request.CheckerKeys {
		if key := secretKey.PublicKey().Bytes(); bondsByKey[key] == nil {
			unbondedKeys[key] = true
		}
	}
	var queued map[protocol.BLSKey]*Receipt
	if len(unbondedKeys) > 0 && !request.AllowUnchecked {
		if err := c.checkNoEvidence(ctx, unbondedKeys); err != nil {
			return nil, nil, err
		}
		var err error
		if queued, err = c.listQueuedDeposits(ctx, bonds, unbondedKeys); err != nil {
			return nil, nil, fmt.Errorf("%w: reading the queued deposits: %w", ErrKeysUnchecked, err)
		}
	}
	for _, secretKey := range request.CheckerKeys {
		deposit := protocol.NewDeposit(c.chain.ID, owner, request.NodeKey, secretKey)
		bond := bondsByKey[deposit.CheckerKey]
		if bondings = append(bondings, Bonding{CheckerKey: deposit.CheckerKey, Bond: bond}); bond != nil {
			if bond.OwnerKey != owner {
				return nil, nil, fmt.Errorf("%w: a checker key already has bond %d, which belongs to %s", protocol.ErrInvalid, bond.ID, bond.OwnerKey.Address())
			}
			continue
		}
		if receipt := queued[deposit.CheckerKey]; receipt != nil {
			if queuedOwner := receipt.Proof.Transfer.Sender; queuedOwner != owner {
				return nil, nil, fmt.Errorf("%w: a checker key already has the queued deposit %s, which belongs to %s", protocol.ErrInvalid, receipt.ID, queuedOwner.Address())
			}
			bondings[len(bondings)-1].Deposit = Payment{ChainID: c.chain.ID, ID: receipt.ID, Transfer: receipt.Proof.Transfer, State: StateFinal, Receipt: receipt}
			continue
		}
		payment := PaymentRequest{
			IdempotencyKey: fmt.Sprintf("bond/%x/%d", sha256.Sum256(deposit.CheckerKey[:]), request.Round), AllowRetry: true,
			Recipient: protocol.GetTreasuryAddress(), Amount: bonds.Epoch.Configuration.BondAmount, Deposit: &deposit,
			Fee: request.Fee, IsFeeExact: request.IsFeeExact, AllowHighFee: request.AllowHighFee,
		}
		payments = append(payments, payment)
	}
	if len(payments) > 0 && memberCount+len(payments) > protocol.MaxPoolSize {
		return nil, nil, fmt.Errorf("%w: %d bonds are waiting or in the pool, and %d more would exceed the maximum of %d", protocol.ErrInvalid, memberCount, len(payments), protocol.MaxPoolSize)
	}
	return bondings, payments, nil
}

// checkDepositIsQueued takes a final deposit whose checker key bonds lacks.
func (c *Client) checkDepositIsQueued(ctx context.Context, bonds *Bonds, deposit *Payment) error {
	if deposit.Receipt.Certificate.Header.Number >= bonds.Epoch.FirstNumber {
		return nil
	}
	marker, err := c.GetAccount(ctx, protocol.GetDepositMarker(deposit.ID))
	if marker == nil {
		return err
	} else if marker.Nonce <= bonds.Table.DepositCount {
		return fmt.Errorf("%w: it is transfer %s", ErrDepositSpent, deposit.ID)
	}
	return nil
}

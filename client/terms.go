package client

import (
	"fmt"

	"github.com/sitarapay/bucketchain/protocol"
)

// haveSameIntent ignores the fee and its payer, which another device or a repeated call may choose differently.
// It also ignores a deposit's amount, which is the bond_amount of its time.
func haveSameIntent(a, b *protocol.Transfer) bool {
	depositA, isDeposit := a.GetDeposit()
	depositB, _ := b.GetDeposit()
	return a.Recipient == b.Recipient && (a.Amount == b.Amount || isDeposit) && getMemoText(a) == getMemoText(b) && depositA == depositB
}

// isSponsored reports whether the sender's balance need not cover the fee of request.
func (s *Sender) isSponsored(request *PaymentRequest) bool {
	return s.options.Sponsor != nil && request.Deposit == nil
}

// buildTransfer lacks the nonce, the expiry and the reference. The caller holds the mutex.
func (s *Sender) buildTransfer(request *PaymentRequest) protocol.Transfer {
	transfer := request.buildTransfer()
	if transfer.Sender, transfer.Fee = s.publicKey, s.getFee(request); s.isSponsored(request) && s.signing.sponsorKey != nil {
		transfer.SetSponsor(*s.signing.sponsorKey)
	}
	return transfer
}

// checkKinds follows a read of the chain, because a new client knows only the genesis epoch.
func (s *Sender) checkKinds(requests []*PaymentRequest) error {
	for _, request := range requests {
		transfer := s.buildTransfer(request)
		if err := checkExecutable(s.client.getNextEpoch(), &transfer); err != nil {
			return fmt.Errorf("payment %q: %w", request.IdempotencyKey, err)
		}
	}
	return nil
}

// checkExecutable refuses a transfer that is invalid in epoch, that would fail in every state and still cost its fee,
// or whose stake would be locked without a bond. It ignores the signatures of the sender and the sponsor.
func checkExecutable(epoch *protocol.Epoch, transfer *protocol.Transfer) error {
	if err := epoch.CheckTransferFields(transfer); err != nil || epoch.GetVersion() < 3 {
		return err
	}
	deposit, isDeposit := transfer.GetDeposit()
	switch treasury := protocol.GetTreasuryAddress(); {
	case !isDeposit && transfer.Recipient == treasury:
		return fmt.Errorf("%w: the recipient %s is the treasury, which accepts only deposits", protocol.ErrInvalid, treasury)
	case !isDeposit:
	case transfer.Recipient != treasury || transfer.Amount != epoch.Configuration.BondAmount:
		return fmt.Errorf("%w: the deposit pays %d to %s, expected the bond_amount %d to the treasury %s",
			protocol.ErrInvalid, transfer.Amount, transfer.Recipient, epoch.Configuration.BondAmount, treasury)
	case !deposit.Verify(epoch.GetChainID(), transfer.Sender):
		return fmt.Errorf("%w: the deposit's keys did not sign for owner %s on chain %s", protocol.ErrInvalid, transfer.Sender.Address(), epoch.GetChainID())
	}
	return nil
}

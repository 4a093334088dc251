package main

import (
	"errors"
	"net/http"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/protocol"
)

// reconciliation explains the closing balance: it is Opening + Sales + Unmatched + RefundsDue - Fees - Withdrawals.
type reconciliation struct {
	Opening     uint64 `json:"opening"`
	Sales       uint64 `json:"sales"`
	Unmatched   uint64 `json:"unmatched"`
	RefundsDue  uint64 `json:"refunds_due"`
	Fees        uint64 `json:"fees"`
	Withdrawals uint64 `json:"withdrawals"`
	Closing     uint64 `json:"closing"`
	// RefundURIs are the arguments for 'bucketchain wallet refund --own-uri'.
	RefundURIs []string `json:"refund_uris"`
	// Discrepancies are the orders whose stored payment was not the chain's, as while a webhook is on its way. The reconciliation stores the true one.
	Discrepancies []string `json:"discrepancies"`
}

// reconcileOrders compares every order with a statement, which proves that it lacks no transfer.
func (s *shop) reconcileOrders(request *http.Request) (any, error) {
	// A successor chain proves nothing before its number 1.
	statement, err := s.light.GetStatement(request.Context(), s.address, client.StatementOptions{FromNumber: 1})
	if err != nil {
		return nil, err
	} else if !statement.IsComplete {
		return nil, errors.New("the statement is not proved complete")
	}
	result := reconciliation{Opening: statement.OpeningBalance, Closing: statement.ClosingBalance, RefundURIs: []string{}, Discrepancies: []string{}}
	receipts := make([]*client.Receipt, len(statement.Entries))
	for index, entry := range statement.Entries {
		receipts[index] = entry.Receipt
		result.Unmatched, result.Withdrawals, result.Fees = result.Unmatched+entry.Credit, result.Withdrawals+entry.Debit, result.Fees+entry.PaidFee
	}
	keys, err := s.database.ListKeys(orderKeyPrefix)
	if err != nil {
		return nil, err
	}
	ledger := client.NewInvoiceLedger(receipts)
	for _, key := range keys {
		stored, err := s.loadOrder(key)
		if err != nil {
			return nil, err
		}
		invoice, err := client.ParseInvoice(stored.URI)
		if err != nil {
			return nil, err
		}
		if paidBy := result.addOrder(stored, invoice.Reference, ledger.MatchPayments(invoice)); paidBy != nil {
			if _, err := s.updateOrder(request, invoice.Reference, func(stored *order) error {
				stored.PaidBy, stored.Position = paidBy, [3]int64{}
				return nil
			}); err != nil {
				return nil, err
			}
		}
	}
	return result, nil
}

// addOrder returns the ID of the transfer that paid the order if the order lacks it, and otherwise nil.
func (r *reconciliation) addOrder(stored order, reference string, payments []client.InvoicePayment) (paidBy *protocol.Hash) {
	isConsistent, earlierRefundsDue := stored.PaidBy == nil, r.RefundsDue
	for _, payment := range payments {
		amount := payment.Receipt.Proof.Transfer.Amount
		if r.Unmatched -= amount; payment.Outcome == client.OutcomePaid {
			if isConsistent = stored.PaidBy != nil && *stored.PaidBy == payment.Receipt.ID; !isConsistent {
				paidBy = &payment.Receipt.ID
			}
		}
		switch {
		case payment.Refund != nil:
			r.Withdrawals -= amount
		case payment.Outcome == client.OutcomePaid:
			r.Sales += amount
		default:
			r.RefundsDue += amount
		}
	}
	if r.RefundsDue > earlierRefundsDue {
		r.RefundURIs = append(r.RefundURIs, stored.URI)
	}
	if !isConsistent {
		r.Discrepancies = append(r.Discrepancies, reference)
	}
	return paidBy
}

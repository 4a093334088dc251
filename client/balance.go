package client

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/sitarapay/bucketchain/protocol"
)

// fundsReadCount is how often readFunds asks the producers.
const fundsReadCount = 3

// spending is the cost of the transfer with a nonce.
type spending struct{ nonce, cost uint64 }

func addSaturating(a, b uint64) uint64 { return a + min(b, math.MaxUint64-a) }

// computeCost returns what an own transfer takes from the balance.
func (s *Sender) computeCost(transfer *protocol.Transfer) uint64 {
	if transfer.Recipient == s.address {
		return getSenderFee(transfer)
	}
	return transfer.Amount + getSenderFee(transfer)
}

func getSenderFee(transfer *protocol.Transfer) uint64 {
	if transfer.Kind() == protocol.KindSponsored {
		return 0
	}
	return transfer.Fee
}

// readFunds sets unspentBalance from a new read of the account, through checkers if the producers do not answer.
func (s *Sender) readFunds(ctx context.Context) (err error) {
	readContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	retries := backoff{minHedgeDelay, maxRetryDelay}
	for attempt := 1; ; attempt++ {
		var account *Account
		if account, err = s.client.requestAccount(readContext, s.address); err == nil {
			s.observeAccount(account)
			return nil
		}
		if attempt == fundsReadCount || readContext.Err() != nil || errors.Is(err, errDenied) {
			break
		}
		retries.sleep(readContext, err)
	}
	_, checkerError := s.client.RefreshLatestCertificate(ctx)
	if checkerError == nil {
		if _, checkerError = s.readAccountThroughCheckers(ctx); checkerError == nil {
			return nil
		}
	}
	return errors.Join(err, checkerError)
}

// recordSpending follows the receipt of an open payment, which a read in flight may precede. The caller holds the mutex.
func (s *Sender) recordSpending(payment *Payment) {
	if payment.State == StateFailed {
		s.unspentBalance = 0
	}
	if len(s.spendings) == 2*maxOpenPayments {
		s.spendings = slices.Delete(s.spendings, 0, maxOpenPayments)
	}
	s.spendings = append(s.spendings, spending{payment.Transfer.Nonce, s.computeCost(&payment.Transfer)})
}

// resetUnspentBalance runs after account has changed. The caller holds the mutex.
func (s *Sender) resetUnspentBalance() {
	s.unspentBalance = s.account.Balance
	s.spendings = slices.DeleteFunc(s.spendings, func(closed spending) bool { return closed.nonce < s.account.Nonce })
	for _, closed := range s.spendings {
		s.unspentBalance -= min(s.unspentBalance, closed.cost)
	}
	for nonce, open := range s.byNonce {
		if nonce >= s.account.Nonce {
			s.unspentBalance -= min(s.unspentBalance, s.computeCost(&open.payment.Transfer))
		}
	}
}

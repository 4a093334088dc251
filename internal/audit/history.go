package audit

import (
	"github.com/sitarapay/bucketchain/internal/history"
	"github.com/sitarapay/bucketchain/protocol"
)

// submission is the part of a transfer that decides whether it can still execute.
type submission struct {
	sender        protocol.PublicKey
	nonce, expiry uint64
}

// clientHistory holds the clients' claims, none of them verified.
type clientHistory struct {
	submissions map[protocol.Hash]submission
	// outcomes omits those that claim nothing.
	outcomes     []*history.Outcome
	lists        []*history.List
	certificates [][]byte
	// balances is indexed by number.
	balances   map[uint64][]*history.Balance
	lastNumber uint64
}

// occurrence says where the final chain has a transfer.
type occurrence struct {
	// result is executed or failed, or 0 if the transfer has neither. number is the block of that result.
	result         protocol.Result
	number         uint64
	skippedNumbers []uint64
}

func (a *auditor) readHistories() error {
	a.history = &clientHistory{submissions: map[protocol.Hash]submission{}, balances: map[uint64][]*history.Balance{}}
	a.occurrences = map[protocol.Hash]*occurrence{}
	for _, path := range a.HistoryPaths {
		if err := history.ReadFile(path, a.Chain.ID, a.addHistoryRecord); err != nil {
			return err
		}
	}
	return nil
}

func (a *auditor) addHistoryRecord(record *history.Record) error {
	h := a.history
	switch {
	case record.Submission != nil:
		var transfer protocol.Transfer
		if err := protocol.Decode(record.Submission.Transfer, &transfer); err != nil {
			return err
		}
		h.submissions[transfer.ComputeID(a.Chain.ID)] = submission{transfer.Sender, transfer.Nonce, transfer.Expiry}
	case record.Outcome != nil && record.Outcome.Status != history.StatusRefused && record.Outcome.Status != history.StatusTimedOut:
		h.outcomes, h.lastNumber = append(h.outcomes, record.Outcome), max(h.lastNumber, record.Outcome.Number)
		a.trackTransfer(record.Outcome.ID)
	case record.List != nil:
		h.lists = append(h.lists, record.List)
	case record.Certificate != nil:
		var certificate protocol.Certificate
		if err := protocol.Decode(record.Certificate.Certificate, &certificate); err != nil {
			return err
		}
		h.certificates, h.lastNumber = append(h.certificates, record.Certificate.Certificate), max(h.lastNumber, certificate.Header.Number)
	case record.Balance != nil:
		number := record.Balance.Number
		h.balances[number], h.lastNumber = append(h.balances[number], record.Balance), max(h.lastNumber, number)
	}
	return nil
}

// trackTransfer makes the replay record where the transfer occurs.
func (a *auditor) trackTransfer(id protocol.Hash) {
	if a.occurrences[id] == nil {
		a.occurrences[id] = &occurrence{}
	}
}

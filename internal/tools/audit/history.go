package audit

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"os"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/sitarapay/bucketchain/internal/tools/history"
	"github.com/sitarapay/bucketchain/protocol"
)

const historyChunkSize = 1 << 20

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
		if err := a.readHistory(path); err != nil {
			// A chunk knows no line numbers, so a sequential read names the line.
			return cmp.Or(history.ReadFile(path, a.Chain.ID, a.addHistoryRecord), err)
		}
	}
	return nil
}

// readHistory parses chunks of lines on every core, each after a copy of the header. No check depends on record order.
func (a *auditor) readHistory(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	reader := bufio.NewReader(file)
	header, err := reader.ReadBytes('\n')
	for isFirst := true; isFirst || err == nil; isFirst = false {
		chunk := bytes.NewBuffer(append(make([]byte, 0, historyChunkSize+bytes.MinRead*8), header...))
		if _, err = io.CopyN(chunk, reader, historyChunkSize); err == nil {
			var lineEnd []byte
			lineEnd, err = reader.ReadBytes('\n')
			chunk.Write(lineEnd)
		}
		group.Go(func() error {
			var records []*history.Record
			err := history.Read(chunk, a.Chain.ID, func(record *history.Record) error { records = append(records, record); return nil })
			mutex.Lock()
			defer mutex.Unlock()
			for _, record := range records {
				err = cmp.Or(err, a.addHistoryRecord(record))
			}
			return err
		})
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return cmp.Or(group.Wait(), err)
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

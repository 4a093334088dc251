package sponsor

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	ledgerFileName = "charges"
	// maxChargeCount bounds the memory and the log of one period, at about 150 and 52 bytes a charge.
	maxChargeCount = 1 << 23
)

// Limits bound the sum of the fees that are signed in one period.
type Limits struct {
	AccountLimit, TotalLimit uint64
	// Period divides the chain's time since the Unix epoch, so periods of 24 hours start at midnight UTC.
	Period time.Duration
}

// accountNonce names the transfers of which at most one can cost a fee.
type accountNonce struct {
	Address protocol.Address
	Nonce   uint64
}

// charge is one signed fee. The log holds the period's start and then each charge.
type charge struct {
	accountNonce
	Fee uint64
}

// usage is the highest fee for each nonce, with its sums.
type usage struct {
	fees     map[accountNonce]uint64
	accounts map[protocol.Address]uint64
	total    uint64
}

func newUsage() usage {
	return usage{fees: map[accountNonce]uint64{}, accounts: map[protocol.Address]uint64{}}
}

func (u *usage) addIncrease(key accountNonce, increase uint64) {
	u.fees[key] += increase
	u.accounts[key.Address] += increase
	u.total += increase
}

// ledger counts a fee that can be paid when it is signed, and never refunds it, so the limits hold whatever becomes of a transfer.
// It is safe for concurrent use.
type ledger struct {
	limits Limits
	log    *storage.FileLog

	mutex   sync.Mutex
	startMS uint64
	used    usage
}

// unknownCharge stands for the charges of a lost log. It uses up the total limit of its period.
var unknownCharge = charge{Fee: math.MaxUint64}

func encodeCharge(encoded charge) []byte {
	record, _ := binary.Append(nil, binary.BigEndian, encoded) // fails only for a type without a fixed size
	return record
}

// openLedger creates a missing log for the period of timestampMS. That period is used up if mayHaveSigned returns true.
func openLedger(fileSystem storage.FileSystem, limits Limits, timestampMS uint64, mayHaveSigned func() (bool, error)) (*ledger, error) {
	l := &ledger{limits: limits, used: newUsage()}
	log, records, err := storage.OpenLog(fileSystem, ledgerFileName)
	if errors.Is(err, fs.ErrNotExist) {
		var isLost bool
		if isLost, err = mayHaveSigned(); err != nil {
			return nil, err
		}
		if records = [][]byte{binary.BigEndian.AppendUint64(nil, timestampMS-timestampMS%uint64(limits.Period.Milliseconds()))}; isLost {
			records = append(records, encodeCharge(unknownCharge))
		}
		log, err = storage.CreateLog(fileSystem, ledgerFileName, records...)
	}
	if err != nil {
		return nil, err
	}
	for index, record := range records {
		var stored charge
		if index == 0 {
			_, err = binary.Decode(record, binary.BigEndian, &l.startMS)
		} else if _, err = binary.Decode(record, binary.BigEndian, &stored); err == nil {
			l.applyCharge(stored)
		}
		if err != nil {
			return nil, errors.Join(fmt.Errorf("record %d of log %s: %w", index, ledgerFileName, err), log.Close())
		}
	}
	l.log = log
	return l, nil
}

func (l *ledger) applyCharge(applied charge) {
	if earlier := l.used.fees[applied.accountNonce]; applied.Fee > earlier {
		l.used.addIncrease(applied.accountNonce, applied.Fee-earlier)
	}
}

// addCharges returns when all charges are durable, or refuses all. timestampMS is that of a final block, so that no
// change of the local clock starts a period.
func (l *ledger) addCharges(charges []charge, timestampMS uint64) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	periodMS := uint64(l.limits.Period.Milliseconds())
	if timestampMS >= l.startMS+periodMS {
		startMS := timestampMS - timestampMS%periodMS
		if err := l.log.Replace(binary.BigEndian.AppendUint64(nil, startMS)); err != nil {
			return err
		}
		l.startMS, l.used = startMS, newUsage()
	}
	added, endTime := newUsage(), time.UnixMilli(int64(l.startMS+periodMS)).UTC().Format(time.RFC3339)
	var records [][]byte
	for _, next := range charges {
		increase := next.Fee - min(next.Fee, l.used.fees[next.accountNonce]+added.fees[next.accountNonce])
		switch accountUsed := l.used.accounts[next.Address]; {
		case increase == 0:
			continue
		case increase > l.limits.AccountLimit-min(l.limits.AccountLimit, accountUsed+added.accounts[next.Address]):
			return newRefusal("account %s has used %d of its limit of %d until %s, and the rest does not cover the fees", next.Address, accountUsed, l.limits.AccountLimit, endTime)
		case increase > l.limits.TotalLimit-min(l.limits.TotalLimit, l.used.total+added.total) || len(l.used.fees)+len(added.fees) >= maxChargeCount:
			return newRefusal("the sponsor has reached its total limit until %s", endTime)
		}
		added.addIncrease(next.accountNonce, increase)
		records = append(records, encodeCharge(next))
	}
	if len(records) == 0 {
		return nil
	}
	if err := l.log.Append(records...); err != nil {
		return err
	}
	for _, next := range charges {
		l.applyCharge(next)
	}
	return nil
}

// forgetUnknownCharges frees the limits of a period whose log was lost, and keeps any known charge.
func (l *ledger) forgetUnknownCharges() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.used.fees[unknownCharge.accountNonce] == 0 {
		return nil
	}
	l.used = newUsage()
	return l.log.Replace(binary.BigEndian.AppendUint64(nil, l.startMS))
}

// getTotal returns the sum of the fees in the period of timestampMS.
func (l *ledger) getTotal(timestampMS uint64) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if timestampMS >= l.startMS+uint64(l.limits.Period.Milliseconds()) {
		return 0
	}
	return l.used.total
}

package signer

import (
	"cmp"
	"errors"
	"log/slog"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// RecordLastNumber durably forbids signing for any number above lastNumber, and returns that limit. With nil it
// takes the lowest true one: the highest number that the host may have voted on, or finalNumber if that is higher.
// The host must be stopped.
func RecordLastNumber(fileSystem storage.FileSystem, chain *protocol.Chain, host int, finalNumber uint64, lastNumber *uint64) (_ uint64, err error) {
	log, stored, err := openRecord(fileSystem, chain, host, slog.Default())
	if err != nil {
		return 0, err
	}
	if log == nil {
		return 0, newRefusal("the signing record is lost, so the host does not know its votes")
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	// A record from recovery lacks the earlier votes, which are on numbers that the host has since seen final.
	votedNumber := max(stored.VotedNumber, finalNumber)
	limit := *cmp.Or(lastNumber, &votedNumber)
	if limit < votedNumber {
		return 0, newRefusal("the host may have voted on number %d, which is above %d", votedNumber, limit)
	}
	stored.merge(&record{LastNumber: &limit})
	return *stored.LastNumber, log.Replace(stored.encode())
}

func (r *record) checkLastNumber(number uint64) error {
	if r.LastNumber != nil && number > *r.LastNumber {
		return newRefusal("the host's stop statement ends the chain at number %d", *r.LastNumber)
	}
	return nil
}

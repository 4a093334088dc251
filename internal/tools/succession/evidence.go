package succession

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/protocol"
)

var (
	// ErrReverts is wrapped by the error about a final block that the successor lacks.
	ErrReverts = errors.New("the successor reverts a final block")
	// ErrUnproven is wrapped by the error about evidence that leaves a later final block possible.
	ErrUnproven = errors.New("a later block may be final")
)

// Evidence is what an operator knows about the end of a chain.
type Evidence struct {
	Chain      *protocol.Chain
	Statements []*VerifiedStatement
	// OwnFinal is the latest final header of the operator's own node, or nil.
	OwnFinal *protocol.Header
	// HasOwnAlarm reports that this node has an alarm. Two quorums may then share no honest host.
	HasOwnAlarm bool
	// OwnInvalid is a final header against which this node has a valid fraud proof, or nil.
	OwnInvalid *protocol.Header
	// SuppliedInvalid is such a header from the successor's assembler, or nil.
	SuppliedInvalid *protocol.Header
	// Headers may link a later certificate to an invalid block. They need not be verified: only their hashes count.
	Headers []*protocol.Header
}

// CheckLastBlock returns nil if no block after the final block start has a certificate, or can ever get one.
// That needs a pool quorum of statements that end at start or earlier, since any two quorums share an honest host.
func (e *Evidence) CheckLastBlock(start protocol.Predecessor) error {
	isInvalid := e.findInvalidBlocks(start)
	if err := checkNotReverted(start, e.OwnFinal, isInvalid, "this operator's node"); err != nil {
		return err
	}
	// A host counts if it has the same checker count in the pool that would vote on the next number.
	epoch, hasStopped := e.Chain.GetEpoch(start.Number+1), map[protocol.Host]bool{}
	stoppedCount, highestNumber := 0, start.Number
	for _, statement := range e.Statements {
		if err := checkNotReverted(start, statement.Final, isInvalid, statement.Host.Name); err != nil {
			return err
		}
		highestNumber = max(highestNumber, statement.LastNumber)
		if statement.LastNumber <= start.Number {
			hasStopped[*statement.Host] = true
		}
	}
	for _, host := range epoch.Hosts {
		if hasStopped[host] {
			stoppedCount += int(host.CheckerCount)
		}
	}
	if len(isInvalid) > 0 {
		return fmt.Errorf("%w: the successor reverts number %d, which has a certificate and a valid fraud proof, and its descendants", ErrUnproven, start.Number+1)
	}
	if e.HasOwnAlarm {
		return fmt.Errorf("%w: this operator's node has an alarm, so too much stake is dishonest for stop statements to exclude one", ErrUnproven)
	}
	if stoppedCount >= epoch.PoolQuorum() {
		return nil
	}
	err := fmt.Errorf("%w: stop statements of %d checkers end at number %d or earlier, and %d are needed", ErrUnproven, stoppedCount, start.Number, epoch.PoolQuorum())
	if highestNumber > start.Number {
		err = fmt.Errorf("%w; others allow votes up to number %d, so let the old chain finish those blocks if it can", err, highestNumber)
	}
	return err
}

// CheckSuccessor is CheckLastBlock for a successor that starts from start. Before version 3, the same statements also
// serve a migration, after which the chain continues under its ID.
func (e *Evidence) CheckSuccessor(start protocol.Predecessor) error {
	err := e.CheckLastBlock(start)
	if version := e.Chain.GetLatestEpoch().GetVersion(); err == nil && version < protocol.Version3 {
		return fmt.Errorf("%w: the predecessor's genesis file has protocol version %d, whose stop statements also allow a migration and its later blocks; "+
			"if the chain has migrated, pass the migrated genesis file as --predecessor", ErrUnproven, version)
	}
	return err
}

// findInvalidBlocks returns the hashes of the invalid final children of start, and of the headers that are known to descend from them.
func (e *Evidence) findInvalidBlocks(start protocol.Predecessor) map[protocol.Hash]bool {
	isInvalid := map[protocol.Hash]bool{}
	for _, invalid := range []*protocol.Header{e.OwnInvalid, e.SuppliedInvalid} {
		if invalid != nil && invalid.ParentHash == start.HeaderHash {
			isInvalid[invalid.Hash()] = true
		}
	}
	headers := append(slices.Clone(e.Headers), e.OwnFinal)
	for _, statement := range e.Statements {
		headers = append(append(headers, statement.Final), statement.RecentHeaders...)
	}
	headers = slices.DeleteFunc(headers, func(header *protocol.Header) bool { return header == nil })
	slices.SortFunc(headers, func(a, b *protocol.Header) int { return cmp.Compare(a.Number, b.Number) })
	for _, header := range headers {
		if isInvalid[header.ParentHash] {
			isInvalid[header.Hash()] = true
		}
	}
	return isInvalid
}

func checkNotReverted(start protocol.Predecessor, final *protocol.Header, isInvalid map[protocol.Hash]bool, source string) error {
	if final == nil || final.Number < start.Number || final.Hash() == start.HeaderHash || isInvalid[final.Hash()] {
		return nil
	}
	return fmt.Errorf("%w: it starts from number %d, but %s has the certificate of number %d, block %s", ErrReverts, start.Number, source, final.Number, final.Hash())
}

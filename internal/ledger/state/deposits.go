package state

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// This file keeps the queued deposits. The trie has only their positions, so their bytes are part of every snapshot.
// A chunk of deposits is their list, with its size, and a multiproof of protocol.ListUpdateKeys.

const (
	depositRangeSize = 32 + 8 + 8
	// chunkDepositCount leaves room in MaxChunkSize for trie paths of depth 160.
	chunkDepositCount = 128
)

var treasuryKey = protocol.GetTreasuryAddress().TrieKey()

// depositQueue holds the latest executed deposits, without signatures. Its elements are never overwritten.
type depositQueue struct {
	chainID protocol.Hash
	// droppedCount is the position before the first of transfers.
	droppedCount uint64
	transfers    []protocol.Transfer
}

// depositChanges is the effect of consecutive blocks on a depositQueue.
type depositChanges struct {
	// epoch is that of the last block.
	epoch    *protocol.Epoch
	executed []protocol.Transfer
}

func (c *depositChanges) addBlock(epoch *protocol.Epoch, transfers []protocol.Transfer, results []protocol.Result) {
	if c.epoch = epoch; epoch.Configuration == nil {
		return
	}
	for index := range transfers {
		if transfers[index].Kind() == protocol.KindDeposit && results[index] == protocol.ResultExecuted {
			c.executed = append(c.executed, transfers[index])
			c.executed[len(c.executed)-1].RemoveSignatures()
		}
	}
}

// applyChanges drops a deposit only once the epoch that collects it has a final block.
func (q *depositQueue) applyChanges(changes *depositChanges) {
	if changes.epoch == nil {
		return
	}
	q.chainID, q.transfers = changes.epoch.GetChainID(), append(q.transfers, changes.executed...)
	count := min(max(changes.epoch.CollectedDepositCount, q.droppedCount)-q.droppedCount, uint64(len(q.transfers)))
	q.droppedCount, q.transfers = q.droppedCount+count, q.transfers[count:]
}

// depositRange is a manifest's claim that the snapshot holds the deposits after position Start, and that End is the
// treasury's nonce. The chunks prove both.
type depositRange struct {
	// ChainID is zero if the range is empty.
	ChainID    protocol.Hash
	Start, End uint64
}

func (q *depositQueue) getRange() depositRange {
	if len(q.transfers) == 0 {
		return depositRange{Start: q.droppedCount, End: q.droppedCount}
	}
	return depositRange{q.chainID, q.droppedCount, q.droppedCount + uint64(len(q.transfers))}
}

func (r *depositRange) decode(encoded []byte) error {
	// Each deposit has a marker account, and a tree holds fewer than 2^31 accounts.
	if _, err := binary.Decode(encoded, binary.BigEndian, r); err != nil || r.End == 0 || r.End > math.MaxInt32 || r.Start > r.End {
		return fmt.Errorf("%w: manifest has the deposits from position %d to %d", ErrInvalidSnapshot, r.Start, r.End)
	}
	return nil
}

func (r *depositRange) countChunks() int {
	return int((r.End - r.Start + chunkDepositCount - 1) / chunkDepositCount)
}

// checkTreasury checks End against leaves, the verified accounts of the subtree that covers the treasury.
func (r *depositRange) checkTreasury(leaves []trie.Leaf) error {
	var nonce uint64
	if index, exists := slices.BinarySearchFunc(leaves, treasuryKey, func(leaf trie.Leaf, key trie.Key) int { return trie.CompareKeys(leaf.Key, key) }); exists {
		nonce = leaves[index].Nonce
	}
	if nonce != r.End {
		return fmt.Errorf("%w: the treasury counts %d deposits, the manifest %d", ErrInvalidSnapshot, nonce, r.End)
	}
	return nil
}

func (r depositRange) checkCompleteness(epoch *protocol.Epoch) error {
	if r.Start > epoch.CollectedDepositCount {
		return fmt.Errorf("%w: it lacks the queued deposits at positions %d to %d", ErrInvalidSnapshot, epoch.CollectedDepositCount+1, r.Start)
	}
	return nil
}

// CheckDeposits checks that the snapshot claims every deposit that is queued in epoch, the epoch of Number.
func (m *Manifest) CheckDeposits(epoch *protocol.Epoch) error {
	return m.deposits.checkCompleteness(epoch)
}

// CheckDeposits checks that the state holds every deposit that is queued in epoch, the epoch of its last block.
func (s *State) CheckDeposits(epoch *protocol.Epoch) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.deposits.getRange().checkCompleteness(epoch)
}

// ProveDeposits returns Update.Deposits and Update.Multiproof for an update of table whose snapshot is the last committed block.
func (s *State) ProveDeposits(table *protocol.BondTable) (deposits []protocol.Transfer, multiproof []byte, _ error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	held := s.deposits.getRange()
	if table.DepositCount < held.Start || table.DepositCount > held.End {
		return nil, nil, fmt.Errorf("%w: the table has deposit_count %d, expected %d to %d", ErrStale, table.DepositCount, held.Start, held.End)
	}
	deposits = slices.Clone(s.deposits.transfers[table.DepositCount-held.Start:][:protocol.CountCollectedDeposits(table, held.End)])
	return deposits, s.proveMarkers(deposits), nil
}

// proveMarkers needs the state's lock.
func (s *State) proveMarkers(deposits []protocol.Transfer) []byte {
	var writer trie.ProofWriter
	s.tree.writeProof(&writer, s.tree.root, protocol.ListUpdateKeys(s.deposits.chainID, deposits), 0)
	return writer.AppendProof(nil)
}

// encodeDepositChunks needs the state's lock.
func (s *State) encodeDepositChunks() (chunks [][]byte) {
	for deposits := range slices.Chunk(protocol.TransferList(s.deposits.transfers), chunkDepositCount) {
		chunks = append(chunks, append(AppendFileRecord(nil, protocol.Encode(&deposits)), s.proveMarkers(deposits)...))
	}
	return chunks
}

// decodeDepositChunk parses and verifies an untrusted chunk whose index follows the accounts' chunks.
func (m *Manifest) decodeDepositChunk(index int, chunk []byte) ([]protocol.Transfer, error) {
	if len(chunk) < 4 || len(chunk) > MaxChunkSize || uint64(binary.BigEndian.Uint32(chunk)) > uint64(len(chunk)-4) {
		return nil, fmt.Errorf("%w: chunk %d has %d bytes, and no list of deposits", ErrInvalidSnapshot, index, len(chunk))
	}
	var deposits protocol.TransferList
	listEnd, start := 4+int(binary.BigEndian.Uint32(chunk)), m.deposits.Start+uint64(index-len(m.chunks))*chunkDepositCount
	if err := protocol.Decode(chunk[4:listEnd], &deposits); err != nil {
		return nil, fmt.Errorf("%w: chunk %d: %w", ErrInvalidSnapshot, index, err)
	}
	if expected := min(chunkDepositCount, m.deposits.End-start); uint64(len(deposits)) != expected {
		return nil, fmt.Errorf("%w: chunk %d has %d deposits, expected %d", ErrInvalidSnapshot, index, len(deposits), expected)
	}
	if _, err := protocol.VerifyDepositPositions(m.deposits.ChainID, m.Root, start, deposits, chunk[listEnd:]); err != nil {
		return nil, fmt.Errorf("%w: chunk %d: %w", ErrInvalidSnapshot, index, err)
	}
	for position := range deposits {
		deposits[position].RemoveSignatures()
	}
	return deposits, nil
}

// ReadSnapshotAs is ReadSnapshot for the state after header. The file may have an earlier number with the same root.
// Unlike Build, it keeps the queued deposits.
func ReadSnapshotAs(reader io.Reader, header *protocol.Header) (*State, error) {
	s, err := ReadSnapshot(reader)
	if err != nil {
		return nil, err
	}
	if s.number = header.Number; !s.IsAfter(header) {
		return nil, fmt.Errorf("%w: state root is %x, expected %s", ErrInvalidSnapshot, s.root, header.StateRoot)
	}
	return s, nil
}

package protocol

import (
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/protocol/trie"
)

const (
	// MaxCollectedCount bounds the deposits that one update turns into bonds.
	MaxCollectedCount = 400
	// MaxSuspectedCount bounds the bonds that one update suspects, and so the heartbeats that producers can cause.
	MaxSuspectedCount = 1024
	// maxLeadCount bounds the distance from an update's snapshot to its first number, in leads.
	maxLeadCount = 8
)

// Update is a producer's proposal of the next epoch. Its bitmaps hold indexes into the current bond table.
type Update struct {
	FirstNumber uint64
	TimestampMS uint64
	// Snapshot is a final block of the current epoch.
	Snapshot Certificate
	// Deposits are the oldest queued deposits at Snapshot. The encoding omits their senders' signatures.
	Deposits []Transfer
	// Multiproof proves ListUpdateKeys in the state after Snapshot.
	Multiproof []byte
	// A Notice must back each index of Exiting, Alive and Guilty.
	Exiting, Alive, Guilty Bitmap
	// Suspected is the producer's choice.
	Suspected Bitmap
	// Configuration is nil if the current one stays.
	Configuration *SignedConfiguration
}

func (u *Update) transcode(c *codec) {
	c.codeUint64(&u.FirstNumber)
	c.codeUint64(&u.TimestampMS)
	u.Snapshot.transcode(c)
	codeList(c, &u.Deposits, MaxCollectedCount, MinTransferSize-len(Ed25519Signature{}), (*Transfer).transcodeUnsigned)
	c.codeBytes(&u.Multiproof, MaxPayloadSizeLimit)
	for _, bitmap := range []*Bitmap{&u.Exiting, &u.Alive, &u.Guilty, &u.Suspected} {
		c.codeBytes((*[]byte)(bitmap), MaxBondCount/8)
	}
	codeOptional(c, &u.Configuration, (*SignedConfiguration).transcode)
}

// CountCollectedDeposits returns how many deposits an update of table must hold, for the treasury's nonce at its snapshot.
func CountCollectedDeposits(table *BondTable, treasuryNonce uint64) int {
	return int(min(treasuryNonce-table.DepositCount, MaxCollectedCount, uint64(MaxBondCount-len(table.Bonds))))
}

// ListUpdateKeys returns the sorted trie keys of the treasury and of each deposit's marker.
func ListUpdateKeys(chainID Hash, deposits []Transfer) []trie.Key {
	keys := []trie.Key{treasuryTrieKey}
	for _, id := range ComputeTransferIDs(chainID, deposits) {
		keys = append(keys, GetDepositMarker(id).TrieKey())
	}
	slices.SortFunc(keys, trie.CompareKeys)
	return slices.Compact(keys)
}

// verifyUpdate makes every check of an update that needs neither a clock nor the notices. It returns the treasury at
// the snapshot. The cheap checks come first.
func verifyUpdate(chain *Chain, table *BondTable, update *Update) (treasury trie.Account, err error) {
	epoch := chain.GetLatestEpoch()
	if !epoch.isVersion3 || table.Hash() != epoch.Record.TableHash {
		return treasury, fmt.Errorf("%w: bond table of epoch %d", ErrUncommitted, epoch.Index)
	}
	if err := epoch.checkUpdateTiming(update); err != nil {
		return treasury, err
	}
	if err := checkUpdateBitmaps(table, update); err != nil {
		return treasury, err
	}
	if treasury, err = verifyDeposits(chain.ID, table, update); err != nil {
		return treasury, err
	}
	if err := chain.VerifyCertificate(&update.Snapshot); err != nil {
		return treasury, err
	}
	if update.Configuration != nil {
		err = epoch.VerifyConfiguration(table, update.Configuration)
	}
	return treasury, err
}

func (e *Epoch) checkUpdateTiming(update *Update) error {
	if previous, duration := e.Record.TimestampMS, e.Configuration.EpochDurationMS; update.TimestampMS < previous || update.TimestampMS-previous < duration {
		return newInvalidError("timestamp %d is less than epoch_duration_ms %d after the epoch's %d", update.TimestampMS, duration, previous)
	}
	// The epoch's first block has paid its payouts, so the treasury of an earlier snapshot would count them as surplus.
	number, lead := update.Snapshot.Header.Number, e.Configuration.GetLead()
	if number < e.FirstNumber {
		return newInvalidError("snapshot %d precedes the epoch's first number %d", number, e.FirstNumber)
	}
	if update.FirstNumber <= number || update.FirstNumber-number <= lead || update.FirstNumber-number > maxLeadCount*lead {
		return newInvalidError("first_number is %d, expected %d to %d numbers above the snapshot %d", update.FirstNumber, lead+1, maxLeadCount*lead, number)
	}
	return nil
}

// checkUpdateBitmaps checks that each set bit changes its bond.
func checkUpdateBitmaps(table *BondTable, update *Update) error {
	for _, field := range []struct {
		name         string
		bitmap       Bitmap
		limit        int
		isApplicable func(*Bond) bool
	}{
		{"exiting", update.Exiting, MaxBondCount, (*Bond).CanExit},
		{"alive", update.Alive, MaxBondCount, (*Bond).IsSuspected},
		{"guilty", update.Guilty, MaxBondCount, (*Bond).CanForfeit},
		{"suspected", update.Suspected, MaxSuspectedCount, (*Bond).CanBeSuspected},
	} {
		indexes, err := field.bitmap.listMembers(len(table.Bonds))
		if err != nil {
			return fmt.Errorf("%s: %w", field.name, err)
		}
		if len(indexes) > field.limit {
			return newInvalidError("%s has %d bonds, maximum is %d", field.name, len(indexes), field.limit)
		}
		for _, index := range indexes {
			if bond := &table.Bonds[index]; !field.isApplicable(bond) {
				return newInvalidError("%s does not apply to bond %d", field.name, bond.ID)
			}
		}
	}
	return nil
}

// verifyDeposits checks that the update holds exactly the oldest queued deposits, in order, and returns the treasury.
func verifyDeposits(chainID Hash, table *BondTable, update *Update) (trie.Account, error) {
	treasury, err := VerifyDepositPositions(chainID, update.Snapshot.Header.StateRoot, table.DepositCount, update.Deposits, update.Multiproof)
	if expected := CountCollectedDeposits(table, treasury.Nonce); err == nil && len(update.Deposits) != expected {
		return trie.Account{}, newInvalidError("update has %d deposits, expected %d", len(update.Deposits), expected)
	}
	return treasury, err
}

// VerifyDepositPositions checks that deposits have the consecutive positions after previousPosition, and returns the
// treasury. multiproof proves ListUpdateKeys under stateRoot.
func VerifyDepositPositions(chainID, stateRoot Hash, previousPosition uint64, deposits []Transfer, multiproof []byte) (trie.Account, error) {
	keys := ListUpdateKeys(chainID, deposits)
	state, err := trie.OpenMultiproof(stateRoot, keys, multiproof)
	if err != nil {
		return trie.Account{}, newInvalidError("multiproof of the treasury and the deposits: %v", err)
	}
	getAccount := func(key trie.Key) trie.Account {
		index, _ := slices.BinarySearchFunc(keys, key, trie.CompareKeys)
		return state.Slots[index].Account
	}
	for index := range deposits {
		deposit, position := &deposits[index], previousPosition+uint64(index)+1
		if id := deposit.ComputeID(chainID); deposit.Kind() != KindDeposit || getAccount(GetDepositMarker(id).TrieKey()).Nonce != position {
			return trie.Account{}, newInvalidError("transfer %s is not the deposit at position %d", id, position)
		}
	}
	return getAccount(treasuryTrieKey), nil
}

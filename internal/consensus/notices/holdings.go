package notices

import (
	"bytes"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/epochstore"
	"github.com/sitarapay/bucketchain/protocol"
)

// A change is one bit of an update, named by its index in wire.NoticeInventory.Changes. These are the sections of that
// bitmap. Each but the last has one bit for each bond.
const (
	sectionAlive = iota
	sectionExiting
	sectionGuilty
	sectionConfiguration
)

var sectionsByKind = map[protocol.NoticeKind]uint32{
	protocol.NoticeHeartbeat: sectionAlive, protocol.NoticeExit: sectionExiting,
	protocol.NoticeDoubleVote: sectionGuilty, protocol.NoticeInvalidVote: sectionGuilty, protocol.NoticeConfiguration: sectionConfiguration,
}

// entry describes a stored notice.
type entry struct {
	hash protocol.Hash
	// cost is the notice's charge to a peer's budget.
	cost int
	// changes holds those that no earlier entry backs.
	changes []uint32
	// arrivalTime is a value of Loop.Elapsed.
	arrivalTime time.Duration
}

// holdings is the set of a node's notices that are valid in one epoch. It is immutable once it is published.
type holdings struct {
	latest *epochstore.Latest
	// bondIndexes maps a bond's ID to its index in the table.
	bondIndexes map[uint64]uint32
	// entries is in order of arrival, and changes is the union of theirs.
	entries []entry
	changes protocol.Bitmap
	// configuration is that of the entry that backs sectionConfiguration, or nil.
	configuration *protocol.SignedConfiguration
}

func newHoldings(latest *epochstore.Latest) *holdings {
	bonds := latest.State.Table.Bonds
	h := &holdings{latest: latest, bondIndexes: make(map[uint64]uint32, len(bonds)), changes: protocol.NewBitmap(sectionConfiguration*len(bonds) + 1)}
	for index := range bonds {
		h.bondIndexes[bonds[index].ID] = uint32(index)
	}
	return h
}

// clone returns a copy to which its caller may add entries. Only the latest copy is extended, so they share their array.
func (h *holdings) clone() *holdings {
	cloned := *h
	cloned.changes = slices.Clone(h.changes)
	return &cloned
}

func (h *holdings) getEpochIndex() uint64 { return h.latest.State.Record.Index }

func (h *holdings) getChange(section, bondIndex uint32) uint32 {
	return section*uint32(len(h.latest.State.Table.Bonds)) + bondIndex
}

// getInventory returns wire.NoticeInventory.Changes.
func (h *holdings) getInventory() protocol.Bitmap { return bytes.TrimRight(h.changes, "\x00") }

// verifyNotice returns the changes that notice adds. It checks no signature of a notice that is known to add none.
func (h *holdings) verifyNotice(notice *protocol.Notice) (changes []uint32, err error) {
	chain, table, section := h.latest.Chain, &h.latest.State.Table, sectionsByKind[notice.Kind]
	bondIndexes := []uint32{0}
	switch bondIndex, hasBond := h.bondIndexes[notice.BondID]; {
	case section == sectionConfiguration:
		if !h.changes.Has(h.getChange(section, 0)) {
			_, err = protocol.VerifyNotice(chain, table, notice)
		}
	case section == sectionGuilty || !hasBond:
		bondIndexes, err = protocol.VerifyNotice(chain, table, notice)
	default:
		if section == sectionExiting && !table.Bonds[bondIndex].CanExit() {
			return nil, nil // The owner repeats an exit that an update has applied.
		}
		if bondIndexes[0] = bondIndex; !h.changes.Has(h.getChange(section, bondIndex)) {
			err = table.Bonds[bondIndex].VerifyNotice(chain.ID, notice)
		}
	}
	if err != nil {
		return nil, err
	}
	for _, bondIndex := range bondIndexes {
		if change := h.getChange(section, bondIndex); !h.changes.Has(change) {
			changes = append(changes, change)
		}
	}
	return changes, nil
}

func (h *holdings) addEntry(notice *protocol.Notice, added entry) {
	h.entries = append(h.entries, added)
	for _, change := range added.changes {
		h.changes.Set(change)
	}
	if notice.Kind == protocol.NoticeConfiguration {
		h.configuration = new(notice.Configuration)
	}
}

func listSections(update *protocol.Update) [sectionConfiguration]*protocol.Bitmap {
	return [...]*protocol.Bitmap{sectionAlive: &update.Alive, sectionExiting: &update.Exiting, sectionGuilty: &update.Guilty}
}

// fillUpdate sets every change of h in update, and no other.
func (h *holdings) fillUpdate(update *protocol.Update) {
	bondCount := len(h.latest.State.Table.Bonds)
	for section, bitmap := range listSections(update) {
		*bitmap = protocol.NewBitmap(bondCount)
		for bondIndex := range uint32(bondCount) {
			if h.changes.Has(h.getChange(uint32(section), bondIndex)) {
				bitmap.Set(bondIndex)
			}
		}
	}
	update.Configuration = h.configuration
}

// compareUpdate counts the changes of a valid update that no notice backs, and the changes that it omits although their
// notices had arrived by overdueTime. A valid configuration carries its own signatures, and stands for any other.
func (h *holdings) compareUpdate(update *protocol.Update, overdueTime time.Duration) (unbackedCount, omittedCount int) {
	applied := make(protocol.Bitmap, len(h.changes))
	for section, bitmap := range listSections(update) {
		for _, bondIndex := range bitmap.Indexes() {
			change := h.getChange(uint32(section), bondIndex)
			if applied.Set(change); !h.changes.Has(change) {
				unbackedCount++
			}
		}
	}
	if update.Configuration != nil {
		applied.Set(h.getChange(sectionConfiguration, 0))
	}
	for _, held := range h.entries {
		for _, change := range held.changes {
			if held.arrivalTime <= overdueTime && !applied.Has(change) {
				omittedCount++
			}
		}
	}
	return unbackedCount, omittedCount
}

// isSubset reports whether other has every member of set.
func isSubset(set, other protocol.Bitmap) bool {
	for index, bits := range set {
		if index < len(other) {
			bits &^= other[index]
		}
		if bits != 0 {
			return false
		}
	}
	return true
}

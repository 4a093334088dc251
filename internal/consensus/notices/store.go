package notices

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/sitarapay/bucketchain/internal/ledger/epochstore"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/protocol"
)

// A notice costs a peer's budget its size, and at least these bytes, which stand for the time of its verification.
const (
	minSignatureCost = 256
	minPairingCost   = 64 << 10
)

// errNoTable reports a chain before version 3, or a node that is catching up.
var errNoTable = errors.New("this node has no current bond table")

// store verifies notices and keeps them on disk. Its methods block, and are safe for concurrent use.
type store struct {
	epochs *epochstore.Store
	loop   eventloop.Loop
	// mutex serializes the writers of current, so notices use at most one core.
	mutex sync.Mutex
	// current is nil until the first refresh.
	current atomic.Pointer[holdings]
}

// addition is the outcome of addNotices.
type addition struct {
	epochIndex uint64
	// count is that of the notices that have added a change.
	count int
	// invalidErr describes the first notice that is invalid in the epoch with epochIndex.
	invalidErr error
}

// getCurrent returns the holdings of the latest epoch, or nil until they are refreshed. It does not block.
func (s *store) getCurrent() *holdings {
	if current := s.current.Load(); current != nil && current.latest == s.epochs.GetLatest() {
		return current
	}
	return nil
}

func computeCost(notice *protocol.Notice, size int) int {
	if sectionsByKind[notice.Kind] < sectionGuilty {
		return max(size, minSignatureCost)
	}
	return max(size, minPairingCost)
}

// refresh verifies the stored notices again if the latest epoch has changed, and deletes those that change nothing in it.
// The others keep their arrival times, or else late announcements would keep a notice from becoming overdue.
// The caller holds the mutex.
func (s *store) refresh() (*holdings, error) {
	previous, latest := s.current.Load(), s.epochs.GetLatest()
	if latest.State == nil {
		return nil, errNoTable
	} else if previous != nil && previous.latest == latest {
		return previous, nil
	}
	var entries []entry
	if previous != nil {
		entries = previous.entries
	} else if hashes, err := s.epochs.ListNotices(); err != nil {
		return nil, err
	} else {
		for _, hash := range hashes {
			entries = append(entries, entry{hash: hash, arrivalTime: s.loop.Elapsed()})
		}
	}
	refreshed := newHoldings(latest)
	var obsoleteHashes []protocol.Hash
	for _, held := range entries {
		notice, err := s.epochs.ReadNotice(held.hash)
		if err != nil {
			return nil, err
		}
		if held.changes = nil; notice != nil {
			held.changes, _ = refreshed.verifyNotice(notice)
		}
		if len(held.changes) == 0 {
			obsoleteHashes = append(obsoleteHashes, held.hash)
			continue
		}
		held.cost = computeCost(notice, len(protocol.Encode(notice)))
		refreshed.addEntry(notice, held)
	}
	if len(obsoleteHashes) > 0 {
		if err := s.epochs.DeleteNotices(obsoleteHashes); err != nil {
			return nil, err
		}
	}
	s.current.Store(refreshed)
	return refreshed, nil
}

// addNotices syncs the notices that add a change. With stopsAtInvalid, it ignores those after the first invalid one.
// Its error is errNoTable or a storage failure.
func (s *store) addNotices(notices []protocol.Notice, stopsAtInvalid bool) (addition, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current, err := s.refresh()
	if err != nil {
		return addition{}, err
	}
	extended, result := current.clone(), addition{epochIndex: current.getEpochIndex()}
	var hashes []protocol.Hash
	var added []*protocol.Notice
	for index := 0; index < len(notices) && (result.invalidErr == nil || !stopsAtInvalid); index++ {
		notice, encoded := &notices[index], protocol.Encode(&notices[index])
		changes, err := extended.verifyNotice(notice)
		// A host that held a notice which no message can carry would require a change that its peers must refuse.
		if len(encoded) > wire.MaxNoticesSize {
			err = fmt.Errorf("%w: notice has %d bytes, maximum is %d", protocol.ErrInvalid, len(encoded), wire.MaxNoticesSize)
		}
		if result.invalidErr = cmp.Or(result.invalidErr, err); err != nil || len(changes) == 0 {
			continue
		}
		hash := protocol.Hash(sha256.Sum256(encoded))
		extended.addEntry(notice, entry{hash: hash, cost: computeCost(notice, len(encoded)), changes: changes, arrivalTime: s.loop.Elapsed()})
		hashes, added = append(hashes, hash), append(added, notice)
	}
	if result.count = len(added); result.count == 0 {
		return result, nil
	}
	if err := s.epochs.PutNotices(hashes, added); err != nil {
		return addition{}, err
	}
	s.current.Store(extended)
	return result, nil
}

// readMissing returns the oldest notices of held that add a change to inventory, while takeCost allows them.
func (s *store) readMissing(held *holdings, inventory protocol.Bitmap, takeCost func(int) bool) (notices protocol.NoticeList, _ error) {
	pageCost := 0
	for _, missing := range held.entries {
		if !slices.ContainsFunc(missing.changes, func(change uint32) bool { return !inventory.Has(change) }) {
			continue
		}
		if pageCost += missing.cost; len(notices) == protocol.MaxNoticeListCount || len(notices) > 0 && pageCost > maxPageCost || !takeCost(missing.cost) {
			break
		}
		notice, err := s.epochs.ReadNotice(missing.hash)
		if notice == nil || err != nil { // A refresh has deleted it.
			return nil, err
		}
		notices = append(notices, *notice)
	}
	return notices, nil
}

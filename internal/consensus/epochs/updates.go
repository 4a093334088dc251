package epochs

import (
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/ledger/epochstore"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// cachedStateCount bounds the candidates whose state stays in memory. Any other is computed again if it is announced.
const cachedStateCount = 2

// candidate is an epoch that may follow the store's latest.
type candidate struct {
	hash        protocol.Hash
	firstNumber uint64
	// hasUpdate reports that the update is durable. state is its result, or nil.
	hasUpdate bool
	state     *protocol.EpochState
	// approved is set once it is verified and durable, at the value approvalTime of Loop.Elapsed.
	approved     *wire.ApprovedEpoch
	approvalTime time.Duration
	// nextUpdateRequest is a value of Loop.Elapsed.
	nextUpdateRequest time.Duration
}

// isAnnounceable reports whether a producer may announce the epoch: it has synced both the approval and the update.
func (c *candidate) isAnnounceable() bool { return c.approved != nil && c.hasUpdate }

// proposal is the latest update of one producer that the node has started to check.
type proposal struct {
	key       verification.Key
	startTime time.Duration
	isRunning bool
	// hash is that of the resulting epoch, and zero unless the update is valid and durable.
	hash protocol.Hash
}

func (f *Follower) findCandidate(hash protocol.Hash) *candidate {
	if index := slices.IndexFunc(f.candidates, func(c *candidate) bool { return c.hash == hash }); index >= 0 {
		return f.candidates[index]
	}
	return nil
}

func (f *Follower) openCandidate(hash protocol.Hash, firstNumber uint64) *candidate {
	opened := f.findCandidate(hash)
	if opened == nil {
		opened = &candidate{hash: hash, firstNumber: firstNumber}
		f.candidates = append(f.candidates, opened)
	}
	return opened
}

// IsExpired reports whether no header can announce an epoch with firstNumber after the store's latest any more,
// unless one has.
func (f *Follower) IsExpired(firstNumber uint64) bool {
	latest := f.Store.GetLatest().Chain.GetLatestEpoch()
	return f.head.RegistryHash == latest.RegistryHash && f.head.NextEpochHash == protocol.Hash{} && firstNumber <= f.head.Number+latest.Configuration.GetLead()
}

// pruneCandidates deletes the expired candidates.
func (f *Follower) pruneCandidates() {
	var hashes []protocol.Hash
	f.candidates = slices.DeleteFunc(f.candidates, func(c *candidate) bool {
		if !f.IsExpired(c.firstNumber) {
			return false
		}
		hashes = append(hashes, c.hash)
		f.expiredCount++
		return true
	})
	if len(hashes) > 0 {
		f.Write(func() error { return f.Store.DeleteCandidates(hashes) }, nil)
	}
}

// GetExpiredCount returns the count of the updates of the latest epoch that the chain has outrun.
func (f *Follower) GetExpiredCount() int { return f.expiredCount }

// IsUpdateNeeded reports whether the head is in the latest epoch, and no next epoch is announced or announceable.
func (f *Follower) IsUpdateNeeded() bool {
	return f.canExtend(f.head.RegistryHash) && f.head.NextEpochHash == protocol.Hash{} && !slices.ContainsFunc(f.candidates, (*candidate).isAnnounceable)
}

// canExtend reports whether previousHash names the store's latest epoch, and no later one is being added.
func (f *Follower) canExtend(previousHash protocol.Hash) bool {
	return f.isEnabled() && len(f.proofs) == 0 && previousHash == f.proven.GetLatestEpoch().RegistryHash
}

func (f *Follower) isCheckingUpdate() bool {
	for _, proposal := range f.proposals {
		if proposal.isRunning {
			return true
		}
	}
	return false
}

// CheckUpdate computes the epoch that results from a producer's update, and syncs the update. It then calls onStored,
// which may be nil, with that epoch's hash, and does so at once for a repeat. It checks one update for each producer and grace period.
func (f *Follower) CheckUpdate(producer wire.Peer, update *protocol.Update, onStored func(protocol.Hash)) {
	latest, snapshot := f.Store.GetLatest(), &update.Snapshot.Header
	if !f.isEnabled() || !f.Directory.GetLatestEpoch().IsProducer(producer) {
		return
	}
	if !f.canExtend(snapshot.RegistryHash) || latest.State == nil || f.IsExpired(update.FirstNumber) {
		if !f.IsEpochKnown(snapshot.Number) {
			f.requestProofs(producer)
		}
		return
	}
	key, previous := verification.ComputeKey(update), f.proposals[producer]
	if previous != nil && previous.key == key {
		if previous.hash != (protocol.Hash{}) && onStored != nil {
			onStored(previous.hash)
		}
		return
	}
	if previous != nil && (previous.isRunning || f.Loop.Elapsed() < previous.startTime+latest.Chain.GetLatestEpoch().Configuration.GetGracePeriod()) {
		return
	}
	started := &proposal{key: key, startTime: f.Loop.Elapsed(), isRunning: true}
	f.proposals[producer] = started
	f.Loop.Go(func() func() {
		state, err := protocol.ComputeNextEpoch(latest.Chain, &latest.State.Table, update)
		if err != nil {
			return func() {
				started.isRunning = false
				f.ReportInvalidMessage(producer, err)
			}
		}
		hash := state.Record.Hash()
		if err := f.Store.PutUpdate(hash, update); err != nil {
			return func() { f.Fail(err) }
		}
		return func() {
			if started.isRunning = false; f.Store.GetLatest() != latest {
				return
			}
			started.hash = hash
			wasMissing := f.findMissingUpdate(hash) != nil
			f.addState(hash, state)
			if f.advance(); onStored != nil {
				onStored(hash)
			}
			if wasMissing {
				f.OnChange()
			}
		}
	})
}

func (f *Follower) addState(hash protocol.Hash, state *protocol.EpochState) {
	cachedCount := 1
	for _, other := range slices.Backward(f.candidates) {
		if other.state != nil {
			if cachedCount++; cachedCount > cachedStateCount {
				other.state = nil
			}
		}
	}
	added := f.openCandidate(hash, state.Record.FirstNumber)
	added.hasUpdate, added.state = true, state
}

// FindState returns the result of an update for which CheckUpdate has just called onStored.
func (f *Follower) FindState(hash protocol.Hash) *protocol.EpochState {
	if found := f.findCandidate(hash); found != nil {
		return found.state
	}
	return nil
}

// restoreState runs outside the loop. It returns cached, or else computes the state from the stored update.
func (f *Follower) restoreState(latest *epochstore.Latest, hash protocol.Hash, cached *protocol.EpochState) (*protocol.EpochState, error) {
	if cached != nil {
		return cached, nil
	}
	update, err := f.Store.ReadUpdate(hash)
	if err != nil {
		return nil, err
	} else if update == nil || latest.State == nil {
		return nil, fmt.Errorf("%w: the update of epoch %s or its bond table is not stored", protocol.ErrUncommitted, hash)
	}
	return protocol.ComputeNextEpoch(latest.Chain, &latest.State.Table, update)
}

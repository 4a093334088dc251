// Package epochs lets a node of any role follow the epochs of protocol version 3. A Follower obtains each announced epoch
// (follower.go) from an update that the node has checked (updates.go, fetch.go) or from peers (download.go), and appends it to the
// node's epochstore.Store. It also decides which headers may announce one (announcement.go). journal/epoch-switch.md has the design.
package epochs

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/ledger/epochstore"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// Horizon is how far above its latest final number a node always knows each number's epoch. It is below the least
	// lead, and covers the blocks in flight and the deadline of a list.
	Horizon = 7
	// requestInterval separates the requests for one kind of value.
	requestInterval = 50 * time.Millisecond
	// proofsRequestInterval is longer, because a page of proofs can be large.
	proofsRequestInterval = 250 * time.Millisecond
	// An answer has up to a megabyte. The burst of one peer's requests covers the parts of the largest state.
	requestsPerSecond = 4
	requestBurst      = 32
)

// Options are a Follower's dependencies.
type Options struct {
	*environment.Environment
	Store *epochstore.Store
	// Sources are a gateway's upstreams, hosts included, and nil on other nodes. A gateway's answers never have a member's handle.
	Sources []wire.Peer
	// OnChange runs after the follower has learned a record or its missing update, or added an epoch, never within one of its exported methods.
	OnChange func()
}

// Follower extends its Store with each announced epoch. Its methods run on the loop. Before version 3, it does nothing.
type Follower struct {
	Options
	// head is the header of the highest verified certificate. The node may not have accepted it yet.
	head *protocol.Header
	// announcement is a certificate that names the epoch after proven's latest, while its record is unknown.
	announcement *protocol.Certificate
	// proofs holds the verified proofs of the epochs after the store's latest. proven is the chain with them.
	proofs []*protocol.EpochProof
	proven *protocol.Chain
	// isAppending is set while a job appends the first of proofs.
	isAppending bool

	// candidates holds what the node has of epochs that may follow the store's latest, in order of arrival.
	candidates []*candidate
	// expiredCount counts those that rule 4 has made useless since the latest epoch was added.
	expiredCount    int
	proposals       map[wire.Peer]*proposal
	download        *download
	requestLimiters map[wire.Peer]*rate.Limiter
	// timeoutCount counts the downloads of the next state that have timed out.
	timeoutCount int
	// latePeers holds the peers whose first part of that state is overdue, and may still continue a download.
	latePeers map[wire.Peer]bool
	// These are values of Loop.Elapsed.
	nextProofsRequest, nextRecordRequest, nextRepairRequest time.Duration
	downloadCount                                           prometheus.Counter
}

// NewFollower returns the follower of a node whose latest certificate is head.
func NewFollower(options Options, head *protocol.Certificate) (*Follower, error) {
	f := &Follower{Options: options, head: &head.Header, proven: options.Store.GetLatest().Chain, proposals: map[wire.Peer]*proposal{}, requestLimiters: map[wire.Peer]*rate.Limiter{}, latePeers: map[wire.Peer]bool{}}
	f.downloadCount = f.NewCounter("epoch_state_downloads", "Attempts to download a bond table that the node had not computed from an update.")
	f.AddGauge("epoch", "The index of the epoch of the next block.", func() float64 { return float64(f.GetCurrentEpoch().Index) })
	f.AddGauge("pool_checkers", "The pool size of that epoch.", func() float64 { return float64(f.GetCurrentEpoch().CheckerCount) })
	f.AddGauge("epoch_overdue_ratio", "Time since the next announcement has been due, in epoch durations. The closing limit is near 6.", func() float64 {
		if latest := f.Chain.GetLatestEpoch(); latest.Record != nil {
			return float64(max(f.Loop.Now().Sub(GetDueTime(latest)), 0).Milliseconds()) / float64(latest.Configuration.EpochDurationMS)
		}
		return 0
	})
	if !f.isEnabled() {
		return f, nil
	}
	f.Verifications.OnUnknownEpoch = f.requestProofs
	f.noteProofs(head)
	err := f.Store.ScanCandidates(
		func(hash protocol.Hash, update *protocol.Update) {
			f.openCandidate(hash, update.FirstNumber).hasUpdate = true
		},
		func(approved *wire.ApprovedEpoch) {
			f.openCandidate(approved.Record.Hash(), approved.Record.FirstNumber).approved = approved
		})
	f.publishKnownNumber()
	return f, err
}

// GetDueTime returns the time from which producers propose the update that ends epoch, of version 3.
func GetDueTime(epoch *protocol.Epoch) time.Time {
	return time.UnixMilli(int64(epoch.Record.TimestampMS + epoch.Configuration.EpochDurationMS))
}

func (f *Follower) isEnabled() bool { return f.Chain.GetLatestEpoch().Record != nil }

// getKnownNumber returns the highest number whose epoch the chain is known to have.
func (f *Follower) getKnownNumber() uint64 {
	latest := f.Chain.GetLatestEpoch()
	lead := latest.Configuration.GetLead()
	if f.head.RegistryHash == latest.RegistryHash {
		if f.head.NextEpochHash == (protocol.Hash{}) {
			return f.head.Number + lead
		} else if record := f.findRecord(f.head.NextEpochHash); record != nil {
			return record.FirstNumber - 1
		}
	}
	return latest.FirstNumber + lead - 1
}

func (f *Follower) publishKnownNumber() { f.RaiseKnownNumber(f.getKnownNumber()) }

// PrepareCertificate takes a verified certificate, and reports whether the node may accept it as its head: the chain
// has the epoch of each number up to Horizon above it. Otherwise OnChange runs once that may hold.
func (f *Follower) PrepareCertificate(certificate *protocol.Certificate) bool {
	if !f.isEnabled() {
		return true
	}
	header := &certificate.Header
	if header.Number > f.head.Number {
		f.head = header
		f.pruneCandidates()
	}
	f.noteProofs(certificate)
	f.advance()
	return f.IsEpochKnown(header.Number + Horizon)
}

// noteProofs keeps certificate if it proves epoch 1, or announces the epoch after proven's latest.
func (f *Follower) noteProofs(certificate *protocol.Certificate) {
	if f.Store.NoteFirstProof(certificate) {
		f.Loop.Post(func() { f.Write(f.Store.SaveFirstProof, nil) })
	}
	if header := &certificate.Header; header.NextEpochHash != (protocol.Hash{}) && header.RegistryHash == f.proven.GetLatestEpoch().RegistryHash {
		f.announcement = certificate
	}
}

// findRecord returns the record with hash if it is approved or proven, or nil.
func (f *Follower) findRecord(hash protocol.Hash) *protocol.EpochRecord {
	if candidate := f.findCandidate(hash); candidate != nil && candidate.approved != nil {
		return &candidate.approved.Record
	}
	epochs := f.proven.ListEpochs()
	for _, epoch := range slices.Backward(epochs[max(1, len(epochs)-len(f.proofs)-epochstore.NeededStateCount):]) {
		if epoch.RegistryHash == hash {
			return epoch.Record
		}
	}
	return nil
}

// Tick repeats the requests that have had no answer.
func (f *Follower) Tick() {
	if f.FollowOverlay(); !f.isEnabled() {
		return
	}
	f.expireDownload()
	f.requestLostProofs()
	// Peers may have moved on from an announcement, a restart may have interrupted catching up, and damage may have lost an epoch.
	isHeadUnknown := f.head.IsVersion3 && f.head.RegistryHash != f.proven.GetEpoch(f.head.Number).RegistryHash
	if len(f.proofs) == 0 && (f.announcement != nil || isHeadUnknown || f.Store.GetLatest().State == nil) {
		f.requestProofs()
	}
	f.advance()
}

// advance takes the next step toward the latest proven epoch.
func (f *Follower) advance() {
	if certificate := f.announcement; certificate != nil {
		if record := f.findRecord(certificate.Header.NextEpochHash); record == nil {
			f.requestRecord(certificate.Header.NextEpochHash)
		} else if extended, err := protocol.ApplyEpochRecord(f.proven, record); err != nil {
			f.Fail(fmt.Errorf("number %d announces an invalid epoch: %w", certificate.Header.Number, err))
		} else {
			f.addProofs(extended, &protocol.EpochProof{Certificate: *certificate, Record: *record})
		}
	}
	f.publishKnownNumber()
	if f.isAppending || len(f.proofs) == 0 {
		return
	}
	switch candidate := f.findCandidate(f.proofs[0].Record.Hash()); {
	case len(f.proofs) > epochstore.NeededStateCount:
		f.appendEpoch(func() (*protocol.EpochState, error) { return nil, nil }, nil)
	case candidate != nil && candidate.hasUpdate:
		latest, state := f.Store.GetLatest(), candidate.state
		candidate.hasUpdate = false // If the update has been lost, the next attempt is a download.
		f.appendEpoch(func() (*protocol.EpochState, error) { return f.restoreState(latest, candidate.hash, state) }, nil)
	case f.download == nil && !f.isCheckingUpdate():
		f.startDownload()
	}
}

func (f *Follower) addProofs(proven *protocol.Chain, proofs ...*protocol.EpochProof) {
	f.proven, f.proofs, f.announcement = proven, append(f.proofs, proofs...), nil
}

// appendEpoch stores the first of proofs with the state that getState returns outside the loop. onInvalid may be nil.
func (f *Follower) appendEpoch(getState func() (*protocol.EpochState, error), onInvalid func(error)) {
	proof := f.proofs[0]
	f.isAppending, f.download = true, nil
	f.Loop.Go(func() func() {
		state, err := getState()
		if err == nil {
			err = f.Store.Append(proof, state)
			f.Overlay.GetRevision() // The loop then finds the new members and uplinks computed.
		}
		return func() {
			f.isAppending = false
			switch {
			case errors.Is(err, protocol.ErrUncommitted) || errors.Is(err, protocol.ErrMalformed):
				if onInvalid != nil {
					onInvalid(err)
				}
			case err != nil:
				f.Fail(fmt.Errorf("storing epoch %d: %w", proof.Record.Index, err))
			default:
				f.handleAppended(proof, state)
			}
		}
	})
}

func (f *Follower) handleAppended(proof *protocol.EpochProof, state *protocol.EpochState) {
	if f.RefreshMembers(); state != nil {
		f.Logger.Info("the next epoch is prepared", "epoch", proof.Record.Index, "first_number", proof.Record.FirstNumber, "payout_count", len(state.Payouts))
	}
	clear(f.latePeers)
	if f.proofs, f.candidates, f.expiredCount, f.timeoutCount = f.proofs[1:], nil, 0, 0; len(f.proofs) == 0 {
		f.proven = f.Store.GetLatest().Chain
	}
	f.advance()
	f.OnChange()
}

// HandleMessage reports whether message belongs to this package, and handles it if so.
func (f *Follower) HandleMessage(sender wire.Peer, message wire.Message) bool {
	if !f.isEnabled() {
		return false
	}
	switch typed := message.(type) {
	case *wire.EpochProofsRequest, *wire.ApprovedEpochRequest, *wire.EpochStateRequest:
		f.serveRequest(sender, message)
	case *wire.UpdateRequest:
		if f.Directory.IsProducer(sender) {
			f.serveRequest(sender, message)
		}
	case *wire.StoredUpdate:
		if f.Directory.IsProducer(sender) {
			f.handleStoredUpdate(sender, typed)
		}
	case *wire.ApprovedEpoch:
		f.HandleApprovedEpoch(sender, typed)
	case *wire.EpochProofs:
		f.restoreLostProofs(sender, typed)
		f.handleProofs(sender, typed)
	case *wire.EpochStatePart:
		f.handleStatePart(sender, typed)
	default:
		return false
	}
	return true
}

func (f *Follower) serveRequest(sender wire.Peer, request wire.Message) {
	if f.requestLimiters[sender] == nil {
		f.requestLimiters[sender] = rate.NewLimiter(requestsPerSecond, requestBurst)
	}
	if f.requestLimiters[sender].AllowN(time.Unix(0, 0).Add(f.Loop.Elapsed()), 1) {
		f.Serve(sender, func() (wire.Message, error) { return f.Store.AnswerRequest(request) })
	}
}

// samplePeers returns a random producer and a random host, or two random upstreams of a gateway.
func (f *Follower) samplePeers() []wire.Peer {
	if f.Sources != nil {
		return wire.SamplePeers(f.Network.IsConnected, f.Random, f.Sources, 2)
	}
	return append(wire.SamplePeers(f.Network.IsConnected, f.Random, f.Producers, 1), f.SampleHosts(1)...)
}

// isDue reports whether Loop.Elapsed has reached *deadline, and if so moves *deadline to interval from now.
func (f *Follower) isDue(deadline *time.Duration, interval time.Duration) bool {
	if f.Loop.Elapsed() < *deadline {
		return false
	}
	*deadline = f.Loop.Elapsed() + interval
	return true
}

// requestProofs asks for later epochs. Anyone can be among claimants, so it also asks random peers.
func (f *Follower) requestProofs(claimants ...wire.Peer) {
	if f.isDue(&f.nextProofsRequest, proofsRequestInterval) {
		peers := append(f.samplePeers(), claimants...)
		slices.Sort(peers)
		f.Network.Send(&wire.EpochProofsRequest{FirstIndex: f.proven.GetLatestEpoch().Index + 1}, slices.Compact(peers)...)
	}
}

func (f *Follower) requestRecord(hash protocol.Hash) {
	if f.isDue(&f.nextRecordRequest, requestInterval) {
		f.Network.Send(&wire.ApprovedEpochRequest{EpochHash: hash}, f.samplePeers()...)
	}
}

// handleProofs verifies the proofs that follow proven. An honest peer's page starts no later than that.
func (f *Follower) handleProofs(sender wire.Peer, page *wire.EpochProofs) {
	base := f.proven
	extended, nextIndex := base, base.GetLatestEpoch().Index+1
	start := slices.IndexFunc(page.Proofs, func(proof protocol.EpochProof) bool { return proof.Record.Index == nextIndex })
	if start < 0 || len(page.Proofs) > epochstore.MaxPageCount {
		return
	}
	var proofs []*protocol.EpochProof
	f.Verify(sender, verification.Key{}, func() (err error) {
		for index := start; index < len(page.Proofs) && err == nil; index++ {
			proofs = append(proofs, &page.Proofs[index])
			extended, err = protocol.ApplyEpochProof(extended, &page.Proofs[index])
		}
		return err
	}, func() {
		if knownCount := int(f.proven.GetLatestEpoch().Index + 1 - nextIndex); knownCount < len(proofs) {
			f.addProofs(extended, proofs[knownCount:]...)
			if page.HasMore {
				f.Network.Send(&wire.EpochProofsRequest{FirstIndex: extended.GetLatestEpoch().Index + 1}, sender)
			}
			f.advance()
			f.Loop.Post(f.OnChange)
		}
	})
}

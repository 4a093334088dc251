package simulation

import (
	"math/bits"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/epochstore"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// maxShortEpochDuration is the longest epoch for which a run lasts several of them.
const maxShortEpochDuration = 10 * time.Second

// epochCounters need short epochs.
var epochCounters []Counter

func newEpochCounter(name Counter) Counter {
	epochCounters = append(epochCounters, name)
	return name
}

var (
	counterBoundary            = newEpochCounter("first_block_of_an_epoch")
	counterBoundaryUnderFaults = newEpochCounter("first_block_of_an_epoch_before_healing")
	counterPayout              = newEpochCounter("payout")
	counterCollectedDeposit    = newEpochCounter("deposit_collected")
	counterListBeforeBoundary  = newEpochCounter("list_certified_just_before_a_boundary")
	counterStateDownload       = newEpochCounter("epoch_state_served")
)

// These states need over a hundred seeds.
const (
	counterVoidAtBoundary      Counter = "void_first_height_of_an_epoch"
	counterSkippedEpochs       Counter = "several_epoch_proofs_served"
	counterRefusedAnnouncement Counter = "seal_with_a_refused_announcement"
)

// prepareShortEpochs makes the fault phase last about three epochs, at a bounded count of blocks.
func (s *simulation) prepareShortEpochs(epochDuration time.Duration) {
	interval := min(max(s.Parameters.BlockInterval(), 100*time.Millisecond), epochDuration/16)
	s.Parameters.BlockIntervalMS, s.Parameters.MinFee = uint32(interval.Milliseconds()), 8
	s.FaultDuration += 3 * epochDuration
	s.MaxFaultPhaseBlocks = uint64(s.FaultDuration / interval)
	s.MeanTransferGap *= 2
}

func (s *simulation) hasShortEpochs() bool {
	return s.chain.Epochs != nil && s.chain.Epochs.EpochDurationMS <= uint64(maxShortEpochDuration.Milliseconds())
}

// observeUpdate records the result of a valid update of the latest epoch.
func (o *observer) observeUpdate(update *protocol.Update) *protocol.EpochState {
	if o.epochState == nil {
		return nil
	}
	state, err := protocol.ComputeNextEpoch(o.chain, &o.epochState.Table, update)
	if err != nil {
		return nil
	}
	o.nextStates[state.Record.Hash()], o.updates[state.Record.Hash()] = state, update
	return state
}

// assembleApproval returns an approval that the production verifier accepts, or nil.
func (o *observer) assembleApproval(record *protocol.EpochRecord) *wire.ApprovedEpoch {
	message := protocol.BuildApprovalMessage(o.chain.ID, record.Hash())
	signers := o.getSigners(o.chain.GetLatestEpoch(), message)
	approval := protocol.QuorumSignature{Signers: signers, Signature: signInEpoch(o.chain.GetLatestEpoch(), protocol.SignerGroup{Message: message, Checkers: signers.Indexes()})}
	if o.chain.GetLatestEpoch().VerifyApproval(record.Hash(), &approval) != nil {
		return nil
	}
	return &wire.ApprovedEpoch{Record: *record, Approval: approval}
}

// isAnnounceable reports whether the child of the head may still be the first to announce the next epoch's record.
func (o *observer) isAnnounceable(record *protocol.EpochRecord) bool {
	latest := o.chain.GetLatestEpoch()
	return record.PreviousHash == latest.RegistryHash && record.FirstNumber > o.getFinalNumber()+latest.Configuration.GetLead()
}

// openSyncedEpochs returns what a power loss would leave n.
func (o *observer) openSyncedEpochs(n *node) *epochstore.Store {
	store, err := epochstore.Open(n.disk.database.CloneSynced(), o.firstChain)
	assertSuccess(err)
	return store
}

// checkApproval: an honest host approves only a timely update that it has synced, so that the announced table exists.
func (o *observer) checkApproval(host *node, hash protocol.Hash) {
	state := o.nextStates[hash]
	if state == nil || !o.isAnnounceable(&state.Record) {
		return
	}
	if update, _ := o.openSyncedEpochs(host).ReadUpdate(hash); update == nil {
		o.reportViolation(PromiseEpochs, "%s approves epoch %d, but has not synced its update", host.name, state.Record.Index)
	}
	// A pause or a clock step may follow the host's check, so only a timestamp beyond every clock is a violation.
	if lead := time.UnixMilli(int64(state.Record.TimestampMS)).Sub(o.scheduler.Now()); lead > rushedLead/2 {
		o.reportViolation(PromiseEpochs, "%s approves epoch %d, whose timestamp is %v ahead", host.name, state.Record.Index, lead)
	}
}

// checkVotedAnnouncement: an honest host votes for the first announcement only a lead ahead, and with its approval synced.
func (o *observer) checkVotedAnnouncement(host *node, b *block) {
	header := b.getHeader()
	if header.NextEpochHash == (protocol.Hash{}) || header.ParentHash != o.getHead().hash || header.NextEpochHash == o.chain.GetLatestEpoch().RegistryHash || o.findFault(b) != nil {
		return
	}
	answer, _ := o.openSyncedEpochs(host).AnswerRequest(&wire.ApprovedEpochRequest{EpochHash: header.NextEpochHash})
	approved, isSynced := answer.(*wire.ApprovedEpoch)
	switch {
	case !isSynced:
		o.reportViolation(PromiseEpochs, "%s votes for the announcement at height %d, but has not synced its approval", host.name, header.Height)
	case !o.isAnnounceable(&approved.Record):
		o.reportViolation(PromiseEpochs, "%s votes at number %d for an epoch that starts at %d", host.name, header.Number, approved.Record.FirstNumber)
	case 2*len(o.getSigners(o.chain.GetLatestEpoch(), protocol.BuildApprovalMessage(o.chain.ID, header.NextEpochHash)).Indexes()) <= int(o.chain.GetLatestEpoch().CheckerCount):
		o.reportViolation(PromiseEpochs, "%s votes for the announcement at height %d, which no majority approved", host.name, header.Height)
	}
}

// checkPrevotedAnnouncement: before a prevote quorum, an honest producer prevotes for the first announcement of an epoch
// only with its update synced.
func (o *observer) checkPrevotedAnnouncement(producer *node, b *block) {
	header := b.getHeader()
	state, parent := o.nextStates[header.NextEpochHash], o.blocks[header.ParentHash]
	if state == nil || !o.isAnnounceable(&state.Record) || parent == nil || parent.getHeader().NextEpochHash == header.NextEpochHash {
		return
	}
	// firstPrevoteSigners includes producer. A replaced disk may have lost the update since the prevote was signed.
	hasQuorum := bits.OnesCount64(b.firstPrevoteSigners) > o.getEpoch(b).ProducerQuorum() || len(b.precommitSigners) > 0
	if hasQuorum || producer.diskGeneration > 0 || producer.hasOldDisk {
		return
	}
	if update, _ := o.openSyncedEpochs(producer).ReadUpdate(header.NextEpochHash); update == nil {
		o.reportViolation(PromiseEpochs, "%s prevotes for the announcement at height %d, but has not synced its update", producer.name, header.Height)
	}
}

// checkOpenedInstance: an honest producer starts an epoch only once the previous one's last block is final.
func (o *observer) checkOpenedInstance(producer *node, header *protocol.Header) {
	if o.isFirstNumber(header.Number) && header.Number > o.getFinalNumber()+1 {
		o.reportViolation(PromiseEpochs, "%s proposes number %d, the first of its epoch, before its parent is final", producer.name, header.Number)
	}
}

func (o *observer) isFirstNumber(number uint64) bool {
	epoch := o.chain.GetEpoch(number)
	return epoch.Index > 1 && epoch.FirstNumber == number
}

// checkListEpoch: no list crosses a boundary, neither by its deadline nor by the block that resolves it.
func (o *observer) checkListEpoch(l *list, number uint64) {
	if o.chain.GetEpoch(number).Index > 1 && o.chain.GetEpoch(number) != o.chain.GetEpoch(l.proposal.Slot+1) {
		o.reportViolation(PromiseEpochs, "list %s of slot %d binds number %d, which is in a later epoch", l.hash, l.proposal.Slot, number)
	}
}

// followEpochs takes each new final block, and adds the epoch that it announces to the observer's chain.
func (o *observer) followEpochs(b *block) {
	header := b.getHeader()
	for _, hash := range o.certificates[header.ParentCertificateHash].ListSet {
		o.checkListEpoch(o.lists[hash], header.Number)
	}
	if o.isFirstNumber(header.Number) {
		o.count(counterBoundary)
		previous, epoch := o.directory.GetEpoch(header.Number-1), o.directory.GetEpoch(header.Number)
		o.countIf(!o.isHealed && epoch.PoolNumber != previous.PoolNumber, counterPoolChangeUnderFaults)
		o.countIf(previous.SumStake(epoch.IsHost) < int(previous.CheckerCount), counterHostLeft)
		o.countIf(!o.isHealed && len(epoch.Producers) < o.ProducerCount, counterProducerLeft)
		o.countIf(!o.isHealed, counterBoundaryUnderFaults)
		o.countIf(len(o.epochState.Payouts) > 0, counterPayout)
		o.countIf(o.epochState.Table.DepositCount > 0, counterCollectedDeposit)
		o.countIf(o.voids[header.Height-1] != nil, counterVoidAtBoundary)
		o.countIf(slices.ContainsFunc(o.certifiedLists, func(l *list) bool {
			return l.proposal.Slot+1 < header.Number && l.proposal.Slot+protocol.ListDeadlineOffset >= header.Number
		}), counterListBeforeBoundary)
	}
	if epoch := o.chain.GetEpoch(header.Number); header.IsVersion3 && header.NextEpochHash == (protocol.Hash{}) && header.Number >= epoch.GetClosingLimit() {
		o.reportViolation(PromiseEpochs, "number %d is final without an announcement, but the closing limit is %d", header.Number, epoch.GetClosingLimit())
	}
	if header.NextEpochHash == (protocol.Hash{}) || header.NextEpochHash == o.chain.GetLatestEpoch().RegistryHash {
		return
	}
	state := o.nextStates[header.NextEpochHash]
	if state == nil {
		o.reportViolation(PromiseEpochs, "number %d is final and announces an epoch that no valid update gives", header.Number)
		return
	}
	o.writeTrace("announced: epoch %d from number %d", state.Record.Index, state.Record.FirstNumber)
	extended, err := protocol.ApplyEpochState(o.chain, state)
	assertSuccess(err)
	if o.checkBonds(o.epochState, state); o.stakeAttacks.isRunning() {
		o.stakeAttacks.checkEpoch(o.epochState, state, o.updates[header.NextEpochHash])
	}
	clear(o.updates)
	o.advanceChain(extended)
	o.epochState, o.nextStates = state, map[protocol.Hash]*protocol.EpochState{}
}

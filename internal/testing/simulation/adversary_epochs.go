package simulation

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/epochs"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

const (
	// updateGap is the mean time between two of the adversary's updates, each from a random producer.
	updateGap = 500 * time.Millisecond
	// rushedLead is how far ahead the timestamp of a rushed update is.
	rushedLead = time.Hour
)

// proposeUpdate sends an update of the head to the hosts. An attacker sometimes rushes it, or shows it to only some.
func (a *adversary) proposeUpdate() {
	o, epoch := a.observer, a.chain.GetLatestEpoch()
	head, table, timestamp := o.getHead(), &o.epochState.Table, a.scheduler.Now()
	if a.isAttacking() && a.drawChance(0.1) {
		timestamp = timestamp.Add(rushedLead)
	}
	if o.getFinalNumber() < epoch.FirstNumber || timestamp.Before(epochs.GetDueTime(epoch)) {
		return
	}
	update := &protocol.Update{
		FirstNumber: o.getFinalNumber() + 2*epoch.Configuration.GetLead() - a.random.Uint64N(4), TimestampMS: uint64(timestamp.UnixMilli()), Snapshot: *head.certificates[0],
		Deposits: o.listDeposits()[table.DepositCount:],
	}
	if a.applyNotices(update, table); a.stakeAttacks.isRunning() {
		a.stakeAttacks.corruptUpdate(update, table)
	}
	update.Multiproof = trie.BuildMultiproof(head.accounts.ListLeaves(), protocol.ListUpdateKeys(a.chain.ID, update.Deposits))
	receivers := a.listHosts()
	if a.isAttacking() {
		receivers = filterPeers(receivers, a.drawPeerSet(choose(a.random, 0.3, 0.6, 1)))
	}
	if state := o.observeUpdate(update); state != nil {
		a.records = append(a.records, &state.Record)
	}
	a.choosePort().Send(&wire.UpdateProposal{Update: *update}, receivers...)
}

// applyNotices sets the bitmaps of update from the notices that hosts have sent. An attacker sometimes suspects every
// active bond, or claims an exit that no owner has signed.
func (a *adversary) applyNotices(update *protocol.Update, table *protocol.BondTable) {
	for _, bitmap := range []*protocol.Bitmap{&update.Exiting, &update.Alive, &update.Guilty, &update.Suspected} {
		*bitmap = protocol.NewBitmap(len(table.Bonds))
	}
	bitmaps := map[protocol.NoticeKind]protocol.Bitmap{
		protocol.NoticeExit: update.Exiting, protocol.NoticeHeartbeat: update.Alive, protocol.NoticeDoubleVote: update.Guilty, protocol.NoticeInvalidVote: update.Guilty,
	}
	for _, notice := range a.observer.notices {
		bonds, _ := protocol.VerifyNotice(a.chain, table, notice) // An applied notice changes no bond.
		for _, bond := range bonds {
			bitmaps[notice.Kind].Set(bond)
		}
	}
	if !a.isAttacking() || a.JoinerCount == 0 {
		return
	}
	if victim := a.random.IntN(len(table.Bonds)); a.drawChance(0.1) && table.Bonds[victim].CanExit() {
		update.Exiting.Set(uint32(victim))
	}
	if a.drawChance(0.2) {
		for index := range table.Bonds {
			if table.Bonds[index].CanBeSuspected() {
				update.Suspected.Set(uint32(index))
			}
		}
	}
}

// observeNotices keeps each distinct notice.
func (o *observer) observeNotices(notices []protocol.Notice) {
	for index := range notices {
		if key := string(protocol.Encode(&notices[index])); !o.isNoticeKnown[key] {
			o.isNoticeKnown[key], o.notices = true, append(o.notices, &notices[index])
		}
	}
}

// listDeposits returns the executed deposits of the final blocks.
func (o *observer) listDeposits() (deposits []protocol.Transfer) {
	for _, final := range o.finalBlocks[1:] {
		content := o.bodies[final.getHeader().DescriptorRoot]
		for index := range content.transfers {
			if content.transfers[index].Kind() == protocol.KindDeposit && content.Results[index] == protocol.ResultExecuted {
				deposits = append(deposits, content.transfers[index])
			}
		}
	}
	return deposits
}

// findAnnouncement returns the hash of the latest record of the epoch of number that hosts must accept there, or must refuse, or zero.
func (a *adversary) findAnnouncement(number uint64, isAcceptable bool) protocol.Hash {
	epoch := a.chain.GetEpoch(number)
	for index := len(a.records) - 1; index >= 0 && a.records[index].PreviousHash == epoch.RegistryHash && epoch == a.chain.GetLatestEpoch(); index-- {
		if record := a.records[index]; isAcceptable == (epoch.CanAnnounce(record, number) && a.observer.assembleApproval(record) != nil) {
			return record.Hash()
		}
	}
	return protocol.Hash{}
}

// sealWithRefusedAnnouncement seals a child of the head that announces an epoch too late, or without an approval.
// An honest child follows later, so that the run goes on.
func (a *adversary) sealWithRefusedAnnouncement(target *position) bool {
	parent := target.parent.getHeader()
	if target.parent != a.observer.getHead() || parent.NextEpochHash != (protocol.Hash{}) {
		return false
	}
	if target.announcement = a.findAnnouncement(parent.Number+1, false); target.announcement == (protocol.Hash{}) {
		return false
	}
	a.count(counterRefusedAnnouncement)
	a.sealChild(target, nil)
	target.announcement = protocol.Hash{}
	a.scheduler.After(4*offerGap, func() { a.sealChild(target, nil) })
	return true
}

// sendApproval answers a request, if the signatures so far make an approval. The adversary serves no proof.
func (a *adversary) sendApproval(p *port, host wire.Peer, hash protocol.Hash) {
	if state := a.observer.nextStates[hash]; state != nil {
		if approved := a.observer.assembleApproval(&state.Record); approved != nil {
			p.Send(approved, host)
		}
	}
}

const counterStateFromAdversary Counter = "epoch_state_lost_by_every_honest_host"

// sendStatePart serves the announced epoch's state after healing, but only if replaced disks have left no honest host
// with it or its update. Producers that withhold it then halt the chain, as they can in other ways.
func (a *adversary) sendStatePart(p *port, host wire.Peer, request *wire.EpochStateRequest) {
	state, coverage := a.observer.epochState, a.result.Coverage
	if a.isAttacking() || coverage[counterOldDisk]+coverage[counterEmptyDisk] == 0 || state == nil || state.Record.Index != request.Index {
		return
	}
	for _, host := range a.nodes {
		store := a.observer.openSyncedEpochs(host)
		update, _ := store.ReadUpdate(state.Record.Hash())
		if held, _ := store.ReadState(request.Index); update != nil || held != nil {
			return
		}
	}
	a.count(counterStateFromAdversary)
	encoded := protocol.Encode(state)
	rest := encoded[min(int(request.Offset), len(encoded)):]
	p.Send(&wire.EpochStatePart{Index: request.Index, Offset: request.Offset, Size: uint32(len(encoded)), Data: rest[:min(len(rest), wire.EpochStatePartSize)]}, host)
}

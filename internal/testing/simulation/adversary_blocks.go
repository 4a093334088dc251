package simulation

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/internal/producer/proposal"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// maxSealsPerPosition bounds the cost of a seed.
const maxSealsPerPosition = 4

// position is a parent with the height at which a child may follow it.
type position struct {
	parent   *block
	accounts testchain.Accounts
	// void is the void certificate of the previous height, or nil if that height is the parent's.
	void      *protocol.VoidCertificate
	sealCount int
	// announcement, if not zero, is the next_epoch_hash of the next seal.
	announcement protocol.Hash
}

func (p *position) getHeight() uint64 {
	if p.void != nil {
		return p.void.Height + 1
	}
	return p.parent.getHeader().Height + 1
}

func (a *adversary) getLatestPosition() *position { return a.positions[len(a.positions)-1] }

// addPosition follows a new certificate or void certificate, which a dishonest quorum may hide or exploit at once.
func (a *adversary) addPosition(parent *block, void *protocol.VoidCertificate) {
	next := &position{parent: parent, accounts: parent.accounts, void: void}
	for _, o := range a.offers {
		if o.block == parent && void == nil {
			next = o.child
		} else if o.getHeader().ParentHash == parent.hash && void == nil {
			a.scheduleEarlyChild(o)
		}
	}
	a.positions = append(a.positions, next)
	receivers := slices.DeleteFunc(a.listHosts(), a.isRewound)
	delay := a.chain.GetGenesisEpoch().BlockInterval()
	if a.isDrawingAttacks() {
		receivers = filterPeers(receivers, a.drawPeerSet(choose(a.random, 0, 0.5, 1, 1, 1)))
		if a.rushes {
			delay = a.scheduler.DrawDuration(0, choose(a.random, 0, delay))
		}
	}
	a.scheduler.After(0, func() {
		if void != nil {
			a.choosePort().Send(&wire.Void{Certificate: *void}, receivers...)
		} else if parent.getHeader().Number > 0 {
			a.choosePort().Send(&wire.Final{Certificate: *parent.certificates[0]}, receivers...)
		}
	})
	a.scheduler.After(delay, func() { a.sealAt(next) })
}

// scheduleEarlyChild sometimes seals a child of o before o is final. It needs the certificate of the parent of o.
func (a *adversary) scheduleEarlyChild(o *offer) {
	if a.chain.GetDepth() > 1 && a.isDrawingAttacks() && len(a.observer.getNamedBlock(o.block).certificates) > 0 && a.drawChance(0.5) {
		a.scheduler.After(a.scheduler.DrawDuration(0, a.MaxNetworkDelay), func() { a.sealAt(o.child) })
	}
}

// sealAt seals the first headers of a position, unless it has some.
func (a *adversary) sealAt(target *position) {
	if target.sealCount > 0 && a.chain.GetDepth() > 1 {
		return
	}
	if !a.isAttacking() {
		a.sealChild(target, nil)
		return
	}
	if a.script != nil {
		a.sealScripted(target)
		return
	}
	if a.attackRate > 0 && len(a.records) > 0 && a.drawChance(0.4) && a.sealWithRefusedAnnouncement(target) {
		return
	}
	if a.attackRate > 0 && a.drawChance(0.7) && a.sealWithForgedParent(target) {
		return
	}
	if a.chain.GetDepth() > 1 && a.drawChance(a.fraudRate/4) {
		a.sealWithWrongNamedBlock(target)
		return
	}
	if a.HidesSeals && !a.isHealed && a.drawChance(a.attackRate/2) {
		a.attackRestart(target)
		return
	}
	first := a.sealChild(target, a.drawForgery(a.fraudRate))
	if first != nil && a.drawChance(0.15) {
		first.withholdsData = a.drawChance(0.5)
		a.restrictAudience(first, a.drawPeerSet(0.6))
	}
	if first == nil || !a.drawChance(a.attackRate) {
		return
	}
	switch a.random.IntN(5) {
	case 0:
		a.count(counterSkippedHeight)
		a.seal(target, a.chooseNamedCertificate(target), 1, a.drawForgery(0.3))
	case 1:
		// A sibling of an earlier block, at this height, which a void certificate of another parent must not justify.
		earlier := a.positions[max(0, len(a.positions)-2-a.random.IntN(2))]
		a.seal(&position{parent: earlier.parent, accounts: earlier.accounts, void: target.void}, a.chooseNamedCertificate(earlier), 0, nil)
	case 2:
		a.scheduler.After(a.scheduler.DrawDuration(0, time.Second), func() { a.sealSibling(target) })
	default:
		a.restrictAudience(first, a.drawPeerSet(choose(a.random, 0.25, 0.5, 0.75)))
		if second := a.sealSibling(target); second != nil {
			audience := slices.Clone(first.audience)
			for peer := range audience {
				audience[peer] = !audience[peer]
			}
			a.restrictAudience(second, audience)
		}
	}
}

// attackRestart shows a header to one host, cuts its power as its vote leaves, and shows it a second header. No other
// host knows either one until the host has had time to trust its record, so only that record prevents a second vote.
func (a *adversary) attackRestart(target *position) {
	victim := choose(a.random, a.nodes...)
	offerToVictim := func() {
		if o := a.sealChild(target, nil); o != nil {
			o.audience[victim.peer], o.revealTime = true, a.scheduler.Elapsed()+time.Second+2*a.chain.GetGenesisEpoch().BlockInterval()
		}
	}
	offerToVictim()
	p := victim.process
	if p == nil {
		return
	}
	p.loop.stallRate = 0.25
	a.faults.crashTrigger = func(sender *node, message any) {
		if _, isVote := message.(*wire.Vote); !isVote || sender != victim {
			return
		}
		a.faults.crashTrigger = nil
		a.scheduler.After(0, func() {
			a.count(counterRestartAttack)
			victim.crash(true)
			victim.start()
			offerToVictim()
		})
	}
}

func (a *adversary) restrictAudience(o *offer, audience []bool) {
	o.audience, o.revealTime = audience, a.scheduler.Elapsed()+a.scheduler.DrawDuration(0, choose(a.random, 300*time.Millisecond, 3*time.Second))
}

func (a *adversary) sealSibling(target *position) *offer {
	return a.sealChild(target, a.drawForgery(0.4))
}

func (a *adversary) sealChild(target *position, forgery *byzantine.Forgery) *offer {
	return a.seal(target, a.chooseNamedCertificate(target), 0, forgery)
}

// chooseNamedCertificate returns the valid certificate with the fewest lists.
func (a *adversary) chooseNamedCertificate(target *position) *protocol.Certificate {
	return slices.MinFunc(a.observer.getNamedBlock(target.parent).certificates, func(x, y *protocol.Certificate) int { return len(x.ListSet) - len(y.ListSet) })
}

// sealWithForgedParent seals a child that names a certificate forged to have an empty list set, if that drops a list.
// An honest child follows later, so that the run goes on if no host signs the first.
func (a *adversary) sealWithForgedParent(target *position) bool {
	forged := *a.chooseNamedCertificate(target)
	if len(forged.ListSet) == 0 {
		return false
	}
	forged.ListSet = nil
	a.count(counterForgedParent)
	a.seal(target, &forged, 0, nil)
	a.scheduler.After(4*offerGap, func() { a.sealChild(target, nil) })
	return true
}

// sealWithWrongNamedBlock seals a child that names the certificate of any of the last three final blocks.
func (a *adversary) sealWithWrongNamedBlock(target *position) {
	named := choose(a.random, a.observer.finalBlocks[max(0, len(a.observer.finalBlocks)-3):]...)
	a.countIf(named != a.observer.getNamedBlock(target.parent), counterWrongNamedBlock)
	a.seal(target, named.certificates[0], 0, nil)
}

// seal builds, seals and offers a block skipCount heights above target, which is valid if forgery is nil.
// It returns nil if target has enough seals.
func (a *adversary) seal(target *position, named *protocol.Certificate, skipCount uint64, forgery *byzantine.Forgery) *offer {
	if target.sealCount++; target.sealCount > maxSealsPerPosition {
		return nil
	}
	parent := target.parent.getHeader()
	o, height, number := a.observer, target.getHeight()+skipCount, parent.Number+1
	listed := o.getListedTransfers(parent, named)
	if len(listed) > 0 && a.isAttacking() && a.censors && a.drawChance(0.3) {
		forgery = &byzantine.Forgeries[len(byzantine.Forgeries)-1]
	}
	forgery = cmp.Or(forgery, &byzantine.Forgery{})
	a.countIf(forgery.Name != "" && (forgery.Kind != protocol.FraudListed || len(listed) > 0), getForgeryCounter(forgery.Name))
	accounts, err := state.Build(number-1, target.accounts.ListLeaves())
	assertSuccess(err)
	input := proposal.BlockInput{Chain: a.chain, State: accounts.NewView(nil), Height: height, Parent: parent}
	for _, entry := range slices.Concat(forgery.EditSelection(a.chain, a.newEntries(listed), a.newEntries(a.selectPending(target, listed)))) {
		input.Transfers, input.IDs = append(input.Transfers, entry.Transfer), append(input.IDs, entry.ID)
	}
	input.Epoch, input.Number, input.EndIndexes = a.chain.GetEpoch(number), number, state.CutBuckets(len(input.Transfers), int(a.chain.GetEpoch(number).BucketCount))
	execution, err := forgery.ExecuteBlock(input)
	assertSuccess(err)
	timestampMS := max(uint64(a.scheduler.Now().UnixMilli()), parent.TimestampMS) + uint64(target.sealCount)
	header := a.chain.NewHeader(parent, named, height, timestampMS, execution.Descriptors)
	header.NextEpochHash = cmp.Or(header.NextEpochHash, target.announcement, a.findAnnouncement(number, true))
	o.addBody(input.Transfers, execution)
	o.certificates[named.Hash()] = named
	sealed := &offer{
		block: o.addHeader(&header), named: named, void: target.void, buckets: protocol.NewBucketData(execution.Descriptors, execution.Payloads),
		audience: make([]bool, a.getPeerCount()),
	}
	sealed.child = &position{parent: sealed.block, accounts: maps.Clone(target.accounts)}
	for index := range input.Transfers {
		a.applyTransfer(sealed.child.accounts, &input.Transfers[index], number)
	}
	a.scheduleEarlyChild(sealed)
	if a.censors {
		sealed.complyTime = a.scheduler.Elapsed() + a.scheduler.DrawDuration(0, time.Second)
	}
	a.writeTrace("adversary seals %.6s: height %d, number %d, fault %v", sealed.hash, height, number, o.findFault(sealed.block))
	o.signing.markSealed(sealed.block)
	a.offers = append(a.offers, sealed)
	a.scheduler.After(0, func() { a.sendOffer(sealed) })
	return sealed
}

func (a *adversary) newEntries(transfers []protocol.Transfer) (entries []*mempool.Entry) {
	for _, transfer := range transfers {
		entries = append(entries, mempool.NewEntry(a.chain.ID, transfer))
	}
	return entries
}

// selectPending returns some of the wallets' transfers that can follow listed. A censor includes none.
func (a *adversary) selectPending(target *position, listed []protocol.Transfer) (pending []protocol.Transfer) {
	accounts, number := maps.Clone(target.accounts), target.parent.getHeader().Number+1
	for index := range listed {
		a.applyTransfer(accounts, &listed[index], number)
	}
	for _, transfer := range a.workload.transfers {
		if a.censors || a.isHealed || len(pending) >= 3 || !a.drawChance(0.5) {
			continue
		}
		if result, _ := a.applyTransfer(accounts, &transfer, number); result != protocol.ResultSkipped {
			pending = append(pending, transfer)
		}
	}
	return pending
}

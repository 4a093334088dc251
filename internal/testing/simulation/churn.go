package simulation

import (
	"math"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/protocol"
)

// A run with churn has leaverCount further founders, which exit, and joinerCount leaves, which deposit. All are honest and
// have one checker, so every pool keeps the stake assumptions of the scenario. The leavers come first, so each exit changes
// every index. A checker's key index is its pool index in the genesis, and the joiners' follow. So do their positions.
const (
	leaverCount = 2
	joinerCount = 2
	// churnRetryGap is the mean time between an owner's attempts.
	churnRetryGap = 700 * time.Millisecond
)

// churnCounters need Options.HasChurn.
var churnCounters []Counter

func newChurnCounter(name Counter) Counter {
	churnCounters = append(churnCounters, name)
	return name
}

var (
	counterPoolChangeUnderFaults = newChurnCounter("first_block_of_a_changed_pool_before_healing")
	counterHostLeft              = newChurnCounter("host_left_the_pool")
	counterJoinerVote            = newChurnCounter("vote_of_a_joined_host")
	counterJoinerVoteAfterCrash  = newChurnCounter("vote_of_a_joined_host_after_a_restart")
)

// counterVoteAfterSkippedPool needs about 40 seeds.
const counterVoteAfterSkippedPool Counter = "vote_in_a_changed_pool_after_an_empty_disk"

// addChurnHosts extends a drawn scenario. If that has no leaves, every founder gets an address.
func (s *scenario) addChurnHosts() {
	if len(s.MeshHosts) == 0 {
		s.MeshHosts, s.PinsFirstMeshHost = []int{slices.Index(s.IsHostDishonest, false)}, true
		for host := range s.CheckerCounts {
			if host != s.MeshHosts[0] {
				s.MeshHosts = append(s.MeshHosts, host)
			}
		}
	}
	for index := range s.MeshHosts {
		s.MeshHosts[index] += leaverCount
	}
	s.MeshHosts, s.JoinerCount = append(s.MeshHosts, 0), joinerCount
	s.CheckerCounts = append(slices.Repeat([]uint32{1}, leaverCount), s.CheckerCounts...)
	s.Parameters.CheckerCount += leaverCount
	s.IsHostDishonest = slices.Concat(make([]bool, leaverCount), s.IsHostDishonest, make([]bool, joinerCount))
	// A further host that is unavailable can raise the quorum by 1.
	mayLoseRecord := []bool{!s.isProgressRequired() || s.Parameters.MaxDraws >= minLiveDraws && !s.WithholdsAfterHealing && !slices.Contains(s.MayHostLoseRecord, true)}
	s.MayHostLoseRecord = slices.Concat(slices.Repeat(mayLoseRecord, leaverCount), s.MayHostLoseRecord, slices.Repeat(mayLoseRecord, joinerCount))
}

// listMembers returns every node by position.
func (s *simulation) listMembers() []membership.Member {
	members := membership.ListGenesisMembers(s.chain)
	for range s.JoinerCount {
		members = append(members, membership.NewJoinedHost(getNodeKeys()[len(members)].PublicKey()))
	}
	return members
}

// getJoinerIndex returns a negative value for a founder.
func (s *simulation) getJoinerIndex(peer wire.Peer) int {
	return int(peer) - s.ProducerCount - len(s.CheckerCounts)
}

// listOwnKeyIndexes returns the key indexes of a host's checkers.
func (s *simulation) listOwnKeyIndexes(host wire.Peer) []uint32 {
	if joiner := s.getJoinerIndex(host); joiner >= 0 {
		return []uint32{s.Parameters.CheckerCount + uint32(joiner)}
	}
	return s.directory.GetGenesisEpoch().ListCheckers(host)
}

// listKeyIndexes returns the key index of each checker of epoch.
func listKeyIndexes(epoch *protocol.Epoch) []uint32 {
	indexes := make([]uint32, epoch.CheckerCount)
	for checker := range epoch.CheckerCount {
		if indexes[checker] = checker; !epoch.HasGenesisPool() {
			indexes[checker] = uint32(slices.Index(getPointKeys(), epoch.GetCheckerKey(checker)))
		}
	}
	return indexes
}

// selectPool returns the members of keys, a set of key indexes, as a set of the pool indexes of epoch.
func selectPool(epoch *protocol.Epoch, keys protocol.Bitmap) protocol.Bitmap {
	checkers := protocol.NewBitmap(int(epoch.CheckerCount))
	for checker, index := range epoch.Scheme.(*linearScheme).keyIndexes {
		if keys.Has(index) {
			checkers.Set(uint32(checker))
		}
	}
	return checkers
}

// findBond returns a bond of the latest table with the node key of host, or nil.
func (s *simulation) findBond(host wire.Peer) *protocol.Bond {
	bonds, nodeKey := s.observer.epochState.Table.Bonds, getNodeKeys()[host].PublicKey()
	if index := slices.IndexFunc(bonds, func(bond protocol.Bond) bool { return bond.NodeKey == nodeKey }); index >= 0 {
		return &bonds[index]
	}
	return nil
}

// staysInPool reports whether host is in the current pool, and has a bond that nothing is about to remove.
func (s *simulation) staysInPool(host wire.Peer) bool {
	if !s.hasShortEpochs() {
		return true
	}
	bond, isLeaver := s.findBond(host), s.JoinerCount > 0 && positions.GetHostIndex(s.chain, host) < leaverCount
	return !isLeaver && bond != nil && bond.Status == protocol.BondActive && s.directory.GetEpoch(s.observer.getFinalNumber()).IsHost(host)
}

// startChurn has each owner repeat its exit or deposit until the bond table shows it. A second deposit is refunded.
func (w *workload) startChurn() {
	for leaver := range leaverCount {
		if leaver == lateLeaver && w.stakeAttacks != nil {
			continue
		}
		host := positions.GetHostPeer(w.chain, leaver)
		w.repeat(churnRetryGap, func() {
			if bond, target := w.findBond(host), w.chooseNode(!w.hasAdversary() && w.drawChance(0.5)); bond != nil && bond.CanExit() && target != nil {
				exit := []protocol.Notice{*protocol.NewExitNotice(w.chain.ID, bond.ID, getNodeKeys()[host])}
				w.observer.observeNotices(exit)
				_ = target.process.SubmitNotices(exit) // The node may lag.
			}
		})
	}
	for joiner := range joinerCount {
		host, owner := positions.GetHostPeer(w.chain, len(w.CheckerCounts)+joiner), unfundedAccount+1+joiner
		deposit := protocol.NewDeposit(w.chain.ID, getTestKeys()[owner].PublicKey(), getNodeKeys()[host], getPointSecret(int(w.listOwnKeyIndexes(host)[0])))
		w.repeat(churnRetryGap, func() {
			isExecuted := slices.ContainsFunc(w.observer.listDeposits(), func(transfer protocol.Transfer) bool {
				executed, _ := transfer.GetDeposit()
				return executed == deposit
			})
			if isExecuted || w.isHealed {
				return
			}
			transfer := protocol.Transfer{
				Recipient: protocol.GetTreasuryAddress(), Amount: bondAmount, Fee: w.chain.GetGenesisEpoch().MinFee + 2, Expiry: math.MaxUint64,
				Nonce: w.observer.getHead().accounts[getAddress(owner).TrieKey()].Nonce,
			}
			transfer.SetDeposit(deposit)
			w.submit(w.chooseNode(!w.hasAdversary()), w.signTransfer(owner, transfer))
		})
	}
}

// checkJoinersAdmitted: after healing, no bond of a running host stays waiting.
func (s *simulation) checkJoinersAdmitted() {
	s.requireProgress("a waiting bond does not join the pool", func() bool {
		return !slices.ContainsFunc(s.observer.epochState.Table.Bonds, func(bond protocol.Bond) bool { return bond.Status == protocol.BondWaiting }) &&
			s.chain.GetEpoch(s.observer.getFinalNumber()).Index+1 >= s.chain.GetLatestEpoch().Index
	})
}

// listHosts returns the position of every host, whether or not it is in the pool.
func (s *simulation) listHosts() (hosts []wire.Peer) {
	for peer := s.ProducerCount; peer < s.getPeerCount(); peer++ {
		hosts = append(hosts, wire.Peer(peer))
	}
	return hosts
}

// checkBonds takes each announced table: no bond of an honest host is forfeited, and none leaves the pool or stops waiting
// without its owner's exit, unless it has missed its heartbeats.
func (o *observer) checkBonds(previous, next *protocol.EpochState) {
	for _, n := range o.nodes {
		nodeKey, isLeaver := getNodeKeys()[n.peer].PublicKey(), o.JoinerCount > 0 && positions.GetHostIndex(o.chain, n.peer) < leaverCount
		for _, bond := range previous.Table.Bonds {
			index := slices.IndexFunc(next.Table.Bonds, func(other protocol.Bond) bool { return other.ID == bond.ID })
			if bond.NodeKey != nodeKey || index < 0 {
				continue
			}
			// A signing record that was rolled back can sign twice.
			switch changed := &next.Table.Bonds[index]; {
			case changed.IsForfeited && !n.hasOldDisk:
				o.reportViolation(PromiseStake, "%s is honest, but its bond %d is forfeited in epoch %d", n.name, bond.ID, next.Record.Index)
			case bond.CanExit() && !changed.CanExit() && !isLeaver && !changed.IsForfeited && (!bond.IsSuspected() || next.Record.Index < bond.SuspectedEpoch+3):
				o.reportViolation(PromiseStake, "bond %d of %s leaves in epoch %d without an exit or three epochs of suspicion", bond.ID, n.name, next.Record.Index)
			case bond.CanExit() && !changed.CanExit() && !isLeaver && !changed.IsForfeited && o.isHealed && o.isProgressRequired() && bond.SuspectedEpoch >= o.healedEpoch:
				o.reportViolation(PromiseStake, "bond %d of %s leaves in epoch %d, although its host has run since epoch %d", bond.ID, n.name, next.Record.Index, o.healedEpoch)
			}
		}
	}
}

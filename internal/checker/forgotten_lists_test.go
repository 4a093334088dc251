package checker_test

import (
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// restoreQuorum has every host confirm a list of slot 1 and crash, after blockCount further blocks. A pool quorum restarts
// from disks without the list, and trusts them.
func (n *scriptedNetwork) restoreQuorum(blockCount int) (proposal protocol.ListProposal, restored, intact []*hostMachine) {
	restored, intact = n.hosts[:7], n.hosts[7:]
	var oldDisks []machine
	for _, host := range restored {
		oldDisks = append(oldDisks, machine{fileSystem: host.fileSystem.Clone(), database: host.database.Clone()})
	}
	proposal = n.confirmList(1)
	n.advanceAtHonestPace(blockCount)
	n.crashHosts(n.hosts...)
	for index, host := range restored {
		host.fileSystem, host.database = oldDisks[index].fileSystem, oldDisks[index].database
	}
	n.startHosts(restored...)
	n.scheduler.RunFor(3 * time.Second)
	n.finalize(n.head)
	n.scheduler.RunFor(2 * n.Chain.GetGenesisEpoch().BlockInterval()) // the vote hold
	return proposal, restored, intact
}

// countBlocksBeforeLastVote returns the count of blocks between number 1 and the last vote that meets the deadline of anchor 1.
func (n *scriptedNetwork) countBlocksBeforeLastVote() int {
	return int(n.Chain.GetGenesisEpoch().GetListVoteNumber(1)) - 2
}

func (n *scriptedNetwork) checkListIsEnforced(proposal protocol.ListProposal, hosts ...*hostMachine) {
	n.t.Helper()
	block := n.buildValidBlock()
	n.announce(block)
	n.checkVoteCount(block, 0, hosts...)
	n.SetLists(block, proposal)
	n.announce(block)
	n.checkVoteCount(block, 1, hosts...)
}

func TestQuorumOfOldDisksEnforcesTheListOfALateAnswer(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		n := newScriptedNetwork(t, nil)
		proposal, restored, intact := n.restoreQuorum(0)
		// These blocks decide the height at which the hosts resumed.
		n.advanceAtHonestPace(n.countBlocksBeforeLastVote())
		n.startHosts(intact[0])
		n.scheduler.RunFor(time.Second)
		n.checkListIsEnforced(proposal, restored...)
	})
}

func TestQuorumOfOldDisksEnforcesAListThatAProducerPresents(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		n := newScriptedNetwork(t, nil)
		proposal, restored, _ := n.restoreQuorum(n.countBlocksBeforeLastVote())
		n.send(3, &wire.CertifiedList{List: *n.CertifyList(proposal)})
		n.scheduler.RunFor(20 * time.Millisecond) // less than the due delay
		n.checkListIsEnforced(proposal, restored...)
	})
}

func TestProducerLearnsOfAListThatIsEnforcedAfterItsSetWasAccepted(t *testing.T) {
	runAtEachDepth(t, func(t *testing.T) {
		n := newScriptedNetwork(t, nil)
		proposal, restored, intact := n.restoreQuorum(n.countBlocksBeforeLastVote())
		// Without its buckets, a host accepts the list set and cannot vote yet.
		host, block := restored[0], n.buildValidBlock()
		n.send(0, &wire.SealedBlock{Sealed: *block.Sealed, Named: block.Context.Named}, host)
		n.scheduler.RunFor(settleTime)
		n.startHosts(intact[0])
		n.scheduler.RunFor(time.Second)
		if !slices.ContainsFunc(listSent[wire.MissingLists](n.network, host, 0), func(answer *wire.MissingLists) bool {
			return slices.Equal(answer.Hashes, protocol.ListSet{proposal.Hash()})
		}) {
			t.Fatal("the host did not name the missing list")
		}
		n.checkListIsEnforced(proposal, host)
	})
}

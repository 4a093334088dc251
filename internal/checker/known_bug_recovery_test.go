package checker_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
)

// The restored hosts cannot tell this run from one in which no list was confirmed (journal/bugs/old-disks-lose-a-list.md).
func TestKnownBugQuorumOfOldDisksVotesWhileEveryNodeWithTheListIsDown(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	_, restored, _ := n.restoreQuorum(n.countBlocksBeforeLastVote())
	block := n.buildValidBlock()
	n.announce(block)
	var violation error
	if !slices.ContainsFunc(restored, func(host *hostMachine) bool { return len(n.listVotes(host, block)) == 0 }) {
		violation = errors.New("a pool quorum voted for a list set without the list that it had confirmed")
	}
	knownbug.ExpectFailure(t, violation)
}

// The silent hosts could be those that know of this host's stop statement (journal/bugs/withheld-recovery-answers.md).
func TestKnownBugWithheldRecoveryAnswersKeepAWipedHostFromVoting(t *testing.T) {
	n, wiped := wipeHostWithoutAnswers(t)
	n.waitForBlocks(12, 20*time.Second)
	var violation error
	if n.getMetric(wiped, "recovering") != 0 {
		violation = fmt.Errorf("after 12 final blocks the wiped host is %s", wiped.GetStatus().Detail)
	}
	knownbug.ExpectFailure(t, violation)
}

// A host cannot tell which proposals of the open slots an old record lacks (journal/bugs/restarts-close-open-slots.md).
func TestKnownBugRestartsDuringAHaltStopLists(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	for _, host := range n.hosts[:4] {
		n.crashHosts(host)
		n.startHosts(host)
		n.waitUntilRecovered(5*time.Second, host)
	}
	host := n.hosts[9]
	id, err := host.SubmitForInclusion(new(n.NewTransfer(10, 11, 1, 0)), nil, "wallet")
	n.check(err)
	var violation error
	if !n.scheduler.RunUntil(10*time.Second, func() bool { return host.GetInclusionList(id) != nil }) {
		violation = errors.New("no list formed during the halt, although every host has recovered")
	}
	knownbug.ExpectFailure(t, violation)
}

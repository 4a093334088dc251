package checker_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestKnownBugUnverifiedAggregateCountsASilentLeafAsVoting(t *testing.T) {
	n := startAttachedNetwork(t, nil)
	faulty, unrequestedSet, epoch := n.getBusiestHost(), protocol.Hash{1}, n.Chain.GetGenesisEpoch()
	silentChecker := uint32(0)
	n.edit = func(entry envelope) bool {
		if _, isVote := byzantine.DecodePayload(entry.message).(*wire.Vote); isVote && silentChecker > 0 && entry.sender == n.hosts[silentChecker].peer {
			return false
		}
		if aggregate, isAggregate := entry.message.(*wire.AggregateVote); isAggregate && entry.sender == faulty.peer && aggregate.Vote.ListSetHash != unrequestedSet {
			if silentChecker == 0 {
				silentChecker = slices.Max(aggregate.Vote.Checkers)
			}
			claim := *aggregate
			claim.Vote.ListSetHash, claim.Vote.Checkers = unrequestedSet, []uint32{silentChecker}
			faulty.network.Send(&claim, entry.receiver)
		}
		return true
	}
	n.scheduler.RunFor(45 * time.Second)
	host := n.producers[0].GetParticipation().Hosts[epoch.FindHost(silentChecker)]
	if silentChecker < meshHostCount || *host.SignedRatio > 0 {
		t.Fatalf("checker %d has signed_ratio %g, expected a leaf that signs no certificate", silentChecker, *host.SignedRatio)
	}
	var violation error
	if ratio := *host.Claim.VotedRatio; ratio > 0.5 {
		violation = fmt.Errorf("a leaf that sends no vote has voted_ratio %g", ratio)
	}
	knownbug.ExpectFailure(t, violation)
}

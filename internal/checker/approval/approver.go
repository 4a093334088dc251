// Package approval is a host's part in ending an epoch: it signs the updates that it has checked and synced, and answers
// the suspicions of its bonds.
package approval

import (
	"bytes"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/epochs"
	"github.com/sitarapay/bucketchain/internal/consensus/notices"
	"github.com/sitarapay/bucketchain/internal/consensus/pool"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// connectedPeriodCount is the count of grace periods in which a host learns the notices that other hosts hold.
const connectedPeriodCount = 2

// Options are an Approver's dependencies.
type Options struct {
	*environment.Environment
	Epochs  *epochs.Follower
	Notices *notices.Exchange
	// NodeKey signs the heartbeats of the bonds for which HasCheckerKey holds.
	NodeKey       protocol.PrivateKey
	HasCheckerKey func(protocol.BLSKey) bool
	// SignApproval signs an epoch hash for all of the host's checkers, unless the host has stopped signing.
	SignApproval func(epochHash protocol.Hash, done func(protocol.Signature))
}

// Approver answers producers' updates. Its methods run on the loop.
type Approver struct {
	Options
	// isolatedTime is the last value of Loop.Elapsed at which the host had no connection to another host, or started.
	isolatedTime time.Duration
	// startTime and nextWarningTime are values of Loop.Elapsed.
	startTime, nextWarningTime time.Duration
	// heartbeatEpochIndex is the last epoch whose suspicions the host has answered.
	heartbeatEpochIndex uint64
	// answers holds the signature of each producer's latest approved update.
	answers       map[wire.Peer]*pool.SignedAnswer
	approvalCount prometheus.Counter
}

// New returns the approver of a host that has just started.
func New(options Options) *Approver {
	return &Approver{
		Options: options, startTime: options.Loop.Elapsed(), isolatedTime: options.Loop.Elapsed(), answers: map[wire.Peer]*pool.SignedAnswer{},
		approvalCount: options.NewCounter("approved_updates", "Updates of the bond table that this host has signed."),
	}
}

// Tick sends the heartbeats that are due, and follows whether the host can hear other hosts. Producers alone might relay no notice.
// A mesh host outside the pool may have stopped, so no connection to it is required.
func (a *Approver) Tick() {
	a.sendHeartbeats()
	epoch := a.GetCurrentEpoch()
	isOnlyMeshHost := !slices.ContainsFunc(a.NeighborHosts, func(peer wire.Peer) bool { return peer != a.Self && !a.Overlay.IsLeaf(peer) && epoch.IsHost(peer) })
	if !isOnlyMeshHost && !slices.ContainsFunc(a.NeighborHosts, a.Network.IsConnected) {
		a.isolatedTime = a.Loop.Elapsed()
	}
}

// HandleProposal checks the update of sender, and approves it if every condition holds. Approvals never conflict, so a
// recovering host signs too. A valid update that it does not approve still spares it a download of the bond table.
func (a *Approver) HandleProposal(sender wire.Peer, update *protocol.Update, route wire.SumRoute) {
	configuration := a.Chain.GetLatestEpoch().Configuration
	if configuration == nil {
		return
	}
	// The clock is read on arrival, so that the duration of the check does not count.
	gracePeriod, arrivalTime := configuration.GetGracePeriod(), a.Loop.Elapsed()
	isTimely := a.Loop.Now().Sub(time.UnixMilli(int64(update.TimestampMS))).Abs() <= gracePeriod
	// A final timestamp has a quorum of producers' reference times, so it does not follow a brief step of every clock.
	// At the closing limit, no later block can exist without an update.
	if snapshot := &update.Snapshot.Header; snapshot.Number+1 < a.Chain.GetLatestEpoch().GetClosingLimit() {
		maxLead := gracePeriod + configuration.Parameters.MaxClockDrift() + configuration.Parameters.BlockInterval()
		isTimely = isTimely && update.TimestampMS <= snapshot.TimestampMS+uint64(maxLead.Milliseconds())
	}
	// Only an update removes dead mesh hosts, so one that is an epoch duration overdue needs no connection to a host.
	isOverdue, connectTime := update.TimestampMS >= a.Chain.GetLatestEpoch().Record.TimestampMS+2*configuration.EpochDurationMS, a.isolatedTime
	if isOverdue {
		connectTime = a.startTime
	}
	isInformed := arrivalTime >= connectTime+connectedPeriodCount*gracePeriod
	a.Epochs.CheckUpdate(sender, update, func(hash protocol.Hash) {
		message := protocol.BuildApprovalMessage(a.Chain.ID, hash)
		if answer := a.answers[sender]; answer != nil && bytes.Equal(answer.Message, message) {
			a.SendSignature(answer, sender, route)
		} else if err := a.Notices.CheckUpdate(sender, update, arrivalTime); err != nil {
			a.Logger.Debug("not approving an update yet", "producer", a.Directory.GetMember(sender).Name, "reason", err)
		} else if isTimely && isInformed {
			a.SignApproval(hash, func(signature protocol.Signature) {
				a.answers[sender] = pool.NewSignedAnswer(a.Directory.GetLatestEpoch(), &wire.UpdateSignature{EpochHash: hash, Signature: signature}, message, signature)
				a.SendSignature(a.answers[sender], sender, route)
				a.approvalCount.Inc()
			})
		} else if arrivalTime >= a.nextWarningTime {
			a.nextWarningTime = arrivalTime + gracePeriod
			reason := "this host has been running or connected to other hosts for under two grace periods"
			if !isTimely {
				reason = "its timestamp is over a grace period from this host's clock, or far ahead of the latest block's"
			}
			a.Logger.Warn("not approving an update", "producer", a.Directory.GetMember(sender).Name, "reason", reason, "grace_period", gracePeriod)
		}
	})
}

// Package instance identifies one attempt at a block, for the components that work on it.
package instance

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/internal/producer/ordering"
	"github.com/sitarapay/bucketchain/protocol"
)

// Instance is a height on one parent. Its exported fields are immutable.
type Instance struct {
	*environment.Environment
	// Loop is closed when the instance ends.
	Loop   *eventloop.Scope
	ID     protocol.InstanceID
	Height uint64
	// Epoch is that of Parent's child. Producers holds its producers but Self.
	Epoch     *membership.Epoch
	Producers []wire.Peer
	// Parent is sealed, and may not be final.
	Parent     *protocol.Header
	ParentHash protocol.Hash
	// ParentChanges is the parent's execution, or nil if the parent was committed when the instance started.
	ParentChanges *state.ChangeSet
	// Void is the void certificate of the previous height, or nil if that height is Parent's.
	Void *protocol.VoidCertificate
	// Schedule is set once, when the instance's session starts.
	Schedule ordering.Schedule

	stageTimes map[string]time.Time
}

// New returns the instance after parent, or after void if that is not nil.
func New(environment *environment.Environment, parent *protocol.Header, changes *state.ChangeSet, void *protocol.VoidCertificate) *Instance {
	i := &Instance{
		Environment: environment, Loop: eventloop.NewScope(environment.Loop), Height: parent.Height + 1,
		Parent: new(*parent), ParentHash: parent.Hash(), ParentChanges: changes, Void: void, stageTimes: map[string]time.Time{},
	}
	if void != nil {
		i.Height = void.Height + 1
	}
	i.Epoch = i.Directory.GetChildEpoch(parent)
	i.Producers = slices.DeleteFunc(slices.Clone(i.Epoch.ProducerPeers), func(peer wire.Peer) bool { return peer == i.Self })
	i.ID = i.Chain.NewInstanceID(i.Height, i.ParentHash)
	return i
}

// IsOpen reports whether the instance has not ended.
func (i *Instance) IsOpen() bool { return !i.Loop.IsClosed() }

// GetOwnIndex returns the index of this producer in Epoch, or -1 before it joins and after it has been replaced.
func (i *Instance) GetOwnIndex() int { return i.Epoch.GetProducerIndex(i.Self) }

// IsAmongProducers reports whether both this node and peer are producers of Epoch. Any other only fetches the final block.
func (i *Instance) IsAmongProducers(peer wire.Peer) bool {
	return i.Epoch.IsProducer(i.Self) && i.Epoch.IsProducer(peer)
}

// GetLeaderIndex returns the index of the producer that leads round.
func (i *Instance) GetLeaderIndex(round int32) int {
	return i.Schedule.GetLeader(round, len(i.Epoch.Producers))
}

// GetNumber returns the number of the instance's block.
func (i *Instance) GetNumber() uint64 { return i.Parent.Number + 1 }

// GetNamedNumber returns the number of the certificate that the instance's header names.
func (i *Instance) GetNamedNumber() uint64 {
	return i.GetNumber() - min(i.GetNumber(), i.Chain.GetDepth())
}

// MarkStage records that a stage of api.BlockTimings ends now, unless it has ended before.
func (i *Instance) MarkStage(stage string) { i.MarkStageAt(stage, i.Loop.Now()) }

// MarkStageAt is MarkStage with an earlier end. It ignores the zero time.
func (i *Instance) MarkStageAt(stage string, end time.Time) {
	if _, isMarked := i.stageTimes[stage]; !isMarked && !end.IsZero() {
		i.stageTimes[stage] = end
	}
}

// GetStageTime returns the end of a stage, or the zero time.
func (i *Instance) GetStageTime(stage string) time.Time { return i.stageTimes[stage] }

// GetTimings returns the stages of the instance, whose final block has header.
func (i *Instance) GetTimings(header *protocol.Header, isLeader bool) api.BlockTimings {
	timings := api.NewBlockTimings(header, i.stageTimes)
	timings.IsLeader = isLeader
	return timings
}

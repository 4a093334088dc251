package aggregator

import (
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/protocol"
)

// Assignment gives some leaves an active host, whose aggregates may cover them. Each leaf has at most one, so the
// aggregates of different hosts never overlap. It is immutable, and a nil Assignment assigns no leaf.
type Assignment struct {
	epoch       *protocol.Epoch
	activeHosts []int
	// leaves and checkerCounts are indexed by host. The counts include the leaves' checkers.
	leaves        [][]uint32
	checkerCounts []int
}

// NewAssignment takes each host's active host, which is the host itself unless it is an assigned leaf. It retains activeHosts.
func NewAssignment(epoch *protocol.Epoch, activeHosts []int) *Assignment {
	a := &Assignment{epoch: epoch, activeHosts: activeHosts, leaves: make([][]uint32, len(activeHosts)), checkerCounts: make([]int, len(activeHosts))}
	for host, activeHost := range activeHosts {
		if a.checkerCounts[activeHost] += int(epoch.Hosts[host].CheckerCount); activeHost != host {
			a.leaves[activeHost] = append(a.leaves[activeHost], uint32(host))
		}
	}
	return a
}

// GetActiveHost returns the active host of an assigned leaf, and any other host itself.
func (a *Assignment) GetActiveHost(host int) int {
	if a == nil {
		return host
	}
	return a.activeHosts[host]
}

// ListActiveHosts returns GetActiveHost of every host, or nil. The caller must not modify the result.
func (a *Assignment) ListActiveHosts() []int {
	if a == nil {
		return nil
	}
	return a.activeHosts
}

// ListLeaves returns the leaves of host in ascending order. The caller must not modify the result.
func (a *Assignment) ListLeaves(host int) []uint32 {
	if a == nil {
		return nil
	}
	return a.leaves[host]
}

// CountCheckers returns the count of the checkers of host and of its leaves.
func (a *Assignment) CountCheckers(epoch *protocol.Epoch, host int) int {
	if len(a.ListLeaves(host)) == 0 {
		return int(epoch.Hosts[host].CheckerCount)
	}
	return a.checkerCounts[host]
}

// ListSigners returns the hosts of the checkers of an aggregate from activeHost. The error wraps protocol.ErrInvalid
// unless they are activeHost or its leaves, and in draw 0 whole hosts: a part of a leaf would keep its own vote from counting.
func (a *Assignment) ListSigners(activeHost int, vote *protocol.Vote) (hosts []int, err error) {
	if activeHost < 0 || len(a.ListLeaves(activeHost)) == 0 {
		return nil, fmt.Errorf("%w: host %d sent an aggregate, but has no assigned leaf", protocol.ErrInvalid, activeHost)
	}
	if err := a.epoch.CheckVoteFields(vote); err != nil {
		return nil, err
	}
	for checkers := vote.Checkers; len(checkers) > 0; {
		host := a.epoch.FindHost(checkers[0])
		first, end := a.epoch.CheckerRange(host)
		count, _ := slices.BinarySearch(checkers, end)
		if a.activeHosts[host] != activeHost || vote.Draw == 0 && count != int(end-first) {
			return nil, fmt.Errorf("%w: aggregate of host %d has %d of the %d checkers of host %d, whose active host is %d",
				protocol.ErrInvalid, activeHost, count, end-first, host, a.activeHosts[host])
		}
		hosts, checkers = append(hosts, host), checkers[count:]
	}
	return hosts, nil
}

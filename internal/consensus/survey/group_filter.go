package survey

import (
	"math"
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// maxUnfilteredCount is the most requesters of a round in which each gets every group. That costs little, and ends a
// host's requests once every other host has answered.
const maxUnfilteredCount = 256

// reference is a header or a list that a group names. No decided height covers a list.
type reference struct {
	hash   protocol.Hash
	height uint64
}

// groupFilter selects the groups of one result for each requester. In a large pool some answer is always missing, so
// after a restart every host keeps requesting, and full results would saturate the producers (journal/queries-of-every-leaf.md).
type groupFilter struct {
	groups []wire.SurveyGroup
	// references is indexed as groups is. It is nil if every requester gets every group.
	references [][]reference
}

func newGroupFilter(groups []wire.SurveyGroup, sharedLists []wire.ListReference, requesterCount int) *groupFilter {
	filter := &groupFilter{groups: groups}
	if requesterCount <= maxUnfilteredCount {
		return filter
	}
	filter.references = make([][]reference, len(groups))
	for index, group := range groups {
		for _, sealed := range group.Claims.Headers {
			filter.references[index] = append(filter.references[index], reference{sealed.Header.Hash(), sealed.Header.Height})
		}
		for _, list := range slices.Concat(sharedLists, group.Claims.Confirmed) {
			filter.references[index] = append(filter.references[index], reference{list.Hash, math.MaxUint64})
		}
	}
	return filter
}

// selectGroups returns the groups that the sender of request needs.
func (f *groupFilter) selectGroups(request *wire.SurveyRequest) (selected []wire.SurveyGroup) {
	if f.references == nil || !request.HasQuorum {
		return f.groups
	}
	for index, references := range f.references {
		if slices.ContainsFunc(references, func(named reference) bool {
			return named.height > request.DecidedHeight && !slices.Contains(request.Known, named.hash)
		}) {
			selected = append(selected, f.groups[index])
		}
	}
	return selected
}

package survey

import (
	"cmp"
	"slices"

	"github.com/sitarapay/bucketchain/internal/consensus/aggregator"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// maxTotalClaimsSize bounds the encoded claims of one result. It fits the largest claims twice.
const maxTotalClaimsSize = 64 << 10

// answerGroup holds the unverified signatures of equal claims.
type answerGroup struct {
	claimsHash protocol.Hash
	// claims is nil unless the group is selected, so that distinct answers take little memory.
	claims     *wire.RecoveryAnswer
	signatures []aggregator.HostSignature
	// key is the lowest key of the group's answers.
	key float64
}

// groupSample groups answers by their claims, and selects the groups with the lowest keys. If each answer's key is
// exponentially distributed with its stake as the rate, that is a sample without replacement, weighted by the groups'
// stake. So splitting stake into many groups gains nothing, and every group is selected in some round.
type groupSample struct {
	groups map[protocol.Hash]*answerGroup
	// selected is ascending by key.
	selected []*answerGroup
}

func (s *groupSample) addAnswer(claimsHash protocol.Hash, claims *wire.RecoveryAnswer, signature aggregator.HostSignature, key float64) {
	if s.groups == nil {
		s.groups = map[protocol.Hash]*answerGroup{}
	}
	group := s.groups[claimsHash]
	if group == nil {
		group = &answerGroup{claimsHash: claimsHash, key: key}
		s.groups[claimsHash] = group
	}
	group.signatures, group.key = append(group.signatures, signature), min(group.key, key)
	if group.claims == nil {
		group.claims, s.selected = claims, append(s.selected, group)
	}
	slices.SortStableFunc(s.selected, func(left, right *answerGroup) int { return cmp.Compare(left.key, right.key) })
	if len(s.selected) > wire.MaxSurveyGroupCount {
		s.selected[wire.MaxSurveyGroupCount].claims = nil
		s.selected = s.selected[:wire.MaxSurveyGroupCount]
	}
}

// takeGroups empties the sample, and returns the selected groups that fit maxTotalClaimsSize.
func (s *groupSample) takeGroups() (groups []*answerGroup) {
	totalSize := 0
	for _, group := range s.selected {
		if size := len(wire.Encode(group.claims)); totalSize+size <= maxTotalClaimsSize {
			groups, totalSize = append(groups, group), totalSize+size
		}
	}
	*s = groupSample{}
	return groups
}

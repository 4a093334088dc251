package survey

import (
	"fmt"
	"testing"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestLargeRoundSendsARequesterWithAQuorumOnlyUnknownHeadersAndLists(t *testing.T) {
	header, list, sharedList := protocol.Header{Height: 5}, wire.ListReference{Hash: protocol.Hash{1}}, wire.ListReference{Hash: protocol.Hash{2}}
	groups := []wire.SurveyGroup{
		{Hosts: protocol.Bitmap{0}},
		{Hosts: protocol.Bitmap{1}, Claims: wire.RecoveryAnswer{Headers: []protocol.SealedHeader{{Header: header}}}},
		{Hosts: protocol.Bitmap{2}, Claims: wire.RecoveryAnswer{Confirmed: []wire.ListReference{list}}},
	}
	for _, c := range []struct {
		name           string
		request        wire.SurveyRequest
		sharedLists    []wire.ListReference
		requesterCount int
		expected       string
	}{
		{"a small round", wire.SurveyRequest{HasQuorum: true}, nil, maxUnfilteredCount, "[0 1 2]"},
		{"no quorum", wire.SurveyRequest{}, nil, 1000, "[0 1 2]"},
		{"nothing known", wire.SurveyRequest{HasQuorum: true, DecidedHeight: 4}, nil, 1000, "[1 2]"},
		{"a decided header", wire.SurveyRequest{HasQuorum: true, DecidedHeight: 5}, nil, 1000, "[2]"},
		{"all known", wire.SurveyRequest{HasQuorum: true, Known: []protocol.Hash{header.Hash(), list.Hash}}, nil, 1000, "[]"},
		{"an unknown shared list", wire.SurveyRequest{HasQuorum: true, Known: []protocol.Hash{header.Hash(), list.Hash}}, []wire.ListReference{sharedList}, 1000, "[0 1 2]"},
	} {
		var indexes []int
		for _, group := range newGroupFilter(groups, c.sharedLists, c.requesterCount).selectGroups(&c.request) {
			indexes = append(indexes, int(group.Hosts[0]))
		}
		if actual := fmt.Sprint(indexes); actual != c.expected {
			t.Errorf("%s: the groups are %s, expected %s", c.name, actual, c.expected)
		}
	}
}

// The filter cannot tell a list that does not exist from one that only its signer holds (journal/queries-of-every-leaf.md).
func TestKnownBugAnswerThatNamesANonexistentListReachesEveryRequester(t *testing.T) {
	groups := []wire.SurveyGroup{{Hosts: protocol.Bitmap{1}, Claims: wire.RecoveryAnswer{Confirmed: []wire.ListReference{{Hash: protocol.Hash{1}}}}}}
	var violation error
	if selected := newGroupFilter(groups, nil, 20_000).selectGroups(&wire.SurveyRequest{HasQuorum: true}); len(selected) > 0 {
		violation = fmt.Errorf("each of 20000 requesters with a quorum gets %d groups for one host's claim, expected none", len(selected))
	}
	knownbug.ExpectFailure(t, violation)
}

package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestDoubleVoteAcrossPoolsConvictsEqualKeysAndNotEqualIndexes(t *testing.T) {
	options := testchain.NewOptions()
	options.EpochDuration = time.Hour
	changes := testchain.NewPoolChanges(options)
	shifted := changes.AddEpoch(changes.CopyBonds()[1:])
	evidence := &protocol.Evidence{Kind: protocol.EvidenceDoubleVote, Votes: [2]protocol.Vote{{Checkers: []uint32{3, 7}}, {Checkers: []uint32{3, 6}}}}
	evidence.Headers[0].Header.Number, evidence.Headers[1].Header.Number = shifted.FirstNumber-1, shifted.FirstNumber
	if guilty := changes.Live.ListGuiltyCheckers(evidence); !slices.Equal(guilty, []uint32{7}) {
		t.Errorf("the guilty checkers are %v, expected 7, which has index 6 in the second pool", guilty)
	}
}

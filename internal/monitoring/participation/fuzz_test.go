package participation

import (
	"reflect"
	"testing"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

func FuzzOneReportCannotChangeAClaim(f *testing.F) {
	counts := wire.CounterList{0, 0, 0, 0, 0, 0, 0, 4}
	honest := &report{SealCount: 4, VoteCounts: counts, VoteDelaysMS: counts, TurnCounts: counts, ProposalCounts: counts}
	f.Add(wire.Encode(honest))
	f.Add(wire.Encode(&report{SealCount: 9, MissedTurnCounts: counts, IsUnresponsive: []byte{1}, IsSuspected: []byte{1}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		message, _ := wire.Decode(data)
		forged, isReport := message.(*report)
		if !isReport {
			return
		}
		reports, expected := reportSet{honest, forged, honest}, reportSet{honest}
		if !reflect.DeepEqual(reports.getHostClaim(0), expected.getHostClaim(0)) || !reflect.DeepEqual(reports.getProducerClaim(0), expected.getProducerClaim(0)) {
			t.Fatalf("report %+v changed a claim", forged)
		}
	})
}

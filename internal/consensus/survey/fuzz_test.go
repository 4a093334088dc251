package survey_test

import (
	"reflect"
	"testing"

	"github.com/sitarapay/bucketchain/internal/consensus/survey"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

func FuzzResultHoldsOnlySignedClaims(fuzzer *testing.F) {
	f, signed := buildFixture(fuzzer), wire.RecoveryAnswer{IsRecovering: true, SignedHeight: 2, Confirmed: []wire.ListReference{{Slot: 1}}}
	valid, _ := f.runRound(func(host int) *wire.SurveyAnswer { return f.signAnswer(host, signed) })
	fuzzer.Add(wire.Encode(valid))
	fuzzer.Fuzz(func(t *testing.T, data []byte) {
		message, _ := wire.Decode(data)
		result, isResult := message.(*wire.SurveyResult)
		if !isResult || survey.VerifyResult(f.Chain, f.Chain.GetGenesisEpoch(), requester, nonce, result) != nil {
			return
		}
		for _, group := range result.Groups {
			if claims := survey.ExpandClaims(&group.Claims, result.SharedLists); !reflect.DeepEqual(*claims, signed) {
				t.Fatalf("claims are %+v, expected %+v", claims, signed)
			}
		}
	})
}

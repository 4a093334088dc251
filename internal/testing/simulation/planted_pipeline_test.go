package simulation

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// version2Bugs must be caught by the seeds at pipeline depth 2.
var version2Bugs = []plantedBug{
	{"vote_before_parent_certificate", []Promise{PromiseValidBlocks, PromiseSingleChain}, []patch{{
		"internal/checker/blocks/inputs.go", "\t\tif parent != nil && t.Chain.CheckSuccession(",
		`if sealed := t.findBlock(header.ParentHash); parent == nil && sealed != nil { parent = &protocol.Certificate{Header: sealed.Sealed.Header, Signers: protocol.NewBitmap(int(t.Chain.GetEpoch(sealed.Sealed.Header.Number).CheckerCount))} }
		if parent != nil && t.Chain.CheckSuccession(`,
	}}},
	{"seal_share_before_log_sync", []Promise{PromiseSingleSeal}, []patch{{
		"internal/producer/agreement/outbox.go", "s.sealer.PrepareShare(hash)", "s.sealer.ReleaseShare(hash)",
	}}},
	{"log_keeps_latest_height", []Promise{PromiseProgress}, []patch{{
		"internal/producer/agreement/log.go", "l.Release(record.FirstHeight)", "l.Release(record.Height)",
	}}},
	{"own_clock_is_trusted", []Promise{PromiseProgress}, []patch{{
		"internal/producer/chaintime/clock.go", "if unixMS <= c.extrapolateTime(c.final) {", "if true {",
	}}},
	{"body_files_are_not_restored", []Promise{PromiseProgress}, []patch{{
		"internal/producer/proposal/bodylog.go", "header.Height >= firstHeight &&", "false &&",
	}}},
	{"producer_abstains_forever", []Promise{PromiseProgress}, []patch{{
		"internal/producer/rejoin/guard.go", "\t\tg.querySeal(base)\n", "",
	}}},
}

// scriptedBug needs an interleaving or a replay that seeds rarely or never produce. It must fail one test.
type scriptedBug struct {
	name, packageName, testName string
	patches                     []patch
}

var scriptedBugs = []scriptedBug{
	{"anchor_not_final", "checker", "TestHostConfirmsOnlyFinalAnchorsFromItsFirst", []patch{{
		"internal/checker/inclusion/member.go", "&& anchor <= max(", "&& 0 <= max(",
	}}},
	{"list_due_after_its_window", "checker", "TestHostConfirmsOnlyFinalAnchorsFromItsFirst", []patch{{
		signerListsPath, "s.CheckSlot(entry.getSlot())", "s.checkEnabled()",
	}}},
	{"voided_header_releases_lists", "checker", "TestVoidedHeaderReleasesNoList", []patch{{
		"internal/checker/signer/votes.go", "\trecordedHeight := s.record.getHeight()\n", "s.ReleaseLists(block.ResolvedLists)\nrecordedHeight := s.record.getHeight()\n",
	}}},
	{"first_share_only", "producer", "TestSecondShareOfAProducerCompletesTheSeal", []patch{{
		"internal/producer/sealing/sealer.go", "maxSharesPerProducer = 2", "maxSharesPerProducer = 1",
	}}},
	{"superseded_reservation_is_sent", "producer", "TestPowerLossAfterThePrecommitsDoesNotSendTheReservation", []patch{{
		"internal/producer/agreement/outbox.go", "return isFirstPrecommit(message, true)", "return false",
	}}},
	{"parent_hash_unsigned", "producer", "TestVotesForDiscardedChildDoNotCountOnTheOlderParent", []patch{{
		"protocol/messages.go", "append(encodeUint64(instance.Height), instance.ParentHash[:]...)", "encodeUint64(instance.Height)",
	}}},
	{"producer_abstains_at_two_heights", "producer", "TestWipedProducerAbstainsTwoHeightsAboveTheQuorum", []patch{{
		"internal/producer/rejoin/guard.go", "NonVotingHeight, height+g.Chain.GetDepth())", "NonVotingHeight, height+1)",
	}}},
	{"parent_certificate_not_synced", "checker", "TestSigningRecordKeepsTheCertificatesThatJustifiedIt", []patch{{
		"internal/checker/signer/votes.go", "if header.Height > recordedHeight {", "if false {",
	}}},
	{"seal_query_answered_with_highest_header", "checker", "TestSealQueryIsAnsweredForItsInstance", []patch{{
		"internal/checker/blocks/table.go", "\tt.SendAnswer(answer, sender)\n",
		"if t.HasHeight(height+1) && !t.Finality.IsDecided(height) { answer.Sealed = nil }\nt.SendAnswer(answer, sender)\n",
	}}},
	{"host_counts_headers_by_height", "checker", "TestDiscardedChildNeverBlocksItsHeight", []patch{{
		"internal/checker/recovery/guard.go", "g.Chain.GetInstanceID(&other.Header) == g.Chain.GetInstanceID(header)", "other.Header.Height == header.Height",
	}}},
	{"prevote_ignores_hosts_clocks", "producer", "TestProducersThatAreAheadRefuseALeadersUnconfirmedTimestamp", []patch{{
		"internal/producer/proposal/candidates.go", "!s.Clock.ConfirmTimestamp(c.header.TimestampMS)", "false",
	}}},
	{"clock_step_is_adopted_at_once", "producer", "TestFinalityContinuesThroughAForwardClockStep", []patch{{
		"internal/producer/chaintime/clock.go", "c.Loop.Elapsed() < c.stepEnd", "false",
	}}},
	{"full_table_forwards_headers", "checker", "TestManyUndecidedHeadersArePassedOnABoundedNumberOfTimes", []patch{{
		"internal/checker/blocks/table.go", "if !isFull {", "if true {",
	}}},
}

func TestPlantedBugsAreCaughtByScriptedTests(t *testing.T) {
	for _, bug := range slices.Concat(scriptedBugs, recoveryBugs, scriptedEpochBugs, signatureBugs) {
		t.Run(bug.name, func(t *testing.T) {
			overlay := writeOverlay(t, bug.patches)
			if !*plantedFlag {
				t.Skip("the patches apply; pass -planted to run")
			}
			t.Parallel()
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlay, "-run", "^"+bug.testName+"$", "../../"+bug.packageName).CombinedOutput()
			if !strings.Contains(string(output), "--- FAIL: "+bug.testName) {
				t.Fatalf("expected %s to fail; go test gave:\n%s", bug.testName, output)
			}
			t.Logf("%.300s", output)
		})
	}
}

package audit

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/consensus/finality"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/protocol"
)

type discardingNetwork struct{ wire.Network }

func (discardingNetwork) Send(wire.Message, ...wire.Peer) {}

// raiseAlarm gives the first host a tracker, from which raise must obtain an alarm.
func (f *fixture) raiseAlarm(raise func(*finality.Tracker)) {
	node, scheduler := f.nodes[firstHost], looptest.NewScheduler(1)
	tracker, err := finality.Open(finality.Options{
		Chain: network.Chain, Loop: scheduler.NewLoop(), Network: discardingNetwork{}, Database: node.Records.GetDatabase(), Records: node.Records,
		Logger: slog.New(slog.DiscardHandler), OnCertificate: func(*protocol.Certificate, bool) {}, OnVoid: func(*protocol.VoidCertificate) {}, OnAlarm: func(string) {},
	})
	requireSuccess(f.t, err)
	raise(tracker)
	scheduler.RunFor(alarmPollInterval)
	node.EditStatus(func(status *api.Status) { status.Ready = false })
}

func TestBothAuditsVerifyTheEvidenceOfAnAlarm(t *testing.T) {
	for name, test := range map[string]struct {
		raise    func(*fixture, *finality.Tracker)
		promise  string
		findings []string
	}{
		"certificate of an invalid block": {func(f *fixture, tracker *finality.Tracker) {
			invalid := network.BuildEditedBlock(f.last, mintMoney)
			f.addFraudProof(firstHost, invalid)
			tracker.AcceptCertificate(invalid.Certificate, nil)
		}, PromiseValidBlocks, []string{findingInvalidSeal, producerQuorum, findingInvalidFinalBlock, checkerQuorum}},
		"fork above the served chain": {func(f *fixture, tracker *finality.Tracker) {
			tracker.AcceptCertificate(network.BuildBlock(f.last).Certificate, nil)
			tracker.AcceptCertificate(network.BuildBlock(f.last, payment).Certificate, nil)
		}, PromiseSingleChain, []string{findingConflict, checkerQuorum}},
		"missed deadline of a list that no node serves": {func(f *fixture, tracker *finality.Tracker) {
			list, last := network.ConfirmList(network.ProposeList(f.last.Header.Number, 0, payment)), f.last
			for last.Header.Number < list.Deadline() {
				last = network.BuildBlock(last)
			}
			tracker.AcceptMissedDeadline(&wire.MissedDeadline{List: *list, Certificate: *last.Certificate, ListSets: []wire.ResolvedSet{{}}})
		}, PromiseInclusion, []string{findingMissedDeadline, checkerQuorum}},
		"void final height": {func(f *fixture, tracker *finality.Tracker) {
			tracker.AcceptVoid(network.Void(&f.last.Header))
		}, PromiseSingleChain, []string{findingConflict, checkerQuorum}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			f.extend()
			f.raiseAlarm(func(tracker *finality.Tracker) { test.raise(f, tracker) })
			f.requireViolations(test.promise)
			f.startFollow(t.TempDir(), "").requireFindings(test.findings...)
		})
	}
}

func TestAlarmWithoutValidEvidenceMakesTheAuditIncomplete(t *testing.T) {
	f := newFixture(t)
	other := network.BuildBlock(f.last, payment)
	f.extend()
	f.raiseAlarm(func(tracker *finality.Tracker) { tracker.AcceptCertificate(certifyByHalf(other), nil) })
	f.requireIncomplete()
}

func (f *fixture) requireIncomplete() {
	f.t.Helper()
	if report, err := f.runAudit(); !errors.Is(err, ErrUnavailable) || report.CountViolations() > 0 {
		f.t.Errorf("error is %v with %d violations, expected ErrUnavailable and none", err, report.CountViolations())
	}
}

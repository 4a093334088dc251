package audit

import (
	"context"
	"fmt"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/consensus/finality"
	"github.com/sitarapay/bucketchain/protocol"
)

// A node keeps the certificates that raised its alarm outside the chain that it serves, so only its status has them.

// provenAlarm is what the evidence of an alarm shows.
type provenAlarm struct {
	promise, findingKind, description string
	height                            uint64
}

// verifyAlarm returns nil unless the evidence of served proves a violation. isAccused reports whether a verified fraud
// proof names a header.
func (a *auditor) verifyAlarm(source *client.Endpoint, served *api.Alarm, isAccused func(headerHash protocol.Hash) bool) *provenAlarm {
	evidence, err := finality.DecodeEvidence(served)
	if err != nil || a.epochs.verifyWithEpochs(source, nil, func() error { return evidence.Verify(a.Chain) }) != nil {
		return nil
	}
	if missed := evidence.MissedDeadline; missed != nil {
		return &provenAlarm{PromiseInclusion, findingMissedDeadline, finality.DescribeMissedDeadline(missed), missed.List.Deadline()}
	}
	if conflict := evidence.DescribeConflict(); conflict != "" {
		return &provenAlarm{PromiseSingleChain, findingConflict, conflict, evidence.Certificates[len(evidence.Certificates)-1].Header.Height}
	}
	for _, certificate := range evidence.Certificates {
		if header := &certificate.Header; isAccused(header.Hash()) {
			description := fmt.Sprintf("header %s of number %d has both a certificate and a valid fraud proof", header.Hash(), header.Number)
			return &provenAlarm{PromiseValidBlocks, findingInvalidFinalBlock, description, header.Height}
		}
	}
	return nil
}

// checkAlarms reports what the nodes' alarms prove. It keeps an alarm without proof for the end of the audit.
func (a *auditor) checkAlarms(context.Context) error {
	isReported := map[string]bool{}
	for _, node := range a.nodes {
		if node.status.Alarm == nil {
			continue
		}
		proven := a.verifyAlarm(node.Endpoint, node.status.Alarm, func(hash protocol.Hash) bool { return a.accused[hash] })
		if proven == nil {
			a.unprovenAlarmErr = fmt.Errorf("%w: %s claims an alarm that the audit cannot verify: %.300q", ErrUnavailable, node.URL, node.status.Alarm.Reason)
		} else if !isReported[proven.description] {
			isReported[proven.description] = true
			a.report.check(proven.promise, false, "%s", proven.description)
		}
	}
	return nil
}

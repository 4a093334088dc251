package main

import (
	"errors"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/tools/bench"
	"github.com/sitarapay/bucketchain/internal/tools/wallet"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestWalletsAndAuditsFollowEpochsThatPayRewards(t *testing.T) {
	t.Chdir(t.TempDir())
	_, manifest := startDevnet(t, "network", append(strings.Fields("--epoch-duration 4s --bond-amount 10 --min-fee 100000"), smallSizeFlags...)...)
	_, auditURL := startAuditService(t)
	send := func(receiptPath string) {
		runBinary(t, strings.Fields("wallet send --dir network --test-account 0 --to-test-account 1 --amount 2500000 --receipt "+receiptPath)...)
	}
	send("old.bin")
	var stake wallet.StakeView
	runJSON(t, &stake, strings.Fields("stake status --dir network --bond 0 --json")...)
	lastEpoch := stake.Epoch + 4
	// An update's snapshot may precede the transfer, so its fee is paid out in the second epoch after it at the latest.
	for endpoint := client.NewEndpoint(manifest.Nodes[0].APIURL, nil); stake.Earnings == nil || stake.Earnings.Paid == 0; {
		waitUntil(t, "the next epoch begins", func() bool {
			status, err := endpoint.GetStatus(t.Context())
			return err == nil && status.Epoch > max(stake.Epoch, 1)
		})
		if runJSON(t, &stake, strings.Fields("stake status --dir network --bond 0 --json")...); stake.Epoch > lastEpoch && (stake.Earnings == nil || stake.Earnings.Paid == 0) {
			t.Fatalf("epoch %d has paid no reward", stake.Epoch)
		}
	}
	// The pool shares 80% of the fee equally.
	reward := 80_000 / uint64(stake.CheckerCount)
	if bond, count := stake.Bonds[0], uint64(len(stake.Bonds)); bond.Status != "active" || bond.Balance != 10 || stake.Earnings.Earned != count*reward || stake.Earnings.Held != count*10 {
		t.Errorf("bond 0 is %+v and its owner has %+v, expected a full active bond and %d for each of %d bonds", bond, *stake.Earnings, reward, count)
	}
	requireRefusal(t, "has no bond 99999", strings.Fields("stake status --dir network --bond 99999")...)
	requireRefusal(t, "bond 0 belongs to", strings.Fields("stake exit --dir network --bond 0 --test-account 0")...)
	requireRefusal(t, "expected those of a checker", strings.Fields("stake bond --dir network --test-account 0 --node-dir network/producer-0")...)
	requireRefusal(t, "changes nothing", strings.Fields("stake propose --dir network --proposal same.json --bond-amount 10")...)
	forgedExit := protocol.NewExitNotice(protocol.Hash{}, 0, protocol.DeriveTestAccountKey(0))
	err := client.NewEndpoint(manifest.Nodes[0].APIURL, nil).SubmitNotices(t.Context(), []protocol.Notice{*forgedExit})
	if refusal, isRefusal := errors.AsType[*api.Error](err); !isRefusal || refusal.Code != api.CodeInvalidNotice {
		t.Errorf("a forged exit gives %v, expected %s", err, api.CodeInvalidNotice)
	}

	send("new.bin")
	offline := " --genesis network/genesis.json --state-dir merchant"
	requireRefusal(t, "must fetch once", strings.Fields("wallet verify new.bin"+offline)...)
	runBinary(t, strings.Fields("wallet verify new.bin --endpoints "+manifest.Nodes[0].APIURL+offline)...)
	runBinary(t, strings.Fields("wallet verify new.bin"+offline)...)
	runBinary(t, strings.Fields("wallet verify old.bin"+offline)...)

	runBinary(t, strings.Fields("audit --dir network")...)
	waitUntil(t, "the audit service has checked the payouts", func() bool {
		page := waitForMetric(t, auditURL, "bucketchain_audit_lag_seconds 0\n")
		if strings.Contains(page, "culprit") {
			t.Fatalf("the audit service has a finding:\n%s", page)
		}
		return !strings.Contains(page, "\nbucketchain_audit_transfers_total 1\n") && !strings.Contains(page, "\nbucketchain_audit_transfers_total 0\n")
	})
}

func TestBenchPaysARaisedMinFee(t *testing.T) {
	t.Chdir(t.TempDir())
	_, manifest := startDevnet(t, "network", append(strings.Fields("--epoch-duration 4s --min-fee 1"), smallSizeFlags...)...)
	runBinary(t, strings.Fields("stake propose --dir network --proposal fee.json --min-fee 7")...)
	for _, node := range manifest.Nodes {
		runBinary(t, strings.Fields("stake approve --dir network --proposal fee.json --approvals approvals --node-dir network/"+node.Name)...)
	}
	runBinary(t, strings.Fields("stake apply --dir network --proposal fee.json --approvals approvals")...)
	waitUntil(t, "the rise is announced", func() bool {
		status, err := client.NewEndpoint(manifest.Nodes[0].APIURL, nil).GetStatus(t.Context())
		return err == nil && status.GoingFee != nil && *status.GoingFee == 7
	})
	var result bench.Result
	if runJSON(t, &result, strings.Fields("bench --dir network --rate 20 --duration 3s --json")...); result.Executed == 0 || result.Refused > 0 {
		t.Errorf("%d transfers are executed and %d refused, expected no refusal", result.Executed, result.Refused)
	}
}

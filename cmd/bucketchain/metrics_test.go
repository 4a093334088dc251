package main

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/client"
)

var metricNamePattern = regexp.MustCompile(`\b(bucketchain|process)_\w+`)

func startAuditService(t *testing.T) (_ *process, url string) {
	address := fmt.Sprint("127.0.0.1:", reserveConsecutivePorts(t, 1))
	return startBinary(t, strings.Fields("audit --dir network --follow --state-dir audit --metrics-address "+address)...), "http://" + address
}

// waitForMetric returns the first page of metrics that has a line with prefix.
func waitForMetric(t *testing.T, url, prefix string) string {
	var page []byte
	waitUntil(t, url+" exports "+prefix, func() bool {
		page, _ = client.NewEndpoint(url, nil).GetMetrics(t.Context())
		return strings.Contains(string(page), "\n"+prefix)
	})
	return string(page)
}

func TestAuditServiceResumesAfterItIsKilled(t *testing.T) {
	t.Chdir(t.TempDir())
	startDevnet(t, "network", smallSizeFlags...)
	for _, isLast := range []bool{false, true} {
		runBinary(t, strings.Fields("wallet send --dir network --test-account 0 --to-test-account 1000 --amount 250")...)
		service, url := startAuditService(t)
		waitUntil(t, "the audit has checked the transfer", func() bool {
			return !strings.Contains(waitForMetric(t, url, "bucketchain_audit_lag_seconds 0\n"), "\nbucketchain_audit_transfers_total 0\n")
		})
		if page := waitForMetric(t, url, "bucketchain_audit_replaying 1"); strings.Contains(page, "culprit") {
			t.Fatalf("the audit has a finding:\n%s", readFile(t, service.stderrPath))
		}
		if isLast {
			service.terminate(t)
		} else {
			requireSuccess(t, service.Process.Kill())
			service.requireExit(t, -1)
		}
	}
}

func TestAlertsAndDashboardUseMetricsThatNodesExport(t *testing.T) {
	alerts, dashboard := readFile(t, "../../deploy/alerts.yml"), readFile(t, "../../deploy/dashboard.json")
	t.Chdir(t.TempDir())
	_, manifest := startDevnet(t, "network", slices.Concat(smallSizeFlags, []string{"--hosts", "1", "--gateways", "1"})...)
	_, auditURL := startAuditService(t)
	// These have a sample only after misconduct, which the tests of package audit cause.
	isExported := map[string]bool{"bucketchain_audit_finding_timestamp_seconds": true, "bucketchain_audit_listed_payments": true}
	// This has a sample only for a late host, which the tests of package participation cause.
	isExported["bucketchain_participation_host_claimed_unresponsive"] = true
	requireExported := func(text string, urls ...string) {
		for _, url := range urls {
			for line := range strings.Lines(waitForMetric(t, url, "bucketchain_participation_producer_claimed_missed_ratio")) {
				if !strings.HasPrefix(line, "#") {
					isExported[metricNamePattern.FindString(line)] = true
				}
			}
		}
		names := metricNamePattern.FindAllString(text, -1)
		if len(names) == 0 || !json.Valid([]byte(dashboard)) {
			t.Fatal("the files name no metric, or dashboard.json is not JSON")
		}
		for _, name := range names {
			if !isExported[name] {
				t.Errorf("none of %v exports %s", urls, name)
			}
		}
	}
	// A gateway and an audit fill every panel above the collapsed row.
	openPanels, _, _ := strings.Cut(dashboard, `"collapsed": true`)
	requireExported(openPanels, auditURL, manifest.Nodes[len(manifest.Nodes)-1].APIURL)
	if isExported["bucketchain_node_reachable_stake_ratio"] || isExported["bucketchain_node_reachable_producers_ratio"] {
		t.Error("the gateway exports a reachability that it cannot know")
	}
	requireExported(alerts+dashboard, manifest.Nodes[0].APIURL, manifest.Nodes[len(manifest.Nodes)-2].APIURL)
}

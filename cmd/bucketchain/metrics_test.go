package main

import (
	"encoding/json"
	"regexp"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/client"
)

var metricNamePattern = regexp.MustCompile(`\b(bucketchain|process)_\w+`)

func TestAlertsAndDashboardUseMetricsThatNodesExport(t *testing.T) {
	_, manifest := startDevnet(t, t.TempDir(), smallSizeFlags...)
	isExported := map[string]bool{}
	for _, node := range manifest.Nodes {
		page, err := client.NewEndpoint(node.APIURL, nil).GetMetrics(t.Context())
		requireSuccess(t, err)
		for line := range strings.Lines(string(page)) {
			if !strings.HasPrefix(line, "#") {
				isExported[metricNamePattern.FindString(line)] = true
			}
		}
	}
	alerts, dashboard := readFile(t, "../../deploy/alerts.yml"), readFile(t, "../../deploy/dashboard.json")
	names := metricNamePattern.FindAllString(alerts+dashboard, -1)
	if len(names) == 0 || !json.Valid([]byte(dashboard)) {
		t.Fatal("the files name no metric, or dashboard.json is not JSON")
	}
	for _, name := range names {
		if !isExported[name] {
			t.Errorf("no node exports %s", name)
		}
	}
}

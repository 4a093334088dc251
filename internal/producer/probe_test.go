package producer_test

import (
	"strings"
	"testing"
	"time"
)

func TestHaltWithoutASealNamesOnlyHostsThatAreStillMissing(t *testing.T) {
	for name, c := range map[string]struct{ stopHost, resumeHost func(*network) }{
		"restarted": {func(n *network) { n.crash(7) }, func(n *network) { n.start(7) }},
		"paused":    {func(n *network) { n.nodes[7].loop.Pause() }, func(n *network) { n.nodes[7].loop.Resume() }},
	} {
		t.Run(name, func(t *testing.T) {
			n := startIdleNetwork(t)
			checkDetail := func(isNamed bool) {
				t.Helper()
				n.runFor(8 * time.Second)
				detail := n.nodes[0].producer.GetStatus().Detail
				if !strings.Contains(detail, "has no sealed header") || strings.Contains(detail, n.Chain.GetGenesisEpoch().Hosts[3].Name) != isNamed {
					t.Fatalf("detail is %q, expected a halt without a seal in which naming host 3 is %t", detail, isNamed)
				}
			}
			c.stopHost(n)
			n.waitForBlocks(3, 5*time.Second)
			n.runFor(200 * time.Millisecond)
			n.crash(2, 3)
			checkDetail(true)
			c.resumeHost(n)
			checkDetail(false)
			c.stopHost(n)
			checkDetail(true)
		})
	}
}

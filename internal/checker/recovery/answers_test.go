package recovery

import (
	"testing"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

func TestCoordinatorEvictsOnlyItsOwnSmallestGroups(t *testing.T) {
	options := testchain.NewOptions()
	options.HostCount, options.CheckerCount = 120, 120
	chain := testchain.New(options).Chain
	table, hosts := newAnswerTable(chain), wire.ListHosts(chain)
	table.setAnswer(0, &wire.RecoveryAnswer{}, hosts[0])
	table.setAnswer(1, &wire.RecoveryAnswer{}, hosts[1:3]...)
	for range 2 {
		for _, host := range hosts[3:] {
			table.setAnswer(1, &wire.RecoveryAnswer{}, host)
		}
	}
	stake := 0
	for _, entry := range table.entries {
		stake += entry.stake
	}
	if len(table.entries) != maxSenderEntryCount+1 || stake != maxSenderEntryCount+2 {
		t.Errorf("the table has %d entries with a stake of %d", len(table.entries), stake)
	}
	for host, expected := range []bool{true, true, true, false} {
		if hasAnswer := table.getAnswer(hosts[host]) != nil; hasAnswer != expected {
			t.Errorf("hasAnswer of host %d is %t", host, hasAnswer)
		}
	}
}

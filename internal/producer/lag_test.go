package producer_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

func TestProducerThatLacksTheLastBlockRecordsAndNamesIt(t *testing.T) {
	n := newNetwork(t, 4, nil)
	n.startAll()
	n.waitForBlocks(2, 4*time.Second)
	n.runFor(100 * time.Millisecond)
	index := (n.getLeader() + 1) % 4
	n.crash(index)
	n.submit((index+1)%4, 1)
	n.waitForBlocks(1, 4*time.Second)
	n.runFor(100 * time.Millisecond)
	n.crash((index+1)%4, (index+2)%4, (index+3)%4)
	dropMessages(n, func(_, _ wire.Peer, _ *wire.StoredBuckets) bool { return true })
	n.start(index)
	n.runFor(20 * time.Second)
	last := n.getFinalNumber()
	expected := fmt.Sprintf("from number %d to %d: no reachable producer or host supplies block %[2]d", last-1, last)
	if detail := n.nodes[index].producer.GetStatus().Detail; !strings.Contains(detail, expected) {
		t.Errorf("detail is %q, expected %q in it", detail, expected)
	}
	if number := n.readHighestNumberAfterCrash(index); number != last {
		t.Errorf("the highest stored certificate has number %d, expected %d", number, last)
	}
}

func TestOnlyAConnectedProducerSuggestsARestore(t *testing.T) {
	n := newNetwork(t, 4, nil)
	n.startAll()
	n.runWithLoad(0, 3)
	n.runFor(100 * time.Millisecond)
	n.wipe(0, 1, 2, 3)
	dropMessages(n, func(_, _ wire.Peer, _ *wire.StoredBuckets) bool { return true })
	checkDetail := func(situation string, suggestsRestore bool) {
		t.Helper()
		n.runFor(12 * time.Second)
		detail := n.nodes[0].producer.GetStatus().Detail
		if !strings.Contains(detail, "supplies block") || strings.Contains(detail, "restore a later backup") != suggestsRestore {
			t.Errorf("%s, detail is %q, expected the missing blocks and suggestsRestore %t", situation, detail, suggestsRestore)
		}
	}
	n.start(0)
	checkDetail("without other producers", false)
	n.start(1)
	n.start(2)
	checkDetail("with a quorum of producers and every host", true)
	n.crash(4, 5)
	checkDetail("without a pool quorum", false)
}

package checker_test

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestOneHostCannotKeepEveryHostSigningSurveyAnswers(t *testing.T) {
	hosts, _ := newLeafNetwork(t)
	n := startNodes(hosts, nil)
	honest, dishonest := n.hosts[1], n.hosts[13]
	countAnswers := func() int {
		n.sent = nil
		n.waitForBlocks(3, 5*time.Second)
		signatures := map[string]bool{}
		for _, entry := range n.sent {
			if answer := unwrapMessage[wire.SurveyAnswer](entry); answer != nil && entry.sender == honest.peer {
				signatures[string(wire.Encode(answer))] = true
			}
		}
		return len(signatures)
	}
	n.waitForBlocks(4+protocol.ListDeadlineOffset, 14*time.Second)
	if count := countAnswers(); count > 0 {
		t.Fatalf("a host signed %d survey answers after every host had recovered", count)
	}
	n.repeatAction(func() {
		dishonest.network.Send(&wire.SurveyRequest{}, append(positions.ListProducers(n.Chain), n.hosts[0].peer)...)
	})
	countAnswers()
	if count := countAnswers(); count >= 3 {
		t.Fatalf("the requests of one voting host made another sign %d survey answers in 3 blocks", count)
	}
}

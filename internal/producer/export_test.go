package producer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/records"
)

func (n *network) readHighestNumberAfterCrash(index int) uint64 {
	n.crash(index)
	store, err := records.Open(n.nodes[index].database, n.Chain, records.NewArchiveRetention())
	n.check(err)
	highest, err := store.GetHighestCertificate()
	n.check(err)
	return highest.Header.Number
}

// The disk fails at each operation of one height in turn.
func TestCertificateOfEveryServedBlockSurvivesAPowerLoss(t *testing.T) {
	for operationCount := range 12 {
		t.Run(fmt.Sprintf("after %d operations", operationCount), func(t *testing.T) {
			n := newNetwork(t, 4, useShortInterval)
			n.startAll()
			machine := n.nodes[0]
			machine.database.FailAfter(operationCount)
			n.waitUntil(10*time.Second, "a storage failure", func() bool { return machine.fatalError != nil })
			servedNumber := machine.producer.GetStatus().FinalNumber
			if number := n.readHighestNumberAfterCrash(0); number < servedNumber {
				t.Fatalf("the highest stored certificate has number %d, expected at least %d", number, servedNumber)
			}
		})
	}
}

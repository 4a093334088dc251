package checker_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

// One list for each author and slot is what bounds a list set (journal/bugs/restarts-close-open-slots.md).
func TestKnownBugFirstWalletsOfAHaltUseUpTheOpenAuthors(t *testing.T) {
	n := newScriptedNetwork(t, func(options *testchain.Options) { options.ListAuthorCount = 2 })
	host := n.hosts[0]
	var violation error
	for wallet := uint64(0); wallet < 3 && violation == nil; wallet++ {
		id, err := host.SubmitForInclusion(new(n.NewTransfer(10+wallet, 1, 1, 0)), nil, fmt.Sprint(wallet))
		n.check(err)
		if !n.scheduler.RunUntil(10*time.Second, func() bool { return host.GetInclusionList(id) != nil }) {
			violation = fmt.Errorf("wallet %d got no list", wallet)
			if wallet == 0 {
				t.Fatal(violation)
			}
		}
	}
	knownbug.ExpectFailure(t, violation)
}

// Hosts store one certificate of each number (journal/bugs/missed-deadline-evidence.md).
func TestKnownBugDeadlineIsUncheckedIfPeersStoreAnotherListSet(t *testing.T) {
	n := newScriptedNetwork(t, nil)
	slot := n.head.Header.Number + 1
	hasAlarm := n.stopWitnessAcrossTheDeadline(func() {
		block := n.buildBlockWithOtherList(slot)
		n.send(0, &wire.Final{Certificate: *n.Certify(block.Sealed, nil, n.ListCheckers())})
		n.scheduler.RunFor(settleTime)
		n.finalize(block)
	})
	var violation error
	if !slices.ContainsFunc(n.hosts, hasAlarm) {
		violation = errors.New("no host has the alarm of the missed deadline")
	}
	knownbug.ExpectFailure(t, violation)
}

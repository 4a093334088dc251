package checker_test

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
)

func TestReadsRenewTheLifetimeOfAnUnlistedTransfer(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, nil)
	host := n.hosts[0]
	n.startHosts(host)
	readID, err := host.SubmitForInclusion(new(n.NewTransfer(0, 1, 1, 0)), nil, "wallet")
	n.check(err)
	unreadID, err := host.SubmitForInclusion(new(n.NewTransfer(2, 3, 1, 0)), nil, "wallet")
	n.check(err)
	for range 2 {
		n.scheduler.RunFor(110 * time.Second)
		if transaction, err := host.GetTransaction(readID); err != nil || transaction.Status != api.StatusPending {
			t.Fatalf("status at %s is %q with the error %v, expected pending", n.scheduler.Elapsed(), transaction.Status, err)
		}
	}
	if _, err := host.GetTransaction(unreadID); err == nil {
		t.Error("the host kept a transfer that no client had read for 220 s")
	}
}

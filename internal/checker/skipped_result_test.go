package checker_test

import (
	"errors"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// executeAndRestartHosts returns a transfer that executed before every host restarted. editDisk runs while a host is down.
func (n *fullNetwork) executeAndRestartHosts(editDisk func(*hostMachine)) protocol.Transfer {
	transfer := n.NewTransfer(3, 4, 7, 0)
	_, errs := n.producers[0].SubmitTransfers([]protocol.Transfer{transfer})
	n.check(errs[0])
	n.waitForBlocks(4, 5*time.Second)
	n.crashHosts(n.hosts...)
	for _, host := range n.hosts {
		editDisk(host)
	}
	n.startHosts(n.hosts...)
	n.waitUntilReady(10*time.Second, n.hosts...)
	return transfer
}

func TestRestartedHostsFindWhatUsedTheNonceOfASkippedTransfer(t *testing.T) {
	n := newFullNetwork(t, nil, useSmallHosts)
	executed, conflicting := n.executeAndRestartHosts(func(*hostMachine) {}), n.NewTransfer(3, 4, 8, 0)
	n.obtainList(n.hosts[0], executed, nil)
	n.obtainList(n.hosts[1], conflicting, nil)
	n.obtainReceipt(n.hosts[0], executed, protocol.ResultExecuted)
	n.obtainReceipt(n.hosts[1], conflicting, protocol.ResultSkipped)
}

func TestHostAnswersPrunedIfNoHostHasTheExecution(t *testing.T) {
	n := newFullNetwork(t, nil, useSmallHosts)
	transfer := n.executeAndRestartHosts(func(host *hostMachine) { host.database = storage.NewMemoryDatabase() })
	n.obtainList(n.hosts[0], transfer, nil)
	n.waitUntil(10*time.Second, "the answer pruned", func() bool {
		transaction, err := n.hosts[0].GetTransaction(transfer.ComputeID(n.Chain.ID))
		if transaction.Proof != nil {
			t.Fatalf("the host answers %s for a transfer that executed", transaction.Status)
		}
		refusal, isRefusal := errors.AsType[*api.Error](err)
		return isRefusal && refusal.Code == api.CodePruned
	})
}

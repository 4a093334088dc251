package checker_test

import (
	"errors"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestEvictedTransferIsNotListedAfterItsDeadline(t *testing.T) {
	t.Parallel()
	hosts := newNetwork(t, useSmallHosts)
	hosts.settings.MaxPendingTransfers = 2
	n := startNodes(hosts, &censorPolicy{})
	host, evicted := n.hosts[0], n.NewTransfer(2, 3, 1, 0)
	n.obtainList(host, n.NewTransfer(0, 1, 1, 0), nil)
	list := n.obtainList(host, evicted, nil)
	_, err := host.SubmitForInclusion(new(n.NewTransfer(4, 5, 1, 0)), nil, "another wallet")
	n.check(err)
	id := evicted.ComputeID(n.Chain.ID)
	if transaction, err := host.GetTransaction(id); err != nil || transaction.Status != api.StatusListed {
		t.Fatalf("before the deadline the status is %q and the error %v", transaction.Status, err)
	}
	n.waitUntil(8*time.Second, "the deadline", func() bool { return host.GetStatus().FinalNumber >= list.Deadline() })
	transaction, err := host.GetTransaction(id)
	if apiErr, isAPIError := errors.AsType[*api.Error](err); !isAPIError || apiErr.Code != api.CodeNotFound {
		t.Fatalf("after the deadline the status is %q and the error %v, expected not_found", transaction.Status, err)
	}
	n.waitForBlocks(2, 4*time.Second) // The other transfers leave the table.
	n.obtainList(host, evicted, nil)
	n.obtainReceipt(host, evicted, protocol.ResultExecuted)
}

func TestTransferIsNotListedAfterItsReceiptLookupsHaveFailed(t *testing.T) {
	n := newFullNetwork(t, &censorPolicy{}, useSmallHosts)
	host, transfer := n.hosts[0], n.NewTransfer(0, 1, 1, 0)
	n.obtainList(host, transfer, nil)
	// The host learns only certificates, so it has no bucket of its own either.
	n.isDropped = func(entry envelope) bool {
		_, isFinal := entry.message.(*wire.Final)
		return entry.receiver == host.peer && !isFinal
	}
	n.waitUntil(30*time.Second, "not_found", func() bool {
		_, err := host.GetTransaction(transfer.ComputeID(n.Chain.ID))
		apiErr, isAPIError := errors.AsType[*api.Error](err)
		return isAPIError && apiErr.Code == api.CodeNotFound
	})
	n.isDropped = nil
	n.obtainList(host, transfer, nil)
	n.obtainReceipt(host, transfer, protocol.ResultExecuted)
}

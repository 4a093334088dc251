package main

import (
	"math"
	"syscall"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestTransferAcceptedJustBeforeSIGTERMReachesTheOtherProducers(t *testing.T) {
	_, manifest := startDevnet(t, t.TempDir(), smallSizeFlags...)
	survivor := client.NewEndpoint(manifest.Nodes[3].APIURL, nil)
	status, err := survivor.GetStatus(t.Context())
	requireSuccess(t, err)
	var ids []protocol.Hash
	for index, node := range manifest.Nodes[:2] {
		// The nonce gap keeps the transfer out of proposals.
		transfer := protocol.Transfer{Amount: 1, Fee: *status.GoingFee, Nonce: 1, Expiry: math.MaxUint64}
		ids = append(ids, transfer.Sign(status.ChainID, protocol.DeriveTestAccountKey(uint64(index))))
		waitUntil(t, node.Name+" accepts the transfer", func() bool {
			_, err := client.NewEndpoint(node.APIURL, nil).SubmitTransactions(t.Context(), [][]byte{protocol.Encode(&transfer)}, 0)
			return err == nil
		})
		requireSuccess(t, syscall.Kill(node.PID, syscall.SIGTERM))
	}
	for _, id := range ids {
		waitUntil(t, "another producer holds the transfer", func() bool {
			transaction, err := survivor.GetTransaction(t.Context(), id, 0)
			return err == nil && transaction.Status == api.StatusPending
		})
	}
}

package bench

import (
	"context"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/tools/history"
	"github.com/sitarapay/bucketchain/protocol"
)

// balanceSampleCount is the count of senders whose balances a history records after the run.
const balanceSampleCount = 64

// recordBalances writes verified balances to the history, for the auditor to compare with its own ledger.
// senders is in order of first use, so the sample holds the busiest ones. A failed read is left out.
func (r *runner) recordBalances(ctx context.Context, senders []uint64) {
	if r.History == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, responseMargin)
	defer cancel()
	var reads sync.WaitGroup
	for _, sender := range senders[:min(len(senders), balanceSampleCount)] {
		reads.Go(func() {
			address, requestTime := protocol.DeriveTestAccountKey(sender).PublicKey().Address(), time.Now()
			_ = r.readFromProducers(ctx, 1, func(ctx context.Context, endpoint *client.Endpoint) error {
				account, err := r.readAccount(ctx, endpoint, address, 0)
				if err == nil {
					r.History.Write(history.NewBalanceRecord(account, requestTime))
				}
				return err
			})
		})
	}
	reads.Wait()
}

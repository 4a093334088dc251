package history

import (
	"time"

	"github.com/sitarapay/bucketchain/client"
)

// NewBalanceRecord returns the record of a read that started at requestTime and has just returned account.
func NewBalanceRecord(account *client.Account, requestTime time.Time) Record {
	header := &account.Certificate.Header
	balance := &Balance{
		Address: account.Address, Exists: account.Exists, Balance: account.Balance, Nonce: account.Nonce,
		Number: header.Number, HeaderHash: header.Hash(), RequestedUS: requestTime.UnixMicro(), TimeUS: time.Now().UnixMicro(),
	}
	if account.Proof.IsAfterBucket {
		balance.AfterBucket = &account.Proof.Bucket
	}
	return Record{Balance: balance}
}

package blockstore

import (
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestPaidFeesAreServedFromMemoryAndFromDisk(t *testing.T) {
	options := testchain.NewOptions()
	options.EpochDuration, options.AccountCount = time.Hour, len(testNetwork.GenesisBlock.Accounts)
	network := testchain.New(options)
	f := newFixture(t, 1, func(config *Config) { config.Chain = network.Chain })
	var transfers []protocol.Transfer
	for nonce := range uint64(12) {
		transfers = append(transfers, network.NewSponsoredTransfer(0, 1, 1+nonce%2*protocol.TestAccountBalance, nonce, 2, 10+nonce))
	}
	block := network.BuildBlock(network.GenesisBlock, transfers...)
	final := Final{Certificate: block.Certificate, Block: NewBlock(network.Chain.ID, &block.Block, nil)}
	f.store.Publish(final)
	f.check(f.store.WriteFinal(final, false))
	for range 2 {
		stored, err := f.store.GetFinal(1)
		if f.check(err); !slices.Equal(protocol.Encode(&stored.Block.Block), protocol.Encode(&block.Block)) {
			t.Errorf("the stored paid fees are %v, expected %v", stored.Block.PaidFees, block.PaidFees)
		}
		for index, id := range final.Block.GetIDs() {
			found, err := f.store.FindTransaction(id)
			f.check(err)
			if _, err := network.Chain.VerifyTransactionProof(&block.Header, found.Proof); err != nil || found.Proof.PaidFee != uint64(index%2*(10+index)) {
				t.Errorf("transaction %d has paid fee %d and error %v", index, found.Proof.PaidFee, err)
			}
		}
		if page, _, err := f.store.ListAccountTransactions(testchain.GetAddress(2), 0, End, 100); err != nil || len(page) != len(transfers) {
			t.Errorf("the sponsor's history has %d transactions and error %v, expected %d", len(page), err, len(transfers))
		}
		f.open()
	}
}

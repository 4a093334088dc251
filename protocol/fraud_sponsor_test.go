package protocol_test

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestFraudProofExposesAWrongSponsoredCount(t *testing.T) {
	options := testchain.NewOptions()
	options.EpochDuration = time.Hour
	network := testchain.New(options)
	const sponsor, emptySponsor = 2, 1000
	parent := network.BuildBlock(network.GenesisBlock, network.NewSponsoredTransfer(0, 1, 5, 0, sponsor, 1))
	for name, test := range map[string]struct{ sponsor, sponsoredCount uint64 }{
		"uncounted transfer": {sponsor, 1}, "dropped count": {sponsor, 0}, "counted twice": {sponsor, 3}, "counted empty sponsor": {emptySponsor, 1},
	} {
		transfer, key := network.NewSponsoredTransfer(0, 1, 5, 1, test.sponsor, 1), testchain.GetAddress(test.sponsor).TrieKey()
		invalid := network.BuildEditedBlock(parent, testchain.Edits{Accounts: func(_ int, accounts testchain.Accounts) {
			account := accounts[key]
			account.SponsoredCount = test.sponsoredCount
			accounts[key] = account
		}}, transfer)
		for block, isFraudExpected := range map[*testchain.Block]bool{invalid: true, network.BuildBlock(parent, transfer): false} {
			isProved := false
			for bucket := range block.Buckets {
				var proof protocol.FraudProof
				if err := protocol.Decode(protocol.Encode(block.BuildFraudProof(bucket)), &proof); err != nil {
					t.Fatal(err)
				}
				fraud, _ := network.Chain.VerifyFraudProof(&proof)
				isProved = isProved || fraud != nil
			}
			if isProved != isFraudExpected {
				t.Errorf("%s: a proof of fraud exists is %t, expected %t", name, isProved, isFraudExpected)
			}
		}
	}
}

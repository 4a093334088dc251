package wallet

import (
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/protocol"
)

// checkedTestAccountCount bounds the time of each payment, since test accounts can only be enumerated.
const checkedTestAccountCount = 256

// CheckNoTestRecipient refuses a payment to one of the first test accounts, unless chain is a test network.
func CheckNoTestRecipient(chain *protocol.Chain, requests ...client.PaymentRequest) error {
	for index := uint64(0); index < checkedTestAccountCount && !chain.IsTestNetwork; index++ {
		address := protocol.DeriveTestAccountKey(index).PublicKey().Address()
		if slices.ContainsFunc(requests, func(request client.PaymentRequest) bool { return request.Recipient == address }) {
			return fmt.Errorf("chain %q is not a test network, and anyone can spend from the recipient %s, which is test account %d", chain.Name, address, index)
		}
	}
	return nil
}

package chaos

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// listedTransfer is a transfer that only hosts have received, with its verified inclusion list.
type listedTransfer struct {
	id   protocol.Hash
	list protocol.InclusionList
}

// signPayment returns a payment to the merchant that never expires.
func (r *Run) signPayment(key protocol.PrivateKey, nonce uint64) (transfer *protocol.Transfer, id protocol.Hash) {
	transfer = &protocol.Transfer{Recipient: getMerchant(), Amount: 1, Fee: r.Chain.GetGenesisEpoch().MinFee, Nonce: nonce, Expiry: math.MaxUint64}
	return transfer, transfer.Sign(r.Chain.ID, key)
}

// listTransfer gets an inclusion list for a payment through one host's HTTP API.
func (r *Run) listTransfer(ctx context.Context, host wire.Peer, key protocol.PrivateKey, nonce uint64) (*listedTransfer, error) {
	const waitTimeout = 20 * time.Second
	transfer, id := r.signPayment(key, nonce)
	r.recordSubmission(transfer)
	served, err := r.GetEndpoint(host).SubmitForInclusion(ctx, &api.InclusionRequest{Transaction: protocol.Encode(transfer)}, waitTimeout)
	if err != nil {
		return nil, fmt.Errorf("listing transfer %s at %s: %w", id, r.GetName(host), err)
	}
	listed := &listedTransfer{id: id}
	return listed, errors.Join(protocol.Decode(served.List, &listed.list), r.Chain.VerifyInclusionList(&listed.list))
}

// listPayment is listTransfer for the first payment of a reserved account.
func (r *Run) listPayment(ctx context.Context, host wire.Peer, accountIndex uint64) (*listedTransfer, error) {
	return r.listTransfer(ctx, host, protocol.DeriveTestAccountKey(accountIndex), 0)
}

// expectListedResult waits until peer serves the transfer's receipt, and expects the result by the list's deadline.
func (r *Run) expectListedResult(ctx context.Context, name string, peer wire.Peer, listed *listedTransfer, expected protocol.Result) error {
	var answer *api.Transaction
	if err := WaitUntil(ctx, "the receipt of "+name, func() bool {
		var err error
		answer, err = r.GetEndpoint(peer).GetTransaction(ctx, listed.id, time.Second)
		return err == nil && answer.Receipt != nil
	}); err != nil {
		return err
	}
	receipt, err := client.NewVerifier(r.Chain, nil).VerifyReceipt(answer.Receipt)
	if err != nil {
		return err
	}
	if receipt.ID != listed.id || receipt.Proof.Result != expected {
		return fmt.Errorf("the receipt of %s shows %s as %s, expected %s as %s", name, receipt.ID, receipt.Proof.Result, listed.id, expected)
	}
	r.expectResultByDeadline(name, receipt, &listed.list)
	return nil
}

func (r *Run) expectResultByDeadline(name string, receipt *client.Receipt, list *protocol.InclusionList) {
	r.ExpectAtMost(name+".blocks_from_anchor_to_receipt", float64(receipt.Certificate.Header.Number)-float64(list.Anchor), protocol.ListDeadlineOffset)
}

package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

// ErrSponsorRefused reports that a sponsor does not pay a fee. A sender without the sponsor can pay the same request at once.
var ErrSponsorRefused = errors.New("the sponsor refuses the fee")

// Sponsor pays the fees of a Sender, from protocol version 3 on. It need not be trusted: it signs before the sender does,
// so it never holds a transfer that can execute. It must be safe for concurrent use, and its calls must return when ctx ends.
type Sponsor interface {
	// GetPublicKey precedes each payment.
	GetPublicKey(ctx context.Context) (protocol.PublicKey, error)
	// SignSponsorships returns a signature of Transfer.BuildSponsorMessage for each of 1 to api.MaxBatchSize requests, or an error for all.
	SignSponsorships(ctx context.Context, requests []SponsorshipRequest) ([]protocol.Ed25519Signature, error)
}

// SponsorshipRequest is an unsigned transfer that names the sponsor.
type SponsorshipRequest struct {
	Transfer protocol.Transfer
	// Signature is the sender's, of Transfer.BuildSponsorshipRequestMessage. Without it, anyone could use up an account's limit.
	Signature protocol.Ed25519Signature
}

// maxSponsorBalanceAge bounds how long a keySponsor misses a debit that it did not sign.
const maxSponsorBalanceAge = time.Second

// keySponsor signs every request that its balance covers.
type keySponsor struct {
	client *Client
	key    protocol.PrivateKey

	// mutex is held during a read, so that concurrent calls share it.
	mutex sync.Mutex
	// balance is that of the last successful read, or math.MaxUint64 before one. readTime is the end of the last attempt.
	balance  uint64
	readTime time.Time
	// signedFees is the sum of the fees that were signed since readTime.
	signedFees uint64
}

// NewKeySponsor returns a Sponsor that pays from the account of key, without any limit but its balance.
func (c *Client) NewKeySponsor(key protocol.PrivateKey) Sponsor {
	return &keySponsor{client: c, key: key, balance: math.MaxUint64}
}

func (k *keySponsor) GetPublicKey(context.Context) (protocol.PublicKey, error) {
	return k.key.PublicKey(), nil
}

func (k *keySponsor) SignSponsorships(ctx context.Context, requests []SponsorshipRequest) (signatures []protocol.Ed25519Signature, _ error) {
	var feeSum uint64
	for index := range requests {
		transfer := requests[index].Transfer
		if err := transfer.SignAsSponsor(k.client.chain.ID, k.key); err != nil {
			return nil, err
		}
		feeSum, signatures = addSaturating(feeSum, transfer.Fee), append(signatures, transfer.GetSponsorSignature())
	}
	if err := k.deductFees(ctx, feeSum); err != nil {
		return nil, err
	}
	return signatures, nil
}

// deductFees refuses fees that no producer would admit. A failed read keeps the last balance, so that a censor cannot stop the payment.
func (k *keySponsor) deductFees(ctx context.Context, feeSum uint64) error {
	callTime, address := time.Now(), k.key.PublicKey().Address()
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if age := callTime.Sub(k.readTime); age > maxSponsorBalanceAge || age >= 0 && addSaturating(k.signedFees, feeSum) > k.balance {
		ctx, cancel := context.WithTimeout(ctx, feeReadTimeout)
		defer cancel()
		if account, _ := k.client.requestAccount(ctx, address); account != nil {
			k.balance = account.Balance
		}
		k.readTime, k.signedFees = time.Now(), 0
	}
	if k.balance < feeSum {
		return fmt.Errorf("%w: its account %s has %d, and the fees are %d", ErrSponsorRefused, address, k.balance, feeSum)
	}
	k.signedFees = addSaturating(k.signedFees, feeSum)
	return nil
}

// httpSponsor is the client of 'bucketchain sponsor'.
type httpSponsor struct {
	endpoint *Endpoint
	chainID  protocol.Hash
	// publicKey is dropped after each failure, because the service may have a new key.
	publicKey atomic.Pointer[protocol.PublicKey]
}

// NewHTTPSponsor returns the Sponsor service at baseURL, without a request.
func (c *Client) NewHTTPSponsor(baseURL string) Sponsor {
	return &httpSponsor{endpoint: NewEndpoint(baseURL, c.config.HTTPClient), chainID: c.chain.ID}
}

func (h *httpSponsor) GetPublicKey(ctx context.Context) (protocol.PublicKey, error) {
	if cached := h.publicKey.Load(); cached != nil {
		return *cached, nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	sponsor, err := requestJSON[api.Sponsor](ctx, h.endpoint, api.SponsorPath, nil, maxItemSize)
	if err != nil {
		return protocol.PublicKey{}, err
	}
	if sponsor.ChainID != h.chainID {
		return protocol.PublicKey{}, fmt.Errorf("%w: %s serves chain %s, expected %s", ErrSponsorRefused, h.endpoint.URL, sponsor.ChainID, h.chainID)
	}
	h.publicKey.Store(&sponsor.PublicKey)
	return sponsor.PublicKey, nil
}

func (h *httpSponsor) SignSponsorships(ctx context.Context, requests []SponsorshipRequest) (signatures []protocol.Ed25519Signature, _ error) {
	var batch api.SponsorshipBatch
	for index := range requests {
		batch.Requests = append(batch.Requests, api.SponsorshipRequest{Transfer: protocol.Encode(&requests[index].Transfer), Signature: requests[index].Signature[:]})
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := requestJSON[api.Sponsorships](ctx, h.endpoint, api.SponsorshipsPath, &batch, maxItemSize)
	if err != nil {
		h.publicKey.Store(nil)
		if failure, ok := errors.AsType[*ResponseError](err); ok && failure.StatusCode == http.StatusForbidden {
			return nil, fmt.Errorf("%w: %w", ErrSponsorRefused, err)
		}
		return nil, err
	}
	for _, signature := range response.Signatures {
		if len(signature) != len(protocol.Ed25519Signature{}) {
			return nil, fmt.Errorf("%w: it has %d bytes", ErrBadSignature, len(signature))
		}
		signatures = append(signatures, protocol.Ed25519Signature(signature))
	}
	return signatures, nil
}

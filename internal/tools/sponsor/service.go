// Package sponsor is a service that pays the fees of listed accounts, within durable limits.
package sponsor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/tools/addressfile"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// maxLifetime bounds how long an account can collect signatures before it uses them together.
	maxLifetime = 24 * time.Hour
	// defaultMaxFeeFactor times min_fee is also the most that a wallet pays by default.
	defaultMaxFeeFactor = 10
	// defaultNonceReadTimeout and maxNonceReadCount bound the reads of the senders' accounts for one batch.
	defaultNonceReadTimeout = time.Second
	maxNonceReadCount       = 32
)

// Options configure a Service.
type Options struct {
	Client *client.Client
	Key    protocol.PrivateKey
	// AccountsPath is the file of the accounts that qualify. Each request sees its current content.
	AccountsPath string
	// StateDirectory gets one subdirectory for each sponsor key, which one process locks.
	StateDirectory string
	Limits
	// MaxFee bounds the fee of one transfer. Zero selects 10 times min_fee, or 10.
	MaxFee uint64
	// IgnoresLostState signs in a period whose charges are unknown, because the key has sponsored transfers and StateDirectory has no log.
	IgnoresLostState bool
	// OnError receives the failures that the operator must fix. Its calls may be concurrent.
	OnError func(error)
	// nonceReadTimeout replaces defaultNonceReadTimeout in tests.
	nonceReadTimeout time.Duration
}

// Service decides on requests for fees. It is safe for concurrent use.
type Service struct {
	options   Options
	signer    client.Sponsor
	directory *storage.Directory
	ledger    *ledger

	accountsMutex sync.Mutex
	accounts      addressfile.Set
	// accountsTime is the start of the last read of the accounts, and accountsError its result.
	accountsTime  time.Time
	accountsError error
}

// Open reads the accounts, the latest block and the period's charges.
func Open(ctx context.Context, options Options) (_ *Service, err error) {
	s := &Service{options: options, signer: options.Client.NewKeySponsor(options.Key), accounts: addressfile.Set{Path: options.AccountsPath}}
	if err := s.accounts.Reload(); err != nil {
		return nil, err
	}
	if _, err := options.Client.RefreshLatestCertificate(ctx); err != nil {
		return nil, fmt.Errorf("reading the latest block: %w", err)
	}
	if version := options.Client.Chain().GetLatestEpoch().GetVersion(); version < 3 {
		return nil, fmt.Errorf("sponsored fees need protocol version 3, and the chain has version %d", version)
	}
	if s.directory, err = storage.OpenDirectory(filepath.Join(options.StateDirectory, "sponsor-"+options.Key.PublicKey().Address().Hex()), "sponsor"); err != nil {
		return nil, err
	}
	if s.ledger, err = openLedger(s.directory, options.Limits, options.Client.GetLatestCertificate().Header.TimestampMS, func() (bool, error) {
		account, err := options.Client.GetAccount(ctx, options.Key.PublicKey().Address())
		if account == nil {
			return false, fmt.Errorf("reading the sponsor's account: %w", err)
		}
		return account.SponsoredCount > 0, nil
	}); err != nil {
		return nil, errors.Join(err, s.directory.Close())
	}
	if options.IgnoresLostState {
		if err := s.ledger.forgetUnknownCharges(); err != nil {
			return nil, errors.Join(err, s.Close())
		}
	} else if s.ledger.used.fees[unknownCharge.accountNonce] > 0 && s.GetUsedTotal() > 0 {
		options.OnError(fmt.Errorf("this key has sponsored transfers, and %s lacks their counts, so nothing is signed until the next period; restore that directory, or pass --ignore-lost-state once", options.StateDirectory))
	}
	return s, nil
}

// Close releases the state directory.
func (s *Service) Close() error { return errors.Join(s.ledger.log.Close(), s.directory.Close()) }

// GetUsedTotal returns the sum of the fees that were signed in the current period, up to the total limit.
func (s *Service) GetUsedTotal() uint64 {
	return min(s.ledger.getTotal(s.options.Client.GetLatestCertificate().Header.TimestampMS), s.options.TotalLimit)
}

func newRefusal(format string, arguments ...any) error {
	return api.NewError(api.CodeSponsorshipRefused, format, arguments...)
}

// grantBatch releases no signature before its fee is durable. Each error that the requester may see is an *api.Error.
func (s *Service) grantBatch(ctx context.Context, batch *api.SponsorshipBatch) (*api.Sponsorships, error) {
	if len(batch.Requests) == 0 || len(batch.Requests) > api.MaxBatchSize {
		return nil, api.NewError(api.CodeBadRequest, "requests has %d elements, expected 1 to %d", len(batch.Requests), api.MaxBatchSize)
	}
	arrivalTime, latest := time.Now(), &s.options.Client.GetLatestCertificate().Header
	requests := make([]client.SponsorshipRequest, len(batch.Requests))
	for index, encoded := range batch.Requests {
		transfer := &requests[index].Transfer
		if err := protocol.Decode(encoded.Transfer, transfer); err != nil || len(encoded.Signature) != len(protocol.Ed25519Signature{}) {
			return nil, api.NewError(api.CodeBadRequest, "request %d does not have an encoded transfer and a signature of 64 bytes", index)
		}
		if err := s.checkTransfer(transfer, protocol.Ed25519Signature(encoded.Signature), latest.Number); err != nil {
			return nil, err
		}
		// The signature comes first, so that only its owner learns whether an account is listed.
		if err := s.checkAccount(transfer.Sender.Address(), arrivalTime); err != nil {
			return nil, err
		}
	}
	signatures, err := s.signer.SignSponsorships(ctx, requests)
	if err != nil {
		s.options.OnError(err)
		return nil, newRefusal("the sponsor's balance does not cover the fees")
	}
	charges := s.listCharges(ctx, requests, latest.Number)
	if ctx.Err() != nil {
		return nil, api.NewError(api.CodeNotReady, "the request has ended")
	}
	if err := s.ledger.addCharges(charges, latest.TimestampMS); err != nil {
		return nil, err
	}
	var granted api.Sponsorships
	for _, signature := range signatures {
		granted.Signatures = append(granted.Signatures, signature[:])
	}
	return &granted, nil
}

func (s *Service) checkTransfer(transfer *protocol.Transfer, signature protocol.Ed25519Signature, latestNumber uint64) error {
	chain := s.options.Client.Chain()
	epoch := chain.GetLatestEpoch()
	maxFee := cmp.Or(s.options.MaxFee, defaultMaxFeeFactor*min(max(epoch.MinFee, 1), math.MaxUint64/defaultMaxFeeFactor))
	maxExpiry := latestNumber + uint64(maxLifetime/epoch.BlockInterval())
	switch sponsor, _ := transfer.GetSponsor(); {
	case sponsor != s.options.Key.PublicKey():
		return api.NewError(api.CodeInvalidTransfer, "the transfer does not name %s as its sponsor", s.options.Key.PublicKey().Address())
	case transfer.Fee > maxFee:
		return newRefusal("the fee %d exceeds the sponsor's maximum of %d", transfer.Fee, maxFee)
	case transfer.Expiry > maxExpiry:
		return newRefusal("the expiry %d is after block %d, which is %s ahead", transfer.Expiry, maxExpiry, maxLifetime)
	case !transfer.Sender.Verify(transfer.BuildSponsorshipRequestMessage(chain.ID), signature):
		return api.NewError(api.CodeInvalidTransfer, "the signature is not the sender's sponsorship request for chain %s", chain.ID)
	}
	if err := epoch.CheckTransferFields(transfer); err != nil {
		return api.NewError(api.CodeInvalidTransfer, "%v", err)
	}
	return nil
}

// listCharges omits each transfer that is expired or whose nonce is used. Such a transfer is still signed, because its
// wallet may not know that another device took the nonce. A failed read of an account omits nothing.
func (s *Service) listCharges(ctx context.Context, requests []client.SponsorshipRequest, latestNumber uint64) (charges []charge) {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(s.options.nonceReadTimeout, defaultNonceReadTimeout))
	defer cancel()
	var reads errgroup.Group
	reads.SetLimit(maxNonceReadCount)
	nextNonces := map[protocol.PublicKey]*uint64{}
	for index := range requests {
		if sender := requests[index].Transfer.Sender; nextNonces[sender] == nil {
			nextNonce := new(uint64)
			nextNonces[sender] = nextNonce
			reads.Go(func() error {
				if account, _ := s.options.Client.GetAccount(ctx, sender.Address()); account != nil {
					*nextNonce = account.Nonce
				}
				return nil
			})
		}
	}
	_ = reads.Wait() // no task returns an error
	for index := range requests {
		if transfer := &requests[index].Transfer; transfer.Expiry > latestNumber && transfer.Nonce >= *nextNonces[transfer.Sender] {
			charges = append(charges, charge{accountNonce{transfer.Sender.Address(), transfer.Nonce}, transfer.Fee})
		}
	}
	return charges
}

// checkAccount uses a read of the accounts that began after arrivalTime, so concurrent requests share one.
// While the file is missing or malformed, an account without a readable row gets an error that wallets retry.
func (s *Service) checkAccount(address protocol.Address, arrivalTime time.Time) error {
	s.accountsMutex.Lock()
	defer s.accountsMutex.Unlock()
	if s.accountsTime.Before(arrivalTime) {
		s.accountsTime = time.Now()
		if s.accountsError = s.accounts.Reload(); s.accountsError != nil {
			s.options.OnError(s.accountsError)
		}
	}
	switch {
	case s.accounts.Contains(address):
		return nil
	case s.accountsError != nil:
		return api.NewError(api.CodeNotReady, "the sponsor's file of accounts is invalid, and no readable row has account %s", address)
	}
	return newRefusal("account %s does not qualify", address)
}

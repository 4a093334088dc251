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
	// OnError receives the failures that the operator must fix. Its calls may be concurrent.
	OnError func(error)
}

// Service decides on requests for fees. It is safe for concurrent use.
type Service struct {
	options   Options
	signer    client.Sponsor
	directory *storage.Directory
	ledger    *ledger

	accountsMutex sync.Mutex
	accounts      addressfile.Set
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
	if s.ledger, err = openLedger(s.directory, options.Limits); err != nil {
		return nil, errors.Join(err, s.directory.Close())
	}
	return s, nil
}

// Close releases the state directory.
func (s *Service) Close() error { return errors.Join(s.ledger.log.Close(), s.directory.Close()) }

// GetUsedTotal returns the sum of the fees that were signed in the current period.
func (s *Service) GetUsedTotal() uint64 {
	return s.ledger.getTotal(s.options.Client.GetLatestCertificate().Header.TimestampMS)
}

func newRefusal(format string, arguments ...any) error {
	return api.NewError(api.CodeSponsorshipRefused, format, arguments...)
}

// grantBatch releases no signature before its fee is durable. Each error that the requester may see is an *api.Error.
func (s *Service) grantBatch(ctx context.Context, batch *api.SponsorshipBatch) (*api.Sponsorships, error) {
	if len(batch.Requests) == 0 || len(batch.Requests) > api.MaxBatchSize {
		return nil, api.NewError(api.CodeBadRequest, "requests has %d elements, expected 1 to %d", len(batch.Requests), api.MaxBatchSize)
	}
	latest := &s.options.Client.GetLatestCertificate().Header
	requests, charges := make([]client.SponsorshipRequest, len(batch.Requests)), make([]charge, len(batch.Requests))
	for index, encoded := range batch.Requests {
		transfer := &requests[index].Transfer
		if err := protocol.Decode(encoded.Transfer, transfer); err != nil || len(encoded.Signature) != len(protocol.Ed25519Signature{}) {
			return nil, api.NewError(api.CodeBadRequest, "request %d does not have an encoded transfer and a signature of 64 bytes", index)
		}
		if err := s.checkTransfer(transfer, protocol.Ed25519Signature(encoded.Signature), latest.Number); err != nil {
			return nil, err
		}
		charges[index] = charge{accountNonce{transfer.Sender.Address(), transfer.Nonce}, transfer.Fee}
		// The signature comes first, so that only its owner learns whether an account is listed.
		if !s.isQualified(charges[index].Address, index == 0) {
			return nil, newRefusal("account %s does not qualify", charges[index].Address)
		}
	}
	if err := s.ledger.addCharges(charges, latest.TimestampMS); err != nil {
		return nil, err
	}
	signatures, err := s.signer.SignSponsorships(ctx, requests)
	if err != nil {
		s.options.OnError(err)
		return nil, newRefusal("the sponsor's balance does not cover the fees")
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

// isQualified keeps the earlier accounts while the file is missing or malformed.
func (s *Service) isQualified(address protocol.Address, mustReload bool) bool {
	s.accountsMutex.Lock()
	defer s.accountsMutex.Unlock()
	if mustReload {
		if err := s.accounts.Reload(); err != nil {
			s.options.OnError(err)
		}
	}
	return s.accounts.Contains(address)
}

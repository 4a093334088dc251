package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/protocol"
)

// blockTimeout bounds one endpoint's time for a certificate and its block.
const blockTimeout = 10 * time.Second

var errPruned = errors.New("it is pruned")

// sourceSet obtains verified certificates and blocks from untrusted endpoints. It is safe for concurrent use.
type sourceSet struct {
	*auditor
	findings  *findingSet
	verifier  *client.Verifier
	endpoints []*source
	// headers holds recent final headers by number.
	headers *lru.Cache[uint64, *protocol.Header]
	// preferredIndex is the endpoint that served the last block.
	preferredIndex atomic.Int64
}

type source struct {
	*client.Endpoint
	isHost atomic.Bool
}

// discoverHosts sets source.isHost, so that fetchBlock skips the endpoints that store no blocks.
func (s *sourceSet) discoverHosts(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	parallel.Run(8*maxRequestCount, len(s.endpoints), func(index int) {
		status, err := s.endpoints[index].GetStatus(ctx)
		s.endpoints[index].isHost.Store(err == nil && status.Role == api.RoleChecker)
	})
}

// checkAnswer returns err, after recording it as a finding if it proves misconduct.
func (s *sourceSet) checkAnswer(endpoint *source, err error) error {
	if conflict, isConflict := errors.AsType[*client.ConflictError](err); isConflict {
		s.findings.addFinding(findingConflict, checkerQuorum, conflict.Second.Header.Height, conflict.Error())
	} else if provesMisconduct(err) {
		s.findings.addFinding(findingInvalidAnswer, endpoint.URL, 0, err.Error())
	}
	return err
}

// decodeHeader returns the unverified header of a certificate. The error for another chain is no finding.
func (s *sourceSet) decodeHeader(encoded []byte) (*protocol.Header, error) {
	var certificate protocol.Certificate
	if err := protocol.Decode(encoded, &certificate); err != nil {
		return nil, err
	}
	if certificate.Header.ChainID != s.Chain.ID {
		return nil, fmt.Errorf("the endpoint serves chain %s, expected %s", certificate.Header.ChainID, s.Chain.ID)
	}
	return new(certificate.Header), nil
}

// verifyHeader returns the header of a certificate. It checks the signatures only if that header is new.
func (s *sourceSet) verifyHeader(ctx context.Context, endpoint *source, encoded []byte) (*protocol.Header, error) {
	header, err := s.decodeHeader(encoded)
	if err != nil {
		return nil, err
	}
	if known, _ := s.headers.Get(header.Number); known == nil || *known != *header {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		if _, err := s.verifier.ForEndpoint(ctx, endpoint.Endpoint).VerifyCertificate(encoded); err != nil {
			return nil, err
		}
		s.epochs.adoptChain(s.verifier.GetChain())
		s.headers.Add(header.Number, header)
	}
	return header, nil
}

// fetchBlock asks each producer and gateway in turn. A copy with a bad signature counts only if none has a better one.
func (s *sourceSet) fetchBlock(ctx context.Context, number uint64) (best *fetchedBlock, _ error) {
	cause, firstIndex := errors.New("no endpoint is a producer or a gateway"), int(s.preferredIndex.Load())
	for offset := range s.endpoints {
		index := (firstIndex + offset) % len(s.endpoints)
		if s.endpoints[index].isHost.Load() {
			continue
		}
		block, err := s.readBlock(ctx, s.endpoints[index], number)
		switch best = cmp.Or(block, best); {
		case s.checkAnswer(s.endpoints[index], err) == nil && block.statelessErr == nil:
			s.preferredIndex.Store(int64(index))
			return block, nil
		case client.GetErrorCode(err) == api.CodePruned:
			cause = errPruned
		case err != nil && !errors.Is(cause, errPruned):
			cause = err
		}
	}
	if best == nil {
		return nil, fmt.Errorf("no endpoint serves number %d: %w", number, cause)
	}
	// No transfer ID covers a signature, so the endpoints may have altered it.
	s.findings.addFinding(findingInvalidSignature, "the endpoints or "+checkerQuorum, best.Header.Height, fmt.Sprintf("number %d: %v", number, best.statelessErr))
	best.statelessErr = nil
	return best, nil
}

func (s *sourceSet) readBlock(ctx context.Context, endpoint *source, number uint64) (*fetchedBlock, error) {
	ctx, cancel := context.WithTimeout(ctx, blockTimeout)
	defer cancel()
	block, err := endpoint.GetBlock(ctx, number)
	if err != nil {
		return nil, err
	}
	header, isKnown := s.headers.Get(number)
	if !isKnown || block.Header != *header { // An honest endpoint may serve another chain, or the other side of a fork.
		answer, err := endpoint.GetCertificate(ctx, number)
		if err != nil {
			return nil, err
		}
		if header, err = s.verifyHeader(ctx, endpoint, answer.Certificate); err != nil {
			return nil, err
		}
	}
	fetched, err := s.verifyBlock(header, block)
	if err != nil || header.Number != number {
		return nil, errors.Join(fmt.Errorf("%w: the answer is not the block of number %d", protocol.ErrInvalid, number), err)
	}
	return fetched, nil
}

// readParticipation returns the view of the first endpoint that has one, with the names of the genesis or of node keys.
func (s *sourceSet) readParticipation(ctx context.Context) *api.Participation {
	for _, endpoint := range s.endpoints[:min(len(s.endpoints), streamCount)] {
		requestContext, cancel := context.WithTimeout(ctx, statusTimeout)
		view, err := endpoint.GetParticipation(requestContext)
		cancel()
		if err != nil || len(view.Hosts) > int(max(s.Chain.GetGenesisEpoch().CheckerCount, protocol.MaxPoolSize)) || !hasKnownProducers(s.Chain, view) {
			continue
		}
		// A name becomes a label of a metric, so it must be distinct, and no free text.
		isFounder, isSeen := map[string]bool{}, map[string]bool{}
		for _, host := range s.Chain.GetGenesisEpoch().Hosts {
			isFounder[host.Name] = true
		}
		view.Hosts = slices.DeleteFunc(view.Hosts, func(host api.HostParticipation) bool {
			_, keyErr := protocol.ParseHash(host.Name)
			isDropped := isSeen[host.Name] || !isFounder[host.Name] && keyErr != nil
			isSeen[host.Name] = true
			return isDropped
		})
		return view
	}
	return &api.Participation{}
}

// hasKnownProducers reports whether view names the producers of an epoch. An endpoint reports on its current one, which is not
// the latest while a change is announced.
func hasKnownProducers(chain *protocol.Chain, view *api.Participation) bool {
	return slices.ContainsFunc(chain.ListEpochs(), func(epoch *protocol.Epoch) bool {
		return slices.EqualFunc(epoch.Producers, view.Producers, func(known protocol.Producer, served api.ProducerParticipation) bool { return known.Name == served.Name })
	})
}

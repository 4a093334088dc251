package audit

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// streamCount nodes are followed at a time. Nodes flood every record, so one honest node suffices.
	streamCount    = 8
	reconnectDelay = time.Second
)

// streamReader verifies the certificates, lists, fraud proofs and evidence that nodes store.
type streamReader struct {
	*sourceSet
	lists *listTracker
	// accepted holds the hashes of recent valid records.
	accepted *lru.Cache[protocol.Hash, struct{}]
	// accused holds the hashes of recent headers with a valid fraud proof.
	accused *lru.Cache[protocol.Hash, struct{}]
	// isListNeeded reports whether a list with deadline can still be checked.
	isListNeeded func(deadline uint64) bool
}

// readStreams follows the first endpoint and random other ones until ctx ends. Each stream has its own share of the endpoints.
func (r *streamReader) readStreams(ctx context.Context, onError func(error)) {
	endpoints := slices.Clone(r.endpoints)
	rand.Shuffle(len(endpoints)-1, func(i, j int) { endpoints[i+1], endpoints[j+1] = endpoints[j+1], endpoints[i+1] })
	parallel.Run(streamCount, min(streamCount, len(endpoints)), func(firstIndex int) {
		for index := firstIndex; ctx.Err() == nil; timing.Sleep(ctx, reconnectDelay) {
			onError(r.checkAnswer(endpoints[index], r.readStream(ctx, endpoints[index])))
			if index += streamCount; index >= len(endpoints) {
				index = firstIndex
			}
		}
	})
}

func (r *streamReader) readStream(ctx context.Context, endpoint *source) error {
	return endpoint.StreamEvents(ctx, "", func(event client.Event) error {
		switch event.Name {
		case "":
			return r.readStoredRecords(ctx, endpoint)
		case api.EventCertificate:
			return handleEvent(endpoint, event, func(_ *source, served api.Certificate) error { return r.addCertificate(ctx, endpoint, served) })
		case api.EventEvidence:
			return handleEvent(endpoint, event, r.addEvidence)
		case api.EventFraudProof:
			return handleEvent(endpoint, event, r.addFraudProof)
		case api.EventInclusionList:
			return handleEvent(endpoint, event, r.addList)
		}
		return nil
	})
}

func handleEvent[T any](endpoint *source, event client.Event, add func(*source, T) error) error {
	var record T
	if err := json.Unmarshal(event.Data, &record); err != nil {
		return err
	}
	return add(endpoint, record)
}

// readStoredRecords reads what precedes a new stream. The certificate comes last, so that the replay starts with the lists known.
func (r *streamReader) readStoredRecords(ctx context.Context, endpoint *source) error {
	ctx, cancel := context.WithTimeout(ctx, 4*requestTimeout)
	defer cancel()
	latest, err := endpoint.GetLatestCertificate(ctx)
	if err == nil {
		_, err = r.decodeHeader(latest.Certificate)
	}
	if err == nil {
		err = readPages(ctx, endpoint, endpoint.ListEvidence, func(page *api.EvidencePage) ([]api.Evidence, string) { return page.Evidence, page.NextCursor }, r.addEvidence)
	}
	if err == nil {
		err = readPages(ctx, endpoint, endpoint.ListFraudProofs, func(page *api.FraudProofPage) ([]api.FraudProof, string) { return page.FraudProofs, page.NextCursor }, r.addFraudProof)
	}
	if err == nil {
		err = readPages(ctx, endpoint, endpoint.ListInclusionLists, func(page *api.InclusionListPage) ([]api.InclusionList, string) {
			return page.InclusionLists, page.NextCursor
		}, r.addList)
	}
	if err != nil {
		return err
	}
	return r.addCertificate(ctx, endpoint, *latest)
}

func readPages[P, T any](ctx context.Context, endpoint *source, list func(context.Context, string) (*P, error), split func(*P) ([]T, string), add func(*source, T) error) error {
	for cursor, isFirst := "", true; isFirst || cursor != ""; isFirst = false {
		page, err := list(ctx, cursor)
		if err != nil {
			return err
		}
		var records []T
		records, cursor = split(page)
		for _, record := range records {
			if err := add(endpoint, record); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *streamReader) addCertificate(ctx context.Context, endpoint *source, served api.Certificate) error {
	_, err := r.verifyHeader(ctx, endpoint, served.Certificate)
	return err
}

// verifyRecord decodes encoded into record and calls accept, which verifies it, unless the same bytes have passed recently.
func (r *streamReader) verifyRecord(endpoint *source, encoded []byte, record protocol.Encodable, accept func() error) error {
	key := sha256.Sum256(encoded)
	if r.accepted.Contains(key) {
		return nil
	}
	err := protocol.Decode(encoded, record)
	if err == nil {
		if err = r.epochs.verifyWithEpochs(endpoint.Endpoint, nil, accept); err == nil {
			r.accepted.Add(key, struct{}{})
		}
	}
	return err
}

func (r *streamReader) addEvidence(endpoint *source, served api.Evidence) error {
	var evidence protocol.Evidence
	return r.verifyRecord(endpoint, served.Evidence, &evidence, func() (err error) {
		if err = r.Chain.VerifyEvidence(&evidence); err == nil {
			r.findings.addEvidence(&evidence)
		}
		return err
	})
}

func (r *streamReader) addFraudProof(endpoint *source, served api.FraudProof) error {
	var proof protocol.FraudProof
	return r.verifyRecord(endpoint, served.Proof, &proof, func() error {
		if r.isSuperseded(&proof.Header, proof.GetParent()) { // It depends on epoch 1, which may arrive between two calls.
			return nil
		}
		fraud, err := r.Chain.VerifyFraudProof(&proof)
		if err == nil {
			r.accused.Add(proof.Header.Hash(), struct{}{})
			r.findings.addFraudProof(&proof, fraud)
		}
		return err
	})
}

func (r *streamReader) addList(endpoint *source, served api.InclusionList) error {
	if !r.isListNeeded(served.Deadline) {
		return nil
	}
	var list protocol.InclusionList
	return r.verifyRecord(endpoint, served.List, &list, func() (err error) {
		if err = r.Chain.VerifyInclusionList(&list); err == nil {
			r.lists.addList(&list)
		}
		return err
	})
}

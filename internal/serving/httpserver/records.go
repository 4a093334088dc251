package httpserver

import (
	"cmp"
	"net/http"
	"strconv"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// recordReader encodes the node's records, as pages and as events.
type recordReader struct {
	options *Options
	lookups workerPool
	// events holds encoded events by sequence.
	events *lru.Cache[uint64, []byte]
}

// readRecord returns a record's event name and JSON form. The value is nil if the record has been pruned.
func (r *recordReader) readRecord(record *records.Metadata) (name string, value any, err error) {
	data, err := r.options.Records.ReadRecord(record)
	if data == nil {
		return "", nil, err
	}
	switch kind := record.Key.Kind; {
	case kind.IsFraudProof():
		value, err = convertRecord(data, func(proof *protocol.FraudProof) any { return api.NewFraudProof(proof, record.Fraud) })
		return api.EventFraudProof, value, err
	case kind.IsEvidence():
		value, err = convertRecord(data, func(evidence *protocol.Evidence) any {
			converted := api.NewEvidence(evidence)
			converted.Checkers = r.options.Chain.ListGuiltyCheckers(evidence)
			return converted
		})
		return api.EventEvidence, value, err
	case kind == wire.KindInclusionList:
		value, err = convertRecord(data, func(list *protocol.InclusionList) any { return api.NewInclusionList(r.options.Chain.ID, list) })
		return api.EventInclusionList, value, err
	}
	value, err = convertRecord(data, func(certificate *protocol.Certificate) any { return api.NewCertificate(certificate) })
	return api.EventCertificate, value, err
}

func convertRecord[T any, P interface {
	*T
	protocol.Encodable
}](data []byte, convert func(P) any) (any, error) {
	value := P(new(T))
	if err := protocol.Decode(data, value); err != nil {
		return nil, err
	}
	return convert(value), nil
}

// readPage returns the page that request selects from the records of kinds, whose JSON form is T.
func readPage[T any](r *recordReader, request *http.Request, kinds ...wire.RecordKind) (page []T, nextCursor string, err error) {
	cursor, cursorErr := parseQueryUint(request, "cursor", 0)
	limit, limitErr := parsePageLimit(request)
	isNewestFirst, orderErr := parseQueryFlag(request, "order", "newest")
	if err := cmp.Or(cursorErr, limitErr, orderErr); err != nil {
		return nil, "", err
	}
	var selected []*records.Metadata
	if isNewestFirst {
		selected = r.options.Records.ListNewestRecords(limit, kinds...)
	} else {
		selected = r.options.Records.ListRecords(cursor, limit+1, kinds...)
	}
	page, size := []T{}, 0
	for index, record := range selected {
		if size += record.Size; index == limit || index > 0 && size > maxPageSize {
			if !isNewestFirst {
				nextCursor = strconv.FormatUint(selected[index-1].Sequence, 10)
			}
			break
		}
		_, value, err := r.readRecord(record)
		if err != nil {
			return nil, "", err
		}
		if value != nil {
			page = append(page, value.(T))
		}
	}
	return page, nextCursor, nil
}

func (r *recordReader) listFraudProofs(_ http.ResponseWriter, request *http.Request) (response, error) {
	page, nextCursor, err := readPage[api.FraudProof](r, request, wire.KindSealedFraud, wire.KindProposalFraud)
	if err != nil {
		return response{}, err
	}
	return newJSONResponse(http.StatusOK, api.FraudProofPage{FraudProofs: page, NextCursor: nextCursor})
}

func (r *recordReader) listEvidence(_ http.ResponseWriter, request *http.Request) (response, error) {
	page, nextCursor, err := readPage[api.Evidence](r, request, wire.KindDoubleSeal, wire.KindDoubleVote, wire.KindDoubleList)
	if err != nil {
		return response{}, err
	}
	return newJSONResponse(http.StatusOK, api.EvidencePage{Evidence: page, NextCursor: nextCursor})
}

func (r *recordReader) listInclusionLists(_ http.ResponseWriter, request *http.Request) (response, error) {
	page, nextCursor, err := readPage[api.InclusionList](r, request, wire.KindInclusionList)
	if err != nil {
		return response{}, err
	}
	return newJSONResponse(http.StatusOK, api.InclusionListPage{InclusionLists: page, NextCursor: nextCursor})
}

// runAccusation runs one verification at a time, and pauses after each: anonymous callers get at most a fifth of a core.
func (s *Server) runAccusation(request *http.Request, verify func() error) error {
	if err := s.accusations.acquire(request.Context()); err != nil {
		return err
	}
	start := time.Now()
	defer func() { time.AfterFunc(accusationPauseFactor*time.Since(start), s.accusations.release) }()
	return verify()
}

func (s *Server) submitFraudProof(_ http.ResponseWriter, request *http.Request) (answer response, err error) {
	var body api.FraudProofRequest
	err = withJSONBody(request, maxFraudProofBodySize, s.fraudProofMemory, &body, func() error {
		var proof protocol.FraudProof
		if err := protocol.Decode(body.Proof, &proof); err != nil {
			return api.NewError(api.CodeInvalidFraudProof, "%v", err)
		}
		return s.runAccusation(request, func() error {
			fraud, err := s.options.Node.SubmitFraudProof(&proof)
			if err == nil {
				answer, err = newJSONResponse(http.StatusOK, api.NewFraudProof(&proof, fraud))
			}
			return err
		})
	})
	return answer, err
}

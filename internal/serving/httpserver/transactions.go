package httpserver

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/feed"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/protocol"
)

var errDropped = api.NewError(api.CodeOverloaded, "the transfer has left the mempool: it expired, waited too long, or yielded to a higher fee").WithCause(api.CauseDropped, time.Second)

// resultList builds an api.TransactionList.
type resultList struct {
	api.TransactionList
	server *Server
}

func (s *Server) newResultList(count int) *resultList {
	return &resultList{api.TransactionList{Results: make([]api.TransactionResult, count), Certificates: []api.Certificate{}}, s}
}

// setResult sets a result's status and proof, and adds the proof's certificate unless the list has it.
func (l *resultList) setResult(index int, transaction service.Transaction) {
	result := &l.Results[index]
	result.Status = transaction.Status
	if transaction.Proof == nil {
		return
	}
	result.Number, result.Proof = transaction.Certificate.Header.Number, protocol.Encode(transaction.Proof)
	l.addCertificate(transaction.Certificate)
}

func (l *resultList) addCertificate(certificate *protocol.Certificate) {
	if !slices.ContainsFunc(l.Certificates, func(listed api.Certificate) bool { return listed.Number == certificate.Header.Number }) {
		l.Certificates = append(l.Certificates, *l.server.encodeCertificate(certificate))
	}
}

// countElements returns the size of the batch in data, without parsing it. Base64 has no comma, so every comma of a
// valid batch separates two elements.
func countElements(data []byte) int { return bytes.Count(data, []byte{','}) + 1 }

// parseCompactBatch returns the transactions of a body without whitespace or escapes, and nil for any other body.
// encoding/json scans each byte four times, which is most of the cost of a refusal (journal/overload.md).
func parseCompactBatch(data []byte) transferBatch {
	data, hasPrefix := bytes.CutPrefix(data, []byte(`{"transactions":["`))
	data, hasSuffix := bytes.CutSuffix(data, []byte(`"]}`))
	count := countElements(data)
	// The base64 decoder would skip line breaks.
	if !hasPrefix || !hasSuffix || count > api.MaxBatchSize || bytes.IndexByte(data, '\n') >= 0 || bytes.IndexByte(data, '\r') >= 0 {
		return nil
	}
	batch, buffer := make(transferBatch, 0, count), make([]byte, 0, base64.StdEncoding.DecodedLen(len(data)))
	for element := range bytes.SplitSeq(data, []byte(`","`)) {
		decoded, err := base64.StdEncoding.AppendDecode(buffer, element)
		if err != nil {
			return nil
		}
		batch, buffer = append(batch, decoded), decoded[len(decoded):]
	}
	return batch
}

// transferBatch is api.SubmitRequest.Transactions with a bound on the element count that applies before allocation.
type transferBatch [][]byte

func (b *transferBatch) UnmarshalJSON(data []byte) error {
	if countElements(data) > api.MaxBatchSize {
		return api.NewError(api.CodeTooLarge, "transactions has more than %d elements", api.MaxBatchSize)
	}
	return json.Unmarshal(data, (*[][]byte)(b))
}

// admitTransfers parses the body and submits its transfers. Each result is refused or pending.
func (s *Server) admitTransfers(request *http.Request) (list *resultList, err error) {
	var body struct {
		Transaction  []byte        `json:"transaction"`
		Transactions transferBatch `json:"transactions"`
	}
	err = withBody(request, maxSubmitBodySize, s.requestMemory, func(data []byte) error {
		if body.Transactions = parseCompactBatch(data); body.Transactions == nil {
			if err := parseJSON(data, &body); err != nil {
				return err
			}
		}
		if (body.Transaction == nil) == (len(body.Transactions) == 0) {
			return api.NewError(api.CodeBadRequest, "the body must have either transaction or a non-empty transactions")
		}
		if body.Transaction != nil {
			body.Transactions = transferBatch{body.Transaction}
		}
		list = s.newResultList(len(body.Transactions))
		transfers := make([]protocol.Transfer, 0, len(body.Transactions))
		for index, data := range body.Transactions {
			transfers = append(transfers, protocol.Transfer{})
			if err := protocol.Decode(data, &transfers[len(transfers)-1]); err != nil {
				transfers = transfers[:len(transfers)-1]
				list.Results[index] = api.TransactionResult{Status: api.StatusRefused, Error: api.NewError(api.CodeInvalidTransfer, "%v", err)}
			}
		}
		ids, errs, err := s.submissions.Submit(transfers)
		if err != nil {
			return err
		}
		if forward := s.options.ForwardTransfers; forward != nil {
			forward(transfers, ids, errs)
		}
		for index := range list.Results {
			if result := &list.Results[index]; result.Error == nil {
				result.ID, result.Status = ids[0], api.StatusPending
				if errs[0] != nil {
					result.Status, result.Error = api.StatusRefused, s.convertError(errs[0])
				}
				ids, errs = ids[1:], errs[1:]
			}
		}
		return nil
	})
	return list, err
}

// needsResultList reports whether the first result's error cannot stand for every result. With needsEachCode it stands
// only for retryable refusals of its own code: a gateway's batch mixes the transfers of its clients.
func needsResultList(results []api.TransactionResult, needsEachCode bool) bool {
	return slices.ContainsFunc(results, func(result api.TransactionResult) bool {
		return result.Error == nil || needsEachCode && (!result.Error.IsRetryable() || result.Error.Code != results[0].Error.Code)
	})
}

func (s *Server) submitTransactions(writer http.ResponseWriter, request *http.Request) (response, error) {
	timeout, err := parseWaitTimeout(request)
	if err != nil {
		return response{}, err
	}
	isStreamed, err := parseQueryFlag(request, "stream", "true")
	if err != nil {
		return response{}, err
	}
	if s.submissions.IsFull() {
		// net/http closes a connection with a large unread body, and the client may then miss the refusal.
		_, _ = io.CopyN(io.Discard, request.Body, maxSubmitBodySize)
		return response{}, service.ErrQueueFull
	}
	startTime := time.Now()
	list, err := s.admitTransfers(request)
	if err != nil {
		return response{}, err
	}
	defer s.traces.traceResults(startTime, list.Results...)
	needsEachCode := isStreamed || request.Header.Get(feed.GatewayHeader) != ""
	if !needsResultList(list.Results, needsEachCode) {
		return response{}, list.Results[0].Error
	}
	if isStreamed {
		s.streamResults(writer, request, timeout, list)
		return response{}, nil
	}
	if hasRetryableRefusal(list.Results) {
		// Accepted transfers may wait for the nonce of a refused one, which only the client's retry supplies.
		timeout = 0
	}
	if !s.waitForResults(request, timeout, s.computeLastNumber(request), list) && timeout > 0 {
		s.refuseDropped(request, list)
	}
	if !needsResultList(list.Results, needsEachCode) {
		return response{}, list.Results[0].Error
	}
	if hasRetryableRefusal(list.Results) {
		writer.Header().Set("Retry-After", "1")
	}
	if slices.ContainsFunc(list.Results, func(result api.TransactionResult) bool { return result.Status == api.StatusPending }) {
		return newJSONResponse(http.StatusAccepted, list.TransactionList)
	}
	return newJSONResponse(http.StatusOK, list.TransactionList)
}

func hasRetryableRefusal(results []api.TransactionResult) bool {
	return slices.ContainsFunc(results, func(result api.TransactionResult) bool { return result.Error != nil && result.Error.IsRetryable() })
}

// refuseDropped refuses each pending result of list whose transfer a producer has dropped since its admission.
func (s *Server) refuseDropped(request *http.Request, list *resultList) {
	for index := 0; index < len(list.Results) && s.options.ForwardTransfers == nil && request.Context().Err() == nil; index++ {
		if result := &list.Results[index]; result.Status == api.StatusPending {
			_, err := s.producer.GetTransaction(result.ID)
			if failure, isFailure := errors.AsType[*api.Error](err); isFailure && failure.Code == api.CodeNotFound {
				result.Status, result.Error = api.StatusRefused, errDropped
			}
		}
	}
}

func (s *Server) getTransaction(_ http.ResponseWriter, request *http.Request) (response, error) {
	id, err := parsePathHash(request, "id")
	if err != nil {
		return response{}, err
	}
	timeout, err := parseWaitTimeout(request)
	if err != nil {
		return response{}, err
	}
	waitForTransaction := s.waitForHostTransaction
	if s.producer != nil {
		waitForTransaction = s.waitForProducerTransaction
	}
	transaction, err := waitForTransaction(request, timeout, id)
	if err != nil {
		return response{}, err
	}
	answer := api.Transaction{ID: id, Status: transaction.Status}
	if transaction.Proof != nil {
		// An old receipt would miss the cache of encodeCertificate, and evict a recent certificate from it.
		receipt := protocol.Receipt{Certificate: *transaction.Certificate, Proof: *transaction.Proof}
		answer.Number, answer.Receipt = receipt.Certificate.Header.Number, protocol.Encode(&receipt)
	}
	return newJSONResponse(http.StatusOK, answer)
}

package httpserver

import (
	"cmp"
	"net/http"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/protocol"
)

// smallPageLimit is the count of transactions up to which a subscription's page counts as a lookup, so that
// notifications do not wait for bulk reads.
const smallPageLimit = 8

func parseHistoryQuery(request *http.Request) (query service.HistoryQuery, timeout time.Duration, err error) {
	address, addressErr := parsePathAddress(request)
	limit, limitErr := parsePageLimit(request)
	timeout, timeoutErr := parseWaitTimeout(request)
	parameters := request.URL.Query()
	query = service.HistoryQuery{Address: address, Cursor: parameters.Get("cursor"), Limit: limit}
	if parameters.Has("after") {
		query.After = new(uint64)
		*query.After, err = parseUint("after", parameters.Get("after"))
	} else if timeout > 0 {
		err = api.NewError(api.CodeBadRequest, "wait needs the parameter after")
	}
	return query, timeout, cmp.Or(addressErr, limitErr, timeoutErr, err)
}

func (s *Server) listAccountTransactions(writer http.ResponseWriter, request *http.Request) (response, error) {
	query, timeout, err := parseHistoryQuery(request)
	if err != nil {
		return response{}, err
	}
	if query.After == nil || query.Cursor != "" {
		return s.readLargePage(request, query)
	}
	client := identifyClient(request.RemoteAddr)
	for deadline, mayWait := time.Now().Add(timeout), timeout > 0; ; {
		changed, stop := s.producer.WatchAccount(query.Address)
		answer, err := s.readFirstPage(request, query, mayWait)
		if answer.status == 0 && err == nil && !s.subscriptions.tryAcquire(client, 1) {
			err = errTooManySubscriptions
		}
		if answer.status != 0 || err != nil {
			stop()
			return answer, err
		}
		endWait := func() { stop(); s.subscriptions.release(client, 1) }
		if s.parking.parkRequest(changed, writer, request, deadline, endWait) {
			return response{isParked: true}, nil
		}
		mayWait = s.blockRequest(request, time.Until(deadline), changed.Done())
		endWait()
	}
}

// readFirstPage answers a query with After. With mayWait, it returns no answer in place of a complete, empty page.
// A stale page never waits, so that its client can ask another node.
func (s *Server) readFirstPage(request *http.Request, query service.HistoryQuery, mayWait bool) (response, error) {
	var page service.History
	small := query
	small.Limit = min(query.Limit, smallPageLimit)
	isStale, err := acceptStaleRead(request, s.lookups.run(request.Context(), func() (err error) {
		page, err = s.producer.ListAccountTransactions(small)
		return err
	}))
	if err != nil {
		return response{}, err
	}
	switch lastNumber := page.Account.Certificate.Header.Number; {
	case mayWait && !isStale && len(page.Transactions) == 0 && page.FirstNumber-1 <= *query.After:
		return response{}, nil
	case lastNumber < *query.After:
		return response{}, api.NewError(api.CodeNotReady, "after is %d, above this node's latest number %d", *query.After, lastNumber)
	case page.NextCursor != "" && query.Limit > small.Limit:
		return s.readLargePage(request, query)
	}
	return s.encodeHistory(&page, isStale)
}

func (s *Server) readLargePage(request *http.Request, query service.HistoryQuery) (answer response, _ error) {
	err := s.runBulkRead(request, func() error {
		page, err := s.producer.ListAccountTransactions(query)
		isStale, err := acceptStaleRead(request, err)
		if err == nil {
			answer, err = s.encodeHistory(&page, isStale)
		}
		return err
	})
	return answer, err
}

func (s *Server) encodeHistory(page *service.History, isStale bool) (response, error) {
	list := s.newResultList(len(page.Transactions))
	list.NextCursor, list.FirstNumber, list.IsStale = page.NextCursor, page.FirstNumber, isStale
	for index, transaction := range page.Transactions {
		list.Results[index].ID = transaction.Proof.Transfer.ComputeID(s.options.Chain.ID)
		list.setResult(index, transaction)
	}
	if account := page.Account; account != nil {
		list.LastNumber, list.AccountProof = account.Certificate.Header.Number, protocol.Encode(&account.Proof)
		list.addCertificate(account.Certificate)
	}
	answer, err := newJSONResponse(http.StatusOK, list.TransactionList)
	answer.isUnready = isStale
	return answer, err
}

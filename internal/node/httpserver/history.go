package httpserver

import (
	"cmp"
	"net/http"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/node/service"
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

func (s *Server) listAccountTransactions(_ http.ResponseWriter, request *http.Request) (answer response, _ error) {
	query, timeout, err := parseHistoryQuery(request)
	if err != nil {
		return response{}, err
	}
	if query.After != nil && query.Cursor == "" {
		if page, err := s.waitForHistory(request, timeout, query); err != nil {
			return response{}, err
		} else if page.NextCursor == "" || query.Limit <= smallPageLimit {
			return s.encodeHistory(&page)
		}
	}
	err = s.runBulkRead(request, func() error {
		page, err := s.producer.ListAccountTransactions(query)
		if err == nil {
			answer, err = s.encodeHistory(&page)
		}
		return err
	})
	return answer, err
}

// waitForHistory returns a small first page once it has a transaction or a gap, or when the wait ends.
func (s *Server) waitForHistory(request *http.Request, timeout time.Duration, query service.HistoryQuery) (page service.History, err error) {
	query.Limit = min(query.Limit, smallPageLimit)
	for deadline, isWaiting := time.Now().Add(timeout), timeout > 0; ; {
		changed, stop := s.producer.WatchAccount(query.Address)
		err = s.lookups.run(request.Context(), func() (err error) {
			page, err = s.producer.ListAccountTransactions(query)
			return err
		})
		if err != nil || !isWaiting || len(page.Transactions) > 0 || page.FirstNumber-1 > *query.After {
			stop()
			break
		}
		page = service.History{} // A waiting request retains no proof.
		isWaiting, err = s.waitWithin(s.subscriptions, errTooManySubscriptions, request, time.Until(deadline), 1, changed)
		if stop(); err != nil {
			break
		}
	}
	if err == nil && page.Account.Certificate.Header.Number < *query.After {
		err = api.NewError(api.CodeNotReady, "after is %d, above this node's latest number %d", *query.After, page.Account.Certificate.Header.Number)
	}
	return page, err
}

func (s *Server) encodeHistory(page *service.History) (response, error) {
	list := s.newResultList(len(page.Transactions))
	list.NextCursor, list.FirstNumber = page.NextCursor, page.FirstNumber
	for index, transaction := range page.Transactions {
		list.Results[index].ID = transaction.Proof.Transfer.ComputeID(s.options.Chain.ID)
		list.setResult(index, transaction)
	}
	if account := page.Account; account != nil {
		list.LastNumber, list.AccountProof = account.Certificate.Header.Number, protocol.Encode(&account.Proof)
		list.addCertificate(account.Certificate)
	}
	return newJSONResponse(http.StatusOK, list.TransactionList)
}

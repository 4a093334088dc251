package httpserver

import (
	"cmp"
	"net/http"
	"runtime"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/protocol"
)

func (s *Server) submitForInclusion(_ http.ResponseWriter, request *http.Request) (response, error) {
	timeout, err := parseTimeout(request)
	if err != nil {
		return response{}, err
	}
	startTime := time.Now()
	var body api.InclusionRequest
	var id protocol.Hash
	client := identifyClient(request.RemoteAddr).String()
	err = withJSONBody(request, maxInclusionBodySize, s.requestMemory, &body, func() error {
		var transfer protocol.Transfer
		if err := protocol.Decode(body.Transaction, &transfer); err != nil {
			return api.NewError(api.CodeInvalidTransfer, "transaction: %v", err)
		}
		funds, err := decodeFunds(&body)
		if err != nil {
			return err
		}
		return s.verifications.run(request.Context(), func() (err error) {
			runtime.Gosched() // See limitedListener.isYielding.
			id, err = s.checker.SubmitForInclusion(&transfer, funds, client)
			return err
		})
	})
	if err != nil {
		return response{}, err
	}
	body = api.InclusionRequest{} // its memory is no longer charged
	var list *protocol.InclusionList
	if err := s.waitForHost(request, timeout, func() bool { list = s.checker.GetInclusionList(id); return list != nil }); err != nil {
		return response{}, err
	}
	if list == nil {
		if request.Context().Err() != nil {
			s.checker.WithdrawSubmission(id, client)
		}
		s.traces.traceResults(startTime, api.TransactionResult{ID: id, Status: api.StatusPending})
		return response{}, api.NewError(api.CodeNotReady, "transfer %s has no inclusion list yet; the host keeps trying", id)
	}
	s.traces.traceResults(startTime, api.TransactionResult{ID: id, Status: api.StatusListed})
	return newJSONResponse(http.StatusOK, api.NewInclusionList(s.options.Chain.ID, list))
}

// decodeFunds returns nil if the request has no proof of funds.
func decodeFunds(body *api.InclusionRequest) (*service.Account, error) {
	if len(body.FundsCertificate) == 0 && len(body.FundsProof) == 0 {
		return nil, nil
	}
	funds := &service.Account{Certificate: &protocol.Certificate{}}
	return funds, cmp.Or(decodeField("funds_certificate", body.FundsCertificate, funds.Certificate), decodeField("funds_proof", body.FundsProof, &funds.Proof))
}

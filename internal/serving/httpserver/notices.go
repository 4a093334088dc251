package httpserver

import (
	"net/http"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

// submitNotices shares the limits of submitFraudProof, because a notice can hold a fraud proof.
func (s *Server) submitNotices(_ http.ResponseWriter, request *http.Request) (response, error) {
	var body api.NoticesRequest
	err := withJSONBody(request, maxFraudProofBodySize, s.fraudProofMemory, &body, func() error {
		if count := len(body.Notices); count == 0 || count > protocol.MaxNoticeListCount {
			return api.NewError(api.CodeBadRequest, "notices has %d elements, expected 1 to %d", count, protocol.MaxNoticeListCount)
		}
		notices := make([]protocol.Notice, len(body.Notices))
		for index, encoded := range body.Notices {
			if err := protocol.Decode(encoded, &notices[index]); err != nil {
				return api.NewError(api.CodeInvalidNotice, "notice %d: %v", index, err)
			}
		}
		return s.runAccusation(request, func() error { return s.options.Node.SubmitNotices(notices) })
	})
	if err != nil {
		return response{}, err
	}
	return newJSONResponse(http.StatusOK, api.NoticesAnswer{AcceptedCount: len(body.Notices)})
}

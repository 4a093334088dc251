package httpserver

import (
	"net/http"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

func parsePathAddress(request *http.Request) (protocol.Address, error) {
	address, err := protocol.ParseAddress(request.PathValue("address"))
	if err != nil {
		return address, api.NewError(api.CodeBadRequest, "address: %v", err)
	}
	return address, nil
}

func (s *Server) getAccount(_ http.ResponseWriter, request *http.Request) (response, error) {
	address, err := parsePathAddress(request)
	if err != nil {
		return response{}, err
	}
	account, err := s.options.Node.GetAccount(address)
	isStale, err := acceptStaleRead(request, err)
	if err != nil {
		return response{}, err
	}
	header, slot := &account.Certificate.Header, account.Slot
	answer, err := newJSONResponse(http.StatusOK, api.Account{
		Address: account.Proof.Address, Exists: slot.Exists, Balance: slot.Balance, Nonce: slot.Nonce, Number: header.Number, IsStale: isStale,
		Certificate: s.encodeCertificate(account.Certificate).Certificate, Proof: protocol.Encode(&account.Proof),
	})
	answer.isUnready = isStale
	return answer, err
}

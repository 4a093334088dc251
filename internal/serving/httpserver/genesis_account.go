package httpserver

import (
	"context"
	"net/http"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

// GenesisProver is an optional method of Options.Node.
type GenesisProver interface {
	// ProveGenesisAccount returns the trie proof of an account at number 0.
	ProveGenesisAccount(context.Context, protocol.Address) ([]byte, error)
}

func (s *Server) getGenesisAccount(_ http.ResponseWriter, request *http.Request) (response, error) {
	address, err := parsePathAddress(request)
	if err != nil {
		return response{}, err
	}
	prover, hasProver := s.options.Node.(GenesisProver)
	if !hasProver {
		return response{}, api.NewError(api.CodeNotFound, "this node does not have the genesis accounts")
	}
	proof, certificate := protocol.AccountProof{Address: address}, s.options.Chain.GenesisCertificate()
	prove := func() (err error) {
		proof.Path, err = prover.ProveGenesisAccount(request.Context(), address)
		return err
	}
	if isGateway := s.options.ForwardTransfers != nil; isGateway {
		err = prove() // it waits for an upstream, and must not hold a worker
	} else {
		err = s.runBulkRead(request, prove)
	}
	if err != nil {
		return response{}, err
	}
	slot, err := s.options.Chain.VerifyAccountProof(&certificate.Header, &proof)
	if err != nil {
		return response{}, err
	}
	return newJSONResponse(http.StatusOK, api.Account{
		Address: address, Exists: slot.Exists, Balance: slot.Balance, Nonce: slot.Nonce, Certificate: protocol.Encode(certificate), Proof: protocol.Encode(&proof),
	})
}

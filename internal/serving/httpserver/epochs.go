package httpserver

import (
	"cmp"
	"net/http"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger/epochstore"
	"github.com/sitarapay/bucketchain/protocol"
)

func (s *Server) listEpochs(_ http.ResponseWriter, request *http.Request) (response, error) {
	firstIndex, indexErr := parseQueryUint(request, "from", 1)
	limit, limitErr := parseQueryUint(request, "limit", epochstore.MaxPageCount)
	if err := cmp.Or(indexErr, limitErr); err != nil {
		return response{}, err
	}
	if firstIndex == 0 || limit == 0 || limit > epochstore.MaxPageCount {
		return response{}, api.NewError(api.CodeBadRequest, "from is %d and limit %d, expected at least 1, and 1 to %d", firstIndex, limit, epochstore.MaxPageCount)
	}
	stored, err := s.options.Records.Epochs.ReadProofs(firstIndex, int(limit))
	if err != nil {
		return response{}, err
	}
	page := api.EpochPage{Epochs: []api.Epoch{}, HasMore: stored.HasMore}
	for index := range stored.Proofs {
		page.Epochs = append(page.Epochs, api.NewEpoch(&stored.Proofs[index]))
	}
	return newJSONResponse(http.StatusOK, page)
}

func (s *Server) getEpochState(_ http.ResponseWriter, request *http.Request) (response, error) {
	index, err := parseUint("index", request.PathValue("index"))
	if err != nil {
		return response{}, err
	}
	store := s.options.Records.Epochs
	switch state, err := store.ReadState(index); {
	case err != nil:
		return response{}, err
	case state != nil:
		return response{status: http.StatusOK, contentType: contentTypeBinary, body: protocol.Encode(state)}, nil
	case index > 0 && index < store.Chain.GetLatestEpoch().Index:
		return response{}, api.NewError(api.CodePruned, "this node keeps only the states of epoch 1 and of the latest epochs; its latest is %d", store.Chain.GetLatestEpoch().Index)
	}
	return response{}, api.NewError(api.CodeNotFound, "this node has no state of epoch %d; its latest is %d", index, store.Chain.GetLatestEpoch().Index)
}

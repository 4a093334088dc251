package httpserver

import (
	"encoding/json"
	"net/http"
	"slices"
	"sync/atomic"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/consensus/finality"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/protocol"
)

func (s *Server) getStatus(http.ResponseWriter, *http.Request) (response, error) {
	status := s.options.Node.GetStatus()
	if s.producer != nil {
		status.GoingFee = new(s.producer.GetSuggestedFee())
	}
	if !status.Ready {
		var err error
		if status.Alarm, err = finality.ReadAlarm(s.options.Records.GetDatabase()); err != nil {
			return response{}, err
		}
	}
	return newJSONResponse(http.StatusOK, status)
}

func (s *Server) checkReadiness(http.ResponseWriter, *http.Request) (response, error) {
	switch status := s.options.Node.GetStatus(); {
	case !status.Ready:
		return response{}, api.NewError(api.CodeNotReady, "the node is not ready: %s", status.Detail)
	case status.Stalled:
		return response{}, api.NewError(api.CodeNotReady, "finality is stalled at number %d", status.FinalNumber)
	default:
		return newJSONResponse(http.StatusOK, status)
	}
}

// documentCache serves the large answers that rarely change, each encoded once.
type documentCache struct {
	options                          *Options
	encodeGenesis, encodeGenesisJSON func() []byte
	addressBook                      atomic.Pointer[encodedAddressBook]
}

func (d *documentCache) getGenesis(_ http.ResponseWriter, request *http.Request) (response, error) {
	isJSON, err := parseQueryFlag(request, "format", "json")
	if isJSON {
		return response{status: http.StatusOK, contentType: contentTypeJSON, body: d.encodeGenesisJSON(), isShared: true}, nil
	}
	return response{status: http.StatusOK, contentType: contentTypeBinary, body: d.encodeGenesis(), isShared: true}, err
}

// encodeGenesisJSON returns the genesis file.
func encodeGenesisJSON(light *protocol.LightGenesis, chain *protocol.Chain, possessionProofs []byte) []byte {
	data, _ := json.Marshal(&protocol.Genesis{ // Encoding cannot fail.
		Version: protocol.Version, Spec: light.Spec, Hosts: chain.GetGenesisEpoch().Hosts, CheckerKeys: light.CheckerKeys,
		PossessionProofs: possessionProofs, PredecessorCertificate: light.PredecessorCertificate,
		InheritedBonds: chain.GetInheritedBonds(), Migration: chain.GetMigration(),
	})
	return data
}

func (d *documentCache) getPeers(http.ResponseWriter, *http.Request) (response, error) {
	if !d.options.Settings.ServePeers || d.options.GetAddressBook == nil {
		return response{}, api.NewError(api.CodeNotFound, "this node is not a seed; only a producer or host with http.serve_peers publishes its address book")
	}
	book, encoded := d.options.GetAddressBook(), d.addressBook.Load()
	if encoded == nil || encoded.book != book {
		answer, err := newJSONResponse(http.StatusOK, book)
		if err != nil {
			return response{}, err
		}
		answer.isShared = true
		encoded = &encodedAddressBook{book, answer}
		d.addressBook.Store(encoded)
	}
	return encoded.answer, nil
}

// encodedAddressBook is the latest answer of getPeers.
type encodedAddressBook struct {
	book   *api.AddressBook
	answer response
}

func (s *Server) getCertificate(_ http.ResponseWriter, request *http.Request) (response, error) {
	store := s.options.Records
	if request.PathValue("number") == "latest" {
		return newJSONResponse(http.StatusOK, s.encodeCertificate(store.GetLatestCertificate()))
	}
	number, err := parseUint("number", request.PathValue("number"))
	if err != nil {
		return response{}, err
	}
	switch certificate, err := store.GetCertificate(number); {
	case err != nil:
		return response{}, err
	case certificate != nil:
		return newJSONResponse(http.StatusOK, s.encodeCertificate(certificate))
	case s.producer != nil: // A block keeps its certificate after the records have pruned or lost it.
		if certificate, err := s.producer.GetBlockCertificate(number); err == nil {
			return newJSONResponse(http.StatusOK, s.encodeCertificate(certificate))
		}
	}
	if number < store.GetFirstNumber() {
		return response{}, api.NewError(api.CodePruned, "number %d is below the first retained number %d", number, store.GetFirstNumber())
	}
	return response{}, api.NewError(api.CodeNotFound, "this node has no certificate of number %d; its latest is %d", number, store.GetLatestCertificate().Header.Number)
}

func (s *Server) getBlock(_ http.ResponseWriter, request *http.Request) (response, error) {
	number, err := parseUint("number", request.PathValue("number"))
	if err != nil {
		return response{}, err
	}
	isBinary, err := parseQueryFlag(request, "format", "binary")
	if err != nil {
		return response{}, err
	}
	certificate, err := s.producer.GetBlockCertificate(number)
	if err != nil {
		return response{}, err
	}
	release, err := s.reserveResponseMemory(request, int(certificate.Header.TransactionCount)*jsonTransferSize)
	if err != nil {
		return response{}, err
	}
	defer release()
	block, err := s.producer.GetBlock(number)
	if err != nil {
		return response{}, err
	}
	if isBinary {
		return response{status: http.StatusOK, contentType: contentTypeBinary, body: protocol.Encode(block)}, nil
	}
	return newJSONResponse(http.StatusOK, api.NewBlock(s.options.Chain.ID, block))
}

func (s *Server) getVotes(_ http.ResponseWriter, request *http.Request) (response, error) {
	store := s.options.Records
	height, err := parseUint("height", request.PathValue("height"))
	if err != nil {
		return response{}, err
	}
	if first := store.GetFirstVoteHeight(); height < first {
		return response{}, api.NewError(api.CodePruned, "height %d is below the first retained height %d", height, first)
	}
	blocks, err := store.GetVotes(height)
	if err != nil {
		return response{}, err
	}
	void, err := store.GetVoidCertificate(height)
	if err != nil {
		return response{}, err
	}
	if void != nil && !slices.ContainsFunc(blocks, func(block records.BlockVotes) bool { return block.Sealed.Header.Hash() == void.HeaderHash }) {
		proof, err := store.GetSealedFraudProof(void.HeaderHash)
		if err != nil {
			return response{}, err
		}
		if proof != nil {
			blocks = append(blocks, records.BlockVotes{Sealed: protocol.SealedHeader{Header: proof.Header, Seal: proof.Seal}})
		}
	}
	votes := api.Votes{Height: height, Blocks: []api.BlockVotes{}}
	for _, block := range blocks {
		converted := api.BlockVotes{HeaderHash: block.Sealed.Header.Hash(), SealedHeader: protocol.Encode(&block.Sealed), Votes: []api.Vote{}}
		committees := s.options.Chain.GetEpoch(block.Sealed.Header.Number).NewCommittees(block.Sealed.Seed())
		for index := range block.Votes {
			converted.Votes = append(converted.Votes, api.NewVote(&block.Votes[index], committees, block.Roots))
		}
		if void != nil && void.HeaderHash == converted.HeaderHash {
			converted.VoidCertificate = protocol.Encode(void)
		}
		votes.Blocks = append(votes.Blocks, converted)
	}
	if void != nil {
		votes.VoidCertificate = protocol.Encode(void)
	}
	return newJSONResponse(http.StatusOK, votes)
}

func (s *Server) listTimings(_ http.ResponseWriter, request *http.Request) (response, error) {
	firstNumber, err := parseQueryUint(request, "from", 0)
	if err != nil {
		return response{}, err
	}
	return newJSONResponse(http.StatusOK, api.TimingsPage{Timings: s.options.Records.ListTimings(firstNumber)})
}

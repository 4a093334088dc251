package upstream

import (
	"encoding/json"
	"errors"
	"net/http"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/protocol"
)

// Producers that the gateway does not reach may have made a certificate of the votes.
func TestKnownBugHostsThatHaveVotedConfirmThePreviousBlock(t *testing.T) {
	sealed := network.BuildBlock(network.GenesisBlock).Sealed
	set := newTestSet(t, len(network.Chain.Hosts), "/v1/votes/1", func(writer http.ResponseWriter, _ *http.Request) {
		block := api.BlockVotes{HeaderHash: sealed.Header.Hash(), SealedHeader: protocol.Encode(sealed), Votes: []api.Vote{{}}}
		_ = json.NewEncoder(writer).Encode(api.Votes{Height: 1, Blocks: []api.BlockVotes{block}})
	})
	for index, node := range set.nodes {
		node.storeStatus(t.Context(), &api.Status{Name: network.Chain.Hosts[index].Name, Role: api.RoleChecker, Height: 1, Stalled: true}, 0)
	}
	var violation error
	if _, isConfirmed := set.ConfirmHead(0, false); isConfirmed {
		violation = errors.New("hosts that have voted for number 1 confirm number 0 as the latest")
	}
	knownbug.ExpectFailure(t, violation)
}

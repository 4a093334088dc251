package gateway

import (
	"testing"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// requestRecorder is a network whose peers are all connected.
type requestRecorder struct {
	wire.Network
	listRequests []*wire.ListRequest
	// peerCount is the number of recipients of the last list request.
	peerCount int
}

func (r *requestRecorder) IsConnected(wire.Peer) bool { return true }

func (r *requestRecorder) Send(message wire.Message, peers ...wire.Peer) {
	if request, isListRequest := message.(*wire.ListRequest); isListRequest {
		r.listRequests, r.peerCount = append(r.listRequests, request), len(peers)
	}
}

// An export takes its lists from the block store. If producers and hosts have lost their disks, the next blocks have no other source.
func TestGatewayStoresAndServesTheListsThatItsHeadNames(t *testing.T) {
	f, recorder := newFixture(t), &requestRecorder{}
	f.node.Network = recorder
	block, proposal := network.BuildBlock(f.head), network.ProposeList(0, 0, network.NewTransfer(0, 1, 5, 0))
	network.SetLists(block, proposal)
	f.deliver(f.first, newBody(block), newFinal(block))
	if f.requireHead(block); len(recorder.listRequests) != 1 || recorder.peerCount != 2 {
		t.Fatalf("the commit caused %d list requests to %d upstreams, expected one to 2", len(recorder.listRequests), recorder.peerCount)
	}

	valid, forged := network.CertifyList(proposal), network.CertifyList(proposal)
	forged.Quorum.Signature = block.Certificate.Signature
	f.deliver(f.first, &wire.StoredLists{Lists: []protocol.CertifiedList{*forged}})
	if f.scheduler.RunFor(pollInterval); len(recorder.listRequests) < 2 || recorder.listRequests[0].Hashes[0] != proposal.Hash() {
		t.Fatalf("the list requests are %v, expected one at the commit and one at the next poll", recorder.listRequests)
	}
	request := recorder.listRequests[0]
	f.deliver(f.second, &wire.StoredLists{Lists: []protocol.CertifiedList{*valid}})
	recorder.listRequests = nil
	f.scheduler.RunFor(2 * pollInterval)
	answer, err := f.Server.AnswerGateway(request)
	f.check(err)
	if lists := answer.(*wire.StoredLists).Lists; len(lists) != 1 || network.Chain.VerifyCertifiedList(&lists[0]) != nil || len(recorder.listRequests) > 0 {
		t.Fatalf("the gateway serves the lists %v and sent %d more requests, expected the valid list and none", lists, len(recorder.listRequests))
	}
	reopened, err := f.openLists()
	if f.check(err); len(reopened.GetLists()) != 1 || reopened.GetCertifiedList(proposal.Hash()) == nil {
		t.Fatalf("a restart loads %d lists from the block store, expected the named one", len(reopened.GetLists()))
	}

	later := network.ProposeList(network.Chain.GetGenesisEpoch().GetLastListVoteNumber(0)+network.Chain.GetDepth()+1, 0, network.NewTransfer(1, 2, 5, 0))
	f.deliver(f.second, &wire.StoredLists{Lists: []protocol.CertifiedList{*network.CertifyList(later)}})
	stored, err := f.Ledger.Store.GetLists()
	if f.check(err); len(stored) != 1 || stored[0].Proposal.Hash() != later.Hash() {
		t.Fatalf("the block store has %d lists after the first has expired, expected only the later one", len(stored))
	}
}

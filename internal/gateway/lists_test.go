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
}

func (r *requestRecorder) IsConnected(wire.Peer) bool { return true }

func (r *requestRecorder) Send(message wire.Message, _ ...wire.Peer) {
	if request, isListRequest := message.(*wire.ListRequest); isListRequest {
		r.listRequests = append(r.listRequests, request)
	}
}

// An export takes its lists from the block store. If producers and hosts have lost their disks, the next blocks have no other source.
func TestGatewayStoresAndServesTheListsThatItsHeadNames(t *testing.T) {
	f, recorder := newFixture(t), &requestRecorder{}
	f.node.Network = recorder
	block, proposal := network.BuildBlock(f.head), network.ProposeList(0, 0, network.NewTransfer(0, 1, 5, 0))
	network.SetLists(block, proposal)
	f.deliver(f.first, newBody(block), newFinal(block))
	f.requireHead(block)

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
}

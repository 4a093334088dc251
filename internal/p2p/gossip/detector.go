package gossip

import (
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// observedHeightCount and observedListCount bound what the detector remembers.
	observedHeightCount = 16
	observedListCount   = protocol.MaxListSetSize
	// maxHeadersPerHeight bounds the sealed headers whose votes are compared at one height.
	maxHeadersPerHeight = 4
)

type observedHeader struct {
	sealed *protocol.SealedHeader
	// votes is keyed by the host's node key, because two headers of one height can have different pools.
	votes map[protocol.PublicKey]*hostVotes
}

type listKey struct {
	slot   uint64
	author uint32
}

// detector remembers recent signed statements. What it finds is verified before it counts as evidence.
type detector struct {
	heights *simplelru.LRU[uint64, []*observedHeader]
	lists   *simplelru.LRU[listKey, *protocol.ListProposal]
}

func newDetector() detector {
	// NewLRU fails only for a size below 1.
	heights, _ := simplelru.NewLRU[uint64, []*observedHeader](observedHeightCount, nil)
	lists, _ := simplelru.NewLRU[listKey, *protocol.ListProposal](observedListCount, nil)
	return detector{heights: heights, lists: lists}
}

// ObserveSealedHeader detects a double seal. The caller has verified the seal, and does not modify sealed later.
func (g *Gossip) ObserveSealedHeader(sealed *protocol.SealedHeader) { g.observeHeader(sealed) }

// observeHeader returns the entry of sealed, or nil if its height has too many, with all entries of that height.
func (g *Gossip) observeHeader(sealed *protocol.SealedHeader) (*observedHeader, []*observedHeader) {
	headers, _ := g.detector.heights.Get(sealed.Header.Height)
	for _, header := range headers {
		if header.sealed.Header == sealed.Header {
			return header, headers
		}
	}
	if len(headers) == maxHeadersPerHeight {
		return nil, headers
	}
	chain := g.options.Chain
	isSameInstance := func(other *observedHeader) bool {
		return chain.GetInstanceID(&other.sealed.Header) == chain.GetInstanceID(&sealed.Header)
	}
	if index := slices.IndexFunc(headers, isSameInstance); index >= 0 {
		g.proposeEvidence(&protocol.Evidence{Kind: protocol.EvidenceDoubleSeal, Headers: [2]protocol.SealedHeader{*headers[index].sealed, *sealed}})
	}
	added := &observedHeader{sealed: sealed, votes: map[protocol.PublicKey]*hostVotes{}}
	g.detector.heights.Add(sealed.Header.Height, append(headers, added))
	return added, headers
}

// ObserveListProposal detects a double list. The caller has verified the author's signature of the first proposal
// that it passes for an author and slot, and does not modify proposal later.
func (g *Gossip) ObserveListProposal(proposal *protocol.ListProposal) {
	key := listKey{proposal.Slot, proposal.Author}
	first, exists := g.detector.lists.Get(key)
	if !exists {
		g.detector.lists.Add(key, proposal)
	} else if first.Signature != proposal.Signature {
		g.proposeEvidence(&protocol.Evidence{Kind: protocol.EvidenceDoubleList, Lists: [2]protocol.ListProposal{*first, *proposal}})
	}
}

func (g *Gossip) proposeEvidence(evidence *protocol.Evidence) {
	g.enqueueLocal(NewEvidenceMessage(g.options.Chain, evidence))
}

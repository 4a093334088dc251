package router

import (
	"math/rand/v2"
	"slices"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// The uplinks below firstHostIndex are producers. The pinned one may serve every leaf, so it gets no share of the blocks.
const (
	firstHostIndex = membership.ProducerUplinkCount
	pinnedIndex    = membership.UplinkCount - 1
)

// hop is the receiver of one copy of an envelope.
type hop struct {
	peer        wire.Peer
	uplinkIndex int
}

// hopPlan groups recipients by hop.
type hopPlan struct {
	// hops is in order of first use.
	hops       []hop
	recipients map[hop][]uint32
}

func newHopPlan() *hopPlan { return &hopPlan{recipients: map[hop][]uint32{}} }

func (p *hopPlan) addRecipient(next hop, id uint32) {
	if p.recipients[next] == nil {
		p.hops = append(p.hops, next)
	}
	p.recipients[next] = append(p.recipients[next], id)
}

// chooseUplinkIndexes returns one index for each path of a message. Bucket data takes one path, because a leaf
// can pull it from its producers. Any other message to or from a producer takes a producer's and a mesh host's, and its
// repetition probably two others and the pinned host's. Messages between hosts must arrive against the producers, so they take the pinned
// host's path and a mesh host's. Urgent ones also take a second mesh host's, and a producer's unless the pool is
// large, where that traffic would delay ordering (journal/queries-of-every-leaf.md).
func (r *Router) chooseUplinkIndexes(envelope *wire.Envelope, priority wire.Priority, recipients []wire.Peer) []int {
	random := rand.New(rand.NewPCG(r.options.Seed, envelope.Sequence))
	hostIndex := firstHostIndex + random.IntN(pinnedIndex-firstHostIndex)
	isHost := func(peer wire.Peer) bool { return !r.options.Directory.IsProducer(peer) }
	switch isBetweenHosts := isHost(r.options.Self) && slices.ContainsFunc(recipients, isHost); {
	case priority == wire.Bulk && isBetweenHosts:
		return []int{pinnedIndex, hostIndex}
	case priority == wire.Bulk && envelope.IsMulticast:
		return []int{hostIndex}
	case !isBetweenHosts:
		indexes := []int{hostIndex}
		if priority == wire.Urgent {
			indexes = append(indexes, random.IntN(firstHostIndex))
		}
		if r.repetitions.recordTransmission(envelope, r.options.Loop.Elapsed()) {
			indexes = append(indexes, pinnedIndex)
		}
		return indexes
	}
	// The pinned index is first, so that it is the one that remains of an uplink that repeats.
	indexes := []int{pinnedIndex, hostIndex, firstHostIndex + (hostIndex-firstHostIndex+1)%(pinnedIndex-firstHostIndex)}
	if r.options.Overlay.IsLarge() {
		return indexes
	}
	return append(indexes, random.IntN(firstHostIndex))
}

func (r *Router) planFirstHops(envelope *wire.Envelope, priority wire.Priority, recipients []wire.Peer) *hopPlan {
	plan, indexes := newHopPlan(), r.chooseUplinkIndexes(envelope, priority, recipients)
	for _, recipient := range recipients {
		leaf, used := recipient, make([]wire.Peer, 0, membership.UplinkCount)
		if r.isLeaf(r.options.Self) {
			leaf = r.options.Self
		} else if priority == wire.Bulk {
			leaf = recipients[envelope.Sequence%uint64(len(recipients))]
		}
		for _, index := range indexes {
			uplink, exists := r.findUplink(leaf, index)
			pathKey := uplink
			if leaf == r.options.Self && r.isLeaf(recipient) {
				// Paths that fall back to one uplink of this leaf still lead to different uplinks of the recipient.
				pathKey = r.options.Overlay.GetUplinks(leaf)[index]
			}
			if exists && !slices.Contains(used, pathKey) {
				used = append(used, pathKey)
				plan.addRecipient(hop{uplink, index}, r.getNodeID(recipient))
			}
		}
	}
	return plan
}

// planNextHops omits this node. Only a path's first hop may pass an envelope to another uplink, so there are no cycles.
func (r *Router) planNextHops(origin wire.Peer, envelope *wire.Envelope, priority wire.Priority, isFirstHop bool) *hopPlan {
	plan, index := newHopPlan(), int(envelope.UplinkIndex)
	// A producer sends only repetitions through a pinned host, so a mesh host that has lost a leaf adds that path.
	// It omits multicast bucket data, which a running leaf pulls.
	needsPinnedPath := r.options.Directory.IsProducer(origin) && index >= firstHostIndex &&
		(priority == wire.Urgent || !envelope.IsMulticast)
	for _, id := range envelope.Recipients {
		recipient, isKnown := r.options.Directory.FindNode(id)
		if !isKnown {
			continue
		}
		if r.IsConnected(recipient) {
			plan.addRecipient(hop{recipient, index}, id)
		} else if isFirstHop && r.isLeaf(recipient) {
			uplink, exists := r.findUplink(recipient, index)
			if exists {
				plan.addRecipient(hop{uplink, index}, id)
			}
			if pinned := r.options.Overlay.GetUplinks(recipient)[pinnedIndex]; needsPinnedPath && pinned != uplink && r.IsConnected(pinned) {
				plan.addRecipient(hop{pinned, pinnedIndex}, id)
			}
		}
	}
	return plan
}

// findUplink returns the uplink of leaf at index if it is connected, or else the next of its kind, or else any.
func (r *Router) findUplink(leaf wire.Peer, index int) (uplink wire.Peer, exists bool) {
	uplinks, start, end := r.options.Overlay.GetUplinks(leaf), firstHostIndex, max(pinnedIndex, index+1)
	if index < firstHostIndex {
		start, end = 0, firstHostIndex
	}
	for _, candidates := range [][]wire.Peer{uplinks[index:end], uplinks[start:index], uplinks[:]} {
		if found := slices.IndexFunc(candidates, r.IsConnected); found >= 0 {
			return candidates[found], true
		}
	}
	return 0, false
}

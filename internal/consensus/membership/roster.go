package membership

import (
	"maps"
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// admittedEpochCount covers the previous, the current and an announced epoch.
const admittedEpochCount = 3

// A founder's node ID is its genesis position. The IDs of bonds follow in the order of their deposits.
// Those of later producers start at firstProducerID, in the order of their first appearance.
const firstProducerID = 1 << 31

// roster is one state of a Directory. It is immutable once published.
type roster struct {
	revision uint64
	members  []Member
	peers    map[protocol.PublicKey]wire.Peer
	// laterProducers holds the arguments of AddLaterProducers.
	laterProducers []wire.Peer
	// epochs is indexed by protocol.Epoch.Index.
	epochs []*Epoch

	// producers and hosts hold the admitted nodes in order of their first appearance. admitted is indexed by handle.
	producers, hosts []wire.Peer
	admitted         []bool
	// joinedPeers holds the IDs of the admitted nodes that the genesis lacks, and joinedIDs the preferred one of each.
	joinedPeers map[uint32]wire.Peer
	joinedIDs   map[wire.Peer]uint32
}

func newRoster() *roster { return &roster{peers: map[protocol.PublicKey]wire.Peer{}} }

// copyHandles returns a roster with only the members of r.
func (r *roster) copyHandles() *roster {
	return &roster{members: slices.Clone(r.members), peers: maps.Clone(r.peers), laterProducers: slices.Clip(r.laterProducers)}
}

// putMember returns the handle of member, whose description replaces any earlier one.
func (r *roster) putMember(member Member) wire.Peer {
	peer, exists := r.peers[member.Key]
	if !exists {
		peer = wire.Peer(len(r.members))
		r.peers[member.Key], r.members = peer, append(r.members, member)
	}
	r.members[peer] = member
	return peer
}

func (r *roster) isAdmitted(peer wire.Peer) bool {
	return uint(peer) < uint(len(r.admitted)) && r.admitted[peer]
}

func (r *roster) admitPeer(peer wire.Peer) {
	if r.isAdmitted(peer) {
		return
	}
	r.admitted = append(r.admitted, make([]bool, len(r.members)-len(r.admitted))...)
	if r.admitted[peer] = true; r.members[peer].Role == RoleProducer {
		r.producers = append(r.producers, peer)
	} else {
		r.hosts = append(r.hosts, peer)
	}
}

func (r *roster) getNodeID(peer wire.Peer) (id uint32, exists bool) {
	if position := r.epochs[0].GetPosition(peer); position >= 0 {
		return uint32(position), true
	}
	id, exists = r.joinedIDs[peer]
	return id, exists
}

// addEpochs binds those of epochs that r lacks, and then determines the admitted nodes and their IDs.
func (r *roster) addEpochs(epochs []*protocol.Epoch) {
	for _, epoch := range epochs[len(r.epochs):] {
		r.epochs = append(r.epochs, r.bindEpoch(epoch))
	}
	// A node that is catching up keeps its peers until it has a later bond table.
	last := len(r.epochs) - 1
	for last > 0 && !r.epochs[last].HasKnownHosts() {
		last--
	}
	r.joinedPeers, r.joinedIDs = map[uint32]wire.Peer{}, map[wire.Peer]uint32{}
	firstAdmitted := max(0, last+1-admittedEpochCount)
	for _, epoch := range r.epochs[firstAdmitted:] {
		peers := epoch.peers
		if !epoch.HasKnownHosts() {
			peers = epoch.ProducerPeers
		}
		for _, peer := range peers {
			r.admitPeer(peer)
		}
		r.admitJoinedBonds(epoch, firstAdmitted)
	}
	joined := r.assignProducerIDs()
	for _, peer := range r.laterProducers {
		if r.members[peer].Role == RoleProducer && !slices.Contains(joined, peer) {
			r.admitPeer(peer)
		}
	}
}

func (r *roster) bindEpoch(epoch *protocol.Epoch) *Epoch {
	var previous *Epoch
	if epoch.Index > 0 {
		if previous = r.epochs[epoch.Index-1]; hasPreviousMembers(epoch) && previous.HasKnownHosts() == epoch.HasKnownHosts() {
			return previous.newSuccessor(epoch)
		}
	}
	var peers []wire.Peer
	for _, member := range listMembers(epoch) {
		peers = append(peers, r.putMember(member))
	}
	return newEpoch(epoch, previous, peers)
}

// admitJoinedBonds prefers the ID of a host's oldest bond in the latest table, which lagging nodes most likely know.
func (r *roster) admitJoinedBonds(epoch *Epoch, firstAdmitted int) {
	genesis := r.epochs[0]
	for _, bond := range slices.Backward(epoch.ListJoinedBonds()) {
		peer, exists := r.peers[bond.NodeKey]
		if !exists || r.isFormerProducer(peer, firstAdmitted) {
			peer = r.putMember(NewJoinedHost(bond.NodeKey))
		}
		r.admitPeer(peer)
		id := uint32(len(genesis.peers)) + uint32(bond.ID-uint64(genesis.CheckerCount))
		r.joinedPeers[id], r.joinedIDs[peer] = peer, id
	}
}

// isFormerProducer reports whether peer has the role of a producer only from epochs before the index firstAdmitted.
func (r *roster) isFormerProducer(peer wire.Peer, firstAdmitted int) bool {
	hasProducer := func(epoch *Epoch) bool { return epoch.IsProducer(peer) }
	return r.members[peer].Role == RoleProducer && slices.ContainsFunc(r.epochs[:firstAdmitted], hasProducer) && !slices.ContainsFunc(r.epochs[firstAdmitted:], hasProducer)
}

// assignProducerIDs depends only on the epoch records, which every node keeps. It returns the producers that the genesis lacks.
func (r *roster) assignProducerIDs() (joined []wire.Peer) {
	for _, epoch := range r.epochs {
		if epoch.Base != epoch {
			continue
		}
		for _, peer := range epoch.ProducerPeers {
			if r.epochs[0].GetPosition(peer) < 0 && !slices.Contains(joined, peer) {
				joined = append(joined, peer)
			}
		}
	}
	for index, peer := range joined {
		if id := firstProducerID + uint32(index); r.isAdmitted(peer) {
			r.joinedPeers[id], r.joinedIDs[peer] = peer, id
		}
	}
	return joined
}

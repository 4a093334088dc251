package attachment

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/checker/blocks"
	"github.com/sitarapay/bucketchain/internal/consensus/aggregator"
	"github.com/sitarapay/bucketchain/internal/consensus/pool"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// These bound what one producer can ask for in one block. Beyond them, leaves fall back to the producers.
const (
	maxListSetCount    = 8
	maxAssignmentCount = 2
	// maxBackupCount counts the committees with a member among the host's leaves.
	maxBackupCount = 4 * wire.MaxLeafCount
	// maxRequestedDrawCount bounds a request to this many committees per bucket.
	maxRequestedDrawCount = 4
)

// servedBlock is an active host's work on one block for its leaves.
type servedBlock struct {
	*blocks.Block
	host *activeHost
	// sequence is activeHost.blockCount at the block's arrival.
	sequence uint64
	// requests is indexed by producer.
	requests []producerRequests
	// leaves holds the attached leaves that any producer has assigned.
	leaves []int
	// listSets holds the hashes of the requested sets, and backups the requested committees with a member among leaves.
	listSets []protocol.Hash
	backups  []*backupCommittee
	isPushed map[pushKey]bool
	// sums is in order of creation.
	sums []*keyedSum
}

type producerRequests struct {
	// signers holds the assigned leaves and the active host, or nothing.
	signers                                    []int
	assignmentCount, listSetCount, backupCount int
}

type backupCommittee struct {
	wire.Committee
	requesters []wire.Peer
}

type pushKey struct {
	leaf   int
	bucket uint32
}

// sumKey identifies a signed message. A vote of draw 0 has no bucket.
type sumKey struct {
	isVoid      bool
	listSetHash protocol.Hash
	committee   wire.Committee
}

type keyedSum struct {
	*pool.Sum
	key sumKey
}

func newServedBlock(host *activeHost, block *blocks.Block) *servedBlock {
	return &servedBlock{Block: block, host: host, sequence: host.blockCount, requests: make([]producerRequests, len(block.Epoch.Producers)), isPushed: map[pushKey]bool{}}
}

func (b *servedBlock) getRequests(producer wire.Peer) *producerRequests {
	return &b.requests[b.Epoch.GetProducerIndex(producer)]
}

func (b *servedBlock) hasAssignment(producer wire.Peer) bool {
	return b.Epoch.IsProducer(producer) && b.getRequests(producer).signers != nil
}

// addAssignment replaces the leaves of producer, which sends a second assignment only after a restart.
func (b *servedBlock) addAssignment(producer wire.Peer, leaves []uint32) {
	if !b.Epoch.IsProducer(producer) {
		return
	}
	requests, signers := b.getRequests(producer), []int{b.Epoch.GetHostIndex(b.host.Self)}
	if requests.assignmentCount++; requests.assignmentCount > maxAssignmentCount || len(leaves) > wire.MaxLeafCount {
		return
	}
	for _, assigned := range leaves {
		leaf := int(assigned)
		if leaf >= len(b.Epoch.Hosts) || !b.host.hasLeaf(b.Epoch.HostPeers[leaf]) || slices.Contains(signers, leaf) {
			continue
		}
		if signers = append(signers, leaf); !slices.Contains(b.leaves, leaf) {
			b.leaves = append(b.leaves, leaf)
			b.pushFirstDraw(leaf)
		}
	}
	requests.signers = signers
	for _, sum := range b.sums {
		sum.AddCollector(producer, signers)
	}
}

func (b *servedBlock) pushFirstDraw(leaf int) {
	for checker, end := b.Epoch.CheckerRange(leaf); checker < end; checker++ {
		bucket, _ := b.Committees.Draw(0).Locate(checker)
		b.pushBucket(leaf, bucket, func(wire.Peer) bool { return true })
	}
}

func (b *servedBlock) pushBucket(leaf int, bucket uint32, isSource func(producer wire.Peer) bool) {
	if key := (pushKey{leaf, bucket}); !b.isPushed[key] && !b.IsClosed {
		b.isPushed[key] = true
		b.host.Fetch(&b.Sealed.Header, b.Committees, bucket, isSource, func(data *protocol.BucketData) {
			if peer := b.Epoch.HostPeers[leaf]; b.host.Network.IsConnected(peer) {
				b.host.Network.Send(&wire.LeafBucket{HeaderHash: b.Hash, Data: *data}, peer)
			}
		})
	}
}

// addListSet reports whether set is new.
func (b *servedBlock) addListSet(producer wire.Peer, set protocol.ListSet) bool {
	hash := set.Hash()
	if !b.Epoch.IsProducer(producer) || slices.Contains(b.listSets, hash) || b.getRequests(producer).listSetCount == maxListSetCount {
		return false
	}
	b.getRequests(producer).listSetCount++
	b.listSets = append(b.listSets, hash)
	return true
}

// listMembers returns the checkers of host that sign for committee.
func (b *servedBlock) listMembers(host int, committee wire.Committee) []uint32 {
	checkers := b.Epoch.AppendCheckers(nil, host)
	if committee.Draw == 0 {
		return checkers
	}
	return slices.DeleteFunc(checkers, func(checker uint32) bool {
		bucket, _ := b.Committees.Draw(committee.Draw).Locate(checker)
		return bucket != committee.Bucket
	})
}

func (b *servedBlock) findBackup(committee wire.Committee) *backupCommittee {
	if index := slices.IndexFunc(b.backups, func(backup *backupCommittee) bool { return backup.Committee == committee }); index >= 0 {
		return b.backups[index]
	}
	return nil
}

// addBackups pushes the bucket of each requested committee to its members among the leaves.
func (b *servedBlock) addBackups(producer wire.Peer, request *wire.BackupRequest) {
	if !b.Epoch.IsProducer(producer) || len(request.Committees) > maxRequestedDrawCount*int(b.Epoch.BucketCount) || b.IsInvalid {
		return
	}
	b.addListSet(producer, request.ListSet)
	requests := b.getRequests(producer)
	for _, committee := range request.Committees {
		if committee.Draw == 0 || committee.Draw >= b.Epoch.MaxDraws || requests.backupCount == maxBackupCount {
			continue
		}
		members := slices.DeleteFunc(slices.Clone(b.leaves), func(leaf int) bool { return len(b.listMembers(leaf, committee)) == 0 })
		backup := b.findBackup(committee)
		if len(members) == 0 {
			continue
		} else if backup == nil {
			backup = &backupCommittee{Committee: committee}
			b.backups = append(b.backups, backup)
		}
		if !slices.Contains(backup.requesters, producer) {
			backup.requesters = append(backup.requesters, producer)
			requests.backupCount++
		}
		for _, leaf := range members {
			// A producer that requests backups and sends no data must not load the others with the pulls.
			b.pushBucket(leaf, committee.Bucket, func(source wire.Peer) bool { return slices.Contains(backup.requesters, source) })
		}
	}
}

// addAnswer adds a host's vote or void vote to its sum. It returns false for one that no producer has requested of the
// leaves, or that lacks some of the host's members.
func (b *servedBlock) addAnswer(sender wire.Peer, answer wire.Message) bool {
	host := b.Epoch.GetHostIndex(sender)
	if host < 0 {
		return false
	}
	var key sumKey
	share := aggregator.Share{Host: host}
	switch answer := answer.(type) {
	case *wire.VoidVote:
		key.isVoid, share.Checkers, share.Signature = true, b.Epoch.AppendCheckers(nil, host), answer.Signature
	case *wire.Vote:
		if key.listSetHash = answer.Vote.ListSetHash; answer.Vote.Draw > 0 {
			key.committee = wire.Committee{Draw: answer.Vote.Draw, Bucket: answer.Bucket}
		}
		if !slices.Contains(b.listSets, key.listSetHash) || key.committee.Draw > 0 && b.findBackup(key.committee) == nil {
			return false
		}
		share.Checkers, share.Signature, share.Hint = answer.Vote.Checkers, answer.Vote.Signature, answer.Hint
		if len(share.Checkers) == 0 || !slices.Equal(share.Checkers, b.listMembers(host, key.committee)) {
			return false
		}
	}
	b.host.votedCounts[sender] = max(b.host.votedCounts[sender], b.sequence)
	b.openSum(key).AddShare(share)
	return true
}

func (b *servedBlock) openSum(key sumKey) *pool.Sum {
	if index := slices.IndexFunc(b.sums, func(sum *keyedSum) bool { return sum.key == key }); index >= 0 {
		return b.sums[index].Sum
	}
	h, header := b.host, &b.Sealed.Header
	message := h.Chain.BuildVoteMessage(b.Hash, b.Committees.Seed, key.listSetHash, key.committee.Draw)
	if key.isVoid {
		message = h.Chain.BuildVoidMessage(header.Height, b.Hash, header.ParentHash)
	}
	sum := pool.NewSum(pool.SumOptions{
		Loop: h.Loop, Scheme: b.Epoch.Scheme, Message: message, OnInvalid: func(host int) { h.rejectShare(b, host) },
		IsExpected: func(host int) bool { return h.isExpected(b, host) && len(b.listMembers(host, key.committee)) > 0 },
		OnSum: func(checkers []uint32, signature protocol.Signature, collectors []wire.Peer) {
			b.sendAggregate(key, checkers, signature, collectors)
		},
	})
	b.sums = append(b.sums, &keyedSum{sum, key})
	for index, requests := range b.requests {
		if requests.signers != nil {
			sum.AddCollector(b.Epoch.ProducerPeers[index], requests.signers)
		}
	}
	return sum
}

func (b *servedBlock) sendAggregate(key sumKey, checkers []uint32, signature protocol.Signature, collectors []wire.Peer) {
	if key.isVoid {
		b.host.SendAnswer(&wire.AggregateVoidVote{HeaderHash: b.Hash, Checkers: checkers, Signature: signature}, collectors...)
	} else if !b.IsInvalid {
		vote := protocol.Vote{HeaderHash: b.Hash, ListSetHash: key.listSetHash, Draw: key.committee.Draw, Checkers: checkers, Signature: signature}
		b.host.SendAnswer(&wire.AggregateVote{Height: b.GetHeight(), Bucket: key.committee.Bucket, Vote: vote, Hint: b.Epoch.Scheme.ComputeHint(signature)}, collectors...)
	}
}

package relay

import (
	"math/bits"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/homes"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// Once a quorum of producers has announced its push, the others get takeoverDelay plus the hosts' median round trip,
	// up to maxTakeoverRoundTrip, and at least until the seal.
	takeoverDelay        = 20 * time.Millisecond
	maxTakeoverRoundTrip = 300 * time.Millisecond
	// A producer that has missed maxLateCount consecutive deadlines is replaced at once. One miss may be a retransmission.
	maxLateCount = 2
	// maxEarlyNoticeCount is the count of one producer's notices that wait for their block.
	maxEarlyNoticeCount = 8
)

// takeover tracks which producers have sent their part of a block. The rest send the parts of those that miss the
// deadline, so a producer that lags costs no host a timeout (journal/lagging-sources.md).
type takeover struct {
	// presumedProducers were expected to send their part when this producer sent its own, and notifiedProducers have.
	presumedProducers, notifiedProducers homes.ProducerSet
	// replacingProducers have divided the block without this producer.
	replacingProducers                                 homes.ProducerSet
	isDeadlineSet, isDeadlinePassed, isTakeoverDecided bool
}

type earlyNotice struct {
	headerHash protocol.Hash
	message    wire.Message
}

// handleNotice takes a BackupNotice or a PushNotice, which may precede the Prepare call for its block.
func (d *Distributor) handleNotice(sender wire.Peer, headerHash protocol.Hash, message wire.Message) {
	block := d.findBlock(headerHash)
	if block == nil && d.Directory.IsProducer(sender) {
		held := d.earlyNotices[sender]
		d.earlyNotices[sender] = append(held[max(0, len(held)+1-maxEarlyNoticeCount):], earlyNotice{headerHash, message})
	}
	if block == nil || !block.IsProducer(sender) {
		return
	}
	switch notice := message.(type) {
	case *wire.BackupNotice:
		d.handleBackupNotice(block, block.GetProducerIndex(sender), notice.Committees)
	case *wire.PushNotice:
		d.recordPush(block, sender, homes.ProducerSet(notice.Producers))
	}
}

func (d *Distributor) replayNotices(block *outgoingBlock) {
	for _, producer := range block.ProducerPeers {
		for _, notice := range d.earlyNotices[producer] {
			if notice.headerHash == block.hash {
				d.handleNotice(producer, block.hash, notice.message)
			}
		}
	}
}

// handleBackupNotice serves up to one draw's count of committees for each other producer.
func (d *Distributor) handleBackupNotice(block *outgoingBlock, producer int, committees []wire.Committee) {
	committees = committees[:min(len(committees), int(block.BucketCount)-block.noticeCounts[producer])]
	if !slices.ContainsFunc(committees, func(committee wire.Committee) bool {
		return committee.Draw == 0 || committee.Draw >= block.MaxDraws || committee.Bucket >= block.BucketCount
	}) {
		block.noticeCounts[producer] += len(block.addBackups(committees))
		d.sendUnsent(block)
	}
}

// startFirstPush returns the producers among which this one divides block, and announces them. It is not one of them
// if a quorum has replaced it, because its part would then only duplicate theirs.
func (d *Distributor) startFirstPush(block *outgoingBlock) homes.ProducerSet {
	block.presumedProducers = block.notifiedProducers
	if bits.OnesCount64(uint64(block.replacingProducers)) < block.ProducerQuorum() {
		for index, peer := range block.ProducerPeers {
			if d.lateCounts[peer] < maxLateCount || peer == d.Self {
				block.presumedProducers |= 1 << index
			}
		}
	}
	block.presumedProducers &= d.findWorkingProducers(block.Epoch)
	d.announcePush(block, block.presumedProducers)
	return block.presumedProducers
}

func (d *Distributor) announcePush(block *outgoingBlock, producers homes.ProducerSet) {
	d.Network.Send(&wire.PushNotice{HeaderHash: block.hash, Producers: uint64(producers)}, block.ProducerPeers...)
	d.recordPush(block, d.Self, producers)
}

// recordPush notes that sender has divided block among producers. The deadline needs a quorum, so a producer that is
// early takes over nothing.
func (d *Distributor) recordPush(block *outgoingBlock, sender wire.Peer, producers homes.ProducerSet) {
	if block.isTakeoverDecided || !block.IsProducer(d.Self) {
		return
	}
	index, self := uint8(block.GetProducerIndex(sender)), uint8(block.GetProducerIndex(d.Self))
	if d.lateCounts[sender] = 0; !producers.Has(index) {
		return
	}
	if block.notifiedProducers |= 1 << index; !producers.Has(self) {
		block.replacingProducers |= 1 << index
	}
	if block.isDeadlineSet || !block.notifiedProducers.Has(self) || bits.OnesCount64(uint64(block.notifiedProducers)) < block.ProducerQuorum() {
		return
	}
	block.isDeadlineSet = true
	d.Loop.After(takeoverDelay+min(getMedianRoundTrip(block.subscriptions), maxTakeoverRoundTrip), func() {
		if block.isDeadlinePassed = true; d.findBlock(block.hash) == block {
			d.sendUnsent(block)
		}
	})
}

func getMedianRoundTrip(subscriptions []homes.Subscription) time.Duration {
	roundTrips := make([]time.Duration, len(subscriptions))
	for host, subscription := range subscriptions {
		roundTrips[host] = subscription.RoundTrip
	}
	slices.Sort(roundTrips)
	return roundTrips[len(roundTrips)/2]
}

// startTakeoverIfDue reports whether this producer must now send more of a sealed block, and announces that if so.
func (d *Distributor) startTakeoverIfDue(block *outgoingBlock) bool {
	if !block.isDeadlinePassed || block.isTakeoverDecided {
		return false
	}
	for index, peer := range block.ProducerPeers {
		if !block.notifiedProducers.Has(uint8(index)) {
			d.lateCounts[peer]++
		}
	}
	if block.isTakeoverDecided = true; block.notifiedProducers == block.presumedProducers {
		return false
	}
	d.announcePush(block, block.notifiedProducers)
	return true
}

// findPushingProducers returns the producers that are expected to send their part of block, after the first push.
func (d *Distributor) findPushingProducers(block *outgoingBlock) homes.ProducerSet {
	pushing := block.notifiedProducers
	if !block.isTakeoverDecided {
		pushing |= block.presumedProducers
	}
	return pushing & d.findWorkingProducers(block.Epoch)
}

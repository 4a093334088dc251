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
	// Once a quorum of producers has pushed a block, the others get as long again as this producer waited for that, plus
	// takeoverDelay, plus the time of the block's bytes at takeoverRate, in bytes per second.
	takeoverDelay = 40 * time.Millisecond
	takeoverRate  = 256 << 20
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
	// pushTime is the value of Loop.Elapsed at the end of this producer's first push.
	pushTime                                       time.Duration
	isDeadlineSet, isDeadlinePassed, isTakeoverDue bool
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
	if notice, isBackup := message.(*wire.BackupNotice); isBackup {
		d.handleBackupNotice(block, block.GetProducerIndex(sender), notice.Committees)
	} else {
		d.recordPush(block, sender)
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

// announcePush runs after this producer's first push of block.
func (d *Distributor) announcePush(block *outgoingBlock) {
	block.pushTime = d.Loop.Elapsed()
	d.Network.Send(&wire.PushNotice{HeaderHash: block.hash}, block.ProducerPeers...)
	d.recordPush(block, d.Self)
}

// recordPush notes that producer has sent its part. The deadline needs a quorum, so a producer that is early takes over nothing.
func (d *Distributor) recordPush(block *outgoingBlock, producer wire.Peer) {
	if block.isDeadlinePassed {
		return
	}
	block.notifiedProducers |= 1 << block.GetProducerIndex(producer)
	d.lateCounts[producer] = 0
	hasPushed := block.IsProducer(d.Self) && block.notifiedProducers.Has(uint8(block.GetProducerIndex(d.Self)))
	if block.isDeadlineSet || !hasPushed || bits.OnesCount64(uint64(block.notifiedProducers)) < block.ProducerQuorum() {
		return
	}
	block.isDeadlineSet = true
	d.Loop.After(d.Loop.Elapsed()-block.pushTime+takeoverDelay+time.Duration(block.size)*time.Second/takeoverRate, func() {
		if d.findBlock(block.hash) != block {
			return
		}
		for index, peer := range block.ProducerPeers {
			if !block.notifiedProducers.Has(uint8(index)) {
				d.lateCounts[peer]++
			}
		}
		block.isDeadlinePassed, block.isTakeoverDue = true, block.notifiedProducers != block.presumedProducers
		d.sendUnsent(block)
	})
}

// findPushingProducers returns the producers that are expected to send their part of block.
func (d *Distributor) findPushingProducers(block *outgoingBlock) homes.ProducerSet {
	pushing := block.notifiedProducers
	if !block.isFirstDrawSent {
		for index, peer := range block.ProducerPeers {
			if d.lateCounts[peer] < maxLateCount {
				pushing |= 1 << index
			}
		}
	} else if !block.isDeadlinePassed {
		pushing |= block.presumedProducers
	}
	return pushing & d.findWorkingProducers(block.Epoch)
}

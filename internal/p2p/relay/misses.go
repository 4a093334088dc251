package relay

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// A home's manifest is late after manifestDelay from the header, plus the time of the host's bytes at manifestRate, in
// bytes per second. The limit is not learned from earlier blocks, because a slow home would raise it.
const (
	manifestDelay = 25 * time.Millisecond
	manifestRate  = 8 << 20
)

// homeDelivery records how well the home has served one block.
type homeDelivery struct {
	// home is the host's home when it got the header.
	home            wire.Peer
	hasHomeManifest bool
	// pushedSize and pulledSize count the useful bytes that arrived without and with a request.
	pushedSize, pulledSize int
}

// expectManifest reports a miss unless the home's manifest arrives in time.
func (r *Receiver) expectManifest(block *incomingBlock) {
	block.home = r.Homes.GetHome()
	r.Loop.After(manifestDelay+time.Duration(block.progress.size)*time.Second/manifestRate, func() {
		if !block.hasHomeManifest {
			r.Homes.ReportMiss(block.home, block.header.Height)
		}
	})
}

// recordDelivery notes that message has brought gain bytes of a bucket.
func (r *Receiver) recordDelivery(block *incomingBlock, message *arrival, gain int) {
	if message.IsRepair {
		block.pulledSize += gain
	} else {
		block.pushedSize += gain
	}
	if block.progress.missingSize == 0 {
		r.checkPushedSize(block)
	}
}

// checkPushedSize reports a miss if over three quarters of the bytes needed a pull, which a minority of failed relays rarely causes.
func (r *Receiver) checkPushedSize(block *incomingBlock) {
	if block.pulledSize > 3*block.pushedSize && !block.isReleased {
		r.Homes.ReportMiss(block.home, block.header.Height)
	}
}

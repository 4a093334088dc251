package epochs

import (
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// A download asks another peer if its first part takes firstPartTimeout. That doubles with each attempt, up to
	// partTimeout and a grace period / graceDivisor, so that silent peers cannot keep a host from its heartbeat.
	firstPartTimeout = 250 * time.Millisecond
	partTimeout      = 8 * time.Second
	graceDivisor     = 4
	// maxStateSize exceeds the encoding of the largest bond table with its record and payouts.
	maxStateSize = 14 << 20
)

// download is one attempt to obtain the state of the first of Follower.proofs from one peer.
type download struct {
	// peer is -1 once it has answered that it lacks the state.
	peer  wire.Peer
	index uint64
	data  []byte
	// deadline is a value of Loop.Elapsed.
	deadline time.Duration
}

func (f *Follower) startDownload() {
	peers := f.samplePeers()
	if len(peers) == 0 {
		return
	}
	f.downloadCount.Inc()
	f.download = &download{peer: peers[f.Random.IntN(len(peers))], index: f.proofs[0].Record.Index}
	gracePeriod := f.Chain.GetLatestEpoch().Configuration.GetGracePeriod()
	f.requestStatePart(min(firstPartTimeout<<min(f.timeoutCount, 8), partTimeout, gracePeriod/graceDivisor))
}

func (f *Follower) requestStatePart(timeout time.Duration) {
	f.download.deadline = f.Loop.Elapsed() + timeout
	f.Network.Send(&wire.EpochStateRequest{Index: f.download.index, Offset: uint32(len(f.download.data))}, f.download.peer)
}

// expireDownload ends an attempt whose peer has not answered in time.
func (f *Follower) expireDownload() {
	if f.download != nil && f.Loop.Elapsed() >= f.download.deadline {
		if f.download.peer >= 0 {
			f.timeoutCount++
			f.latePeers[f.download.peer] = len(f.download.data) == 0
		}
		f.download = nil
	}
}

func (f *Follower) handleStatePart(sender wire.Peer, part *wire.EpochStatePart) {
	d := f.download
	// On a slow link every first part is late.
	if d != nil && f.latePeers[sender] && part.Index == d.index && part.Offset == 0 && len(part.Data) > 0 && len(d.data) == 0 {
		d.peer, f.latePeers[sender] = sender, false
	}
	if d == nil || sender != d.peer || part.Index != d.index || int(part.Offset) != len(d.data) {
		return
	}
	if part.Size > maxStateSize || len(part.Data) == 0 || len(part.Data) != min(int(part.Size)-len(d.data), wire.EpochStatePartSize) {
		// The peer has not prepared the epoch yet, or has pruned its state because later epochs exist.
		d.peer, d.deadline = -1, f.Loop.Elapsed()+requestInterval
		f.requestProofs(sender)
		return
	}
	if d.data = append(d.data, part.Data...); len(d.data) < int(part.Size) {
		f.requestStatePart(partTimeout)
		return
	}
	f.appendEpoch(func() (*protocol.EpochState, error) {
		state := &protocol.EpochState{}
		return state, protocol.Decode(d.data, state)
	}, func(err error) { f.ReportInvalidMessage(sender, err) })
}

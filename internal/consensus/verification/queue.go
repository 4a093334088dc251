// Package verification runs a node's signature checks outside the event loop. It checks each value once however
// many peers send it, and keeps one peer's requests from delaying another's.
package verification

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	validKeyCount = 1024
	// maxActiveCount bounds a producer's running checks; any other peer has one. maxWaitingCount is the default bound on the queued ones.
	maxActiveCount  = 3
	maxWaitingCount = 64
	// An honest peer never sends an invalid value, so one costs the sender its checks for a time. The ban of a
	// producer is short because there are few, and finality must resume once they follow the protocol again.
	producerBanDuration = time.Second
	hostBanDuration     = 30 * time.Second
)

// Key identifies the subject of a check. The zero Key is never shared or remembered.
type Key [sha256.Size]byte

// ComputeKey returns the key of a value's type and bytes.
func ComputeKey(value protocol.Encodable) Key {
	return sha256.Sum256(append(fmt.Appendf(nil, "%T\x00", value), protocol.Encode(value)...))
}

// Queue schedules checks. Its methods and callbacks run on the loop.
type Queue struct {
	// MaxWaitingCount bounds each peer's queued checks.
	MaxWaitingCount int
	// OnBan, if not nil, receives each peer whose checks a ban has dropped.
	OnBan func(wire.Peer)
	// OnUnknownEpoch, if not nil, receives the sender of a value that fails with protocol.ErrUnknownEpoch, in place of a ban.
	// It is set before the first check.
	OnUnknownEpoch func(senders ...wire.Peer)

	directory *membership.Directory
	loop      eventloop.Loop
	logger    *slog.Logger
	valid     *lru.Cache[Key, struct{}]
	running   map[Key]*[]request
	peers     map[wire.Peer]*peerState
}

type request struct {
	sender  wire.Peer
	key     Key
	check   func() error
	onValid func()
}

type peerState struct {
	activeCount int
	waiting     []request
	isBanned    bool
}

// NewQueue returns an empty queue.
func NewQueue(directory *membership.Directory, loop eventloop.Loop, logger *slog.Logger) *Queue {
	return &Queue{
		MaxWaitingCount: maxWaitingCount, directory: directory, loop: loop, logger: logger, valid: NewCache[Key, struct{}](validKeyCount),
		running: map[Key]*[]request{}, peers: map[wire.Peer]*peerState{},
	}
}

// NewCache returns a least-recently-used cache of size entries that is safe for concurrent use.
func NewCache[K comparable, V any](size int) *lru.Cache[K, V] {
	cache, err := lru.New[K, V](size)
	if err != nil {
		panic(err)
	}
	return cache
}

func (q *Queue) getPeer(peer wire.Peer) *peerState {
	if q.peers[peer] == nil {
		q.peers[peer] = &peerState{}
	}
	return q.peers[peer]
}

// MarkValid records that the value with key was verified elsewhere.
func (q *Queue) MarkValid(key Key) { q.valid.Add(key, struct{}{}) }

// IsValid reports whether the value with key was recently verified.
func (q *Queue) IsValid(key Key) bool { return q.valid.Contains(key) }

// IsBanned reports whether peer recently sent an invalid value.
func (q *Queue) IsBanned(peer wire.Peer) bool { return q.getPeer(peer).isBanned }

// CountWaiting returns the count of the checks of peer that have not started.
func (q *Queue) CountWaiting(peer wire.Peer) int { return len(q.getPeer(peer).waiting) }

// Verify runs check outside the loop, then onValid if it passed. If key is known to be valid, onValid runs at once.
// The request is dropped if sender is banned or has too many waiting. check must fail only on a value that no
// honest peer sends.
func (q *Queue) Verify(sender wire.Peer, key Key, check func() error, onValid func()) {
	if q.valid.Contains(key) {
		onValid()
	} else if peer := q.getPeer(sender); !peer.isBanned && len(peer.waiting) < q.MaxWaitingCount {
		peer.waiting = append(peer.waiting, request{sender, key, check, onValid})
		q.dispatch(peer)
	}
}

func (q *Queue) dispatch(peer *peerState) {
	for len(peer.waiting) > 0 && (peer.activeCount == 0 || peer.activeCount < maxActiveCount && q.directory.IsProducer(peer.waiting[0].sender)) {
		next := peer.waiting[0]
		peer.waiting[0], peer.waiting = request{}, peer.waiting[1:]
		if q.valid.Contains(next.key) {
			next.onValid()
			continue
		}
		peer.activeCount++
		if requests := q.running[next.key]; requests != nil {
			*requests = append(*requests, next)
		} else {
			q.start(next)
		}
	}
}

func (q *Queue) start(first request) {
	requests := &[]request{first}
	if first.key != (Key{}) {
		q.running[first.key] = requests
	}
	q.loop.Go(func() func() {
		err := first.check()
		return func() { q.finish(first.key, *requests, err) }
	})
}

func (q *Queue) finish(key Key, requests []request, err error) {
	delete(q.running, key)
	if err == nil && key != (Key{}) {
		q.MarkValid(key)
	}
	for _, request := range requests {
		peer := q.getPeer(request.sender)
		peer.activeCount--
		if err == nil {
			request.onValid()
		} else if q.IsExcused(err) {
			q.OnUnknownEpoch(request.sender)
		} else {
			q.Ban(request.sender, err)
		}
		q.dispatch(peer)
	}
}

// IsExcused reports whether err may only mean that this node lacks an epoch. It is safe for concurrent use.
func (q *Queue) IsExcused(err error) bool {
	return q.OnUnknownEpoch != nil && errors.Is(err, protocol.ErrUnknownEpoch)
}

// Ban drops the checks of a sender of an invalid value for a time.
func (q *Queue) Ban(sender wire.Peer, cause error) {
	peer := q.getPeer(sender)
	if peer.isBanned {
		return
	}
	duration := hostBanDuration
	if q.directory.IsProducer(sender) {
		duration = producerBanDuration
	}
	q.logger.Warn("peer sent an invalid value", "peer", int(sender), "ban", duration, "error", cause)
	peer.isBanned, peer.waiting = true, nil
	q.loop.After(duration, func() { peer.isBanned = false })
	if q.OnBan != nil {
		q.OnBan(sender)
	}
}

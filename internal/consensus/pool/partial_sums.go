package pool

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/aggregator"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// A first repetition for at most maxEarlyDirectLeafCount leaves, or a later one for maxDirectLeafCount, takes their own
	// answers. Those use all of the router's paths, and each costs the collector four messages and a verification.
	maxEarlyDirectLeafCount = 64
	maxDirectLeafCount      = membership.MaxSmallLeafCount
	// So does the last of every directAttemptPeriod attempts for any count, because every mesh host may be dishonest.
	directAttemptPeriod = 6
	// maxPartialSumCount bounds the sums of one message from one sender in a round, since each can cost a verification.
	maxPartialSumCount = 3
	// verificationDelay is the longest that an unverified sum keeps its hosts from counting as missing, while the workers keep up.
	verificationDelay = 50 * time.Millisecond
	// roundLifetime is the time for which both ends keep a round.
	roundLifetime = 6 * time.Second

	firstHostRoute wire.SumRoute = membership.ProducerUplinkCount
	pinnedRoute    wire.SumRoute = membership.UplinkCount - 1
)

// Topology is what a Messenger needs to have signatures summed. Overlay may be nil.
type Topology struct {
	Directory *membership.Directory
	Overlay   *membership.Overlay
	Random    *rand.Rand
}

// SetTopology lets the node request sums, send shares and, as a mesh host, add them up.
func (m *Messenger) SetTopology(topology Topology) {
	m.topology, m.rounds, m.summingHost = topology, map[uint64]*sumRound{}, newSummingHost(m)
	m.AddHandler(m.HandleSumMessage)
}

// HandleSumMessage reports whether message is a SumRequest, a Share or a PartialSum, and if so takes it.
func (m *Messenger) HandleSumMessage(sender wire.Peer, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.SumRequest:
		m.summingHost.handleRequest(sender, message)
	case *wire.Share:
		m.summingHost.handleShare(sender, message)
	case *wire.PartialSum:
		m.handlePartialSum(sender, message)
	default:
		return false
	}
	return true
}

// findSummingHost returns the mesh host of epoch that adds up the shares of peer on route, which is peer itself unless
// it is a leaf. Every node computes it from the overlay, so a collector needs to know no attachment.
func (m *Messenger) findSummingHost(epoch *membership.Epoch, peer wire.Peer, route wire.SumRoute) (host wire.Peer, exists bool) {
	if route < firstHostRoute || route > pinnedRoute {
		return 0, false
	}
	if !m.topology.Overlay.IsLeaf(peer) {
		return peer, true
	}
	uplinks := m.topology.Overlay.GetUplinks(peer)
	if epoch.IsHost(uplinks[route]) {
		return uplinks[route], true
	}
	return uplinks[pinnedRoute], epoch.IsHost(uplinks[pinnedRoute])
}

func (m *Messenger) computeTopic(collector wire.Peer, subject protocol.Hash) protocol.Hash {
	key := m.topology.Directory.GetMember(collector).Key
	return sha256.Sum256(slices.Concat(key[:], subject[:]))
}

// SignedAnswer is a host's answer to a request for signatures.
type SignedAnswer struct {
	Epoch *membership.Epoch
	// Direct is the form that goes to the collector itself.
	Direct wire.Message
	// Subject is that of the collector's SumQuery. Message, Details and Signature are those of a wire.Share.
	Subject          protocol.Hash
	Message, Details []byte
	Signature        protocol.Signature
}

// NewSignedAnswer returns the answer to a SignatureQuery whose tally is of message.
func NewSignedAnswer(epoch *membership.Epoch, direct wire.Message, message []byte, signature protocol.Signature) *SignedAnswer {
	return &SignedAnswer{Epoch: epoch, Direct: direct, Subject: sha256.Sum256(message), Message: message, Signature: signature}
}

// SendSignature is SendAnswer on the route of the collector's latest request.
func (m *Messenger) SendSignature(answer *SignedAnswer, collector wire.Peer, route wire.SumRoute) {
	host, exists := m.findSummingHost(answer.Epoch, m.self, route)
	if !exists || host != m.self && !m.network.IsConnected(host) || len(answer.Details) > wire.MaxShareDetailsSize {
		m.SendAnswer(answer.Direct, collector)
		return
	}
	m.SendOrDeliver(&wire.Share{Topic: m.computeTopic(collector, answer.Subject), Message: answer.Message, Details: answer.Details, Signature: answer.Signature}, host)
}

// SelectRoute returns the route of the attempt with index attempt. Odd attempts use the pinned hosts, and even ones a random other uplink.
// A nil isMissing selects every host.
func (m *Messenger) SelectRoute(epoch *membership.Epoch, attempt int, isMissing func(host int) bool) wire.SumRoute {
	leafCount, hasMeshHost := 0, false
	for host, peer := range epoch.HostPeers {
		if !m.topology.Overlay.IsLeaf(peer) {
			hasMeshHost = true
		} else if isMissing == nil || isMissing(host) {
			leafCount++
		}
	}
	switch {
	case leafCount == 0, !hasMeshHost, attempt > 0 && leafCount <= maxEarlyDirectLeafCount, attempt > 1 && leafCount <= maxDirectLeafCount,
		attempt%directAttemptPeriod == directAttemptPeriod-1:
		return wire.DirectRoute
	case attempt%2 == 1:
		return pinnedRoute
	}
	return firstHostRoute + wire.SumRoute(m.topology.Random.IntN(int(pinnedRoute-firstHostRoute)))
}

// SumQuery is one round of a request for signatures.
type SumQuery struct {
	Epoch   *membership.Epoch
	Subject protocol.Hash
	Route   wire.SumRoute
	// IsMissing is read once for each host. If it is nil, every host is missing.
	IsMissing func(host int) bool
	// OnSum receives each unverified sum whose signers are missing hosts of its sender, and in no other sum of the round.
	OnSum func(message, details []byte, sum aggregator.HostSignature)
}

type sumRound struct {
	SumQuery
	// awaited holds the missing hosts that no sum has named.
	awaited   []bool
	sumCounts map[sumSource]int
}

type sumSource struct {
	sender wire.Peer
	// detailsHash keeps a leaf with false details from using up the sums of an honest sender.
	messageHash, detailsHash protocol.Hash
}

// RequestSums asks the mesh hosts for the sums of a round. The caller then broadcasts its request with the same route.
func (m *Messenger) RequestSums(query SumQuery) {
	if query.Route == wire.DirectRoute {
		return
	}
	epoch := query.Epoch
	round := &sumRound{SumQuery: query, awaited: make([]bool, len(epoch.Hosts)), sumCounts: map[sumSource]int{}}
	request := &wire.SumRequest{RoundID: m.topology.Random.Uint64(), FirstNumber: epoch.FirstNumber, Subject: query.Subject, Route: query.Route, Hosts: protocol.NewBitmap(len(epoch.Hosts))}
	isSumming := make([]bool, len(epoch.Hosts))
	for host, peer := range epoch.HostPeers {
		if round.awaited[host] = query.IsMissing == nil || query.IsMissing(host); round.awaited[host] {
			request.Hosts.Set(uint32(host))
			if summing, exists := m.findSummingHost(epoch, peer, query.Route); exists {
				isSumming[epoch.GetHostIndex(summing)] = true
			}
		}
	}
	if !slices.Contains(round.awaited, false) {
		request.Hosts = nil
	}
	m.rounds[request.RoundID] = round
	m.loop.After(roundLifetime, func() { delete(m.rounds, request.RoundID) })
	m.Broadcast(epoch, request, func(host int) bool { return isSumming[host] })
}

// handlePartialSum blames no sender for a host that is not its own, because the two may differ on the overlay.
func (m *Messenger) handlePartialSum(sender wire.Peer, sum *wire.PartialSum) {
	round, source := m.rounds[sum.RoundID], sumSource{sender, sha256.Sum256(sum.Message), sha256.Sum256(sum.Details)}
	if round == nil || round.sumCounts[source] == maxPartialSumCount || len(sum.Hosts) == 0 || len(sum.Hint) > len(sum.Signature) {
		return
	}
	signers := make([]int, len(sum.Hosts))
	for index, host := range sum.Hosts {
		if int(host) >= len(round.awaited) || !round.awaited[host] || index > 0 && host <= sum.Hosts[index-1] {
			return
		}
		if summing, exists := m.findSummingHost(round.Epoch, round.Epoch.HostPeers[host], round.Route); !exists || summing != sender {
			return
		}
		signers[index] = int(host)
	}
	for _, host := range signers {
		round.awaited[host] = false
	}
	round.sumCounts[source]++
	round.OnSum(sum.Message, sum.Details, aggregator.HostSignature{Host: round.Epoch.GetHostIndex(sender), Signers: signers, Signature: sum.Signature, Hint: sum.Hint})
}

// SignatureQuery is a Query whose answers are signatures of one message.
type SignatureQuery struct {
	Epoch *membership.Epoch
	// GetTally runs at the start of each round.
	GetTally func() *Signatures
	// BuildRequest returns the request for that tally's message, which must carry route.
	BuildRequest func(route wire.SumRoute) wire.Message
	StartTime    time.Duration
	Backoff      Backoff
	// Previous, if not nil, is the collector's tally of a moment ago. If the pinned hosts supplied most of that, they are asked first.
	Previous *Signatures
	// IsCollectorSmall skips the rounds in which any count of leaves answers directly. It is for a collector that may be a leaf.
	IsCollectorSmall bool
}

// CollectSignatures is CollectQuorum in which mesh hosts add up the answers of their leaves. The owner adds the direct
// answers to the tally.
func (m *Messenger) CollectSignatures(query SignatureQuery) *Collection {
	var tally *Signatures
	attemptCount := 0
	if previous := query.Previous; previous != nil && 2*previous.pinnedSignerCount > len(previous.epoch.Hosts) {
		attemptCount = 1
	}
	return m.CollectQuorum(Query{
		Epoch: query.Epoch, StartTime: query.StartTime, Backoff: query.Backoff, IsMissing: func(host int) bool { return tally.IsMissing(host) },
		CountStake: func() int { return tally.CountVerified() },
		BuildRequest: func() wire.Message {
			if query.IsCollectorSmall && attemptCount%directAttemptPeriod == directAttemptPeriod-1 {
				attemptCount += 2 // The next odd attempt, which uses the pinned hosts.
			}
			tally = query.GetTally()
			route := tally.startRound(m, attemptCount)
			attemptCount++
			return query.BuildRequest(route)
		},
	})
}

func (s *Signatures) startRound(m *Messenger, attempt int) wire.SumRoute {
	route := m.SelectRoute(s.epoch, attempt, s.IsMissing)
	m.RequestSums(SumQuery{
		Epoch: s.epoch, Subject: sha256.Sum256(s.message), Route: route, IsMissing: s.IsMissing,
		OnSum: func(message, details []byte, sum aggregator.HostSignature) {
			if sum.Round = attempt; bytes.Equal(message, s.message) && len(details) == 0 {
				if route == pinnedRoute {
					s.pinnedSignerCount += len(sum.Signers)
				}
				s.collector.AddPartialSum(sum)
				s.scheduleVerification(m.loop)
			}
		},
	})
	return route
}

func (s *Signatures) scheduleVerification(loop eventloop.Loop) {
	if !s.isVerificationScheduled {
		s.isVerificationScheduled = true
		loop.After(verificationDelay, func() {
			if s.isVerificationScheduled = false; !s.collector.VerifyPending() {
				s.scheduleVerification(loop)
			}
		})
	}
}

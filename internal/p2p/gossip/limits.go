package gossip

import (
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

// Spreading. journal/fraud-proofs.md derives these values.
const (
	// defaultPushCount peers receive a small record unrequested. False offers cannot delay a push.
	defaultPushCount = 4
	// maxPushSize is the largest record that is pushed, or accepted without a request.
	maxPushSize = 256 << 10
	// noticeCount peers receive an offer of a new record. With 30% of them faulty, a node misses all offers
	// with probability e^(-0.7*noticeCount).
	noticeCount = 32
	// noticeRoundSize bounds the bytes that one round of offers can make peers request.
	noticeRoundSize     = 16 << 20
	noticeRoundInterval = 100 * time.Millisecond
	// repairInterval separates the notices that repair any loss, to one random peer and noticeCount random leaves.
	repairInterval = 2 * time.Second
	// recentCount is the count of newest fraud proofs of each kind that a repair notice offers.
	recentCount = 16
)

// Pulling.
const (
	// A round of requests times out after minPullTimeout plus the transfer time at pullBytesPerSecond.
	minPullTimeout     = 25 * time.Millisecond
	pullBytesPerSecond = 16 << 20
	// pullLifetime is how long a pull waits for a response after its last request.
	pullLifetime     = 5 * time.Second
	maxOffersPerPeer = 64
	maxRecordSize    = protocol.MaxFraudProofSize
)

// Listing.
const (
	listingPageSize = maxOffersPerPeer / 2
	// maxListingCount peers are listed at once. Each waits listingIntervalPerPeer times the count of peers for its next turn.
	maxListingCount        = 4
	listingIntervalPerPeer = 5 * time.Second
	// listingTimeout ends a listing that fetches no proof. It lets a pull that the peer's upload budget refused repeat twice.
	listingTimeout       = 3 * pullLifetime
	listingCheckInterval = 100 * time.Millisecond
	listingRetryInterval = time.Second
)

// Serving.
const (
	uploadBytesPerSecond = 256 << 10
	uploadBurstSize      = 3 * maxRecordSize
	maxReadCount         = 64
)

// Verification.
const (
	maxJobsPerPeer = 64
	maxQueueSize   = 32 << 20
	// minJobSize is the least size that a record counts as in a queue or budget.
	minJobSize = 8 << 10
	// backgroundPause follows each background verification, so that a burst of evidence leaves time for votes.
	backgroundPause = 20 * time.Millisecond
	// muteDuration follows an invalid record, which no honest peer sends. It bounds the CPU time that a peer wastes.
	muteDuration = 10 * time.Minute
	// One dishonest producer can sign any number of invalid proposals, so their proofs have a refilling budget.
	proposalBytesPerSecond = 256 << 10
	proposalBurstSize      = 3 * maxRecordSize / 2
)

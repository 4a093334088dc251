package proposal

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/epochs"
	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/producer/chaintime"
	"github.com/sitarapay/bucketchain/internal/producer/liveness"
	"github.com/sitarapay/bucketchain/internal/producer/mempool"
	"github.com/sitarapay/bucketchain/protocol"
)

// Services holds what the Candidates of every instance share.
type Services struct {
	Ledger   *ledger.Ledger
	Pool     *mempool.Pool
	Policy   Policy
	Liveness *liveness.Table
	Counters *Counters
	Clock    *chaintime.Clock
	Epochs   *epochs.Follower
	BodyLog  *BodyLog
	// FullBodies sends whole transfers in proposals, in place of short IDs.
	FullBodies bool
	// ForwardTransfers sends the other producers the transfers that were just admitted here.
	ForwardTransfers func()
	// AfterQueuedTransfers runs its callback once every forwarded transfer that has arrived is in Pool.
	AfterQueuedTransfers func(callback func())
	// IsCertificateVerified reports whether the certificate with a hash is known to be valid.
	IsCertificateVerified func(protocol.Hash) bool
	PublishFraudProof     func(*protocol.FraudProof)
	// Rebuild collects a sealed block from hosts.
	Rebuild func(sealed *protocol.SealedHeader, onComplete func(*protocol.Block))
}

// Counters are the metrics of every instance.
type Counters struct {
	fetchedTransfers, bodyFetches, rejectedBodies prometheus.Counter
}

// NewCounters registers the counters.
func NewCounters(environment *environment.Environment) *Counters {
	return &Counters{
		fetchedTransfers: environment.NewCounter("fetched_transfers", "Transfers of proposals that were not in the mempool."),
		bodyFetches:      environment.NewCounter("proposal_body_requests", "Requests for a whole proposal body."),
		rejectedBodies:   environment.NewCounter("rejected_proposal_bodies", "Proposal bodies that failed a check."),
	}
}

// Events are the callbacks of Candidates. They run on the loop.
type Events struct {
	// OnHeader runs when GetHeader has a new answer, and OnValid when GetValid has.
	OnHeader func()
	OnValid  func(*Valid)
	// OnValidity answers Validate.
	OnValidity func(hash protocol.Hash, isValid bool)
}

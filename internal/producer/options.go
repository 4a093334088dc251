package producer

import (
	"log/slog"
	"math/rand/v2"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/producer/proposal"
	"github.com/sitarapay/bucketchain/protocol"
)

// Options holds a producer's identity and dependencies.
type Options struct {
	Chain *protocol.Chain
	// Directory assigns the handles of Network. If it is nil, they are the genesis positions.
	Directory *membership.Directory
	// Index is the producer's index in the genesis, or -1 for one that a later configuration adds.
	Index   int
	NodeKey protocol.PrivateKey
	// SealKey is the share of the genesis. LoadSealKey, which may be nil, returns a later one by its public key, outside the loop.
	SealKey     protocol.SealKey
	LoadSealKey func(shareKey protocol.BLSKey) (protocol.SealKey, error)

	Loop    eventloop.Loop
	Network wire.Network
	// Overlay is nil without leaves. Otherwise Network must be a router.Router.
	Overlay *membership.Overlay
	// FileSystem holds the write-ahead log and the state snapshot.
	FileSystem storage.FileSystem
	Database   storage.Database
	Records    *records.Store
	// LoadGenesisState returns a new state of number 0. New calls it if FileSystem has no snapshot.
	LoadGenesisState func() (*state.State, error)

	Logger *slog.Logger
	// Metrics may be nil.
	Metrics prometheus.Registerer
	Random  *rand.Rand
	// OnFatal runs once, on the loop, after a storage failure. The producer has stopped signing by then.
	OnFatal  func(error)
	Settings Settings

	// Policy is nil for proposal.HonestPolicy.
	Policy proposal.Policy
}

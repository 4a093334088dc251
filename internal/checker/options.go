package checker

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// maxBucketRetentionMinutes is 100 years, which fits a time.Duration.
const maxBucketRetentionMinutes = 100 * 365 * 24 * 60

// maxSizeMiB is the highest size whose count of bytes fits an int.
const maxSizeMiB = math.MaxInt >> 20

// Options are a Host's dependencies. All are required unless stated.
type Options struct {
	Chain *protocol.Chain
	// Directory assigns the handles of Network. If it is nil, they are the genesis positions.
	Directory *membership.Directory
	// Index is the host's index in the genesis, or -1 for a host that joins with a deposit.
	Index int
	// NodeKey signs heartbeats, and a leaf's attachments.
	NodeKey protocol.PrivateKey
	// Keys and KeyIndexes are those of a signer.Keyring.
	Keys       protocol.CheckerKeys
	KeyIndexes map[protocol.BLSKey]uint32
	Loop       eventloop.Loop
	Network    wire.Network
	// Overlay is nil without leaves. Otherwise Network must be a router.Router.
	Overlay *membership.Overlay
	// IsRefused is transport.Network.IsRefused. It may be nil.
	IsRefused func() bool
	// FileSystem holds the signing record.
	FileSystem storage.FileSystem
	// Database holds verified buckets and the inputs of votes under the key prefix 'c'.
	Database storage.Database
	Records  *records.Store
	Logger   *slog.Logger
	// Metrics may be nil.
	Metrics prometheus.Registerer
	// Random is used only on the loop. It must be seeded differently on every start, because it supplies nonces.
	Random *rand.Rand
	// WorkerCount bounds the concurrent verifications of one block's draw 0 buckets. 0 is the same as 1.
	WorkerCount int
	// OnFatal runs on the loop, once, after a failed write. The host has then stopped signing.
	OnFatal  func(error)
	Settings Settings
}

// Settings are a host's tunables.
type Settings struct {
	// BucketRetentionMinutes and BucketStoreMiB bound the transactions of verified buckets on disk.
	BucketRetentionMinutes int `toml:"bucket_retention_minutes" comment:"How long the transactions of verified buckets stay on disk, counted back from the latest final block. Producers can rebuild these blocks, so a backup is useful up to this age."`
	BucketStoreMiB         int `toml:"bucket_store_mib" comment:"The most disk space for those transactions. Reaching it shortens that time, with a warning. 0 stores none."`
	// BucketCacheMiB bounds the whole buckets in memory, which supply receipts and account proofs of listed transfers.
	BucketCacheMiB int `toml:"bucket_cache_mib" comment:"Memory for recently verified buckets, which supply receipts and account proofs of listed transfers. Buckets with listed transfers have priority for three quarters of it."`
	// MaxPendingTransfers bounds the transfers that await an inclusion list or a receipt.
	MaxPendingTransfers int `toml:"max_pending_transfers" comment:"The most transfers that may await an inclusion list or a receipt at this host."`
	// SignPerChecker signs once per checker and aggregates, in place of one signature with the summed key.
	// It gains nothing, since the result is identical and costs one signature per checker, so it is off. Turn it on
	// to measure what separately held keys would cost. See journal/single-vote-message.md.
	SignPerChecker bool `toml:"sign_per_checker" comment:"For measurement only: sign once per checker and aggregate, in place of one signature with the summed key."`
	// AlwaysHold applies the vote hold even while no host has a transfer to list. It saves the first list one
	// message delay of exposure to producers that rush blocks. It is off because honest blocks then wait after every
	// stall and late certificate. Turn it on to cap the block rate. See journal/inclusion-lists.md.
	AlwaysHold bool `toml:"always_hold" comment:"Limit votes to at most twice the configured block rate even while no inclusion list is in use."`
}

// NewDefaultSettings returns the settings of a small host.
func NewDefaultSettings() Settings {
	return Settings{BucketRetentionMinutes: 120, BucketStoreMiB: 8192, BucketCacheMiB: 8, MaxPendingTransfers: 4096}
}

// GetBucketRetention returns BucketRetentionMinutes as a duration.
func (s *Settings) GetBucketRetention() time.Duration {
	return time.Duration(s.BucketRetentionMinutes) * time.Minute
}

// Validate checks the range of every setting.
func (s *Settings) Validate() error {
	if s.BucketStoreMiB < 0 || s.BucketCacheMiB < 1 || s.MaxPendingTransfers < 1 {
		return fmt.Errorf("bucket_store_mib is %d, bucket_cache_mib %d and max_pending_transfers %d, expected at least 0, 1 and 1",
			s.BucketStoreMiB, s.BucketCacheMiB, s.MaxPendingTransfers)
	}
	if max(s.BucketStoreMiB, s.BucketCacheMiB) > maxSizeMiB {
		return fmt.Errorf("bucket_store_mib is %d and bucket_cache_mib %d, expected at most %d", s.BucketStoreMiB, s.BucketCacheMiB, maxSizeMiB)
	}
	if s.BucketRetentionMinutes < 1 || s.BucketRetentionMinutes > maxBucketRetentionMinutes {
		return fmt.Errorf("bucket_retention_minutes is %d, expected 1 to %d", s.BucketRetentionMinutes, maxBucketRetentionMinutes)
	}
	return nil
}

package ledger

import (
	"errors"
	"log/slog"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// Settings holds the tunables of a producer's or gateway's ledger.
type Settings struct {
	// Archive keeps every block and receipt, and ignores the retention limits. It is off on a producer because disk use then
	// grows without bound. Turn it on for auditors and explorers (journal/block-storage.md).
	Archive      bool `toml:"archive" comment:"Keep every block and receipt. Disk use then grows without bound."`
	PruneArchive bool `toml:"prune_archive" comment:"Apply the retention to a data directory that was an archive. Without it, that directory stays an archive."`
	// RetentionBlocks and RetentionBytes bound the stored blocks. The tighter limit applies.
	RetentionBlocks uint64 `toml:"retention_blocks" comment:"Blocks and receipts are served for this many final blocks. 0 means those of a day."`
	RetentionBytes  uint64 `toml:"retention_bytes" comment:"Older blocks are pruned earlier once the stored blocks exceed this size."`
	// SnapshotSyncDistance is the count of missing blocks above which a node downloads a snapshot, or 0.
	SnapshotSyncDistance uint64 `toml:"snapshot_sync_distance" comment:"A node that lacks more blocks than this downloads a snapshot. 0 means the blocks of 128 s or 2 million transfers, and more above 3 million accounts."`
}

// NewDefaultSettings returns the settings of a producer.
func NewDefaultSettings() Settings { return Settings{RetentionBytes: 128 << 30} }

// Validate checks each setting's range.
func (s *Settings) Validate() error {
	if s.RetentionBytes == 0 {
		return errors.New("retention_bytes must be at least 1")
	}
	return nil
}

// OpenStore opens a ledger's blocks without its state.
func OpenStore(chain *protocol.Chain, database storage.Database, fileSystem storage.FileSystem, settings Settings, logger *slog.Logger) (*blockstore.Store, error) {
	return blockstore.Open(blockstore.Config{
		Chain: chain, Database: database, FileSystem: fileSystem, Logger: logger,
		Archive: settings.Archive, PruneArchive: settings.PruneArchive, RetentionBytes: settings.RetentionBytes,
		RetentionBlocks: settings.RetentionBlocks, RetentionAge: 24 * time.Hour,
	})
}

package signer

import (
	"errors"
	"log/slog"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// migrate converts a record from before the chain's migration, once. It keeps the lists, the floors and the highest voted
// number. The migration's stop statements exclude an old certificate above its last block, so the host may sign there again.
func (r *record) migrate(chain *protocol.Chain) error {
	migration := chain.GetMigration()
	if migration == nil && r.IsMigrated {
		return errors.New("the signing record has migrated to protocol version 3, but the genesis file has no migration; use the plan as the genesis file")
	}
	if migration == nil || r.IsMigrated {
		return nil
	}
	if last := migration.Last.SealedHeader(); r.getHeight() > last.Header.Height {
		if r.Sealed, r.Parent, r.Void = nil, nil, nil; last.Header.Height > 0 {
			r.Sealed = &base64Value[protocol.SealedHeader]{*last}
		}
	}
	r.LastNumber, r.CopiedLastNumber, r.PeerLimits, r.IsMigrated = nil, nil, nil, true
	return nil
}

// MigrateRecord converts the record of a stopped host, as its next start would. A lost record stays lost.
func MigrateRecord(fileSystem storage.FileSystem, chain *protocol.Chain, nodeKey protocol.PublicKey) error {
	log, _, err := openRecord(fileSystem, chain, nodeKey, slog.Default())
	if log == nil {
		return err
	}
	return log.Close()
}

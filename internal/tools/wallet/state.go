package wallet

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
)

// OpenClient opens config's chain with a store in stateDirectory, which has one subdirectory for each genesis hash.
// A successor's is a link to its predecessor's, so that the client checks the succession against what it has
// seen final, and so that idempotency keys stay in force.
func OpenClient(ctx context.Context, stateDirectory string, config client.Config) (*client.Client, error) {
	directory := filepath.Join(stateDirectory, config.GenesisHash.String())
	if _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		genesis := config.Genesis
		if genesis == nil {
			if genesis, err = client.DownloadGenesis(ctx, config); err != nil {
				return nil, err
			}
		}
		predecessor := genesis.Spec.Predecessor.ChainID.String()
		// Only the client can verify the predecessor certificate of a download, so with a predecessor it downloads again.
		if _, err := os.Stat(filepath.Join(stateDirectory, predecessor)); err != nil {
			config.Genesis = genesis
		} else if err := os.Symlink(predecessor, directory); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		} else if err := durablefile.SyncDirectory(stateDirectory); err != nil {
			return nil, err
		}
	}
	store, err := client.OpenFileStore(directory)
	if err != nil {
		return nil, err
	}
	config.Store = store
	return client.Open(ctx, config)
}

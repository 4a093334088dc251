package wallet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/protocol"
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
		// Only the client can verify the predecessor certificate of a download, so with a predecessor it downloads again.
		if ancestor, err := findStoredAncestor(stateDirectory, genesis, config.Predecessors); err != nil {
			return nil, err
		} else if ancestor == "" {
			config.Genesis = genesis
		} else if err := os.Symlink(ancestor, directory); err != nil && !errors.Is(err, fs.ErrExist) {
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

// findStoredAncestor returns the subdirectory of the nearest predecessor of genesis, or "" if there is none.
// It fails if a missing genesis leaves open whether stored payments or watch positions belong to a predecessor.
func findStoredAncestor(stateDirectory string, genesis *protocol.LightGenesis, predecessors []*protocol.LightGenesis) (string, error) {
	id := genesis.Spec.Predecessor.ChainID
	if id == (protocol.Hash{}) {
		return "", nil
	}
	if _, err := os.Stat(filepath.Join(stateDirectory, id.String())); err == nil {
		return id.String(), nil
	}
	if index := slices.IndexFunc(predecessors, func(supplied *protocol.LightGenesis) bool { return supplied.Spec.Hash() == id }); index >= 0 {
		return findStoredAncestor(stateDirectory, predecessors[index], predecessors)
	}
	for _, pattern := range []string{"*/sender-*", "*/watch-*"} {
		if records, _ := fs.Glob(os.DirFS(stateDirectory), pattern); len(records) > 0 {
			return "", fmt.Errorf("%w: chain %s, which may continue a chain whose payments or watch positions are in %s", client.ErrMissingPredecessor, id, stateDirectory)
		}
	}
	return "", nil
}

package node

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"github.com/sitarapay/bucketchain/internal/ledger/epochstore"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

// readEpochHistory returns the node's epochs after the first, with the states that it still stores.
func readEpochHistory(store *epochstore.Store) (*genesis.EpochHistory, error) {
	history := &genesis.EpochHistory{}
	for {
		page, err := store.ReadProofs(2+uint64(len(history.Epochs)), 64)
		if err != nil {
			return nil, err
		}
		for index := range page.Proofs {
			state, err := store.ReadState(page.Proofs[index].Record.Index)
			if err != nil {
				return nil, err
			}
			history.AddEpoch(&page.Proofs[index], state)
		}
		if !page.HasMore {
			return history, nil
		}
	}
}

// requestEpochHistory is readEpochHistory on a running node. It also returns chain with those epochs.
func requestEpochHistory(ctx context.Context, dataDirectory string, chain *protocol.Chain) (*genesis.EpochHistory, *protocol.Chain, error) {
	history := &genesis.EpochHistory{}
	if chain.GetFirstEpochState() == nil {
		return history, chain, nil
	}
	if err := requestBackupJSON(ctx, dataDirectory, "/epochs", history); err != nil {
		return nil, nil, err
	}
	extended, err := history.Extend(chain, nil)
	return history, extended, err
}

func requestBackupJSON(ctx context.Context, dataDirectory, route string, value any) error {
	ctx, cancel := context.WithTimeout(ctx, backupTimeout)
	defer cancel()
	response, err := requestBackup(ctx, dataDirectory, route)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return cmp.Or(err, fmt.Errorf("status %d: %.300s", response.StatusCode, data))
	}
	return json.Unmarshal(data, value)
}

// saveEpochHistory adds the node's epochs to the exported state in directory.
func saveEpochHistory(store *epochstore.Store, directory string) error {
	history, err := readEpochHistory(store)
	if err != nil {
		return err
	}
	return history.Save(directory)
}

// restoreEpochHistory verifies and stores those epochs beside the exported state in directory that the node lacks.
func restoreEpochHistory(store *epochstore.Store, directory string) error {
	history, err := genesis.LoadEpochHistory(directory)
	if err == nil {
		_, err = history.Extend(store.Chain, store.Append)
	}
	return err
}

package wallet

import (
	"fmt"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/protocol"
)

// RecordFirstWatchCall stores callTime unless stateDirectory has an earlier call for the chain and address, and returns the stored time.
// The client does the same in the chain's own store, but that cannot be opened before the genesis is downloaded.
func RecordFirstWatchCall(stateDirectory string, genesisHash protocol.Hash, address protocol.Address, callTime time.Time) (time.Time, error) {
	store, err := client.OpenFileStore(stateDirectory)
	if err != nil {
		return callTime, err
	}
	key := fmt.Sprintf("first-watch-%s-%s", genesisHash, address.Hex())
	stored, err := store.Load(key)
	if err != nil {
		return callTime, err
	} else if stored == nil {
		return callTime, store.Save(key, []byte(callTime.UTC().Format(time.RFC3339Nano)))
	}
	if callTime, err = time.Parse(time.RFC3339Nano, string(stored)); err != nil {
		return callTime, fmt.Errorf("%w: file %s in %s: %w", client.ErrDamagedStore, key, stateDirectory, err)
	}
	return callTime, nil
}

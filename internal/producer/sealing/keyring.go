package sealing

import (
	"fmt"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/protocol"
)

// reloadInterval separates the attempts to load a missing share.
const reloadInterval = time.Second

// Keyring holds a producer's seal shares, of which each producer set needs another. Its methods run on the loop.
type Keyring struct {
	*environment.Environment
	loadShare func(protocol.BLSKey) (protocol.SealKey, error)
	shares    map[protocol.BLSKey]protocol.SealKey
	// loadErr is the result of the last attempt, and nextLoad an uptime.
	loadErr  error
	nextLoad time.Duration
}

// NewKeyring takes the share of the genesis, unless that lacks the producer. loadShare may be nil. It may block, and runs
// again until it has returned the share of each epoch, so an operator can add one without a restart.
func NewKeyring(node *environment.Environment, genesisShare protocol.SealKey, loadShare func(protocol.BLSKey) (protocol.SealKey, error)) *Keyring {
	k := &Keyring{Environment: node, loadShare: loadShare, shares: map[protocol.BLSKey]protocol.SealKey{}}
	if key, isProducer := k.getShareKey(node.Directory.GetGenesisEpoch()); isProducer {
		k.shares[key] = genesisShare
	}
	return k
}

func (k *Keyring) getShareKey(epoch *membership.Epoch) (key protocol.BLSKey, isProducer bool) {
	if index := epoch.GetProducerIndex(k.Self); index >= 0 {
		return epoch.Producers[index].SealShareKey, true
	}
	return key, false
}

// FindShare returns nil if this node is no producer of epoch, or lacks that share.
func (k *Keyring) FindShare(epoch *membership.Epoch) protocol.SealKey {
	if key, isProducer := k.getShareKey(epoch); isProducer {
		return k.shares[key]
	}
	return nil
}

// findMissingShare returns the current or the announced epoch if its share is missing, or else nil.
func (k *Keyring) findMissingShare() *membership.Epoch {
	for _, epoch := range []*membership.Epoch{k.GetCurrentEpoch(), k.Directory.GetLatestEpoch()} {
		if epoch.IsProducer(k.Self) && k.FindShare(epoch) == nil {
			return epoch
		}
	}
	return nil
}

// Tick loads a missing share.
func (k *Keyring) Tick() {
	epoch := k.findMissingShare()
	if epoch == nil || k.loadShare == nil || !k.IsTimerDue(&k.nextLoad, reloadInterval) {
		return
	}
	key, _ := k.getShareKey(epoch)
	k.Loop.Go(func() func() {
		share, err := k.loadShare(key)
		return func() {
			if err == nil {
				k.shares[key], k.nextLoad = share, 0
			} else if k.loadErr == nil {
				k.Logger.Error("the producer lacks a seal share", "epoch", epoch.Index, "error", err)
			}
			k.loadErr = err
		}
	})
}

// GetNotReadyReason returns "" unless a share of the current or the announced epoch cannot be loaded.
func (k *Keyring) GetNotReadyReason() string {
	if epoch := k.findMissingShare(); epoch != nil && k.loadErr != nil {
		return fmt.Sprintf("no seal share for epoch %d: %v", epoch.Index, k.loadErr)
	}
	return ""
}

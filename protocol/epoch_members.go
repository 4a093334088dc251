package protocol

import "encoding/hex"

// unknownHostName is the name of the placeholder in Epoch.Hosts.
const unknownHostName = "unknown"

// JoinedBond is a waiting, active or leaving bond that came from a deposit.
type JoinedBond struct {
	ID      uint64
	NodeKey PublicKey
}

// FormatHostName returns the name of a host that the genesis lacks.
func FormatHostName(nodeKey PublicKey) string { return hex.EncodeToString(nodeKey[:]) }

// HasKnownHosts reports whether Hosts is neither empty nor the placeholder.
func (e *Epoch) HasKnownHosts() bool {
	return len(e.Hosts) > 1 || len(e.Hosts) == 1 && e.Hosts[0] != newUnknownHost(e.CheckerCount)
}

func newUnknownHost(checkerCount uint32) Host {
	return Host{Name: unknownHostName, CheckerCount: checkerCount}
}

// HasGenesisPool reports whether no checker has joined or left up to this epoch.
func (e *Epoch) HasGenesisPool() bool { return e.pool == nil || e.pool.index == 0 }

// HasSealKeyOf reports whether every seal that is valid in other is valid in e.
func (e *Epoch) HasSealKeyOf(other *Epoch) bool { return e.getSealKey() == other.getSealKey() }

func (e *Epoch) getSealKey() BLSKey {
	if e.Configuration == nil {
		return e.chain.SealKey
	}
	return e.Configuration.SealKey
}

// GetCheckerKey returns the key of a pool index. The chain must have been opened from a genesis.
func (e *Epoch) GetCheckerKey(checker uint32) BLSKey { return e.pool.getKey(checker) }

// ListJoinedBonds returns the joined bonds in table order. It returns nil for an epoch without a state, and after
// ReleasePayouts. The caller must not modify the result.
func (e *Epoch) ListJoinedBonds() []JoinedBond {
	if !e.HasState() {
		return nil
	}
	return e.state.Load().joinedBonds
}

func (t *BondTable) listJoinedBonds(founderCount uint32) (bonds []JoinedBond) {
	for index := range t.Bonds {
		if bond := &t.Bonds[index]; bond.Status <= BondLeaving && bond.ID >= uint64(founderCount) {
			bonds = append(bonds, JoinedBond{bond.ID, bond.NodeKey})
		}
	}
	return bonds
}

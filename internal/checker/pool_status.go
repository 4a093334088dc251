package checker

import (
	"fmt"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/ledger/epochstore"
	"github.com/sitarapay/bucketchain/protocol"
)

// poolStatus caches describePoolAbsence, which scans the bond table.
type poolStatus struct {
	current *membership.Epoch
	latest  *epochstore.Latest
	reason  string
}

// describePoolAbsence returns why the host has no vote in the current epoch, or "". It logs each change.
func (h *Host) describePoolAbsence() string {
	current, latest, status := h.environment.GetCurrentEpoch(), h.options.Records.Epochs.GetLatest(), &h.poolStatus
	if current == status.current && latest == status.latest {
		return status.reason
	}
	reason, keys := "", h.signer.GetKeys(current.Epoch)
	switch {
	case keys.Err == nil:
	case current.IsHost(h.environment.Self):
		reason = keys.Err.Error()
	case latest.State == nil || !current.HasKnownHosts():
		reason = "catching up with the epochs"
	default:
		reason = describeBonds(latest.State, h.environment.Directory.GetMember(h.environment.Self).Key)
	}
	if reason != status.reason && reason == "" {
		h.options.Logger.Info("the host is in the pool", "epoch", current.Index, "checker_count", len(keys.Checkers))
	} else if reason != status.reason {
		h.options.Logger.Warn("the host does not vote", "reason", reason)
	}
	*status = poolStatus{current, latest, reason}
	return reason
}

// describeBonds describes the bonds in state of a host that is outside the current pool.
func describeBonds(state *protocol.EpochState, nodeKey protocol.PublicKey) string {
	hasStatus, isSuspected := map[protocol.BondStatus]bool{}, true
	for index := range state.Table.Bonds {
		if bond := &state.Table.Bonds[index]; bond.NodeKey == nodeKey {
			hasStatus[bond.Status] = true
			isSuspected = isSuspected && (bond.Status != protocol.BondWaiting || bond.IsSuspected())
		}
	}
	switch {
	case hasStatus[protocol.BondActive] || hasStatus[protocol.BondLeaving]:
		return fmt.Sprintf("waiting to join the pool in epoch %d, at number %d", state.Record.Index, state.Record.FirstNumber)
	case hasStatus[protocol.BondWaiting] && isSuspected:
		return "waiting to join the pool: the next epoch must record this host's heartbeat"
	case hasStatus[protocol.BondWaiting]:
		return "waiting to join the pool: earlier bonds come first"
	case len(hasStatus) > 0:
		return "the host has left the pool, and can be stopped; 'bucketchain stake status' shows its refund"
	}
	return fmt.Sprintf("not in the pool: epoch %d has no bond of this host, and other nodes accept it once an epoch has; 'bucketchain stake bond' makes the deposit", state.Record.Index)
}

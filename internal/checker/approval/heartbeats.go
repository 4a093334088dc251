package approval

import "github.com/sitarapay/bucketchain/protocol"

// sendHeartbeats answers the suspicions of this host's bonds in each new bond table. It does not wait for the host to be
// ready, which needs a recent vote, because producers could then remove a live host by asking it for none.
func (a *Approver) sendHeartbeats() {
	state := a.Epochs.Store.GetLatest().State
	if state == nil || state.Record.Index == a.heartbeatEpochIndex {
		return
	}
	a.heartbeatEpochIndex = state.Record.Index
	var suspected []*protocol.Bond
	nodeKey := a.Directory.GetMember(a.Self).Key
	for index := range state.Table.Bonds {
		if bond := &state.Table.Bonds[index]; bond.IsSuspected() && bond.NodeKey == nodeKey && a.HasCheckerKey(bond.CheckerKey) {
			suspected = append(suspected, bond)
		}
	}
	if len(suspected) == 0 {
		return
	}
	a.Logger.Info("sending heartbeats for suspected bonds", "epoch", state.Record.Index, "bond_count", len(suspected))
	a.Notices.AddOwn(func() (heartbeats []protocol.Notice) {
		for _, bond := range suspected {
			heartbeats = append(heartbeats, *protocol.NewHeartbeatNotice(a.Chain.ID, bond, a.NodeKey))
		}
		return heartbeats
	}, nil)
}

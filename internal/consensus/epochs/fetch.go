package epochs

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// This file lets a producer obtain an approved update that it missed, or that a dishonest proposer sent only to hosts.

// updateRequestInterval covers the transfer and the check of a large update.
const updateRequestInterval = time.Second

// findMissingUpdate returns the candidate with hash if it is approved, may still be announced, and lacks its update.
func (f *Follower) findMissingUpdate(hash protocol.Hash) *candidate {
	if c := f.findCandidate(hash); c != nil && c.approved != nil && !c.hasUpdate && f.canExtend(c.approved.Record.PreviousHash) {
		return c
	}
	return nil
}

// RequestMissingUpdates asks the other producers for the update of each approved epoch that lacks it.
func (f *Follower) RequestMissingUpdates() {
	for _, c := range f.candidates {
		if f.findMissingUpdate(c.hash) != nil && !f.isCheckingUpdate() && f.isDue(&c.nextUpdateRequest, updateRequestInterval) {
			f.Network.Send(&wire.UpdateRequest{EpochHash: c.hash}, f.Producers...)
		}
	}
}

// handleStoredUpdate syncs the update of answer if it results in the approved epoch that answer names.
func (f *Follower) handleStoredUpdate(sender wire.Peer, answer *wire.StoredUpdate) {
	latest, hash := f.Store.GetLatest(), answer.EpochHash
	if latest.State == nil || f.findMissingUpdate(hash) == nil {
		return
	}
	// Every holder sends the same answer, and only the check of the first sets state.
	var state *protocol.EpochState
	f.Verify(sender, sha256.Sum256(wire.Encode(answer)), func() (err error) {
		if state, err = protocol.ComputeNextEpoch(latest.Chain, &latest.State.Table, &answer.Update); err == nil && state.Record.Hash() != hash {
			err = fmt.Errorf("the update results in epoch %s, expected %s", state.Record.Hash(), hash)
		}
		return err
	}, func() {
		if state == nil || f.findMissingUpdate(hash) == nil {
			return
		}
		f.Write(func() error { return f.Store.PutUpdate(hash, &answer.Update) }, func() {
			if f.findMissingUpdate(hash) != nil {
				f.addState(hash, state)
				f.OnChange()
			}
		})
	})
}

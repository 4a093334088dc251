package epochs

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/ledger/epochstore"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// This file fetches the proofs of known epochs that the store has lost. Wallets need all of them.

func (f *Follower) requestLostProofs() {
	if index := f.Store.GetLostIndex(); index != 0 && f.isDue(&f.nextRepairRequest, updateRequestInterval) {
		f.Network.Send(&wire.EpochProofsRequest{FirstIndex: index}, f.samplePeers()...)
	}
}

func (f *Follower) restoreLostProofs(sender wire.Peer, page *wire.EpochProofs) {
	index, latestIndex := f.Store.GetLostIndex(), f.Chain.GetLatestEpoch().Index
	if index == 0 || len(page.Proofs) == 0 || len(page.Proofs) > epochstore.MaxPageCount || page.Proofs[0].Record.Index != index {
		return
	}
	proofs := slices.DeleteFunc(slices.Clone(page.Proofs), func(proof protocol.EpochProof) bool { return proof.Record.Index > latestIndex })
	f.Verify(sender, verification.Key{}, func() (err error) {
		for position := 0; position < len(proofs) && err == nil; position++ {
			err = f.Store.VerifyKnownProof(&proofs[position])
		}
		return err
	}, func() { f.Write(func() error { return f.Store.RestoreProofs(proofs) }, nil) })
}

package byzantine

import (
	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/gossip"
	"github.com/sitarapay/bucketchain/internal/p2p/relay"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// FalseAccusations is the behavior of a host that accuses valid blocks.
const FalseAccusations = "false-accusations"

func init() {
	register(FalseAccusations, api.RoleChecker, "sends every node a fraud proof and a void vote against each valid block", newAccusationHooks)
}

// silentNetwork lets a second relay receiver read the host's shards without forwarding or pulling.
type silentNetwork struct{ wire.Network }

func (silentNetwork) Send(wire.Message, ...wire.Peer) {}

func newAccusationHooks(b *instance) hooks {
	receiver := relay.NewReceiver(relay.Options{
		Chain: b.Chain, Directory: b.Directory, Self: b.Self, Loop: b.Loop, Network: silentNetwork{b.Network}, Random: b.Random,
	})
	accused := &b.Chain.GenesisCertificate().Header
	return hooks{receive: func(sender wire.Peer, message wire.Message) bool {
		receiver.HandleMessage(sender, message)
		block, ok := message.(*wire.SealedBlock)
		if !ok || block.Sealed.Header.Height <= accused.Height {
			return false
		}
		header, epoch := &block.Sealed.Header, b.Directory.GetEpoch(block.Sealed.Header.Number)
		parent, committees, checkers := accused, epoch.NewCommittees(block.Sealed.Seed()), epoch.ListCheckers(b.Self)
		if accused = header; len(checkers) == 0 {
			return false
		}
		b.SendVoidVote(header, epoch.ProducerPeers...)
		bucket, _ := committees.Draw(0).Locate(checkers[0])
		receiver.Release(header.Height)
		receiver.Fetch(header, committees, bucket, b.Network.IsConnected, func(data *protocol.BucketData) {
			// The true bucket and, usually, the named parent: a receiver must re-execute to refute this.
			proof := &protocol.FraudProof{Header: *header, IsSealed: true, Seal: block.Sealed.Seal, Named: *b.Records.GetLatestCertificate(), Data: *data}
			if named, _ := b.Records.GetCertificate(max(header.Number, 2) - 2); b.Chain.GetDepth() > 1 && named != nil {
				proof.Parent, proof.Named = parent, *named
			}
			b.countAct()
			b.Network.Send(gossip.NewFraudProofMessage(proof), epoch.ListPeers()...)
		})
		return false
	}}
}

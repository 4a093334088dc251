package router

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// maxRecipientCount exceeds the nodes of every genesis and bond table.
const maxRecipientCount = 1 << 20

func (r *Router) signEnvelope(message wire.Message, recipients []wire.Peer) *wire.Envelope {
	envelope := &wire.Envelope{
		Origin: r.getNodeID(r.options.Self), Sequence: r.sequence.Add(1), IsMulticast: len(recipients) > 1,
		Payload: wire.Encode(message), Recipients: []uint32{r.getNodeID(recipients[0])},
	}
	envelope.Signature = r.options.Key.Sign(buildSignedMessage(r.options.Chain, envelope.Origin, envelope.Recipients[0], extractSignedFields(envelope)))
	return envelope
}

func extractSignedFields(envelope *wire.Envelope) *wire.SequenceNotice {
	return &wire.SequenceNotice{Sequence: envelope.Sequence, IsMulticast: envelope.IsMulticast, PayloadHash: sha256.Sum256(envelope.Payload), Signature: envelope.Signature}
}

// buildSignedMessage binds a message for one recipient to it, so that an uplink cannot redirect the answer to one node's
// query to another node.
func buildSignedMessage(chain *protocol.Chain, origin, recipient uint32, signed *wire.SequenceNotice) []byte {
	fields := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(signed.PayloadHash[:], origin), signed.Sequence)
	if !signed.IsMulticast {
		fields = binary.BigEndian.AppendUint32(fields, recipient)
	}
	return protocol.BuildMessage("envelope", chain.ID, fields)
}

func (r *Router) verifySignature(origin wire.Peer, message []byte, signature protocol.Ed25519Signature) error {
	if member := r.options.Directory.GetMember(origin); !member.Key.Verify(message, signature) {
		return fmt.Errorf("%w: envelope lacks the signature of node %q", protocol.ErrInvalid, member.Name)
	}
	return nil
}

// checkFields checks all but the signature and the payload.
func (r *Router) checkFields(envelope *wire.Envelope) error {
	nodeCount, recipientCount := len(r.options.Directory.GetGenesisEpoch().ListPeers()), len(envelope.Recipients)
	if r.options.Directory.CanChange() { // The sender may know nodes that this one lacks.
		nodeCount = math.MaxInt
	}
	if recipientCount == 0 || recipientCount > min(nodeCount, maxRecipientCount) || recipientCount > 1 && !envelope.IsMulticast {
		return fmt.Errorf("%w: envelope with is_multicast=%t has %d recipients", protocol.ErrInvalid, envelope.IsMulticast, recipientCount)
	}
	if highest := max(envelope.Origin, slices.Max(envelope.Recipients)); int(highest) >= nodeCount {
		return fmt.Errorf("%w: envelope names node %d of %d", protocol.ErrInvalid, highest, nodeCount)
	}
	if envelope.UplinkIndex >= membership.UplinkCount {
		return fmt.Errorf("%w: envelope names uplink %d of %d", protocol.ErrInvalid, envelope.UplinkIndex, membership.UplinkCount)
	}
	return nil
}

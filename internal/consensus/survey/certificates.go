package survey

import (
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// Finality is the part of finality.Tracker that proves the heights in answers.
type Finality interface {
	GetHead() *protocol.Certificate
	GetVoid() *protocol.VoidCertificate
	GetDecidedHeight() uint64
	IsDecided(height uint64) bool
	HandleCertificate(wire.Peer, *protocol.Certificate)
	HandleVoid(wire.Peer, *protocol.VoidCertificate)
}

// GetCertificatesAbove returns the latest certificates that a peer with decidedHeight lacks. Either may be nil.
func GetCertificatesAbove(finality Finality, decidedHeight uint64) (final *protocol.Certificate, void *protocol.VoidCertificate) {
	head := finality.GetHead()
	if head.Header.Height > decidedHeight {
		final = head
	}
	if latest := finality.GetVoid(); latest != nil && latest.Height > max(decidedHeight, head.Header.Height) {
		void = latest
	}
	return final, void
}

// HandleCertificates takes a peer's unverified result of GetCertificatesAbove.
func HandleCertificates(finality Finality, sender wire.Peer, final *protocol.Certificate, void *protocol.VoidCertificate) {
	if final != nil {
		finality.HandleCertificate(sender, final)
	}
	if void != nil {
		finality.HandleVoid(sender, void)
	}
}

package finality

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/protocol"
)

// This file holds the rules for a chain with several epochs.

// maxHeldCount bounds the held certificates that no caller waits for.
const maxHeldCount = 16

// Epochs is the part of epochs.Follower that a Tracker uses.
type Epochs interface {
	// PrepareCertificate reports whether the node knows the epochs of the numbers that follow a verified certificate.
	PrepareCertificate(*protocol.Certificate) bool
	// IsEpochKnown reports whether no epoch that the chain lacks can have number.
	IsEpochKnown(number uint64) bool
}

// heldCertificate would be the new head, but announces an epoch that the node has not prepared yet.
type heldCertificate struct {
	certificate *protocol.Certificate
	onAccepted  func()
}

func (t *Tracker) holdCertificate(certificate *protocol.Certificate, onAccepted func()) {
	isUnawaited := func(held heldCertificate) bool { return held.onAccepted == nil }
	if onAccepted == nil && slices.ContainsFunc(t.held, func(held heldCertificate) bool { return held.certificate.Header == certificate.Header }) {
		return
	}
	if index := slices.IndexFunc(t.held, isUnawaited); index >= 0 && len(t.held) >= maxHeldCount {
		t.held = slices.Delete(t.held, index, index+1)
	}
	t.held = append(t.held, heldCertificate{certificate, onAccepted})
}

// RetryHeldCertificates runs whenever Options.Epochs has learned a record or an epoch.
func (t *Tracker) RetryHeldCertificates() {
	held := t.held
	t.held = nil
	for _, entry := range held {
		t.AcceptCertificate(entry.certificate, entry.onAccepted)
	}
}

// findVoidEpoch returns the epoch that must have signed void, which names no number: that of its parent's number plus 1.
// It returns nil if neither a recent certificate nor the height decides that. The pool of any other epoch must not count.
func (t *Tracker) findVoidEpoch(void *protocol.VoidCertificate) *protocol.Epoch {
	chain := t.options.Chain
	if len(chain.ListEpochs()) == 1 {
		return chain.GetGenesisEpoch()
	}
	if parent := t.FindHeader(void.ParentHash); parent != nil {
		return chain.GetChildEpoch(&parent.Header)
	}
	first, last := protocol.GetNumberRange(&t.head.Header, void.Height)
	if epoch := chain.GetEpoch(first); epoch == chain.GetEpoch(last) && (t.options.Epochs == nil || t.options.Epochs.IsEpochKnown(last)) {
		return epoch
	}
	return nil
}

// FindHeaderEpoch is protocol.Chain.FindHeaderEpoch under the head, with handles.
func (t *Tracker) FindHeaderEpoch(header, parent *protocol.Header) (*membership.Epoch, error) {
	epoch, err := t.options.Chain.FindHeaderEpoch(&t.head.Header, header, parent)
	if err != nil {
		return nil, err
	}
	return t.options.Directory.ResolveEpoch(epoch), nil
}

// readVoidEpoch is findVoidEpoch for a height up to head's, by the stored certificates. It blocks, and is safe for concurrent use.
func (t *Tracker) readVoidEpoch(void *protocol.VoidCertificate, head *protocol.Header) (*protocol.Epoch, error) {
	first, last := protocol.GetNumberRange(head, void.Height)
	for number := max(first-1, t.options.Records.GetFirstNumber()); number <= last; number++ {
		certificate, err := t.options.Records.GetCertificate(number)
		switch {
		case err != nil:
			return nil, err
		case certificate == nil:
		case certificate.Header.Hash() == void.ParentHash:
			return t.options.Chain.GetChildEpoch(&certificate.Header), nil
		case certificate.Header.Height == void.Height || certificate.Header.ParentHash == void.ParentHash:
			return t.options.Chain.GetEpoch(number), nil
		case certificate.Header.Height > void.Height:
			return nil, nil
		}
	}
	return nil, nil
}

// findEvidenceEpoch returns the epoch in which void follows or contradicts one of certificates, or nil.
func findEvidenceEpoch(chain *protocol.Chain, void *protocol.VoidCertificate, certificates []*protocol.Certificate) *protocol.Epoch {
	if len(chain.ListEpochs()) == 1 {
		return chain.GetGenesisEpoch()
	}
	for _, certificate := range certificates {
		if certificate.Header.Hash() == void.ParentHash {
			return chain.GetChildEpoch(&certificate.Header)
		} else if findVoidConflict(void, certificate) != nil {
			return chain.GetEpoch(certificate.Header.Number)
		}
	}
	return nil
}

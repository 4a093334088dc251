package checker

import (
	"fmt"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// raiseAlarm stops signing for good, and sends every host the certificates that justify it.
func (h *Host) raiseAlarm(reason string, messages ...wire.Message) {
	if h.signer.GetAlarm() != "" {
		return
	}
	h.signer.RaiseAlarm(reason)
	h.options.Logger.Error("the stake assumption has failed, so this host has stopped signing", "alarm", reason)
	for _, message := range messages {
		h.options.Network.Send(message, h.hosts...)
	}
	h.publishStatus()
}

func (h *Host) raiseForkAlarm(first, second *protocol.Certificate) {
	h.raiseAlarm(fmt.Sprintf("the final headers %s of number %d and %s of number %d are not in one chain",
		first.Header.Hash(), first.Header.Number, second.Header.Hash(), second.Header.Number),
		&wire.Final{Certificate: *first}, &wire.Final{Certificate: *second})
}

func (h *Host) raiseVoidAlarm(certificate *protocol.Certificate, void *protocol.VoidCertificate) {
	h.raiseAlarm(fmt.Sprintf("height %d is both final and void", void.Height), &wire.Final{Certificate: *certificate}, &wire.Void{Certificate: *void})
}

func (h *Host) raiseFraudAlarm(certificate *protocol.Certificate) {
	h.raiseAlarm(fmt.Sprintf("the final header %s of number %d has a valid fraud proof", certificate.Header.Hash(), certificate.Header.Number),
		&wire.Final{Certificate: *certificate})
}

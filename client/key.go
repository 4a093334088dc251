package client

import (
	"cmp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/sitarapay/bucketchain/protocol"
)

// canonicalizeText returns an idempotency key or a memo in NFC, without surrounding white space.
// It returns binary data unchanged, since counters that end with the bytes 9 and 10 are two keys.
func canonicalizeText(text string) string {
	if !utf8.ValidString(text) || strings.ContainsFunc(text, func(r rune) bool { return unicode.IsControl(r) && !unicode.IsSpace(r) }) {
		return text
	}
	return cmp.Or(strings.TrimSpace(norm.NFC.String(text)), text)
}

// listKeyForms returns the forms under which idempotencyKey may have been paid: as given, canonical and decomposed.
// Version 0.2 derived the reference from the bytes that it was given.
func listKeyForms(idempotencyKey string) []string {
	forms, canonical := []string{idempotencyKey}, canonicalizeText(idempotencyKey)
	for _, form := range []string{canonical, norm.NFD.String(canonical)} {
		if !slices.Contains(forms, form) && canonicalizeText(form) == canonical {
			forms = append(forms, form)
		}
	}
	return forms
}

// getMemoText returns the canonical form of the transfer's memo, without its reference.
func getMemoText(transfer *protocol.Transfer) string {
	memo, _ := protocol.SplitMemo(transfer.Memo)
	return canonicalizeText(memo)
}

// deriveReference returns the reference of a new transfer for idempotencyKey.
func (s *Sender) deriveReference(idempotencyKey string) protocol.Reference {
	return protocol.DeriveReference(s.key.PublicKey(), canonicalizeText(idempotencyKey))
}

// findTracker returns nil if no payment has a form of idempotencyKey. It prefers one that is not dead, and then that of
// the canonical form, which a retry uses. The caller holds the mutex.
func (s *Sender) findTracker(idempotencyKey string) (found *tracker, _ error) {
	for _, form := range s.journal.listKeyForms(idempotencyKey) {
		candidate, err := s.findByKeyForm(form)
		if err != nil {
			return nil, err
		}
		if candidate != nil && (found == nil || !candidate.payment.State.IsDead() || form == canonicalizeText(form)) {
			if found = candidate; !found.payment.State.IsDead() {
				break
			}
		}
	}
	if found != nil {
		// A payment from the account's history has only its reference.
		found.payment.IdempotencyKey, found.stored.IdempotencyKey = idempotencyKey, idempotencyKey
	}
	return found, nil
}

func (s *Sender) findByKeyForm(form string) (*tracker, error) {
	reference := protocol.DeriveReference(s.key.PublicKey(), form)
	if found, err := s.findByReference(reference); found != nil || err != nil {
		return found, err
	}
	payment, err := s.loadVersion1Payment(form)
	return s.wrapClosedPayment(reference, payment), err
}

func (s *Sender) findByReference(reference protocol.Reference) (*tracker, error) {
	if found := s.byReference[reference]; found != nil {
		return found, nil
	}
	payment, err := s.journal.loadPayment(reference)
	return s.wrapClosedPayment(reference, payment), err
}

// findExecutedForm returns the receipt of a transfer that paid any form of idempotencyKey, or nil. The caller holds the mutex.
func (s *Sender) findExecutedForm(idempotencyKey string) (*Receipt, error) {
	for _, form := range s.journal.listKeyForms(idempotencyKey) {
		if found, err := s.findByKeyForm(form); err != nil {
			return nil, err
		} else if found != nil && found.payment.State == StateFinal {
			return found.payment.Receipt, nil
		}
	}
	return nil, nil
}

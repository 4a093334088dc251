package client

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"unicode/utf8"

	"github.com/sitarapay/bucketchain/protocol"
)

const preparedPaymentFormat = "bucketchain-payment/1"

var jsonStringPattern = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)

// encodeFields returns the members of the payment's file. They repeat no field of the transfer, which a reader might trust
// in its place. id is the checksum of the chain and the transfer.
func (p *PreparedPayment) encodeFields() map[string]string {
	fields := map[string]string{
		"format": preparedPaymentFormat, "chain_id": p.ChainID.String(), "idempotency_key": p.IdempotencyKey,
		"id": p.Transfer.ComputeID(p.ChainID).String(), "transfer": base64.StdEncoding.EncodeToString(protocol.Encode(&p.Transfer)),
	}
	if p.requestSignature != (protocol.Ed25519Signature{}) {
		fields["request_signature"] = base64.StdEncoding.EncodeToString(p.requestSignature[:])
	}
	return fields
}

// MarshalJSON implements json.Marshaler.
func (p PreparedPayment) MarshalJSON() ([]byte, error) {
	if !utf8.ValidString(p.IdempotencyKey) {
		return nil, fmt.Errorf("the idempotency key %q is not UTF-8", p.IdempotencyKey)
	}
	return json.Marshal(p.encodeFields())
}

// UnmarshalJSON implements json.Unmarshaler. It accepts only the members that MarshalJSON writes, each once and with that
// very value, so that no other JSON reader finds another payment in the file.
func (p *PreparedPayment) UnmarshalJSON(data []byte) error {
	var members map[string]any // a struct would match names in any case
	if err := json.Unmarshal(data, &members); err != nil {
		return err
	}
	getText := func(name string) string {
		text, _ := members[name].(string)
		return text
	}
	if getText("format") != preparedPaymentFormat {
		return fmt.Errorf("the format is %.64q, expected %q", getText("format"), preparedPaymentFormat)
	}
	chainID, chainError := protocol.ParseHash(getText("chain_id"))
	transfer, transferError := base64.StdEncoding.DecodeString(getText("transfer"))
	signature, signatureError := base64.StdEncoding.DecodeString(getText("request_signature"))
	*p = PreparedPayment{ChainID: chainID, IdempotencyKey: getText("idempotency_key")}
	copy(p.requestSignature[:], signature)
	if err := errors.Join(chainError, transferError, signatureError, protocol.Decode(transfer, &p.Transfer)); err != nil {
		return fmt.Errorf("the transfer is damaged: %w", err)
	}
	fields := p.encodeFields()
	for name, expected := range fields {
		if members[name] != any(expected) {
			return fmt.Errorf("the payment is damaged or edited: its %s is not %q", name, expected)
		}
	}
	if len(jsonStringPattern.FindAllIndex(data, 2*len(fields)+1)) != 2*len(fields) {
		return errors.New("the payment is damaged or edited: it has an unknown or repeated member")
	}
	if p.IsSigned() && !p.Transfer.Sender.Verify(p.Transfer.BuildSenderMessage(p.ChainID), p.Transfer.Signature) {
		return fmt.Errorf("the payment is damaged or edited: %w", ErrBadSignature)
	}
	return p.checkKey()
}

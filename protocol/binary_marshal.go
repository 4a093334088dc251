package protocol

import (
	"encoding/base64"
	"fmt"
)

// These methods let general-purpose encoders carry protocol values as their canonical bytes,
// so that every value from a peer or a disk has passed Decode.

// MarshalBinary implements encoding.BinaryMarshaler.
func (t *Transfer) MarshalBinary() ([]byte, error) { return Encode(t), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (t *Transfer) UnmarshalBinary(data []byte) error { return Decode(data, t) }

// MarshalBinary implements encoding.BinaryMarshaler.
func (h *Header) MarshalBinary() ([]byte, error) { return Encode(h), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (h *Header) UnmarshalBinary(data []byte) error { return Decode(data, h) }

// MarshalBinary implements encoding.BinaryMarshaler.
func (s *SealedHeader) MarshalBinary() ([]byte, error) { return Encode(s), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (s *SealedHeader) UnmarshalBinary(data []byte) error { return Decode(data, s) }

// MarshalBinary implements encoding.BinaryMarshaler.
func (d *Descriptor) MarshalBinary() ([]byte, error) { return Encode(d), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (d *Descriptor) UnmarshalBinary(data []byte) error { return Decode(data, d) }

// MarshalBinary implements encoding.BinaryMarshaler.
func (p *DescriptorProof) MarshalBinary() ([]byte, error) { return Encode(p), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (p *DescriptorProof) UnmarshalBinary(data []byte) error { return Decode(data, p) }

// MarshalBinary implements encoding.BinaryMarshaler.
func (d *BucketData) MarshalBinary() ([]byte, error) { return Encode(d), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (d *BucketData) UnmarshalBinary(data []byte) error { return Decode(data, d) }

// MarshalBinary implements encoding.BinaryMarshaler.
func (b *Block) MarshalBinary() ([]byte, error) { return Encode(b), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (b *Block) UnmarshalBinary(data []byte) error { return Decode(data, b) }

// MarshalBinary implements encoding.BinaryMarshaler.
func (c *Certificate) MarshalBinary() ([]byte, error) { return Encode(c), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (c *Certificate) UnmarshalBinary(data []byte) error { return Decode(data, c) }

// MarshalBinary implements encoding.BinaryMarshaler.
func (v *Vote) MarshalBinary() ([]byte, error) { return Encode(v), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (v *Vote) UnmarshalBinary(data []byte) error { return Decode(data, v) }

// MarshalBinary implements encoding.BinaryMarshaler.
func (v *VoidCertificate) MarshalBinary() ([]byte, error) { return Encode(v), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (v *VoidCertificate) UnmarshalBinary(data []byte) error { return Decode(data, v) }

// MarshalBinary implements encoding.BinaryMarshaler.
func (q *QuorumSignature) MarshalBinary() ([]byte, error) { return Encode(q), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (q *QuorumSignature) UnmarshalBinary(data []byte) error { return Decode(data, q) }

// MarshalBinary implements encoding.BinaryMarshaler.
func (p *ListProposal) MarshalBinary() ([]byte, error) { return Encode(p), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (p *ListProposal) UnmarshalBinary(data []byte) error { return Decode(data, p) }

// MarshalBinary implements encoding.BinaryMarshaler.
func (l *CertifiedList) MarshalBinary() ([]byte, error) { return Encode(l), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (l *CertifiedList) UnmarshalBinary(data []byte) error { return Decode(data, l) }

// MarshalBinary implements encoding.BinaryMarshaler.
func (l *InclusionList) MarshalBinary() ([]byte, error) { return Encode(l), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (l *InclusionList) UnmarshalBinary(data []byte) error { return Decode(data, l) }

// MarshalBinary implements encoding.BinaryMarshaler.
func (p *FraudProof) MarshalBinary() ([]byte, error) { return Encode(p), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (p *FraudProof) UnmarshalBinary(data []byte) error { return Decode(data, p) }

// MarshalBinary implements encoding.BinaryMarshaler.
func (e *Evidence) MarshalBinary() ([]byte, error) { return Encode(e), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (e *Evidence) UnmarshalBinary(data []byte) error { return Decode(data, e) }

// MarshalBinary implements encoding.BinaryMarshaler.
func (p *TransactionProof) MarshalBinary() ([]byte, error) { return Encode(p), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (p *TransactionProof) UnmarshalBinary(data []byte) error { return Decode(data, p) }

// MarshalBinary implements encoding.BinaryMarshaler.
func (r *Receipt) MarshalBinary() ([]byte, error) { return Encode(r), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (r *Receipt) UnmarshalBinary(data []byte) error { return Decode(data, r) }

// MarshalBinary implements encoding.BinaryMarshaler.
func (p *AccountProof) MarshalBinary() ([]byte, error) { return Encode(p), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (p *AccountProof) UnmarshalBinary(data []byte) error { return Decode(data, p) }

// MarshalBinary implements encoding.BinaryMarshaler.
func (u *Update) MarshalBinary() ([]byte, error) { return Encode(u), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (u *Update) UnmarshalBinary(data []byte) error { return Decode(data, u) }

// MarshalBinary implements encoding.BinaryMarshaler.
func (r *EpochRecord) MarshalBinary() ([]byte, error) { return Encode(r), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (r *EpochRecord) UnmarshalBinary(data []byte) error { return Decode(data, r) }

// MarshalBinary implements encoding.BinaryMarshaler.
func (p *EpochProof) MarshalBinary() ([]byte, error) { return Encode(p), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (p *EpochProof) UnmarshalBinary(data []byte) error { return Decode(data, p) }

func marshalBase64(value Encodable) []byte {
	return base64.StdEncoding.AppendEncode(nil, Encode(value))
}

func unmarshalBase64(text []byte, value Encodable) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return Decode(data, value)
}

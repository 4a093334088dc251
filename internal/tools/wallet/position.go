package wallet

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"strings"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/protocol"
)

const positionVersion = 1

// WatchPosition is the point after a printed payment: the first SkipCount incoming payments after Start have been printed.
type WatchPosition struct {
	Start     client.Checkpoint
	SkipCount uint64
}

// listFields returns pointers to the encoded fields. Only the position of a sponsor has the last one.
func (p *WatchPosition) listFields() []any {
	start := &p.Start
	return []any{&start.ChainID, &start.Address, &start.Number, &start.TimestampMS, &start.Balance, &start.Nonce, &p.SkipCount, &start.SponsoredCount}
}

// String returns the version, the fields and a checksum in base64.
func (p WatchPosition) String() string {
	encoded, fields := []byte{positionVersion}, p.listFields()
	if p.Start.SponsoredCount == 0 {
		fields = fields[:len(fields)-1]
	}
	for _, field := range fields {
		encoded, _ = binary.Append(encoded, binary.BigEndian, field) // every field has a fixed size
	}
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded)))
}

// ParseWatchPosition decodes the result of WatchPosition.String.
func ParseWatchPosition(text string) (position WatchPosition, _ error) {
	text = strings.Trim(text, "\" \t\r\n")
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err == nil && len(encoded) > crc32.Size {
		reader := bytes.NewReader(encoded[1 : len(encoded)-crc32.Size])
		for _, field := range position.listFields() {
			_ = binary.Read(reader, binary.BigEndian, field) // A missing field stays 0, and the comparison below checks the length.
		}
	}
	if err != nil || position.String() != text {
		return position, errors.New(`expected the unchanged "position" of a line of 'wallet watch --json'`)
	}
	return position, nil
}

// WatchView is the printed form of an incoming payment.
type WatchView struct {
	EntryView
	Position string        `json:"position"`
	Unit     protocol.Unit `json:"unit,omitzero"`
}

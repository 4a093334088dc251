package wallet

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"strings"

	"github.com/sitarapay/bucketchain/client"
)

const positionVersion = 1

// WatchPosition is the point after a printed payment: the first SkipCount incoming payments after Start have been printed.
type WatchPosition struct {
	Start     client.Checkpoint
	SkipCount uint64
}

// String returns the version, the fields and a checksum in base64.
func (p WatchPosition) String() string {
	encoded, _ := binary.Append([]byte{positionVersion}, binary.BigEndian, p) // every field has a fixed size
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded)))
}

// ParseWatchPosition decodes the result of WatchPosition.String.
func ParseWatchPosition(text string) (position WatchPosition, _ error) {
	text = strings.Trim(text, "\" \t\r\n")
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err == nil && len(encoded) > 0 {
		_, err = binary.Decode(encoded[1:], binary.BigEndian, &position)
	}
	if err != nil || position.String() != text {
		return position, errors.New(`expected the unchanged "position" of a line of 'wallet watch --json'`)
	}
	return position, nil
}

// WatchView is the printed form of an incoming payment.
type WatchView struct {
	EntryView
	Position string `json:"position"`
}

package wallet

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/sitarapay/bucketchain/client"
)

func TestPositionHasTheReleasedEncodingUnlessItsAccountHasSponsored(t *testing.T) {
	released := append([]byte{1, 7}, make([]byte, 63)...)
	for value := range uint64(5) {
		released = binary.BigEndian.AppendUint64(released, 1+value)
	}
	position := WatchPosition{Start: client.Checkpoint{ChainID: [32]byte{7}, Number: 1, TimestampMS: 2, Balance: 3, Nonce: 4}, SkipCount: 5}
	if expected := base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(released, crc32.ChecksumIEEE(released))); position.String() != expected {
		t.Errorf("position is %s, expected %s", position, expected)
	}
	for _, position.Start.SponsoredCount = range []uint64{0, 6} {
		text := position.String()
		if parsed, err := ParseWatchPosition(text); err != nil || parsed != position {
			t.Errorf("%s gives %#v and error %v, expected %#v", text, parsed, err, position)
		}
		for size := range len(text) {
			if _, err := ParseWatchPosition(text[:size]); err == nil {
				t.Errorf("the first %d characters of %s were accepted", size, text)
			}
		}
	}
}

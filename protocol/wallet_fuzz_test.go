package protocol_test

import (
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/protocol"
)

func FuzzAddressAndMemoRoundTrip(f *testing.F) {
	f.Add(protocol.Address{1}.String())
	f.Add(protocol.JoinMemo("invoice", protocol.Reference{1}))
	f.Fuzz(func(t *testing.T, input string) {
		if address, err := protocol.ParseChecksummedAddress(input); err == nil && !strings.EqualFold(address.String(), strings.TrimSpace(input)) {
			t.Errorf("%q parses as %s", input, address)
		}
		text, reference := protocol.SplitMemo(input)
		if reference != nil {
			text = protocol.JoinMemo(text, *reference)
		}
		if text != input {
			t.Errorf("memo %q is joined as %q", input, text)
		}
	})
}

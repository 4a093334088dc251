package cli

import (
	"os"
	"strings"
	"testing"
)

func TestUsageErrorsNameTheirCauseAndWriteNothing(t *testing.T) {
	t.Chdir(t.TempDir())
	const testNetwork = "genesis test --dir network --producer-addresses 127.0.0.1 --host-addresses "
	for words, expectedMessage := range map[string]string{
		"checker --genesis-hash=":    "--genesis-hash is empty",
		"gateway --genesis-hash=":    "--genesis-hash is empty",
		"gateway --api-address 7480": "configuration from flags: http.address",
		"trace ORDER-1 --dir devnet": "expected the transfer ID",
		"audit --genesis genesis.json --endpoints http://127.0.0.1:0,127.0.0.1:0": "--endpoints, element 2 of 2",
		testNetwork + "127.0.0.1:7480":                                            "two listeners would use 127.0.0.1:7480",
		testNetwork + "127.0.0.1:7401 --gateway-addresses 127.0.0.1":              "two listeners would use 127.0.0.1:7480",
	} {
		if status, _, stderr := runCommand(strings.Fields(words)); status != 1 || !strings.Contains(stderr, expectedMessage) {
			t.Errorf("%q has exit status %d, expected 1 with %q:\n%s", words, status, expectedMessage, stderr)
		}
	}
	if entries, err := os.ReadDir("."); len(entries) > 0 || err != nil {
		t.Errorf("the refused commands wrote %v, error %v", entries, err)
	}
}

func TestArgumentErrorsOmitThePasswordsAndQueriesOfURLs(t *testing.T) {
	for _, arguments := range [][]string{
		{"wallet", "balance", "--endpoints", `http://user:secret"x@127.0.0.1:0`},
		{"gateway", "--upstreams", `"http://user:secret@127.0.0.1:0", "http://127.0.0.1:0/?key=secret"`},
		{"wallet", "send", "--endpoints", "http://127.0.0.1:0,", "http://user:secret@127.0.0.1:0"},
	} {
		if status, _, stderr := runCommand(arguments); status != 1 || strings.Contains(stderr, "secret") || !strings.Contains(stderr, "127.0.0.1") {
			t.Errorf("%q has exit status %d, expected 1 with the host and no secret:\n%s", arguments, status, stderr)
		}
	}
}

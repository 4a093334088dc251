package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"testing"

	"github.com/sitarapay/bucketchain/protocol"
)

func TestVersionReportsTheProtocolVersionOfAChainWithEpochs(t *testing.T) {
	var output bytes.Buffer
	command := newVersionCommand()
	command.SetArgs([]string{"--json"})
	command.SetOut(&output)
	var result struct {
		ProtocolVersion uint8 `json:"protocol_version"`
	}
	if err := errors.Join(command.Execute(), json.Unmarshal(output.Bytes(), &result)); err != nil {
		t.Fatal(err)
	}
	if result.ProtocolVersion != protocol.Version3 {
		t.Errorf("protocol_version is %d, expected %d", result.ProtocolVersion, protocol.Version3)
	}
}

package config

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"testing"

	"github.com/sitarapay/bucketchain/api"
)

var shouldUpdateDocs = flag.Bool("update", false, "rewrite the defaults in docs/configuration.md")

func TestDocsListTheCurrentDefaults(t *testing.T) {
	const path, heading = "../../../docs/configuration.md", "### Producer\n"
	page, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	host := NewDefault(api.RoleChecker)
	hostFile := host.Encode(api.RoleChecker)
	introduction, _, _ := bytes.Cut(page, []byte(heading))
	expected := fmt.Appendf(nil, "%s%s\n```toml\n%s```\n\n### Host\n\nA host has `gc_percent = %d`, `http.gateway_mib_per_second = %d`, and these sections in place of `[producer]`:\n\n```toml\n%s```\n",
		introduction, heading, NewDefault(api.RoleProducer).Encode(api.RoleProducer), host.GCPercent, host.HTTP.GatewayMiBPerSecond, hostFile[bytes.Index(hostFile, []byte("[checker]")):])
	gateway := NewDefault(api.RoleGateway)
	_, gatewayKeys, _ := bytes.Cut(gateway.Encode(api.RoleGateway), []byte("[gateway]"))
	expected = fmt.Appendf(expected, "\n### Gateway\n\nA gateway has `gc_percent = %d` and `http.max_connections = %d`. It reads none of the four files, has no mesh, and has this section:\n\n```toml\n[gateway]%s```\n",
		gateway.GCPercent, gateway.HTTP.MaxConnections, gatewayKeys)
	if *shouldUpdateDocs {
		if err := os.WriteFile(path, expected, 0o644); err != nil {
			t.Fatal(err)
		}
	} else if !bytes.Equal(page, expected) {
		t.Fatal("docs/configuration.md is out of date; run 'go test ./internal/node/config -update'")
	}
}

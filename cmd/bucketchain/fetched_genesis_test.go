package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/internal/tools/genesis"
)

func TestFetchedGenesisPassesVerification(t *testing.T) {
	t.Chdir(t.TempDir())
	_, manifest := startDevnet(t, "network", slices.Concat(smallSizeFlags, strings.Fields("--producers 1 --hosts 1"))...)
	_, chain, err := genesis.Load("network/genesis.json")
	requireSuccess(t, err)
	startBinary(t, strings.Fields(fmt.Sprintf("gateway --genesis-hash %s --upstreams %s --data-dir gateway --api-address 127.0.0.1:0", chain.ID, manifest.Nodes[0].APIURL))...)
	waitUntil(t, "the gateway stores the genesis", func() bool { _, err := os.Stat("gateway/genesis.json"); return err == nil })
	runBinary(t, "genesis", "verify", "--genesis", "gateway/genesis.json")
}

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

func TestWrittenTestNetworkRunsAfterItIsMoved(t *testing.T) {
	var network struct {
		Nodes []struct {
			Name, Role string
			APIURL     string `json:"api_url"`
		}
	}
	port, source, target := reserveConsecutivePorts(t, 14), filepath.Join(t.TempDir(), "source"), filepath.Join(t.TempDir(), "target")
	arguments := append([]string{
		"genesis", "test", "--dir", source, "--leaf-hosts", "2", "--mesh-port", strconv.Itoa(port), "--api-port", strconv.Itoa(port + 6),
		"--producer-addresses", fmt.Sprintf("127.0.0.1:{%d..%d}", port, port+3), "--host-addresses", fmt.Sprintf("127.0.0.1:%d,127.0.0.1:%d", port+4, port+5),
	}, smallSizeFlags...)
	runJSON(t, &network, arguments...)
	requireRefusal(t, "exists", arguments...)
	requireSuccess(t, os.Rename(source, target))
	var endpoints []string
	for _, node := range network.Nodes {
		flags := []string{"--config", filepath.Join(target, node.Name, "config.toml"), "--data-dir", filepath.Join(t.TempDir(), "data")}
		runBinary(t, append([]string{"init"}, flags...)...)
		requireRefusal(t, "exist", append([]string{"init"}, flags...)...)
		startBinary(t, append([]string{node.Role}, flags...)...)
		endpoints = append(endpoints, node.APIURL)
	}
	for _, endpoint := range endpoints {
		waitForNumber(t, endpoint, 0)
	}
	var result struct{ Submitted, Executed int }
	runJSON(t, &result, "bench", "--genesis", filepath.Join(target, "genesis.json"), "--endpoints", strings.Join(endpoints, ","), "--rate", "50", "--duration", "1s")
	if result.Submitted == 0 || result.Executed != result.Submitted {
		t.Fatalf("%d of %d transfers were executed", result.Executed, result.Submitted)
	}
}

func TestGenesisCreateRefusesUnsafeNetworks(t *testing.T) {
	t.Chdir(t.TempDir())
	requireSuccess(t, os.Mkdir("public", 0o755))
	createNode := func(name string, flags ...string) {
		runBinary(t, append([]string{"keys", "new", "--name", name, "--dir", name}, flags...)...)
		requireSuccess(t, os.Link(filepath.Join(name, name+".identity.json"), filepath.Join("public", name+".identity.json")))
	}
	requireRefusal(t, "a producer needs --address", "keys", "new", "--name", "p", "--dir", "p", "--role", "producer")
	createNode("p", "--role", "producer", "--address", "127.0.0.1:7400")
	createNode("h", "--role", "checker", "--checkers", "10", "--address", "127.0.0.1:7401")
	requireRefusal(t, "new keys need a new directory", "keys", "new", "--name", "p", "--dir", "p", "--address", "127.0.0.1:7400", "--role", "producer")
	requireSuccess(t, os.WriteFile("accounts.csv", []byte("address,balance\n"+strings.Repeat("ab", 32)+",5\n"), 0o600))
	create := func(flags ...string) []string {
		return append([]string{"genesis", "create", "--name", "n", "--public", "public", "--dir", "network", "--bond-amount", "1000"}, flags...)
	}
	requireRefusal(t, `confirmation of producer "p"`, create("--accounts", "accounts.csv")...)
	runBinary(t, "dkg", "deal", "--keys", "p/keys.json", "--public", "public")
	runBinary(t, "dkg", "finish", "--keys", "p/keys.json", "--public", "public")
	requireRefusal(t, `host "h" with 100% of the stake`, create("--accounts", "accounts.csv", "--buckets", "2")...)
	for _, name := range []string{"i", "j", "k"} {
		createNode(name, "--role", "checker", "--checkers", "10")
	}
	requireRefusal(t, "captures a committee of 4", create("--accounts", "accounts.csv", "--buckets", "10")...)
	requireRefusal(t, "with max_draws 1, 30% of silent stake halts", create("--accounts", "accounts.csv", "--buckets", "2", "--max-draws", "1")...)
	requireRefusal(t, "need --test-network", create("--derived-accounts", "5", "--buckets", "2")...)

	// A host that copies another's public keys has valid proofs of possession for them.
	copied := strings.Replace(readFile(t, "public/h.identity.json"), `"name": "h"`, `"name": "copy"`, 1)
	requireSuccess(t, os.WriteFile("public/copy.identity.json", []byte(copied), 0o600))
	requireRefusal(t, "repeats another", create("--accounts", "accounts.csv", "--buckets", "2")...)
	requireSuccess(t, os.Remove("public/copy.identity.json"))

	requireRefusal(t, `pinned has "i"`, create("--accounts", "accounts.csv", "--buckets", "2", "--pinned", "i")...)
	if summary := runBinary(t, create("--accounts", "accounts.csv", "--buckets", "2", "--pinned", "h")...); !strings.Contains(summary, "min_fee 1\n") {
		t.Errorf("the default min_fee is not 1:\n%s", summary)
	}
	if book := readFile(t, "network/peers.toml"); !strings.Contains(book, "pinned = ['h']") || !strings.HasSuffix(book, "[peers]\nh = '127.0.0.1:7401'\np = '127.0.0.1:7400'") {
		t.Errorf("the address book does not pin h and omit the leaves:\n%s", book)
	}
	requireRefusal(t, "not that of a test network", "init", "--config", "h/config.toml", "--set", "genesis_file=network/genesis.json")
	createNode("late", "--role", "checker", "--checkers", "1")
	requireRefusal(t, "differ from those of the public files", "genesis", "verify", "--genesis", "network/genesis.json", "--public", "public")
	requireRefusal(t, `has no checker named "late"`, "genesis", "verify", "--genesis", "network/genesis.json", "--keys", "late/keys.json")
}

func TestOddsPrintsTheContractedFields(t *testing.T) {
	var result struct {
		Capture float64 `json:"committee_capture_probability"`
		Years   float64 `json:"years_to_capture"`
		Stall   float64 `json:"block_stall_probability"`
	}
	runJSON(t, &result, "odds", "--checkers", "20000", "--buckets", "100", "--dishonest", "0.3", "--max-draws", "4")
	if actual, expected := fmt.Sprintf("%.3g %.2g %.1g", result.Capture, result.Years, result.Stall), "2.45e-27 3.2e+16 0.06"; actual != expected {
		t.Fatalf("got %s, expected %s", actual, expected)
	}
	requireRefusal(t, "dishonest fraction is 30, expected 0 to 1", "odds", "--dishonest", "30")
	requireRefusal(t, `unknown command "crate"`, "genesis", "crate")
}

package main

import (
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/tools/devnet"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
)

// startLeafDevnet starts 4 producers, 1 mesh host and 4 leaves, which hold 80% of the stake.
func startLeafDevnet(t *testing.T, directory string) (*process, *devnet.Manifest) {
	return startDevnet(t, directory, slices.Concat(smallSizeFlags, []string{"--hosts", "1", "--leaf-hosts", "4"})...)
}

func TestLeavesWithMostOfTheStakeFinalizeAfterEveryNodeRestarts(t *testing.T) {
	directory := t.TempDir()
	for range 2 {
		network, manifest := startLeafDevnet(t, directory)
		output := runBinary(t, "wallet", "send", "--dir", directory, "--test-account", "0", "--to-test-account", "1", "--amount", "5")
		if !strings.Contains(output, "executed") {
			t.Fatalf("output has no executed transfer:\n%s", output)
		}
		for index, node := range manifest.Nodes {
			if waitForNumber(t, node.APIURL, 0); node.IsLeaf != (index >= 5) {
				t.Errorf("%s has leaf = %v", node.Name, node.IsLeaf)
			}
		}
		runBinary(t, "audit", "--dir", directory)
		network.terminate(t)
	}
	requireRefusal(t, "--leaf-hosts is 3, but the existing network has 4", "devnet", "--dir", directory, "--leaf-hosts", "3")
}

func TestLeafJoinsFromSeedsWithOnlyItsKeys(t *testing.T) {
	directory := t.TempDir()
	_, manifest := startLeafDevnet(t, directory)
	_, chain, err := genesis.Load(manifest.Genesis)
	requireSuccess(t, err)
	leaf, port := manifest.Nodes[5], reserveConsecutivePorts(t, 2)
	t.Chdir(t.TempDir())
	requireSuccess(t, os.WriteFile(config.KeysFileName, []byte(readFile(t, filepath.Join(directory, leaf.Name, config.KeysFileName))), 0o600))
	occupied, err := net.Listen("tcp", "127.0.0.1:0") // A leaf that opened its mesh_address would exit.
	requireSuccess(t, err)
	defer occupied.Close()
	apiAddress := devnet.FormatLoopbackAddress(port)
	buildArguments := func(hash string, seedURLs ...string) []string {
		return []string{"checker", "--api-address", apiAddress, "--mesh-address", occupied.Addr().String(), "--genesis-hash", hash, "--seeds", strings.Join(seedURLs, ",")}
	}
	seedURLs := []string{manifest.Nodes[0].APIURL, manifest.Nodes[4].APIURL, manifest.Nodes[6].APIURL}
	response, err := http.Get(seedURLs[2] + "/v1/peers")
	requireSuccess(t, err)
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusNotFound {
		t.Fatalf("a node without http.serve_peers answers %d: %s", response.StatusCode, body)
	}

	otherHash := strings.Repeat("ab", 32)
	requireRefusal(t, "needs genesis_hash", "checker", "--config", "", "--seeds", seedURLs[0])
	requireRefusal(t, "--genesis-hash is empty", buildArguments("", seedURLs...)...)
	requireRefusal(t, otherHash, buildArguments(otherHash, seedURLs...)...)
	requireRefusal(t, "another running process has this node's transport key", buildArguments(chain.ID.String(), seedURLs...)...)
	requireRefusal(t, "holds chain "+chain.ID.String(), buildArguments(otherHash, seedURLs...)...)
	killNode(t, leaf)

	// The first start replaces a damaged address book, and the second has no seed that answers.
	requireSuccess(t, os.WriteFile(filepath.Join(config.DataDirectoryName, config.PeersFileName), []byte("damaged"), 0o600))
	for _, urls := range [][]string{seedURLs, {"http://" + devnet.FormatLoopbackAddress(port+1)}} {
		number := waitForNumber(t, seedURLs[0], 0)
		joined := startBinary(t, buildArguments(chain.ID.String(), urls...)...)
		waitForNumber(t, "http://"+apiAddress, number)
		joined.terminate(t)
	}
	exported := runBinary(t, "checker", "record", "export", "--config", "")
	requireSuccess(t, os.WriteFile("record.json", []byte(exported), 0o600))
	runBinary(t, "checker", "record", "import", "record.json", "--config", "", "--data-dir", "new-disk",
		"--set", "leaf.genesis_hash='"+chain.ID.String()+"'", "--set", "leaf.seeds=['"+seedURLs[0]+"']")
}

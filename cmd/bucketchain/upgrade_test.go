package main

import (
	"archive/zip"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/checker/bucketstore"
	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/platform/storage/segmentdb"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

// Each archive is the output of scripts/create-release-fixture with a released binary. Never regenerate one.
func TestDataOfEveryReleaseOpensWhole(t *testing.T) {
	archives, err := filepath.Glob("testdata/release-*.zip")
	if err != nil || len(archives) == 0 {
		t.Fatalf("testdata has no release archive: %v", err)
	}
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			t.Chdir(extractArchive(t, archive))
			checkExports(t)
			checkStoredBucket(t)
			checkResumedNetwork(t)
		})
	}
}

func extractArchive(t *testing.T, path string) (directory string) {
	archive, err := zip.OpenReader(path)
	requireSuccess(t, err)
	defer archive.Close()
	directory = t.TempDir()
	requireSuccess(t, os.CopyFS(directory, archive))
	for _, file := range archive.File {
		requireSuccess(t, os.Chmod(filepath.Join(directory, file.Name), file.Mode().Perm()))
	}
	return directory
}

// requireReleasedOutput runs a command and compares its JSON with the release's. It allows new top-level fields,
// and expects each address in bech32m where the release printed hex.
func requireReleasedOutput(t *testing.T, expectedPath string, arguments ...string) {
	t.Helper()
	requireReleasedJSON(t, expectedPath, []byte(runBinary(t, arguments...)))
}

func requireReleasedJSON(t *testing.T, expectedPath string, output []byte) {
	t.Helper()
	var actual, expected map[string]any
	requireSuccess(t, json.Unmarshal(output, &actual))
	released := readFile(t, expectedPath)
	for _, match := range regexp.MustCompile(`"(?:address|sender|recipient)": "([0-9a-f]{64})"`).FindAllStringSubmatch(released, -1) {
		address, err := protocol.ParseAddress(match[1])
		requireSuccess(t, err)
		released = strings.ReplaceAll(released, match[1], address.String())
	}
	requireSuccess(t, json.Unmarshal([]byte(released), &expected))
	for name, value := range expected {
		if !reflect.DeepEqual(actual[name], value) {
			t.Errorf("%s: %s is %v, expected %v", expectedPath, name, actual[name], value)
		}
	}
}

func checkExports(t *testing.T) {
	_, chain, err := genesis.Load("network/genesis.json")
	if requireSuccess(t, err); chain.GetVersion() > 1 {
		requireReleasedOutput(t, "expected/record.json", "checker", "record", "export", "--config", "network/host-0/config.toml")
	} else { // The export commands refuse version 1, and a migration rewrites the record.
		requireSuccess(t, os.CopyFS("host-copy", os.DirFS("network/host-0/data")))
		record, err := signer.ExportRecord(storage.NewFileSystem("host-copy"))
		requireSuccess(t, err)
		requireReleasedJSON(t, "expected/record.json", record)
		migrateWithoutStarting(t)
	}
	runBinary(t, "producer", "export", "--config", "network/producer-0/config.toml", "--dir", "export")
	for _, name := range []string{"export/state.bin", "export/certificate.bin"} {
		if readFile(t, name) != readFile(t, filepath.Join("expected", name)) {
			t.Errorf("%s differs from the release's", name)
		}
	}
}

// checkStoredBucket opens the host's database, because no route serves a stored bucket.
func checkStoredBucket(t *testing.T) {
	encoded, err := os.ReadFile("receipt.bin")
	requireSuccess(t, err)
	var receipt protocol.Receipt
	requireSuccess(t, protocol.Decode(encoded, &receipt))
	_, chain, err := genesis.Load("network/genesis.json")
	requireSuccess(t, err)
	database, err := segmentdb.Open("network/host-0/data", segmentdb.HostProfile, slog.New(slog.DiscardHandler))
	requireSuccess(t, err)
	defer database.Close()
	store, err := bucketstore.Open(chain, database, bucketstore.Limits{})
	requireSuccess(t, err)
	header := &receipt.Certificate.Header
	data, err := store.Get(bucketstore.Key{Height: header.Height, HeaderHash: header.Hash(), Bucket: receipt.Proof.Bucket})
	if err != nil || data == nil {
		t.Fatalf("bucket %d of height %d is not stored: %v", receipt.Proof.Bucket, header.Height, err)
	}
	var payload protocol.Payload
	requireSuccess(t, protocol.Decode(data.Payload, &payload))
	if id := receipt.Proof.Transfer.ComputeID(chain.ID); !slices.Contains(protocol.ComputeTransferIDs(chain.ID, payload.Transfers), id) {
		t.Errorf("the stored bucket lacks transfer %s", id)
	}
}

func checkResumedNetwork(t *testing.T) {
	_, manifest := startDevnet(t, "network")
	var payment struct{ Recipient string }
	requireSuccess(t, json.Unmarshal([]byte(readFile(t, "expected/payment.json")), &payment))
	send := []string{"wallet", "send", "--dir", "network", "--json"}

	runBinary(t, "wallet", "verify", "receipt.bin", "--genesis", "network/genesis.json", "--state-dir", t.TempDir(), "--to", payment.Recipient, "--amount", "250", "--any-order")
	requireReleasedOutput(t, "expected/history.json", "wallet", "history", "--dir", "network", "--test-account", "0", "--json")
	requireReleasedOutput(t, "expected/payment.json", append(send, "--test-account", "0", "--to", strings.TrimSpace(runBinary(t, "wallet", "address", payment.Recipient)), "--amount", "250", "--id", "order-1")...)
	page, err := client.NewEndpoint(manifest.Nodes[1].APIURL, nil).ListInclusionLists(t.Context(), "")
	if err != nil || len(page.InclusionLists) == 0 {
		t.Errorf("the host serves no inclusion list: %v", err)
	}

	// The archives of releases before 0.3.0 have no open list.
	if _, err := os.Stat("expected/lists.json"); err == nil {
		checkOpenList(t)
	}

	runBinary(t, append(send, "--key", "wallet-key.json", "--passphrase-file", "passphrase", "--to-test-account", "1", "--amount", "100")...)
	var account struct{ Balance string }
	if runJSON(t, &account, "wallet", "balance", payment.Recipient, "--dir", "network"); account.Balance != "150" {
		t.Errorf("the recipient's balance is %s, expected 150", account.Balance)
	}
	runBinary(t, "audit", "--dir", "network", "--history", "history.jsonl")
}

// checkOpenList requires that the list that was open at the stop keeps its deadline, and that the wallet's pending payment is its transfer.
func checkOpenList(t *testing.T) {
	var released api.InclusionListPage
	requireSuccess(t, json.Unmarshal([]byte(readFile(t, "expected/lists.json")), &released))
	openList := released.InclusionLists[len(released.InclusionLists)-1]
	runBinary(t, "wallet", "send", "--dir", "network", "--test-account", "9", "--to-test-account", "8", "--amount", "70", "--id", "pending-order", "--receipt", "pending-receipt.bin")
	var receipt protocol.Receipt
	requireSuccess(t, protocol.Decode([]byte(readFile(t, "pending-receipt.bin")), &receipt))
	header := &receipt.Certificate.Header
	if id := receipt.Proof.Transfer.ComputeID(header.ChainID); id != openList.TransactionIDs[0] || header.Number > openList.Deadline {
		t.Errorf("the pending payment is transfer %s in block %d, expected %s by block %d", id, header.Number, openList.TransactionIDs[0], openList.Deadline)
	}
}

package main

import (
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/node"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/platform/storage/segmentdb"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

// version1Archive has an open list, and the stop statement that release 0.3.0 signed for its last block.
const version1Archive = "testdata/release-0.3.0-protocol-1.zip"

// The flags that select the nodes of a release's archive.
const producerFlag, hostFlag = " --config network/producer-0/config.toml", " --config network/host-0/config.toml"

func writePlan(t *testing.T, statementDirectory string) {
	const plan = "migrate plan --genesis network/genesis.json --consents consents"
	for _, command := range []string{
		"migrate sign --dir consents" + producerFlag, "migrate sign --dir consents" + hostFlag,
		plan, plan + " --data-dir network/producer-0/data --plan plan.json --stop-statements " + statementDirectory,
	} {
		runBinary(t, strings.Fields(command)...)
	}
}

// migrateWithoutStarting signs the stop statement in the test's process, because release 0.1.0 has none.
func migrateWithoutStarting(t *testing.T) {
	configuration, err := config.Load("network/host-0/config.toml", api.RoleChecker)
	requireSuccess(t, err)
	member, err := node.LoadMember(configuration, api.RoleChecker)
	requireSuccess(t, err)
	statement, _, err := member.SignStopStatement(storage.NewFileSystem(configuration.DataDirectory).(*storage.Directory), nil)
	requireSuccess(t, err)
	_, err = statement.Save("statements")
	requireSuccess(t, err)
	writePlan(t, "statements")
	for _, configFlag := range []string{producerFlag, hostFlag} {
		runBinary(t, strings.Fields("migrate --plan plan.json"+configFlag)...)
	}
}

// requireUnchangedData fails unless the stored data of both nodes is the same after action, so that their release can resume.
func requireUnchangedData(t *testing.T, action func()) {
	t.Helper()
	producerData, hostData := readStoredData(t, "network/producer-0/data"), readStoredData(t, "network/host-0/data")
	action()
	if !maps.Equal(readStoredData(t, "network/producer-0/data"), producerData) || !maps.Equal(readStoredData(t, "network/host-0/data"), hostData) {
		t.Fatal("a data directory has changed")
	}
}

func TestOperatorsMigrateAChainOfVersion1ThatItsReleaseHasStopped(t *testing.T) {
	t.Chdir(extractArchive(t, version1Archive))
	_, chain, err := genesis.Load("network/genesis.json")
	requireSuccess(t, err)
	requireSuccess(t, os.Mkdir("gateway", 0o700))
	requireSuccess(t, os.Link("network/genesis.json", "gateway/genesis.json"))
	requireUnchangedData(t, func() {
		for _, command := range []string{
			"producer" + producerFlag, "checker" + hostFlag, "checker record stop --permanently --dir statements" + hostFlag,
			"checker record create --accept-double-signing-risk" + hostFlag, "checker record import expected/record.json" + hostFlag,
			"checker record export" + hostFlag, "producer export --dir export" + producerFlag,
			"gateway export --data-dir gateway --dir export",
			"gateway --data-dir gateway --upstreams http://127.0.0.1:1 --genesis-hash " + chain.ID.String(),
		} {
			requireRefusal(t, "has protocol version 1", strings.Fields(command)...)
		}
		writePlan(t, "expected/statements")
		requireRefusal(t, "has \"bucketchain producer data", strings.Fields("migrate --plan plan.json --data-dir network/producer-0/data"+hostFlag)...)
	})
	for _, configFlag := range []string{producerFlag, hostFlag} {
		killUntilComplete(t, strings.Fields("migrate --plan plan.json"+configFlag)...)
	}
	process, manifest := startDevnet(t, "network", "--gateways", "1")
	gateway, oldReceipt := client.NewEndpoint(manifest.Nodes[2].APIURL, nil), readReceipt(t, "receipt.bin")
	waitUntil(t, "a new gateway serves a transfer of version 1", func() bool {
		transaction, err := gateway.GetTransaction(t.Context(), oldReceipt.Proof.Transfer.ComputeID(chain.ID), 0)
		return err == nil && transaction.Status == api.StatusExecuted
	})
	process.terminate(t)
	checkResumedNetwork(t)
}

func TestDevnetOfVersion1ConvertsNothingIfItCannotMigrate(t *testing.T) {
	t.Chdir(extractArchive(t, version1Archive))
	requireUnchangedData(t, func() { requireRefusal(t, "epoch_duration", "devnet", "--dir", "network", "--epoch-duration", "1s") })

	// With empty databases, only the signing record remains. It has the last vote, and the certificate before it.
	for _, path := range []string{"network/producer-0/data", "network/host-0/data"} {
		requireSuccess(t, os.RemoveAll(filepath.Join(path, "database")))
		database, err := segmentdb.Open(path, segmentdb.HostProfile, slog.New(slog.DiscardHandler))
		requireSuccess(t, err)
		requireSuccess(t, database.Close())
	}
	requireUnchangedData(t, func() { requireRefusal(t, "voted on number 38, which is not final", "devnet", "--dir", "network") })
}

func TestNoNewChainHasVersion1(t *testing.T) {
	requireRefusal(t, "--pipeline-depth is 0", "devnet", "--dir", t.TempDir(), "--checkers", "8", "--buckets", "2", "--accounts", "1", "--version-2", "--pipeline-depth", "0")

	t.Chdir(extractArchive(t, version1Archive))
	for _, command := range []string{
		"keys new --role producer --name p --dir p --address 127.0.0.1:1", "keys new --role checker --name h --checkers 8 --dir h --address 127.0.0.1:2",
	} {
		runBinary(t, strings.Fields(command)...)
	}
	requireSuccess(t, os.Link("h/h.identity.json", "p/h.identity.json"))
	for _, command := range []string{
		"dkg deal --keys p/keys.json --public p", "dkg finish --keys p/keys.json --public p",
	} {
		runBinary(t, strings.Fields(command)...)
	}
	assemble := strings.Fields("genesis successor --name next --test-network --public p --dir next --predecessor network/genesis.json --state expected/export --stop-statements expected/statements")
	requireRefusal(t, "also allow a migration", assemble...)
	runBinary(t, append(assemble, "--accept-revert-risk")...)
	_, successor, err := genesis.Load("next/genesis.json")
	if requireSuccess(t, err); successor.GetVersion() != protocol.Version3 || successor.GetDepth() != 1 {
		t.Errorf("the successor has version %d and depth %d, expected 3 and 1", successor.GetVersion(), successor.GetDepth())
	}
}

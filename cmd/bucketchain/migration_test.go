package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/platform/storage/segmentdb"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

func readReceipt(t *testing.T, path string) *protocol.Receipt {
	receipt := &protocol.Receipt{}
	requireSuccess(t, protocol.Decode([]byte(readFile(t, path)), receipt))
	return receipt
}

// The fixtures have a pinned wallet and receipts. That of release 0.3.0 also has an open list with a pending payment.
func TestDevnetMigratesTheDataOfEveryRelease(t *testing.T) {
	archives, err := filepath.Glob("testdata/release-*.zip")
	requireSuccess(t, err)
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			t.Chdir(extractArchive(t, archive))
			_, chain, err := genesis.Load("network/genesis.json")
			if requireSuccess(t, err); chain.GetFirstEpochState() != nil {
				t.Skip("the chain already has protocol version 3")
			}
			process, _ := startDevnet(t, "network", "--epoch-duration", "1h", "--bond-amount", "500")
			process.terminate(t)
			checkResumedNetwork(t)
			if _, err := os.Stat("pending-receipt.bin"); err == nil && !readReceipt(t, "pending-receipt.bin").Certificate.Header.IsVersion3 {
				t.Error("the open list was resolved before the migration")
			}
			runBinary(t, "wallet", "send", "--dir", "network", "--test-account", "3", "--to-test-account", "4", "--amount", "5", "--receipt", "new-receipt.bin")
			if header := readReceipt(t, "new-receipt.bin").Certificate.Header; !header.IsVersion3 || header.ChainID != readReceipt(t, "receipt.bin").Certificate.Header.ChainID {
				t.Errorf("the new receipt has the header %+v, expected version 3 on the same chain", header)
			}
			runBinary(t, "wallet", "verify", "new-receipt.bin", "--dir", "network", "--any-order", "--amount", "5", "--to", readReceipt(t, "new-receipt.bin").Proof.Transfer.Recipient.String())
		})
	}
}

// killUntilComplete kills a command ever later, until it has exited before the signal. Each attempt must be able to succeed.
func killUntilComplete(t *testing.T, arguments ...string) {
	for delay := time.Millisecond; ; delay += delay/2 + time.Millisecond {
		attempt := startBinary(t, arguments...)
		select {
		case <-attempt.exited:
			attempt.requireExit(t, 0)
			return
		case <-time.After(delay):
			_ = attempt.Process.Kill()
			<-attempt.exited
		}
	}
}

func TestOperatorsMigrateARunningChain(t *testing.T) {
	t.Chdir(t.TempDir())
	getConfig := func(name string) string { return filepath.Join("network", name, "config.toml") }
	process, manifest := startDevnet(t, "network", "--version-2", "--producers", "1", "--hosts", "4", "--gateways", "1", "--checkers", "40", "--buckets", "2", "--block-interval", "50ms", "--min-fee", "3")
	runBinary(t, "wallet", "send", "--dir", "network", "--test-account", "0", "--to-test-account", "1", "--amount", "5", "--receipt", "old-receipt.bin")
	sign := func(name, bondAmount string) {
		runBinary(t, "migrate", "sign", "--config", getConfig(name), "--bond-amount", bondAmount, "--dir", "signed")
	}
	plan := []string{"migrate", "plan", "--genesis", "network/genesis.json", "--consents", "signed"}
	for _, name := range []string{"producer-0", "host-0", "host-1"} {
		sign(name, "500")
	}
	requireRefusal(t, "20 checkers and 1 producers signed the settings, and 27 and 1 are needed", plan...)
	sign("host-2", "501")
	requireRefusal(t, "signed different settings", plan...)
	sign("host-2", "500")
	runBinary(t, plan...)
	process.terminate(t)

	// The last host gives no statement, and so votes on the number after the last one.
	var stop struct {
		LastNumber uint64 `json:"last_number"`
	}
	recordStop := func(host int, flags ...string) []string {
		return append([]string{"checker", "record", "stop", "--config", getConfig(fmt.Sprint("host-", host)), "--permanently", "--dir", "signed"}, flags...)
	}
	var record struct {
		VotedNumber uint64 `json:"voted_number"`
	}
	requireSuccess(t, json.Unmarshal([]byte(runBinary(t, "checker", "record", "export", "--config", getConfig("host-3"))), &record))
	lastNumber := record.VotedNumber + 5
	for host := range 3 {
		runJSON(t, &stop, recordStop(host, "--number", fmt.Sprint(lastNumber))...)
	}
	plan = append(plan, "--stop-statements", "signed", "--plan", "plan.json", "--data-dir", manifest.Nodes[0].DataDirectory)
	requireRefusal(t, "a later block may be final", plan...)
	process = startBinary(t, "devnet", "--dir", "network") // The chain may end before the devnet is ready.
	waitUntil(t, "the last number is final", func() bool {
		configuration, err := config.Read(getConfig("producer-0"), api.RoleProducer)
		requireSuccess(t, err)
		status, err := client.NewEndpoint("http://"+configuration.HTTP.Address, nil).GetStatus(t.Context())
		return err == nil && status.Role == api.RoleProducer && status.FinalNumber == lastNumber
	})
	oldGenesis := readFile(t, "network/genesis.json")
	requireRefusal(t, "the node must be stopped", plan...)
	requireSuccess(t, process.Process.Signal(syscall.SIGTERM))
	<-process.exited
	runBinary(t, plan...)

	requireRefusal(t, "is a genesis without a migration", "migrate", "--config", getConfig("host-0"), "--plan", "network/genesis.json")
	// A consent to other settings makes a second plan possible.
	signAgain := []string{"migrate", "sign", "--config", getConfig("host-3"), "--dir", "signed-again", "--bond-amount"}
	runBinary(t, append(signAgain, "501")...)
	requireRefusal(t, "the settings that host-3 signed last", "migrate", "--config", getConfig("host-3"), "--plan", "plan.json")
	runBinary(t, append(signAgain, "500")...)
	// host-1 and host-2 only share the genesis file, as after a kill that follows its replacement.
	for _, name := range []string{"host-3", "producer-0", "host-0", "gateway-0", "host-3"} {
		killUntilComplete(t, "migrate", "--config", getConfig(name), "--plan", "plan.json")
	}
	requireSuccess(t, os.WriteFile("old-genesis.json", []byte(oldGenesis), 0o644))
	requireRefusal(t, "has migrated to protocol version 3", "checker", "--config", getConfig("host-0"), "--set", `genesis_file="old-genesis.json"`)

	requireSuccess(t, os.RemoveAll(filepath.Join(manifest.Nodes[1].DataDirectory, segmentdb.SegmentDirectoryName)))
	_, manifest = startDevnet(t, "network", "--gateways", "2")
	runBinary(t, "wallet", "send", "--dir", "network", "--test-account", "0", "--to-test-account", "1", "--amount", "6", "--receipt", "new-receipt.bin")
	_, chain, err := genesis.Load(filepath.Join(manifest.Nodes[len(manifest.Nodes)-1].DataDirectory, genesis.FileName))
	requireSuccess(t, err)
	for _, path := range []string{"old-receipt.bin", "new-receipt.bin"} {
		_, err := chain.VerifyReceipt(readReceipt(t, path))
		requireSuccess(t, err)
	}
	var treasury struct{ Balance string }
	if runJSON(t, &treasury, "wallet", "balance", protocol.GetTreasuryAddress().String(), "--dir", "network"); treasury.Balance != "3" || chain.GetLatestEpoch().FirstNumber != lastNumber+1 {
		t.Errorf("the treasury has %s and version 3 starts at number %d, expected 3 and %d", treasury.Balance, chain.GetLatestEpoch().FirstNumber, lastNumber+1)
	}
	runBinary(t, "audit", "--dir", "network")
}

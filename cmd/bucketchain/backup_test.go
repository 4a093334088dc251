package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/client"
)

func TestOnlyABackupRecoversBlocksThatTheHostsHaveDeleted(t *testing.T) {
	t.Chdir(t.TempDir())
	_, manifest := startDevnet(t, "network", slices.Concat(smallSizeFlags, strings.Fields("--producers 1 --hosts 1"))...)
	producer, host := manifest.Nodes[0], manifest.Nodes[1]
	buildCommand := func(name, directory string) []string {
		return append([]string{"producer", name, "--dir", directory, "--data-dir", producer.DataDirectory}, producer.Command[2:]...)
	}
	runBinary(t, strings.Fields("wallet send --dir network --test-account 0 --to-test-account 1 --amount 250")...)
	waitForNumber(t, host.APIURL, waitForNumber(t, producer.APIURL, 0)+5)
	killNode(t, host)
	requireSuccess(t, os.RemoveAll(filepath.Join(host.DataDirectory, "database"))) // deletes the payment's bucket and certificate
	startBinary(t, host.Command[1:]...)
	waitForNumber(t, host.APIURL, waitForNumber(t, producer.APIURL, 0)+5)
	runBinary(t, buildCommand("backup", "backup")...)
	if inputs := readFile(t, filepath.Join("backup", "next-inputs.json")); !strings.Contains(inputs, "parent_certificate") {
		t.Errorf("the backup lacks the certificate that the next block names: %s", inputs)
	}
	requireRefusal(t, "never overwritten", buildCommand("backup", "backup")...)
	killNode(t, producer)
	requireSuccess(t, os.RemoveAll(producer.DataDirectory))
	requireRefusal(t, "no producer is running", buildCommand("backup", "unused")...)

	wiped := startBinary(t, producer.Command[1:]...)
	waitUntil(t, "the producer learns of later blocks", func() bool {
		status, err := client.NewEndpoint(producer.APIURL, nil).GetStatus(t.Context())
		return err == nil && strings.Contains(status.Detail, "catching up")
	})
	requireRefusal(t, "holds no final block", buildCommand("backup", "unused")...)
	wiped.terminate(t)
	requireRefusal(t, "the stored state has number 0, but", buildCommand("export", "unused")...)

	runBinary(t, buildCommand("restore", "backup")...)
	requireRefusal(t, "already has number", buildCommand("restore", "backup")...)
	startBinary(t, producer.Command[1:]...)
	waitForNumber(t, producer.APIURL, 0)
	var account struct{ Balance string }
	if runJSON(t, &account, "wallet", "balance", "--dir", "network", "--test-account", "1"); account.Balance != "1000000250" {
		t.Errorf("the balance is %s, expected 1000000250", account.Balance)
	}
}

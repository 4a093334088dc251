package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/tools/devnet"
)

// startPaidDevnet starts one producer and one host, and pays 250 to test account 1. The directory holds the network.
func startPaidDevnet(t *testing.T, flags ...string) (directory string, producer, host devnet.Node) {
	directory = t.TempDir()
	network := filepath.Join(directory, "network")
	_, manifest := startDevnet(t, network, slices.Concat(smallSizeFlags, strings.Fields("--producers 1 --hosts 1"), flags)...)
	runBinary(t, "wallet", "send", "--dir", network, "--test-account", "0", "--to-test-account", "1", "--amount", "250")
	return directory, manifest.Nodes[0], manifest.Nodes[1]
}

func TestOnlyABackupRecoversBlocksThatTheHostsHaveDeleted(t *testing.T) {
	directory, producer, host := startPaidDevnet(t, "--set", "checker.bucket_retention_minutes=1", "--set", "retention.certificate_count=4")
	paidNumber := waitForNumber(t, producer.APIURL, 0)
	t.Parallel() // The shortest retention passes while the other tests run.
	// The block with recentNumber is built after startTime.
	startTime, recentNumber := time.Now(), waitForNumber(t, producer.APIURL, 0)+4
	waitForNumber(t, host.APIURL, recentNumber)
	endpoint := client.NewEndpoint(host.APIURL, nil)
	waitUntil(t, "half of bucket_retention_minutes has passed", func() bool {
		if _, err := endpoint.GetCertificate(t.Context(), recentNumber); err != nil && time.Since(startTime) < time.Minute {
			t.Fatalf("the host lacks a certificate within bucket_retention_minutes: %v", err)
		}
		return time.Since(startTime) > time.Minute/2
	})
	waitUntil(t, "the host prunes the payment's certificate", func() bool {
		_, err := endpoint.GetCertificate(t.Context(), paidNumber)
		return client.GetErrorCode(err) == api.CodePruned
	})
	checkOnlyABackupRecovers(t, directory, producer)
}

func TestOnlyABackupRecoversBlocksThatTheHostsHaveLost(t *testing.T) {
	directory, producer, host := startPaidDevnet(t)
	waitForNumber(t, host.APIURL, waitForNumber(t, producer.APIURL, 0)+5)
	killNode(t, host)
	requireSuccess(t, os.RemoveAll(filepath.Join(host.DataDirectory, "segments"))) // deletes the payment's bucket and certificate
	startBinary(t, host.Command[1:]...)
	waitForNumber(t, host.APIURL, waitForNumber(t, producer.APIURL, 0)+5)
	checkOnlyABackupRecovers(t, directory, producer)
}

// checkOnlyABackupRecovers takes the results of startPaidDevnet, once the host lacks the payment's block.
func checkOnlyABackupRecovers(t *testing.T, directory string, producer devnet.Node) {
	buildCommand := func(name, backupName string) []string {
		return append([]string{"producer", name, "--dir", filepath.Join(directory, backupName), "--data-dir", producer.DataDirectory}, producer.Command[2:]...)
	}
	getBackupAge := func() (seconds float64) {
		_, line, _ := strings.Cut(waitForMetric(t, producer.APIURL, "bucketchain_producer_backup_age_seconds"), "\nbucketchain_producer_backup_age_seconds ")
		_, err := fmt.Sscan(line, &seconds)
		requireSuccess(t, err)
		return seconds
	}
	genesisAge, startTime := getBackupAge(), time.Now()
	runBinary(t, buildCommand("backup", "backup")...)
	if age := getBackupAge(); age >= genesisAge/2+time.Since(startTime).Seconds()+1 {
		t.Errorf("the backup's age is %.1f s, and that of the genesis was %.1f s", age, genesisAge)
	}
	if inputs := readFile(t, filepath.Join(directory, "backup", "next-inputs.json")); !strings.Contains(inputs, "parent_certificate") {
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
	if runJSON(t, &account, "wallet", "balance", "--dir", filepath.Join(directory, "network"), "--test-account", "1"); account.Balance != "1000000250" {
		t.Errorf("the balance is %s, expected 1000000250", account.Balance)
	}
}

package main

import (
	"os"
	"slices"
	"strings"
	"testing"
)

func TestLastNumberAppliesToEveryDataDirectory(t *testing.T) {
	t.Chdir(t.TempDir())
	network, manifest := startDevnet(t, "old", slices.Concat(smallSizeFlags, []string{"--producers", "1", "--hosts", "1"})...)
	waitForNumber(t, manifest.Nodes[1].APIURL, 0)
	stopDevnet(t, network, manifest)
	split := func(command string) []string { return strings.Fields(command + " --config old/host-0/config.toml") }
	const stop = "checker record stop --dir statements --permanently --number 1000"

	requireSuccess(t, os.WriteFile("record.json", []byte(runBinary(t, split("checker record export")...)), 0o600))
	requireRefusal(t, "was exported", split(stop)...)
	runBinary(t, split("checker record import record.json")...)
	runBinary(t, split(stop)...)

	runBinary(t, split("checker record import record.json --data-dir new-disk")...)
	requireRefusal(t, "first run the host there", split(stop+" --data-dir new-disk")...)
	host := startBinary(t, split("checker --data-dir new-disk")...)
	waitUntil(t, "the last number in the moved record", func() bool {
		return strings.Contains(readFile(t, "new-disk/signing-record.log"), `"last_number":1000`)
	})
	host.terminate(t)
	runBinary(t, split(stop+" --data-dir new-disk")...)
}

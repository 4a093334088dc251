package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
)

func TestSuccessorFromAnEarlierExportIsRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	sizeFlags := slices.Concat(smallSizeFlags, []string{"--producers", "1", "--hosts", "1"})
	run := func(command string) { t.Helper(); runBinary(t, strings.Fields(command)...) }
	for _, export := range []string{"earlier", "last"} {
		network, manifest := startDevnet(t, "old", sizeFlags...)
		waitForNumber(t, manifest.Nodes[1].APIURL, waitForNumber(t, manifest.Nodes[0].APIURL, 0))
		network.terminate(t)
		run("producer export --config old/producer-0/config.toml --dir " + export)
	}
	requireRefusal(t, "--permanently", strings.Fields("checker record stop --config old/host-0/config.toml --dir public")...)
	run("checker record stop --config old/host-0/config.toml --dir public --permanently")
	if !strings.Contains(readFile(t, "public/host-0.stop.json"), "recent_headers") {
		t.Error("the stop statement has no recent headers")
	}
	for name, flags := range map[string]string{"p": "--role producer", "h": "--role checker --checkers 40"} {
		run(fmt.Sprintf("keys new --name %s --dir %[1]s --address 127.0.0.1:7400 %s", name, flags))
		requireSuccess(t, os.Link(name+"/"+name+".identity.json", "public/"+name+".identity.json"))
	}
	run("dkg deal --keys p/keys.json --public public")
	run("dkg finish --keys p/keys.json --public public")

	const assemble = "genesis successor --name new --test-network --public public --predecessor old/genesis.json "
	const verify = "genesis verify --genesis reverting/genesis.json --predecessor old/genesis.json"
	requireRefusal(t, "a later block may be final", strings.Fields(assemble+"--state last --dir unused --predecessor-data old/producer-0/data")...)
	run(assemble + "--state last --dir correct --predecessor-data old/producer-0/data --accept-revert-risk")
	const verifyPeers = "genesis verify --genesis correct/genesis.json --predecessor old/genesis.json --accept-revert-risk --test-network --public public --peers "
	run(verifyPeers + "correct/peers.toml")
	requireRefusal(t, "--pinned has", strings.Fields(verifyPeers+"correct/peers.toml --pinned h")...)
	requireSuccess(t, os.WriteFile("moved.toml", []byte(strings.Replace(readFile(t, "correct/peers.toml"), ":7400", ":7401", 1)), 0o600))
	requireRefusal(t, "its identity file has", strings.Fields(verifyPeers+"moved.toml")...)
	requireSuccess(t, os.WriteFile("pinned.toml", []byte("pinned = ['h']\n"+readFile(t, "correct/peers.toml")), 0o600))
	requireRefusal(t, "pins the hosts", strings.Fields(verifyPeers+"pinned.toml")...)
	run(verifyPeers + "pinned.toml --pinned h")
	for _, flag := range []string{" --peers correct/peers.toml", " --pinned h"} {
		requireRefusal(t, "--peers needs --public, and --pinned needs --peers", strings.Fields(verify+flag)...)
	}
	run(assemble + "--state earlier --dir reverting --accept-revert-risk")
	for _, command := range []string{assemble + "--state earlier --dir unused", verify} {
		requireRefusal(t, "a later block may be final", strings.Fields(command)...)
		for _, evidence := range []string{" --stop-statements public", " --predecessor-data old/host-0/data", " --predecessor-data old/producer-0/data"} {
			requireRefusal(t, "reverts a final block", strings.Fields(command+evidence+" --accept-revert-risk")...)
		}
	}
	audit := fmt.Sprintf("audit --genesis reverting/genesis.json --predecessor old/genesis.json --stop-statements public --endpoints http://127.0.0.1:%d", reserveConsecutivePorts(t, 1))
	if report := startBinary(t, strings.Fields(audit)...).requireExit(t, 1); !strings.Contains(report, "reverts a final block") {
		t.Errorf("the audit reports no revert:\n%s", report)
	}
}

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestShopExampleBalancesAlthoughAProducerAndAHostFail(t *testing.T) {
	source, err := filepath.Abs(filepath.Join(repositoryDirectory, "examples", "shop"))
	requireSuccess(t, err)
	directory := t.TempDir()
	t.Chdir(directory)
	build := exec.Command("go", "build", "-o", filepath.Join(directory, "bin", "shop"), ".")
	build.Dir = source
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	_, manifest := startDevnet(t, "devnet", append(strings.Fields("--unit INR --unit-decimals 2 --min-fee 5"), smallSizeFlags...)...)
	command := exec.Command(filepath.Join(source, "run.sh"))
	command.Env = append(os.Environ(), "PATH="+filepath.Dir(binaryPath)+":"+filepath.Join(directory, "bin")+":"+os.Getenv("PATH"))
	script := startCommand(t, command)
	waitForStep := func(step string) {
		waitUntil(t, "the script reaches step "+step, func() bool {
			return strings.Contains(readFile(t, script.stdoutPath), "\n"+step+". ") || script.hasExited()
		})
	}
	waitForStep("2")
	requireSuccess(t, syscall.Kill(manifest.Nodes[0].PID, syscall.SIGKILL))
	waitForStep("3")
	requireSuccess(t, syscall.Kill(manifest.Nodes[len(manifest.Nodes)-1].PID, syscall.SIGKILL))
	waitForStep("4")
	waitForStep("5")
	script.requireExit(t, 0)
	const expected = `{"opening":0,"sales":1000,"unmatched":0,"refunds_due":0,"fees":5,"withdrawals":0,"closing":995,"refund_uris":[],"discrepancies":[]}`
	if result := strings.TrimSpace(readFile(t, "reconciliation.json")); result != expected {
		t.Errorf("the reconciliation is %s, expected %s", result, expected)
	}
}

package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const repositoryDirectory = "../.."

var shellBlockPattern = regexp.MustCompile("(?ms)^```sh\n(.*?)^```$")

// runShellBlocks runs the sh blocks of the page at pagePath, relative to docs/, as one script in directory.
// Each block has its own waitTimeout, because a whole page takes longer than that on a busy machine.
func runShellBlocks(t *testing.T, pagePath, directory string) {
	var script strings.Builder
	blocks, markerDirectory := shellBlockPattern.FindAllStringSubmatch(readFile(t, filepath.Join(repositoryDirectory, "docs", pagePath)), -1), t.TempDir()
	for index, block := range blocks {
		// The subshell keeps the status of a final && list, which errexit ignores.
		fmt.Fprintf(&script, "%s(exit $?); : >'%s/%d'\n", block[1], markerDirectory, index)
	}
	if script.Len() == 0 {
		t.Fatal("the page has no shell block")
	}
	command := exec.Command("bash", "-euxo", "pipefail", "-c", script.String())
	command.Dir = directory
	command.Env = append(os.Environ(),
		"PATH="+filepath.Dir(binaryPath)+":"+os.Getenv("PATH"), fmt.Sprintf("BASE_PORT=%d", reserveConsecutivePorts(t, 20)))
	shell := startCommand(t, command)
	for index := range blocks {
		waitUntil(t, fmt.Sprintf("block %d ends", index+1), func() bool {
			_, err := os.Stat(filepath.Join(markerDirectory, fmt.Sprint(index)))
			return err == nil || shell.hasExited()
		})
	}
	shell.requireExit(t, 0)
}

func TestShellBlocksOfTheReadmeRunAsWritten(t *testing.T) {
	runShellBlocks(t, "../README.md", repositoryDirectory)
}

// The blocks of operations.md set up a network with a key ceremony, halt it, and move a wallet to its successor.
func TestShellBlocksOfTheOperatorDocsRunAsWritten(t *testing.T) {
	for _, page := range []string{"configuration.md", "devnet.md", "gateways.md", "odds.md", "operations.md"} {
		t.Run(page, func(t *testing.T) { runShellBlocks(t, page, t.TempDir()) })
	}
}

// The pages share one default devnet, so the audit also covers the wallet's transfer and both runs of bench.
func TestShellBlocksThatNeedADevnetRunAsWritten(t *testing.T) {
	directory := t.TempDir()
	network, _ := startDevnet(t, filepath.Join(directory, "devnet"))
	for _, page := range []string{"wallet.md", "bench.md", "audit.md", "monitoring.md"} {
		t.Run(page, func(t *testing.T) { runShellBlocks(t, page, directory) })
	}
	network.terminate(t)
}

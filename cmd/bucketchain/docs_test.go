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

// Under systemd, data is a symbolic link, and the service uses only its target.
func TestTarRestoreOfTheOperatorDocsKeepsALinkedDataDirectory(t *testing.T) {
	page := readFile(t, filepath.Join(repositoryDirectory, "docs", "operations.md"))
	commands := regexp.MustCompile(`(?m)^.*tar .*backup\.tar\.gz.*$`).FindAllString(page, -1)
	if len(commands) != 2 {
		t.Fatalf("the page has the commands %q, expected one backup and one restore", commands)
	}
	for name, damage := range map[string]string{
		"later files":    "echo later | tee target/database/table target/database/later target/.later",
		"missing target": "rm -r target",
	} {
		t.Run(name, func(t *testing.T) {
			script := []string{
				`mkdir -p first/producer-4 target/database; ln -s "$PWD/target" first/producer-4/data`,
				"echo history >target/database/table; cp -r target expected; touch target/{ordering,signing-record}.log{,.tmp}",
				commands[0], damage, commands[1],
				"(exit $?); test -L first/producer-4/data; diff -r expected target",
			}
			command := exec.Command("bash", "-euxo", "pipefail", "-c", strings.Join(script, "\n"))
			command.Dir = t.TempDir()
			startCommand(t, command).requireExit(t, 0)
		})
	}
}

// The pages share one default devnet, so the audit also covers the wallet's transfer and both runs of bench.
func TestShellBlocksThatNeedADevnetRunAsWritten(t *testing.T) {
	directory := t.TempDir()
	network, _ := startDevnet(t, filepath.Join(directory, "devnet"))
	for _, page := range []string{"wallet.md", "payment-requests.md", "bench.md", "audit.md", "monitoring.md"} {
		t.Run(page, func(t *testing.T) { runShellBlocks(t, page, directory) })
	}
	network.terminate(t)
}

// An operator types the commands one by one, so a failed backup does not keep the restore from running.
func TestTarRestoreOfTheOperatorDocsDeletesNothingWithoutACompleteBackup(t *testing.T) {
	page := readFile(t, filepath.Join(repositoryDirectory, "docs", "operations.md"))
	commands := regexp.MustCompile(`(?m)^.*tar .*backup\.tar\.gz.*$`).FindAllString(page, -1)
	for name, backup := range map[string]string{
		"full disk":      "(ulimit -f 8; " + commands[0] + ")",
		"truncated copy": commands[0] + "; truncate -s 8192 backup.tar.gz",
	} {
		t.Run(name, func(t *testing.T) {
			script := []string{
				"mkdir -p first/producer-4/data; seq 100000 >first/producer-4/data/table; cp -r first expected",
				backup, commands[1], "test $? != 0 && diff -rq expected first",
			}
			command := exec.Command("bash", "-xc", strings.Join(script, "\n"))
			command.Dir = t.TempDir()
			startCommand(t, command).requireExit(t, 0)
		})
	}
}

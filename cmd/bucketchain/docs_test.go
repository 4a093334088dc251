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

var shellBlockPattern = regexp.MustCompile("(?ms)^```sh\n(.*?)^```$")

// The blocks of operations.md set up a network with a key ceremony, halt it, and move a wallet to its successor.
func TestShellBlocksOfTheOperatorDocsRunAsWritten(t *testing.T) {
	for _, page := range []string{"configuration.md", "devnet.md", "odds.md", "operations.md"} {
		t.Run(page, func(t *testing.T) {
			var script strings.Builder
			for _, block := range shellBlockPattern.FindAllStringSubmatch(readFile(t, filepath.Join("../../docs", page)), -1) {
				script.WriteString(block[1])
			}
			if script.Len() == 0 {
				t.Fatal("the page has no shell block")
			}
			command := exec.Command("bash", "-euxo", "pipefail", "-c", script.String())
			command.Dir = t.TempDir()
			command.Env = append(os.Environ(),
				"PATH="+filepath.Dir(binaryPath)+":"+os.Getenv("PATH"), fmt.Sprintf("BASE_PORT=%d", reserveConsecutivePorts(t, 20)))
			startCommand(t, command).requireExit(t, 0)
		})
	}
}

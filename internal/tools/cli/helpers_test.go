package cli

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
)

// fixture is a network with a directory for the commands' files.
type fixture struct {
	*testapi.Network
	t         *testing.T
	directory string
	// genesisFlags pin the chain, networkFlags add its endpoints, and walletFlags add a state directory.
	genesisFlags, networkFlags, walletFlags []string
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	options := testapi.NewOptions()
	options.BlockIntervalMS = 100
	return startFixture(t, testchain.New(options))
}

func startFixture(t *testing.T, chain *testchain.Network) *fixture {
	f := &fixture{Network: testapi.Start(t, chain), t: t, directory: t.TempDir()}
	f.requireSuccess(genesis.Create(f.getPath(genesis.FileName), chain.Genesis))
	f.genesisFlags = []string{"--genesis", f.getPath(genesis.FileName)}
	f.networkFlags = slices.Concat(f.genesisFlags, []string{"--endpoints", strings.Join(f.ListURLs(), ",")})
	f.walletFlags = slices.Concat(f.networkFlags, []string{"--state-dir", f.getPath("state")})
	return f
}

func (f *fixture) getPath(name string) string { return filepath.Join(f.directory, name) }

func (f *fixture) requireSuccess(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) writeFile(name string, content []byte) (path string) {
	f.t.Helper()
	f.requireSuccess(os.WriteFile(f.getPath(name), content, 0o600))
	return f.getPath(name)
}

func (f *fixture) readFile(name string) []byte {
	f.t.Helper()
	content, err := os.ReadFile(f.getPath(name))
	f.requireSuccess(err)
	return content
}

// buildArguments splits words at spaces, and appends extra unchanged.
func buildArguments(words string, flags []string, extra ...string) []string {
	return slices.Concat(strings.Fields(words), flags, extra)
}

func runCommand(arguments []string) (status int, stdout, stderr string) {
	var output, errorOutput strings.Builder
	root := NewRootCommand()
	root.SetArgs(arguments)
	root.SetOut(&output)
	root.SetErr(&errorOutput)
	return Execute(root), output.String(), errorOutput.String()
}

// requireOutput requires exit status 0 and returns the standard output.
func (f *fixture) requireOutput(arguments []string) string {
	f.t.Helper()
	status, stdout, stderr := runCommand(arguments)
	if status != 0 {
		f.t.Fatalf("%q has exit status %d:\n%s%s", arguments, status, stdout, stderr)
	}
	return stdout
}

// requireJSON decodes the whole standard output of a successful command into result.
func (f *fixture) requireJSON(result any, arguments []string) {
	f.t.Helper()
	f.requireSuccess(json.Unmarshal([]byte(f.requireOutput(append(arguments, "--json"))), result))
}

// requireFailure requires exit status 1 with expectedMessage, and returns the standard output.
func (f *fixture) requireFailure(expectedMessage string, arguments []string) string {
	f.t.Helper()
	status, stdout, stderr := runCommand(arguments)
	if status != 1 || !strings.Contains(stderr, expectedMessage) {
		f.t.Fatalf("%q has exit status %d, expected 1 with %q:\n%s%s", arguments, status, expectedMessage, stdout, stderr)
	}
	return stdout
}

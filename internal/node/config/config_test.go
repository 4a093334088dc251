package config

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

func writeFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), FileName)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestDefaultsAreValidLocalAndCommented(t *testing.T) {
	for _, role := range []api.Role{api.RoleProducer, api.RoleChecker} {
		encoded := NewDefault(role).Encode(role)
		loaded, err := Read(writeFile(t, string(encoded)), role)
		if err != nil || loaded.Validate() != nil || !bytes.Equal(loaded.Encode(role), encoded) {
			t.Fatalf("%s: defaults do not survive a round trip, error %v", role, err)
		}
		if !strings.HasPrefix(loaded.HTTP.Address, "127.0.0.1:") || loaded.ProfilingAddress != "" {
			t.Errorf("%s: API on %q and profiling on %q, expected loopback and off", role, loaded.HTTP.Address, loaded.ProfilingAddress)
		}
		lines := strings.Split(string(encoded), "\n")
		for index, line := range lines {
			if strings.Contains(line, " = ") && !strings.HasPrefix(line, "#") && !strings.HasPrefix(lines[index-1], "#") {
				t.Errorf("%s: %q has no comment", role, line)
			}
		}
	}
}

func TestFlagsOverrideTheFileAndPathsFollowTheirSource(t *testing.T) {
	path := writeFile(t, "\ufeffgenesis_file = '../genesis.json'\r\nlog_level = 'warn'\r\n[http]\r\nmax_waiters = 5\r\nmax_event_streams = 6\r\n")
	loaded, err := Load(path, api.RoleProducer,
		"http.max_waiters=7", "http.address=:80", "producer.archive=true", `http.cors_origins=["https://a.example"]`, FormatAssignment("data_directory", "123"))
	if err != nil {
		t.Fatal(err)
	}
	if loaded.HTTP.MaxWaiters != 7 || loaded.HTTP.MaxEventStreams != 6 || loaded.HTTP.Address != ":80" || !loaded.Producer.Archive ||
		!slices.Equal(loaded.HTTP.CORSOrigins, []string{"https://a.example"}) || loaded.LogLevel != slog.LevelWarn ||
		loaded.DataDirectory != "123" || loaded.GenesisFile != filepath.Join(path, "../../genesis.json") {
		t.Fatalf("unexpected configuration:\n%s", loaded.Encode(api.RoleProducer))
	}
}

func TestErrorsNameTheKey(t *testing.T) {
	for _, test := range []struct{ content, override, expected string }{
		{"\n[http]\nlisten = ':1'", "", `line 3: unknown key "http.listen"`},
		{"[producers]\narchive = true", "", `unknown key "producers`},
		{"gc_percent = 'many'", "", "gc_percent"},
		{"version = 2", "", "version is 2, expected 1"},
		{"mesh_address = '7400'", "", `mesh_address is "7400"`},
		{"log_level = 'loud'", "", "loud"},
		{"", "producer.archiv=true", `unknown key "producer.archiv"`},
		{"", "producer.archive", "expected KEY=VALUE"},
		{"", "retention.inclusion_list_size=0", "[retention]"},
	} {
		_, err := Load(writeFile(t, test.content), api.RoleProducer, strings.Fields(test.override)...)
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%+v: got %v", test, err)
		}
	}
}

func TestAddressBookNamesEveryProducerAndPinsOnlyMeshHosts(t *testing.T) {
	chain := protocol.NewChain(protocol.Spec{Producers: []protocol.Producer{{Name: "p"}}}, []protocol.Host{{Name: "h", NodeKey: protocol.PublicKey{1}}}, nil)
	for entries, expected := range map[string]string{
		"peers = {p = 'a:1', h = ''}":                 "",
		"peers = {p = 'a:1'}":                         "",
		"peers = {p = '', h = 'b:1'}\npinned = ['h']": "",
		"peers = {h = 'b:1'}":                         `producer "p" of the genesis has no entry`,
		"peers = {p = 'a', h = 'b:1'}":                `node "p": mesh address is "a"`,
		"peers = {p = 'a:1', h = 'b:1', x = 'c:1'}":   `no nodes named ["x"]`,
		"peers = {p = 'a:1', h = ''}\npinned = ['h']": `pinned has "h"`,
		"peers = {p = 'a:1'}\npinned = ['p']":         `pinned has "p"`,
		"peers = {p = 'a:1'}\npinned = ['x']":         `pinned has "x"`,
	} {
		_, err := LoadAddressBook(writeFile(t, entries), chain)
		if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: got %v, expected %q", entries, err, expected)
		}
	}
}

func TestSavedFileHasOnlyTheKeysThatDifferFromTheDefaults(t *testing.T) {
	path, saved := writeFile(t, ""), NewDefault(api.RoleProducer)
	saved.AccountsFile, saved.Producer.Archive = "", true
	if err := saved.Save(path, api.RoleProducer); err != nil {
		t.Fatal(err)
	}
	content, _ := os.ReadFile(path)
	if _, keys, _ := strings.Cut(string(content), "\n"); keys != "accounts_file = ''\nversion = 1\n\n[producer]\narchive = true\n" {
		t.Errorf("the saved file is:\n%s", content)
	}
	if loaded, err := Read(path, api.RoleProducer); err != nil || !bytes.Equal(loaded.Encode(api.RoleProducer), saved.Encode(api.RoleProducer)) {
		t.Errorf("the configuration does not survive a round trip, error %v", err)
	}
}

func TestRelayKeysOfTheFirstReleaseAreIgnored(t *testing.T) {
	for _, role := range []api.Role{api.RoleProducer, api.RoleChecker} {
		if _, err := Load(writeFile(t, "["+string(role)+".relay]\nstrategy = 'shards'\ndata_shards = 6\ntotal_shards = 8"), role); err != nil {
			t.Errorf("%s: %v", role, err)
		}
	}
}

func TestMeshAddressWithWhitespaceIsRefused(t *testing.T) {
	for _, address := range []string{" node.example:7400", "node.example\u00a0:7400", "node.example:7400 "} {
		if CheckMeshAddress(address) == nil {
			t.Errorf("%q is accepted, although no peer can dial it", address)
		}
	}
}

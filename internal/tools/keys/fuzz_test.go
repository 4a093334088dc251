package keys

import (
	"errors"
	"os"
	"testing"
)

func FuzzLoadIdentities(f *testing.F) {
	directory := f.TempDir()
	path, err := GenerateHost("host", 2).DeriveIdentity("node.example:7400").Create(directory)
	seed, readErr := os.ReadFile(path)
	if err := errors.Join(err, readErr); err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		_, hosts, _ := LoadIdentities(directory)
		for _, host := range hosts {
			if host.Name != "host" || len(host.Checkers) == 0 {
				t.Fatalf("host %q has %d checkers, expected the file's name and at least 1", host.Name, len(host.Checkers))
			}
		}
	})
}

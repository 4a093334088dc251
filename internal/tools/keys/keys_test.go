package keys

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/protocol/bls"
)

func createKeyFile(t testing.TB, private *Private) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "keys.json")
	if err := private.Create(path); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestKeyFileIsPrivateAndNeverOverwritten(t *testing.T) {
	private := GenerateHost("host", 3)
	path := createKeyFile(t, private)
	if err := GenerateHost("other", 1).Create(path); !errors.Is(err, fs.ErrExist) {
		t.Fatalf("second Create returned %v, expected fs.ErrExist", err)
	}
	if loaded, err := LoadPrivate(path); err != nil || !reflect.DeepEqual(loaded, private) {
		t.Fatalf("loaded keys differ, error %v", err)
	}
	if entries, _ := os.ReadDir(filepath.Dir(path)); len(entries) != 1 {
		t.Fatalf("directory has %d files, expected no temporary copy of the keys", len(entries))
	}
	for _, mode := range []fs.FileMode{0o640, 0o604, 0o602} {
		if err := os.Chmod(path, mode); err != nil {
			t.Fatal(err)
		}
		if _, err := LoadPrivate(path); err == nil || !strings.Contains(err.Error(), "chmod 600") {
			t.Errorf("mode %o: got %v, expected a refusal with the fix", mode, err)
		}
	}
}

func TestSealShareIsNeverReplaced(t *testing.T) {
	path, share := createKeyFile(t, GenerateProducer("producer")), bls.DeriveSecretKey([32]byte{1})
	if err := errors.Join(AddSealShare(path, share), AddSealShare(path, share)); err != nil {
		t.Fatal(err)
	}
	if AddSealShare(path, bls.DeriveSecretKey([32]byte{2})) == nil {
		t.Fatal("another share was accepted")
	}
	if loaded, err := LoadPrivate(path); err != nil || !reflect.DeepEqual(loaded.SealShare, share) {
		t.Fatalf("stored share differs, error %v", err)
	}
}

func TestPrivateFileIsNotAcceptedAsAnIdentity(t *testing.T) {
	directory := t.TempDir()
	if err := GenerateHost("host", 1).Create(filepath.Join(directory, "host"+identitySuffix)); err != nil {
		t.Fatal(err)
	}
	if _, _, err := LoadIdentities(directory); err == nil || !strings.Contains(err.Error(), privateFormat) {
		t.Fatalf("got %v, expected an error that names the format", err)
	}
}

func TestNamesCannotLeaveADirectory(t *testing.T) {
	for _, name := range []string{"", "../a", "a/b", "-a", "A", "a\n", strings.Repeat("a", 65)} {
		if CheckName(name) == nil {
			t.Errorf("name %q was accepted", name)
		}
	}
}

func FuzzLoadPrivate(f *testing.F) {
	path := createKeyFile(f, GenerateHost("host", 2))
	seed, err := os.ReadFile(path)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		if private, err := LoadPrivate(path); err == nil && len(private.DeriveIdentity("").Checkers) != len(private.CheckerKeys) {
			t.Fatal("identity lacks a checker")
		}
	})
}

package wallet_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"
	"filippo.io/age/armor"

	"github.com/sitarapay/bucketchain/internal/tools/wallet"
)

const (
	passphrase = "correct horse"
	workFactor = 4
)

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func readFile(t testing.TB, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	requireSuccess(t, err)
	return content
}

func createKey(t testing.TB) (path string, file *wallet.KeyFile) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "keys", "key.json")
	file, err := wallet.CreateKeyFile(path, passphrase, workFactor)
	requireSuccess(t, err)
	return path, file
}

func TestKeyDecryptsOnlyWithItsPassphrase(t *testing.T) {
	path, created := createKey(t)
	loaded, err := wallet.LoadKeyFile(path)
	requireSuccess(t, err)
	if key, err := loaded.Decrypt(passphrase); err != nil || key.PublicKey().Address() != created.Address {
		t.Fatalf("the key does not control %s: %v", created.Address, err)
	}
	if _, err := loaded.Decrypt(passphrase + " "); !errors.Is(err, wallet.ErrWrongPassphrase) {
		t.Fatalf("a wrong passphrase gave %v", err)
	}
	if _, other := createKey(t); other.Address == created.Address {
		t.Fatal("two keys under one passphrase are equal")
	}
}

func TestKeyFileIsPrivate(t *testing.T) {
	path, _ := createKey(t)
	for checked, expectedMode := range map[string]fs.FileMode{path: 0o600, filepath.Dir(path): 0o700} {
		info, err := os.Stat(checked)
		requireSuccess(t, err)
		if info.Mode().Perm() != expectedMode {
			t.Errorf("%s has mode %v, expected %v", checked, info.Mode(), expectedMode)
		}
	}
	requireSuccess(t, os.Chmod(path, 0o640))
	if _, err := wallet.LoadKeyFile(path); err == nil || !strings.Contains(err.Error(), "chmod 600") {
		t.Fatalf("a group-readable key gave %v", err)
	}
}

func TestKeyFileIsNeverOverwritten(t *testing.T) {
	path, _ := createKey(t)
	original := readFile(t, path)
	if _, err := wallet.CreateKeyFile(path, passphrase, workFactor); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second key gave %v, expected fs.ErrExist", err)
	}
	if wallet.SaveReceipt(path, []byte{1}) == nil || !bytes.Equal(readFile(t, path), original) {
		t.Fatal("the key file changed")
	}
}

func TestEditedAddressIsDetected(t *testing.T) {
	_, file := createKey(t)
	file.Address[0] ^= 1
	if _, err := file.Decrypt(passphrase); err == nil || !strings.Contains(err.Error(), "does not control") {
		t.Fatalf("Decrypt returned %v", err)
	}
}

func TestOnlyTheFirstClaimOfTheOriginalFileFindsAKeyUnused(t *testing.T) {
	path, file := createKey(t)
	_, other := createKey(t)
	backupPath := path + ".backup"
	requireSuccess(t, os.WriteFile(backupPath, readFile(t, path), 0o600))
	if wallet.ClaimUnusedKey(backupPath, file.Address) || wallet.ClaimUnusedKey(path, other.Address) {
		t.Fatal("a copy, or another key at the same path, counts as unused")
	}
	if !wallet.ClaimUnusedKey(path, file.Address) {
		t.Fatal("a new key counts as used")
	}
	requireSuccess(t, os.Rename(backupPath, path))
	if wallet.ClaimUnusedKey(path, file.Address) {
		t.Fatal("a restored backup counts as unused")
	}
}

func TestPassphraseIsTheFirstLineOfTheFileOrElseTheVariable(t *testing.T) {
	t.Setenv(wallet.PassphraseVariable, "variable")
	path := filepath.Join(t.TempDir(), "passphrase")
	for content, expected := range map[string]string{" a b \r\nsecond": " a b ", "é": "é", "\nsecond": ""} {
		requireSuccess(t, os.WriteFile(path, []byte(content), 0o600))
		if actual, err := wallet.ReadPassphrase(t.Context(), path, true, io.Discard); actual != expected || (err != nil) != (expected == "") {
			t.Errorf("%q gave %q, expected %q: %v", content, actual, expected, err)
		}
	}
	if actual, err := wallet.ReadPassphrase(t.Context(), "", true, io.Discard); actual != "variable" {
		t.Errorf("the passphrase is %q, expected the variable's: %v", actual, err)
	}
}

func FuzzKeyFile(f *testing.F) {
	path, _ := createKey(f)
	f.Add(readFile(f, path))
	f.Fuzz(func(t *testing.T, content []byte) {
		requireSuccess(t, os.WriteFile(path, content, 0o600))
		file, err := wallet.LoadKeyFile(path)
		if err != nil {
			return
		}
		if key, err := file.Decrypt(passphrase); err == nil && key.PublicKey().Address() != file.Address {
			t.Fatalf("the key does not control %s", file.Address)
		}
	})
}

func TestPassphraseMatchesInAnyNormalForm(t *testing.T) {
	const composed, decomposed = "caf\u00e9", "cafe\u0301"
	created, err := wallet.CreateKeyFile(filepath.Join(t.TempDir(), "key.json"), decomposed, workFactor)
	requireSuccess(t, err)
	key, err := created.Decrypt(decomposed)
	requireSuccess(t, err)
	// Version 0.1 encrypted under the typed bytes.
	recipient, err := age.NewScryptRecipient(decomposed)
	requireSuccess(t, err)
	recipient.SetWorkFactor(workFactor)
	var encrypted strings.Builder
	armored, seed := armor.NewWriter(&encrypted), key.Seed()
	plaintext, err := age.Encrypt(armored, recipient)
	requireSuccess(t, err)
	_, err = plaintext.Write(seed[:])
	requireSuccess(t, errors.Join(err, plaintext.Close(), armored.Close()))
	for _, file := range []*wallet.KeyFile{created, {Address: created.Address, EncryptedSeed: encrypted.String()}} {
		for _, typed := range []string{composed, decomposed, "\ufeff" + composed} {
			_, err := file.Decrypt(typed)
			requireSuccess(t, err)
		}
	}
}

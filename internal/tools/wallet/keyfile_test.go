package wallet_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"
	"filippo.io/age/armor"
	"golang.org/x/text/encoding/unicode"

	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/internal/tools/wallet"
	"github.com/sitarapay/bucketchain/protocol"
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
	if key, err := loaded.Decrypt(passphrase); err != nil || key.PublicKey().Address() != getAddress(t, created) {
		t.Fatalf("the key does not control %s: %v", created.AddressText, err)
	}
	if _, err := loaded.Decrypt(passphrase + " "); !errors.Is(err, wallet.ErrWrongPassphrase) {
		t.Fatalf("a wrong passphrase gave %v", err)
	}
	if _, other := createKey(t); other.AddressText == created.AddressText {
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
	address := getAddress(t, file)
	address[0] ^= 1
	file.AddressText = address.String()
	if _, err := file.Decrypt(passphrase); err == nil || !strings.Contains(err.Error(), "does not control") {
		t.Fatalf("Decrypt returned %v", err)
	}
}

func TestOnlyTheFirstClaimOfTheOriginalFileFindsAKeyUnused(t *testing.T) {
	path, file := createKey(t)
	_, other := createKey(t)
	backupPath := path + ".backup"
	requireSuccess(t, os.WriteFile(backupPath, readFile(t, path), 0o600))
	if wallet.ClaimUnusedKey(backupPath, getAddress(t, file)) || wallet.ClaimUnusedKey(path, getAddress(t, other)) {
		t.Fatal("a copy, or another key at the same path, counts as unused")
	}
	if !wallet.ClaimUnusedKey(path, getAddress(t, file)) {
		t.Fatal("a new key counts as used")
	}
	requireSuccess(t, os.Rename(backupPath, path))
	if wallet.ClaimUnusedKey(path, getAddress(t, file)) {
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
		address, _ := protocol.ParseAddress(file.AddressText)
		if key, err := file.Decrypt(passphrase); err == nil && key.PublicKey().Address() != address {
			t.Fatalf("the key does not control %s", file.AddressText)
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
	for _, file := range []*wallet.KeyFile{created, encryptSeed(t, key, decomposed)} {
		for _, typed := range []string{composed, decomposed, "\ufeff" + composed} {
			_, err := file.Decrypt(typed)
			requireSuccess(t, err)
		}
	}
}

func getAddress(t testing.TB, file *wallet.KeyFile) protocol.Address {
	t.Helper()
	address, err := file.GetAddress()
	requireSuccess(t, err)
	return address
}

// encryptSeed returns a file of format 1 whose passphrase is exactly the given bytes.
func encryptSeed(t *testing.T, key protocol.PrivateKey, passphrase string) *wallet.KeyFile {
	recipient, err := age.NewScryptRecipient(passphrase)
	requireSuccess(t, err)
	recipient.SetWorkFactor(workFactor)
	var encrypted strings.Builder
	armored, seed := armor.NewWriter(&encrypted), key.Seed()
	plaintext, err := age.Encrypt(armored, recipient)
	requireSuccess(t, err)
	_, err = plaintext.Write(seed[:])
	requireSuccess(t, errors.Join(err, plaintext.Close(), armored.Close()))
	return &wallet.KeyFile{Format: "bucketchain-wallet-key/1", AddressText: key.PublicKey().Address().Hex(), EncryptedSeed: encrypted.String()}
}

func TestNoChangedBitGivesAnotherAddressOrHidesThePhrase(t *testing.T) {
	path, created := createKey(t)
	original := readFile(t, path)
	for bit := range 8 * bytes.Index(original, []byte("encrypted_seed")) {
		damaged := bytes.Clone(original)
		damaged[bit/8] ^= 1 << (bit % 8)
		requireSuccess(t, os.WriteFile(path, damaged, 0o600))
		file, err := wallet.LoadKeyFile(path)
		if err != nil {
			continue
		}
		if address, err := file.GetAddress(); err == nil && address != getAddress(t, created) {
			t.Fatalf("bit %d gives the address %s", bit, address)
		}
		if file.AddressText != created.AddressText {
			_, err := file.DecryptPhrase(passphrase)
			requireSuccess(t, err)
		}
	}
}

func TestAddressOfAnEarlierFormatIsCheckedOnceWithThePassphrase(t *testing.T) {
	key, path := protocol.DeriveTestAccountKey(0), filepath.Join(t.TempDir(), "key.json")
	released := encryptSeed(t, key, passphrase)
	requireSuccess(t, durablefile.Create(path, durablefile.Private, durablefile.JSON{Value: released}))
	if _, err := released.GetAddress(); !errors.Is(err, wallet.ErrUncheckedAddress) {
		t.Fatalf("GetAddress returned %v, expected ErrUncheckedAddress", err)
	}
	damaged := *released
	damaged.AddressText = protocol.Address{1}.Hex()
	if _, err := wallet.UpgradeKeyFile(path, &damaged, passphrase); !strings.Contains(fmt.Sprint(err), key.PublicKey().Address().String()) {
		t.Fatalf("a damaged address gave %v, expected an error with the key's address", err)
	}
	_, err := wallet.UpgradeKeyFile(path, released, passphrase)
	requireSuccess(t, err)
	upgraded, err := wallet.LoadKeyFile(path)
	requireSuccess(t, err)
	if decrypted, err := upgraded.Decrypt(passphrase); err != nil || decrypted.Seed() != key.Seed() || getAddress(t, upgraded) != key.PublicKey().Address() {
		t.Fatalf("the upgraded file has another key or address: %v", err)
	}
}

func TestPassphraseFileInUTF16HoldsItsText(t *testing.T) {
	const text = "seven \u4e0a lanterns" // U+4E0A contains the byte of a newline
	path := filepath.Join(t.TempDir(), "passphrase")
	for _, order := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
		content, err := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(text + "\r\n")
		requireSuccess(t, errors.Join(err, os.WriteFile(path, []byte(content), 0o600)))
		fromFile, err := wallet.ReadPassphrase(t.Context(), path, true, io.Discard)
		requireSuccess(t, err)
		created, err := wallet.CreateKeyFile(filepath.Join(t.TempDir(), "key.json"), fromFile, workFactor)
		requireSuccess(t, err)
		key, err := created.Decrypt(text)
		requireSuccess(t, err)
		undecodedLine, _, _ := strings.Cut(content, "\n")
		_, err = encryptSeed(t, key, undecodedLine).Decrypt(fromFile)
		requireSuccess(t, err)
	}
	requireSuccess(t, os.WriteFile(path, []byte("caf\xe9"), 0o600))
	if _, err := wallet.ReadPassphrase(t.Context(), path, true, io.Discard); !strings.Contains(fmt.Sprint(err), "UTF-8") {
		t.Errorf("a new passphrase in Latin-1 gave %v", err)
	}
}

func TestUpgradeLeavesTheKeyFileOfAnotherUser(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can read another user's key file")
	}
	path, released := filepath.Join(t.TempDir(), "key.json"), encryptSeed(t, protocol.DeriveTestAccountKey(0), passphrase)
	requireSuccess(t, errors.Join(durablefile.Create(path, durablefile.Private, durablefile.JSON{Value: released}), os.Chown(path, 1, 1)))
	original := readFile(t, path)
	if _, err := wallet.UpgradeKeyFile(path, released, passphrase); err != nil || !bytes.Equal(readFile(t, path), original) {
		t.Fatalf("the file was replaced, or the error is %v", err)
	}
}

func TestKeyOfAUTF16PassphraseFileWithAnEmptyFirstLineStillOpens(t *testing.T) {
	const undecodedLine = "\xff\xfe\r\x00"
	path := filepath.Join(t.TempDir(), "passphrase")
	requireSuccess(t, os.WriteFile(path, []byte(undecodedLine+"\n\x00a\x00"), 0o600))
	fromFile, err := wallet.ReadPassphrase(t.Context(), path, false, io.Discard)
	requireSuccess(t, err)
	_, err = encryptSeed(t, protocol.DeriveTestAccountKey(0), undecodedLine).Decrypt(fromFile)
	requireSuccess(t, err)
}

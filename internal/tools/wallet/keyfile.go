// Package wallet holds the parts of the wallet commands that need no command line: key files, the state directory
// and the printed forms of verified data.
package wallet

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"filippo.io/age"
	"filippo.io/age/armor"
	"golang.org/x/sys/unix"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/protocol"
)

// The secret of a key file is the Ed25519 seed in format 1, the recovery phrase in format 2, and either in format 3.
// Only format 3 has the address in bech32m, and so with a checksum.
const keyFormat = "bucketchain-wallet-key/3"

var releasedKeyFormats = []string{"bucketchain-wallet-key/1", "bucketchain-wallet-key/2"}

// DefaultWorkFactor is the base 2 logarithm of scrypt's cost, and age's default: about 1 s and 256 MB.
const DefaultWorkFactor = 18

// ErrWrongPassphrase reports a passphrase that does not decrypt a key file.
var ErrWrongPassphrase = errors.New("the passphrase is wrong")

// ErrUncheckedAddress reports a key file whose address only UpgradeKeyFile can check.
var ErrUncheckedAddress = errors.New("the key file is of an earlier format, whose address has no checksum")

// KeyFile is an account key, encrypted under a passphrase. The address is readable without it.
type KeyFile struct {
	Format string `json:"format"`
	// AddressText may be damaged. GetAddress checks it.
	AddressText string `json:"address"`
	// EncryptedSeed is an armored age file that holds the secret.
	EncryptedSeed string `json:"encrypted_seed"`
}

// GetAddress returns the address if its checksum matches, or ErrUncheckedAddress if the format has none.
func (f *KeyFile) GetAddress() (protocol.Address, error) {
	if f.Format != keyFormat {
		return protocol.Address{}, ErrUncheckedAddress
	}
	address, err := protocol.ParseChecksummedAddress(f.AddressText)
	if err != nil {
		return address, fmt.Errorf("the key file's address is damaged; restore the file from a backup, or from the words of 'wallet phrase': %w", err)
	}
	return address, nil
}

// UpgradeKeyFile returns the address of the decrypted key, and writes the file at path again with that address in the current format.
func UpgradeKeyFile(path string, file *KeyFile, passphrase string) (protocol.Address, error) {
	key, err := file.Decrypt(passphrase)
	if err != nil {
		return protocol.Address{}, err
	}
	address := key.PublicKey().Address()
	if target, err := filepath.EvalSymlinks(path); err == nil && isOwnFile(target) {
		// A file that cannot be replaced stays as it is, and needs its passphrase again.
		_ = durablefile.Replace(target, durablefile.Private, durablefile.JSON{Value: KeyFile{keyFormat, address.String(), file.EncryptedSeed}})
	}
	return address, nil
}

// isOwnFile keeps root from replacing another user's file with one that only root can read.
func isOwnFile(path string) bool {
	var status unix.Stat_t
	return unix.Stat(path, &status) == nil && int(status.Uid) == os.Geteuid()
}

// CheckKeyFileAbsent returns an error that wraps fs.ErrExist if path exists.
func CheckKeyFileAbsent(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s: %w, and a key is never overwritten; pass another --key", path, fs.ErrExist)
	}
	return nil
}

// CreateKeyFile generates a key and writes it to a new private file. The error wraps fs.ErrExist if path exists.
func CreateKeyFile(path, passphrase string, workFactor int) (*KeyFile, error) {
	file, err := RestoreKeyFile(path, client.GenerateRecoveryPhrase(), passphrase, workFactor)
	if err != nil {
		return nil, err
	}
	address, err := file.GetAddress()
	// Without the marker a first censored payment is only slower, so a failed write does not fail the key's creation.
	_ = durablefile.Replace(formatMarkerPath(path, address), durablefile.Private, &bytes.Buffer{})
	return file, err
}

// RestoreKeyFile is CreateKeyFile for the key of a recovery phrase.
func RestoreKeyFile(path, phrase, passphrase string, workFactor int) (*KeyFile, error) {
	key, err := client.DeriveKeyFromPhrase(phrase)
	if err != nil {
		return nil, err
	}
	recipient, err := age.NewScryptRecipient(listPassphraseForms(passphrase)[0])
	if err != nil {
		return nil, err
	}
	recipient.SetWorkFactor(workFactor)
	var encrypted strings.Builder
	armored := armor.NewWriter(&encrypted)
	plaintext, err := age.Encrypt(armored, recipient)
	if err != nil {
		return nil, err
	}
	_, err = io.WriteString(plaintext, phrase)
	if err := errors.Join(err, plaintext.Close(), armored.Close(), durablefile.CreateDirectory(filepath.Dir(path), 0o700)); err != nil {
		return nil, err
	}
	file := &KeyFile{Format: keyFormat, AddressText: key.PublicKey().Address().String(), EncryptedSeed: encrypted.String()}
	return file, durablefile.Create(path, durablefile.Private, durablefile.JSON{Value: file})
}

// formatMarkerPath names the empty file whose existence states that the key has signed nothing. It is outside the
// key file, so that a backup of that file does not make the statement again.
func formatMarkerPath(keyPath string, address protocol.Address) string {
	return fmt.Sprintf("%s.unused-%.8s", keyPath, address.Hex())
}

// ClaimUnusedKey reports whether CreateKeyFile made the key at path and no earlier call has claimed it, which is the
// condition of client.SenderOptions.IsKeyUnused. Call it before each use of the key for signing.
func ClaimUnusedKey(path string, address protocol.Address) bool {
	return os.Remove(formatMarkerPath(path, address)) == nil
}

// LoadKeyFile reads a key file, which only its owner may be able to access.
func LoadKeyFile(path string) (*KeyFile, error) {
	var file KeyFile
	err := durablefile.ReadJSON(path, keyFormat, &file, releasedKeyFormats...)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; create a key with 'wallet new', or pass --key or --test-account", err)
	}
	if err != nil {
		return nil, err
	}
	return &file, durablefile.CheckPrivate(path)
}

// Decrypt returns the key, after checking that it controls the file's address.
func (f *KeyFile) Decrypt(passphrase string) (protocol.PrivateKey, error) {
	key, _, err := f.decryptSecret(passphrase)
	if err != nil {
		return key, err
	}
	if stored, err := protocol.ParseAddress(f.AddressText); err != nil || stored != key.PublicKey().Address() {
		return protocol.PrivateKey{}, fmt.Errorf("the key file is damaged: its key does not control its address; set the file's address to %s", key.PublicKey().Address())
	}
	return key, nil
}

// DecryptPhrase returns the recovery phrase. The encryption authenticates it, so a damaged address does not matter.
func (f *KeyFile) DecryptPhrase(passphrase string) (string, error) {
	_, secret, err := f.decryptSecret(passphrase)
	if err == nil && isSeed(secret) {
		return "", errors.New("this key was created without a recovery phrase; back up its file, or move the funds to a key from 'wallet new'")
	}
	return string(secret), err
}

// isSeed is unambiguous, because the shortest phrase has 47 bytes.
func isSeed(secret []byte) bool { return len(secret) == len(protocol.Hash{}) }

func (f *KeyFile) decryptSecret(passphrase string) (key protocol.PrivateKey, secret []byte, _ error) {
	var identities []age.Identity
	for _, form := range listPassphraseForms(passphrase) {
		if form == "" { // the text of a UTF-16 file whose undecoded first line is the passphrase
			continue
		}
		identity, err := age.NewScryptIdentity(form)
		if err != nil {
			return key, nil, err
		}
		identities = append(identities, identity)
	}
	plaintext, err := age.Decrypt(armor.NewReader(strings.NewReader(f.EncryptedSeed)), identities...)
	if err == nil {
		secret, err = io.ReadAll(plaintext)
	}
	switch {
	case errors.Is(err, age.ErrIncorrectIdentity):
		return key, nil, ErrWrongPassphrase
	case err != nil:
	case isSeed(secret):
		key = protocol.NewPrivateKey([32]byte(secret))
	default:
		key, err = client.DeriveKeyFromPhrase(string(secret))
	}
	if err != nil {
		return protocol.PrivateKey{}, nil, fmt.Errorf("the key file is damaged: %w", err)
	}
	return key, secret, nil
}

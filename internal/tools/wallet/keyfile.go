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

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/protocol"
)

// The secret of a key file is the Ed25519 seed in format 1, and the recovery phrase in format 2.
const (
	seedFormat   = "bucketchain-wallet-key/1"
	phraseFormat = "bucketchain-wallet-key/2"
)

// DefaultWorkFactor is the base 2 logarithm of scrypt's cost, and age's default: about 1 s and 256 MB.
const DefaultWorkFactor = 18

// ErrWrongPassphrase reports a passphrase that does not decrypt a key file.
var ErrWrongPassphrase = errors.New("the passphrase is wrong")

// KeyFile is an account key, encrypted under a passphrase. The address is readable without it.
type KeyFile struct {
	Format  string           `json:"format"`
	Address protocol.Address `json:"address"`
	// EncryptedSeed is an armored age file that holds the secret.
	EncryptedSeed string `json:"encrypted_seed"`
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
	if err == nil {
		// Without the marker a first censored payment is only slower, so a failed write does not fail the key's creation.
		_ = durablefile.Replace(formatMarkerPath(path, file.Address), durablefile.Private, &bytes.Buffer{})
	}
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
	file := &KeyFile{Format: phraseFormat, Address: key.PublicKey().Address(), EncryptedSeed: encrypted.String()}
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
	err := durablefile.ReadJSON(path, seedFormat, &file)
	if file.Format != seedFormat {
		err = durablefile.ReadJSON(path, phraseFormat, &file)
	}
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
	return key, err
}

// DecryptPhrase returns the recovery phrase, after checking that it controls the file's address.
func (f *KeyFile) DecryptPhrase(passphrase string) (string, error) {
	if f.Format != phraseFormat {
		return "", errors.New("this key was created without a recovery phrase; back up its file, or move the funds to a key from 'wallet new'")
	}
	_, secret, err := f.decryptSecret(passphrase)
	return string(secret), err
}

func (f *KeyFile) decryptSecret(passphrase string) (key protocol.PrivateKey, secret []byte, _ error) {
	var identities []age.Identity
	for _, form := range listPassphraseForms(passphrase) {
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
	case f.Format != phraseFormat && len(secret) == len(protocol.Hash{}):
		key = protocol.NewPrivateKey([32]byte(secret))
	default:
		key, err = client.DeriveKeyFromPhrase(string(secret))
	}
	if err == nil && key.PublicKey().Address() != f.Address {
		err = fmt.Errorf("its key does not control its address %s", f.Address)
	}
	if err != nil {
		return protocol.PrivateKey{}, nil, fmt.Errorf("the key file is damaged: %w", err)
	}
	return key, secret, nil
}

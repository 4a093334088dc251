package wallet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"golang.org/x/term"
	"golang.org/x/text/unicode/norm"

	"github.com/sitarapay/bucketchain/client"
)

// PassphraseVariable is the environment variable that may hold the passphrase.
const PassphraseVariable = "BUCKETCHAIN_PASSPHRASE"

// ReadPassphrase returns the first line of the file at path if path is set, else the value of PassphraseVariable,
// else what the user types at a terminal, twice if isNew. The passphrase is never empty.
func ReadPassphrase(ctx context.Context, path string, isNew bool, prompts io.Writer) (passphrase string, err error) {
	switch {
	case path != "":
		content, err := os.ReadFile(path)
		if err != nil {
			return "", fmt.Errorf("reading --passphrase-file: %w", err)
		}
		line, _, _ := strings.Cut(string(content), "\n")
		passphrase = strings.TrimSuffix(line, "\r")
	case os.Getenv(PassphraseVariable) != "":
		passphrase = os.Getenv(PassphraseVariable)
	default:
		if passphrase, err = promptSecret(ctx, "Passphrase: ", prompts); err != nil {
			return "", err
		}
		if isNew {
			if repeated, err := promptSecret(ctx, "Repeat the passphrase: ", prompts); err != nil {
				return "", err
			} else if repeated != passphrase {
				return "", errors.New("the two passphrases differ")
			}
		}
	}
	if passphrase == "" {
		return "", errors.New("the passphrase is empty")
	}
	return passphrase, nil
}

// ReadRecoveryPhrase returns the normalized phrase in the file at path if path is set, else what the user types at a terminal.
func ReadRecoveryPhrase(ctx context.Context, path string, prompts io.Writer) (phrase string, err error) {
	var content []byte
	switch {
	case path != "":
		content, err = os.ReadFile(path)
		phrase = string(decodeText(content))
	case !term.IsTerminal(int(os.Stdin.Fd())):
		err = errors.New("standard input is not a terminal: pass --phrase-file")
	default:
		phrase, err = promptSecret(ctx, "Recovery phrase: ", prompts)
	}
	if err != nil {
		return "", err
	}
	return client.NormalizeRecoveryPhrase(phrase)
}

// listPassphraseForms returns the distinct spellings of passphrase that keyboards and editors produce. New key files
// use the first. Those of version 0.1 use the bytes that were typed then.
func listPassphraseForms(passphrase string) (forms []string) {
	text := strings.TrimPrefix(passphrase, "\ufeff")
	for _, form := range []string{norm.NFKC.String(text), passphrase, norm.NFC.String(text), norm.NFD.String(text), norm.NFKD.String(text)} {
		if !slices.Contains(forms, form) {
			forms = append(forms, form)
		}
	}
	return forms
}

// promptSecret reads one line without echo. It restores the terminal if ctx ends first.
func promptSecret(ctx context.Context, prompt string, prompts io.Writer) (string, error) {
	descriptor := int(os.Stdin.Fd())
	state, err := term.GetState(descriptor)
	if err != nil {
		return "", fmt.Errorf("standard input is not a terminal: pass --passphrase-file or set %s", PassphraseVariable)
	}
	fmt.Fprint(prompts, prompt)
	defer fmt.Fprintln(prompts)
	var secret []byte
	done := make(chan error, 1)
	go func() {
		var err error
		secret, err = term.ReadPassword(descriptor)
		done <- err
	}()
	select {
	case err := <-done:
		return string(secret), err
	case <-ctx.Done():
		return "", errors.Join(ctx.Err(), term.Restore(descriptor, state))
	}
}

package wallet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/term"
	"golang.org/x/text/unicode/norm"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
)

// PassphraseVariable is the environment variable that may hold the passphrase.
const PassphraseVariable = "BUCKETCHAIN_PASSPHRASE"

// ReadPassphrase returns the first line of the file at path if path is set, else the value of PassphraseVariable,
// else what the user types at a terminal, twice if isNew. The passphrase is never empty. Of a UTF-16 file it returns the whole content,
// from which listPassphraseForms derives both the text and the bytes that release 0.2 used.
func ReadPassphrase(ctx context.Context, path string, isNew bool, prompts io.Writer) (passphrase string, err error) {
	switch {
	case path != "":
		content, err := os.ReadFile(path)
		if err != nil {
			return "", fmt.Errorf("reading --passphrase-file: %w", err)
		}
		if passphrase = string(content); !isUTF16(passphrase) {
			passphrase = getFirstLine(passphrase)
		}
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
	switch text := listPassphraseForms(passphrase)[0]; {
	case passphrase == "" || isNew && text == "":
		return "", errors.New("the passphrase is empty")
	case isNew && (!utf8.ValidString(text) || strings.Contains(text, "\x00")):
		return "", errors.New("the passphrase is not text in UTF-8, or in UTF-16 with a byte order mark, so it could not be typed again")
	}
	return passphrase, nil
}

func isUTF16(content string) bool {
	return strings.HasPrefix(content, "\xff\xfe") || strings.HasPrefix(content, "\xfe\xff")
}

func getFirstLine(content string) string {
	line, _, _ := strings.Cut(content, "\n")
	return strings.TrimSuffix(line, "\r")
}

// ReadRecoveryPhrase returns the normalized phrase in the file at path if path is set, else what the user types at a terminal.
func ReadRecoveryPhrase(ctx context.Context, path string, prompts io.Writer) (phrase string, err error) {
	var content []byte
	switch {
	case path != "":
		content, err = durablefile.ReadText(path)
		phrase = string(content)
	case !term.IsTerminal(int(os.Stdin.Fd())):
		err = errors.New("standard input is not a terminal: pass --phrase-file")
	default:
		phrase, err = promptRecoveryPhrase(ctx, prompts)
	}
	if err != nil {
		return "", err
	}
	return client.NormalizeRecoveryPhrase(phrase)
}

// listPassphraseForms returns the distinct spellings of passphrase that keyboards and editors produce. New key files
// use the first. Those of version 0.1 use the bytes that were typed then, and those of 0.2 a UTF-16 file's undecoded first line.
func listPassphraseForms(passphrase string) (forms []string) {
	text := string(durablefile.DecodeText([]byte(passphrase)))
	undecoded := text
	if isUTF16(passphrase) {
		text, passphrase = getFirstLine(text), getFirstLine(passphrase)
		undecoded = passphrase
	}
	for _, form := range []string{norm.NFKC.String(text), passphrase, norm.NFKC.String(undecoded), norm.NFC.String(text), norm.NFD.String(text), norm.NFKD.String(text)} {
		if !slices.Contains(forms, form) {
			forms = append(forms, form)
		}
	}
	return forms
}

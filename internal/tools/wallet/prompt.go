package wallet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode"

	"golang.org/x/sys/unix"
	"golang.org/x/term"
)

const (
	maxPhraseWordCount = 24
	// pasteGapMS is the longest pause within one paste.
	pasteGapMS = 100
)

// promptRecoveryPhrase reads lines until it has the most words that a phrase can have, or a line with only a period.
// Neither a valid checksum nor an empty line ends it, because the first half of a pasted phrase can have both.
func promptRecoveryPhrase(ctx context.Context, prompts io.Writer) (phrase string, _ error) {
	for prompt := "Recovery phrase: "; ; {
		line, err := promptSecret(ctx, prompt, prompts)
		if err != nil {
			return "", err
		}
		phrase += line + "\n"
		wordCount := len(strings.FieldsFunc(phrase, func(character rune) bool { return !unicode.IsLetter(character) }))
		if wordCount >= maxPhraseWordCount || strings.TrimSpace(line) == "." {
			return phrase, discardTerminalInput()
		}
		prompt = fmt.Sprintf("%d words so far. Enter the rest, or a period if that is all: ", wordCount)
	}
}

// discardTerminalInput keeps the rest of a paste from the next prompt and from the shell's history.
func discardTerminalInput() error {
	descriptor := int(os.Stdin.Fd())
	state, err := term.MakeRaw(descriptor) // an unfinished line is readable only in raw mode
	if err != nil {
		return err
	}
	for buffer := make([]byte, 4096); err == nil || errors.Is(err, unix.EINTR); {
		var readyCount int
		if readyCount, err = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, pasteGapMS); readyCount > 0 {
			_, err = os.Stdin.Read(buffer)
		} else if err == nil {
			break
		}
	}
	return errors.Join(err, term.Restore(descriptor, state))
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

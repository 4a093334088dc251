package wallet_test

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/sitarapay/bucketchain/internal/tools/wallet"
)

// replaceStdinWithTerminal returns the controlling side of a new pseudoterminal.
func replaceStdinWithTerminal(t *testing.T) *os.File {
	controller, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	requireSuccess(t, err)
	requireSuccess(t, unix.IoctlSetPointerInt(int(controller.Fd()), unix.TIOCSPTLCK, 0))
	index, err := unix.IoctlGetInt(int(controller.Fd()), unix.TIOCGPTN)
	requireSuccess(t, err)
	terminal, err := os.OpenFile(fmt.Sprintf("/dev/pts/%d", index), os.O_RDWR|unix.O_NOCTTY, 0)
	requireSuccess(t, err)
	original := os.Stdin
	os.Stdin = terminal
	t.Cleanup(func() {
		os.Stdin = original
		terminal.Close()
		controller.Close()
	})
	return controller
}

func TestPastedPhraseIsReadWholeAndLeavesNoInput(t *testing.T) {
	short, long := strings.Repeat("abandon ", 11)+"about", strings.Repeat("abandon ", 23)+"art"
	controller := replaceStdinWithTerminal(t)
	for pasted, expected := range map[string]string{
		long + "\n": long,
		strings.Repeat("abandon ", 12) + "\n\n" + strings.Repeat("abandon ", 11) + "art\n\nunfinished": long,
		short + "\n.\n": short,
	} {
		_, err := controller.WriteString(pasted)
		requireSuccess(t, err)
		if phrase, err := wallet.ReadRecoveryPhrase(t.Context(), "", io.Discard); phrase != expected {
			t.Fatalf("%q gave %q, %v", pasted, phrase, err)
		}
		_, err = controller.WriteString("next\n")
		requireSuccess(t, err)
		var nextLine string
		if _, err := fmt.Fscanln(os.Stdin, &nextLine); nextLine != "next" {
			t.Fatalf("%q left the input %q: %v", pasted, nextLine, err)
		}
	}
}

func TestPipedPaymentIsConfirmedOnTheControllingTerminal(t *testing.T) {
	const childVariable = "BUCKETCHAIN_TEST_CONFIRMATION_PATH"
	if path := os.Getenv(childVariable); path != "" {
		requireSuccess(t, wallet.ConfirmSignature(t.Context(), path, os.Stdin, io.Discard))
		return
	}
	for _, path := range []string{"-", "/dev/stdin"} {
		for answer, isConfirmed := range map[string]bool{"y\n": true, "\n": false} {
			_, err := replaceStdinWithTerminal(t).WriteString(answer)
			requireSuccess(t, err)
			child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
			child.Env, child.Stdin, child.ExtraFiles = append(os.Environ(), childVariable+"="+path), strings.NewReader("{}"), []*os.File{os.Stdin}
			child.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Setctty: true, Ctty: 3}
			if output, err := child.CombinedOutput(); (err == nil) != isConfirmed {
				t.Errorf("path %q with the answer %q gave %v: %s", path, answer, err, output)
			}
		}
	}
}

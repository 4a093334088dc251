package wallet

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"time"
)

func TestInterruptedWriteToAStalledReaderEndsAfterAWholeLine(t *testing.T) {
	defer func(timeout time.Duration) { readerTimeout = timeout }(readerTimeout)
	readerTimeout = 50 * time.Millisecond
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer time.AfterFunc(20*time.Second, func() { reader.Close() }).Stop() // ends a write that blocks
	interrupted, interrupt := context.WithCancel(t.Context())
	interrupt()
	line := strings.Repeat("a", 5000) + "\n"
	if err := WriteLines(interrupted, writer, []byte(strings.Repeat(line, 100))); !errors.Is(err, errUnreadOutput) {
		t.Errorf("the write gave %v, expected errUnreadOutput", err)
	}
	writer.Close()
	if written, err := io.ReadAll(reader); err != nil || len(written) == 0 || len(written)%len(line) != 0 {
		t.Errorf("the pipe holds %d bytes, expected lines of %d: %v", len(written), len(line), err)
	}
}

package wallet

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
)

// maxWriteSize is a quarter of a Linux pipe's default capacity.
const maxWriteSize = 16 << 10

// getFileMode returns nil and fs.ModeIrregular for an output that is no file, or whose writes will fail.
func getFileMode(output io.Writer) (*os.File, fs.FileMode) {
	if file, isFile := output.(*os.File); isFile {
		if info, err := file.Stat(); err == nil {
			return file, info.Mode()
		}
	}
	return nil, fs.ModeIrregular
}

// WriteLines writes whole lines, and only when a pipe or socket has room for them. A write that blocks would ignore
// the end of ctx, and a crash during it would leave a part of a line.
func WriteLines(ctx context.Context, output io.Writer, lines []byte) error {
	for file, mode := getFileMode(output); len(lines) > 0; {
		size := 0
		for line := range bytes.Lines(lines) {
			if size > 0 && size+len(line) > maxWriteSize {
				break
			}
			size += len(line)
		}
		if err := waitUntilRead(ctx, file, mode, maxWriteSize); err != nil {
			return err
		}
		if _, err := output.Write(lines[:size]); err != nil {
			return err
		}
		lines = lines[size:]
	}
	return nil
}

// EndPartialLine adds a line feed to a readable file that ends within a line, as after a crash or a full disk.
func EndPartialLine(output io.Writer) error {
	file, mode := getFileMode(output)
	if !mode.IsRegular() {
		return nil
	}
	// A shell opens the output only for writing.
	reader, err := os.Open(fmt.Sprint("/dev/fd/", file.Fd()))
	if err != nil {
		return nil //nolint:nilerr // an output need not be readable
	}
	defer reader.Close()
	last := []byte{'\n'}
	if info, err := reader.Stat(); err == nil {
		_, _ = reader.ReadAt(last, info.Size()-1) // an empty file leaves last unchanged
	}
	if last[0] != '\n' {
		_, err = file.WriteString("\n")
	}
	return err
}

// WaitUntilDelivered returns once what was written to output survives this process and a restart of the reader:
// a file is synced, and a pipe or Unix socket is empty. It cannot tell that for an output that IsNetworkSocket.
func WaitUntilDelivered(ctx context.Context, output io.Writer) error {
	file, mode := getFileMode(output)
	if mode.IsRegular() {
		return file.Sync()
	}
	return waitUntilRead(ctx, file, mode, 0)
}

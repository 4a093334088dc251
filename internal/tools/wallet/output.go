package wallet

import (
	"context"
	"io"
	"io/fs"
	"os"
)

// WaitUntilDelivered returns once what was written to output survives this process and a restart of the reader:
// a file is synced, and a pipe or socket is empty.
func WaitUntilDelivered(ctx context.Context, output io.Writer) error {
	file, isFile := output.(*os.File)
	if !isFile {
		return nil
	}
	info, err := file.Stat()
	switch {
	case err != nil:
		return err
	case info.Mode().IsRegular():
		return file.Sync()
	case info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) != 0:
		return waitUntilRead(ctx, file, info.Mode()&fs.ModeSocket != 0)
	}
	return nil
}

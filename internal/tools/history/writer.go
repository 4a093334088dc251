package history

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/sitarapay/bucketchain/protocol"
)

// Writer appends records to a history. It is safe for concurrent use. A nil Writer discards its records.
type Writer struct {
	mutex  sync.Mutex
	buffer *bufio.Writer
	output io.Closer
	err    error
}

// Create creates or truncates the file at path and writes the header.
func Create(path string, chainID protocol.Hash) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, fmt.Errorf("creating history: %w", err)
	}
	return NewWriter(file, chainID), nil
}

// NewWriter writes the header to output, which Close closes.
func NewWriter(output io.WriteCloser, chainID protocol.Hash) *Writer {
	writer := &Writer{buffer: bufio.NewWriterSize(output, 1<<20), output: output}
	writer.Write(Record{Header: &Header{Version: Version, ChainID: chainID}})
	return writer
}

// Write appends records as consecutive lines. Close reports the first failure.
func (w *Writer) Write(records ...Record) {
	if w == nil {
		return
	}
	var lines bytes.Buffer
	var err error
	encoder := json.NewEncoder(&lines)
	for index := 0; index < len(records) && err == nil; index++ {
		err = encoder.Encode(&records[index])
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err == nil {
		_, err = w.buffer.Write(lines.Bytes())
	}
	if w.err == nil {
		w.err = err
	}
}

// Close flushes and closes the output.
func (w *Writer) Close() error {
	if w == nil {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err := errors.Join(w.err, w.buffer.Flush(), w.output.Close()); err != nil {
		return fmt.Errorf("writing history: %w", err)
	}
	return nil
}

package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/sitarapay/bucketchain/protocol"
)

// maxLineSize exceeds the largest certificate in base64.
const maxLineSize = 4 << 20

// ErrMalformed is wrapped by every error about a history's content.
var ErrMalformed = errors.New("malformed history")

// ReadFile calls Read on the file at path.
func ReadFile(path string, chainID protocol.Hash, visit func(*Record) error) error {
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("reading history: %w", err)
	}
	defer file.Close()
	if err := Read(file, chainID, visit); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Read checks each header's version and chain ID, and calls visit with every other record, which visit may keep.
// It stops at the first error, which names the line.
func Read(input io.Reader, chainID protocol.Hash, visit func(*Record) error) error {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(make([]byte, 64<<10), maxLineSize)
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		record, err := parseLine(scanner.Bytes(), lineNumber == 1, chainID)
		if err == nil && record.Header == nil {
			err = visit(record)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
	if err := scanner.Err(); errors.Is(err, bufio.ErrTooLong) {
		return fmt.Errorf("line %d: %w: the line exceeds %d bytes", lineNumber, ErrMalformed, maxLineSize)
	} else if err != nil {
		return fmt.Errorf("line %d: %w", lineNumber, err)
	}
	if lineNumber == 1 {
		return fmt.Errorf("%w: the file is empty, expected a header", ErrMalformed)
	}
	return nil
}

func parseLine(line []byte, isFirst bool, chainID protocol.Hash) (*Record, error) {
	var record Record
	if err := json.Unmarshal(line, &record); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	switch header := record.Header; {
	case record.countFields() != 1:
		return nil, fmt.Errorf("%w: the line holds %d known records, expected 1", ErrMalformed, record.countFields())
	case header == nil && isFirst:
		return nil, fmt.Errorf("%w: the first record is not a header", ErrMalformed)
	case header != nil && header.Version != Version:
		return nil, fmt.Errorf("%w: version is %d, expected %d", ErrMalformed, header.Version, Version)
	case header != nil && header.ChainID != chainID:
		return nil, fmt.Errorf("%w: chain_id is %s, expected %s", ErrMalformed, header.ChainID, chainID)
	}
	return &record, nil
}

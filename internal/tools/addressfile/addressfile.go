// Package addressfile follows a file of addresses that changes while a service runs.
package addressfile

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"strings"

	"github.com/sitarapay/bucketchain/internal/platform/csvtable"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/protocol"
)

// maxAddressFileSize holds about 4 million addresses.
const maxAddressFileSize = 256 << 20

// Set holds the addresses of a file. It is not safe for concurrent use.
type Set struct {
	Path string
	// KeepsRemoved keeps every address that the file has had, because a file that is being rewritten lacks some for a moment.
	KeepsRemoved bool
	// version describes the file before it was last read, or is nil, and err is the result of that read.
	version os.FileInfo
	err     error
	// addresses holds the count of the last read that had each address.
	addresses map[protocol.Address]int
	readCount int
	// parsedTexts saves the checksums of the addresses that a changed file repeats.
	parsedTexts map[string]protocol.Address
}

// Contains reports whether the set has address.
func (s *Set) Contains(address protocol.Address) bool { return s.addresses[address] > 0 }

// Len returns the count of addresses.
func (s *Set) Len() int { return len(s.addresses) }

// Reload reads the file if it has changed. A malformed file removes no address.
func (s *Set) Reload() error {
	version, err := os.Stat(s.Path)
	switch {
	case err != nil:
		return err
	case !version.Mode().IsRegular() || version.Size() > maxAddressFileSize:
		return fmt.Errorf("%s is not a regular file of at most %d bytes", s.Path, maxAddressFileSize)
	case s.version != nil && os.SameFile(version, s.version) && version.Size() == s.version.Size() && version.ModTime().Equal(s.version.ModTime()):
		return s.err
	}
	content, err := durablefile.ReadText(s.Path)
	if err != nil {
		return err
	}
	if s.version, s.err = version, s.addAddresses(content); s.err != nil {
		s.err = fmt.Errorf("%s: %w", s.Path, s.err)
	} else if !s.KeepsRemoved {
		maps.DeleteFunc(s.addresses, func(_ protocol.Address, readCount int) bool { return readCount < s.readCount })
		maps.DeleteFunc(s.parsedTexts, func(_ string, address protocol.Address) bool { return !s.Contains(address) })
	}
	return s.err
}

// addAddresses accepts one address a line, or a table with the column address.
func (s *Set) addAddresses(content []byte) error {
	if s.readCount++; s.addresses == nil {
		s.addresses, s.parsedTexts = map[protocol.Address]int{}, map[string]protocol.Address{}
	}
	text := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(content))
	if firstLine, _, _ := strings.Cut(strings.TrimSpace(text), "\n"); firstLine != "" && !strings.HasPrefix(strings.ToLower(trimLine(firstLine)), "bkt1") {
		return csvtable.Read(bytes.NewReader(content), []csvtable.Column{{Name: "address", Kind: csvtable.Address}}, func(row *csvtable.Row) error {
			return s.addAddress(row.Line, row.GetText("address"))
		})
	}
	lineNumber := 0
	for line := range strings.Lines(text) {
		if lineNumber++; trimLine(line) == "" {
			continue
		}
		if err := s.addAddress(lineNumber, trimLine(line)); err != nil {
			return err
		}
	}
	return nil
}

// trimLine removes what a spreadsheet adds to a single column.
func trimLine(line string) string { return strings.Trim(line, " \t\n\u00a0\",;") }

func (s *Set) addAddress(lineNumber int, text string) error {
	if address, exists := s.parsedTexts[text]; exists {
		s.addresses[address] = s.readCount
		return nil
	}
	// A mistyped address would silently be missing.
	address, err := protocol.ParseChecksummedAddress(text)
	if err != nil {
		return fmt.Errorf("line %d: %w", lineNumber, err)
	}
	s.addresses[address], s.parsedTexts[strings.Clone(text)] = s.readCount, address
	return nil
}

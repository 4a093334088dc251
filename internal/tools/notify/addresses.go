package notify

import (
	"bytes"
	"fmt"
	"os"
	"strings"

	"github.com/sitarapay/bucketchain/internal/platform/csvtable"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/protocol"
)

// maxAddressFileSize holds about 4 million addresses.
const maxAddressFileSize = 256 << 20

// addressSet holds every address that its file has had. It forgets none, because a file that is being rewritten lacks some for a moment.
type addressSet struct {
	path string
	// version describes the file before it was last read, or is nil.
	version   os.FileInfo
	addresses map[protocol.Address]struct{}
	// parsedTexts saves the checksums of the addresses that a changed file repeats.
	parsedTexts map[string]struct{}
}

func newAddressSet(path string) *addressSet {
	return &addressSet{path: path, addresses: map[protocol.Address]struct{}{}, parsedTexts: map[string]struct{}{}}
}

// reload reads the file if it has changed.
func (s *addressSet) reload() error {
	version, err := os.Stat(s.path)
	switch {
	case err != nil:
		return err
	case !version.Mode().IsRegular() || version.Size() > maxAddressFileSize:
		return fmt.Errorf("%s is not a regular file of at most %d bytes", s.path, maxAddressFileSize)
	case s.version != nil && os.SameFile(version, s.version) && version.Size() == s.version.Size() && version.ModTime().Equal(s.version.ModTime()):
		return nil
	}
	content, err := durablefile.ReadText(s.path)
	if err != nil {
		return err
	}
	if err := s.addAddresses(content); err != nil {
		return fmt.Errorf("%s: %w", s.path, err)
	}
	s.version = version
	return nil
}

// addAddresses accepts one address a line, or a table with the column address.
func (s *addressSet) addAddresses(content []byte) error {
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

func (s *addressSet) addAddress(lineNumber int, text string) error {
	if _, exists := s.parsedTexts[text]; exists {
		return nil
	}
	// A mistyped address would silently get no notification.
	address, err := protocol.ParseChecksummedAddress(text)
	if err != nil {
		return fmt.Errorf("line %d: %w", lineNumber, err)
	}
	s.addresses[address], s.parsedTexts[strings.Clone(text)] = struct{}{}, struct{}{}
	return nil
}

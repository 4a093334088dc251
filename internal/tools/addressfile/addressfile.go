// Package addressfile follows a file of addresses that changes while a service runs.
package addressfile

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"maps"
	"os"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/sitarapay/bucketchain/internal/platform/csvtable"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// maxAddressFileSize holds about 17 million addresses without other columns.
	maxAddressFileSize = 1 << 30
	// timestampResolution bounds the time in which two writes can get the same modification time.
	timestampResolution = 20 * time.Millisecond
	readBufferSize      = 1 << 20
)

var columns = []csvtable.Column{{Name: "address", Kind: csvtable.Address}}

// Set holds the addresses of a file. It is not safe for concurrent use.
type Set struct {
	Path string
	// KeepsRemoved keeps every address that the file has had, because a file that is being rewritten lacks some for a moment.
	KeepsRemoved bool
	// OnAdd, if set, receives each address that Reload adds.
	OnAdd func(protocol.Address)
	// version describes the file before it was last read, or is nil if it must be read again.
	version os.FileInfo
	parsed  parsedText
	// addresses holds the count of the last parse from the file's start that had each address.
	addresses  map[protocol.Address]int
	parseCount int
	// parsedTexts saves the checksums of the addresses that a changed file repeats.
	parsedTexts map[string]protocol.Address
}

// parsedText describes the text of the last read, so that only an appended part needs parsing.
type parsedText struct {
	size                int64
	hash                maphash.Hash
	lineCount, rowCount int
	// header holds a table's lines before its first row, and is empty for a list.
	header string
	// isExtensible is set if further lines cannot change the meaning of this text.
	isExtensible bool
	// endsInLine is set if the last line has no line break yet.
	endsInLine bool
	// err is the first fault in the text.
	err error
}

// Contains reports whether the set has address.
func (s *Set) Contains(address protocol.Address) bool { return s.addresses[address] > 0 }

// Len returns the count of addresses.
func (s *Set) Len() int { return len(s.addresses) }

// IsFileEmpty reports whether the last read found no address.
func (s *Set) IsFileEmpty() bool { return s.parsed.rowCount == 0 }

// Reload reads the file if it has changed. After an error the set has the addresses of the rows that could be read,
// and without KeepsRemoved no others.
func (s *Set) Reload() error {
	err := s.readChanges()
	if err != nil {
		s.version, s.parsed = nil, parsedText{}
		if !s.KeepsRemoved {
			clear(s.addresses)
		}
	} else if s.parsed.err != nil {
		err = fmt.Errorf("%s: %w", s.Path, s.parsed.err)
	}
	return err
}

func (s *Set) readChanges() error {
	version, err := os.Stat(s.Path)
	switch {
	case err != nil:
		return err
	case !version.Mode().IsRegular() || version.Size() > maxAddressFileSize:
		return fmt.Errorf("%s is not a regular file of at most %d bytes", s.Path, maxAddressFileSize)
	case s.version != nil && os.SameFile(version, s.version) && version.Size() == s.version.Size() && version.ModTime().Equal(s.version.ModTime()):
		return nil
	}
	if s.version = version; time.Since(version.ModTime()).Abs() < timestampResolution {
		s.version = nil
	}
	if s.parsed.isExtensible {
		if appended, err := s.readAfter(&s.parsed); !errors.Is(err, errOtherPrefix) && (!s.parsed.endsInLine || len(appended) == 0 || appended[0] == '\n' || appended[0] == '\r') {
			s.parseText(appended)
			return err
		}
	}
	text, err := s.readAfter(&parsedText{})
	if err == nil {
		s.replaceText(text)
	}
	return err
}

var errOtherPrefix = errors.New("the file does not start with the parsed text")

// readAfter returns the file's text after prefix, as UTF-8.
func (s *Set) readAfter(prefix *parsedText) ([]byte, error) {
	file, err := os.Open(s.Path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text := transform.NewReader(bufio.NewReaderSize(io.LimitReader(file, maxAddressFileSize), readBufferSize), unicode.BOMOverride(transform.Nop))
	var hash maphash.Hash
	hash.SetSeed(prefix.hash.Seed())
	if _, err := io.CopyN(&hash, text, prefix.size); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	} else if err != nil || hash.Sum64() != prefix.hash.Sum64() {
		return nil, errOtherPrefix
	}
	return io.ReadAll(text)
}

// replaceText parses a file from its start.
func (s *Set) replaceText(content []byte) {
	if s.parseCount++; s.addresses == nil {
		s.addresses, s.parsedTexts = map[protocol.Address]int{}, map[string]protocol.Address{}
	}
	s.parsed = parsedText{}
	s.parseText(content)
	if !s.KeepsRemoved {
		maps.DeleteFunc(s.addresses, func(_ protocol.Address, parseCount int) bool { return parseCount < s.parseCount })
		maps.DeleteFunc(s.parsedTexts, func(_ string, address protocol.Address) bool { return !s.Contains(address) })
	}
}

// parseText accepts the lines after s.parsed: one address a line, or the rows of a table with the column address.
func (s *Set) parseText(content []byte) {
	if len(content) == 0 {
		return
	}
	p := &s.parsed
	text := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(content))
	isTable := p.header != ""
	if p.size == 0 {
		firstLine, _, _ := strings.Cut(strings.TrimSpace(text), "\n")
		isTable = firstLine != "" && !strings.HasPrefix(strings.ToLower(trimValue(firstLine)), "bkt1")
	}
	var tableError error
	if isTable {
		tableError = s.parseTable(text)
	}
	// A text without a header may be a list under a comment.
	if !isTable || tableError != nil && p.rowCount == 0 {
		p.err = cmp.Or(p.err, tableError)
		lineNumber := p.lineCount
		for line := range strings.Lines(text) {
			if lineNumber++; trimValue(line) != "" {
				s.addAddress(lineNumber, trimValue(line))
			}
		}
	}
	_, _ = p.hash.Write(content) // never fails
	p.size, p.lineCount, p.err = p.size+int64(len(content)), p.lineCount+strings.Count(text, "\n"), cmp.Or(p.err, tableError)
	p.isExtensible = tableError == nil && p.rowCount > 0 && !bytes.HasSuffix(content, []byte("\r"))
	p.endsInLine = !bytes.HasSuffix(content, []byte("\n"))
}

// parseTable returns the first fault in the structure of the table.
func (s *Set) parseTable(text string) error {
	p := &s.parsed
	lineOffset := p.lineCount - strings.Count(p.header, "\n")
	var rowError error
	err := csvtable.ReadSkipping(io.MultiReader(strings.NewReader(p.header), strings.NewReader(text)), columns, func(row *csvtable.Row) error {
		if p.header == "" {
			p.header = strings.Join(strings.SplitAfterN(text, "\n", row.Line)[:row.Line-1], "")
		}
		// Concatenated tables repeat the header.
		if value := trimValue(row.GetText("address")); !strings.EqualFold(value, "address") {
			s.addAddress(row.Line+lineOffset, value)
		}
		return nil
	}, func(err error) error {
		rowError = cmp.Or(rowError, err)
		return nil
	})
	err = cmp.Or(rowError, err)
	if failure, ok := errors.AsType[*csvtable.Error](err); ok {
		failure.Line += lineOffset
	}
	return err
}

// trimValue removes what a spreadsheet adds to a single column, and the byte order mark of a concatenated file.
func trimValue(text string) string { return strings.Trim(text, " \t\n\u00a0\ufeff\",;") }

func (s *Set) addAddress(lineNumber int, text string) {
	address, exists := s.parsedTexts[text]
	if !exists {
		var err error
		// A mistyped address would silently be missing.
		if address, err = protocol.ParseChecksummedAddress(text); err != nil {
			s.parsed.err = cmp.Or(s.parsed.err, fmt.Errorf("line %d: %w", lineNumber, err))
			return
		}
		s.parsedTexts[strings.Clone(text)] = address
	}
	if s.OnAdd != nil && !s.Contains(address) {
		s.OnAdd(address)
	}
	s.addresses[address] = s.parseCount
	s.parsed.rowCount++
}

// Package csvtable reads CSV tables with named columns, as programs and spreadsheets save them.
//
// It accepts a byte order mark (UTF-8 or UTF-16), any line ending, comma, semicolon, tab or pipe delimiters, title
// rows above the header, empty rows, other columns, and white space around values. It never guesses at a value:
// an ambiguous one is an *Error that names the line, the value and the fix.
package csvtable

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// maxPreambleSize bounds the bytes in which the header must appear.
	maxPreambleSize = 64 << 10
	delimiters      = ",;\t|"
)

// Error reports a fault in a table.
type Error struct {
	// Line is 1-based.
	Line    int
	Message string
}

func (e *Error) Error() string { return fmt.Sprintf("line %d: %s", e.Line, e.Message) }

// Row is one data row. It is valid only during the visit call that receives it.
type Row struct {
	// Line is the row's 1-based line number.
	Line    int
	columns []Column
	header  *header
	fields  []string
	// source is the row's text, with its quotes.
	source []byte
	// columnUses has an element for each of columns.
	columnUses []columnUse
}

func (r *Row) findColumn(name string) int {
	return slices.IndexFunc(r.columns, func(column Column) bool { return column.Name == name })
}

// GetText returns the trimmed value of column, which must be one of the columns given to Read. Only an optional one can be empty.
func (r *Row) GetText(column string) string {
	if index := r.header.fieldIndexes[r.findColumn(column)]; index >= 0 && index < len(r.fields) {
		return r.fields[index]
	}
	return ""
}

// NewError returns an *Error about the value of column. problem completes the sentence and names the fix.
func (r *Row) NewError(column, problem string) error {
	return &Error{Line: r.Line, Message: fmt.Sprintf("%s %.100q %s", column, r.GetText(column), problem)}
}

// Read calls visit for each data row of the table whose header names all required columns, in any order and case.
// It stops at the first error.
// An error may concern an earlier row, so the caller acts on no row until Read has returned nil.
func Read(input io.Reader, columns []Column, visit func(*Row) error) error {
	return ReadSkipping(input, columns, visit, func(err error) error { return err })
}

// ReadSkipping is Read, but passes the error of a malformed row to onMalformed, and continues if that returns nil.
func ReadSkipping(input io.Reader, columns []Column, visit func(*Row) error, onMalformed func(error) error) error {
	text := transform.NewReader(input, transform.Chain(unicode.BOMOverride(transform.Nop), &newlineNormalizer{}))
	buffered := bufio.NewReaderSize(text, maxPreambleSize)
	preamble, err := buffered.Peek(maxPreambleSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	header, err := findHeader(string(preamble), columns)
	if err != nil {
		return err
	}
	if _, err := buffered.Discard(header.endOffset); err != nil {
		return err
	}
	var source bytes.Buffer
	reader := newCSVReader(io.TeeReader(buffered, &source), header.delimiter)
	row := Row{columns: columns, header: header, columnUses: make([]columnUse, len(columns))}
	for {
		startOffset := reader.InputOffset()
		fields, err := reader.Read()
		row.source = source.Next(int(reader.InputOffset() - startOffset))
		if parseError := (*csv.ParseError)(nil); errors.As(err, &parseError) {
			err = &Error{Line: header.line + parseError.StartLine, Message: fmt.Sprintf("%v; enclose the whole value in quotes and double each quote in it", parseError.Err)}
		} else if errors.Is(err, io.EOF) {
			return row.checkAssumptions()
		} else if err != nil {
			return err
		} else {
			line, _ := reader.FieldPos(0)
			row.Line = header.line + line
			err = row.setFields(fields)
		}
		if err != nil {
			err = onMalformed(err)
		} else if row.fields != nil {
			err = visit(&row)
		}
		if err != nil {
			return err
		}
	}
}

// setFields leaves an empty row without fields.
func (r *Row) setFields(fields []string) error {
	if slices.ContainsFunc(fields, func(field string) bool { return strings.Contains(field, "\n") && isDataRow(field, r.columns) }) {
		return &Error{Line: r.Line, Message: `a quoted value continues on the next line and contains another row; remove the stray quotes, or write a single quote as """"`}
	}
	values := trimFields(fields)
	if r.fields = nil; len(values) == 0 {
		return nil
	}
	r.fields = fields[:min(len(fields), len(r.header.names))]
	return r.header.checkValues(r, values)
}

func newCSVReader(input io.Reader, delimiter rune) *csv.Reader {
	reader := csv.NewReader(input)
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = delimiter, -1, true
	reader.TrimLeadingSpace = delimiter != '\t' // with tabs, it would swallow empty fields
	return reader
}

// trimFields trims each field and drops the empty ones at the end.
func trimFields(fields []string) []string {
	end := 0
	for index, field := range fields {
		if fields[index] = strings.TrimSpace(field); fields[index] != "" {
			end = index + 1
		}
	}
	return fields[:end]
}

// newlineNormalizer turns CRLF and a lone CR into LF.
type newlineNormalizer struct {
	transform.NopResetter
	followsCR bool
}

func (n *newlineNormalizer) Transform(output, input []byte, _ bool) (written, read int, err error) {
	if len(input) > len(output) {
		input, err = input[:len(output)], transform.ErrShortDst
	}
	if !n.followsCR && bytes.IndexByte(input, '\r') < 0 {
		return copy(output, input), len(input), err
	}
	for _, value := range input {
		isSecondHalf := n.followsCR && value == '\n'
		if n.followsCR = value == '\r'; n.followsCR {
			value = '\n'
		}
		if !isSecondHalf {
			output[written] = value
			written++
		}
	}
	return written, len(input), err
}

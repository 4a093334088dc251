package csvtable

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
)

// header is the row that names the columns.
type header struct {
	line, endOffset int
	delimiter       rune
	// names holds the normalized fields, and fieldIndexes the index in it of each required column that it has.
	names        []string
	fieldIndexes []int
}

var nameSeparators = strings.NewReplacer(" ", "_", "\u00a0", "_", "-", "_")

// findHeader returns the first line of preamble that names every column.
// It skips no line that has a number in as many fields as there are columns, because that would lose a data row.
func findHeader(preamble []byte, columns []string) (*header, error) {
	closest := &header{line: 1}
	line, offset, firstDataLine := 0, 0, 0
	for text := range bytes.Lines(preamble) {
		line, offset = line+1, offset+len(text)
		for _, delimiter := range delimiters {
			fields, err := newCSVReader(bytes.NewReader(text), delimiter).Read()
			if err != nil {
				continue
			}
			candidate := &header{line: line, endOffset: offset, delimiter: delimiter}
			candidate.matchColumns(trimFields(fields), columns)
			if len(candidate.fieldIndexes) == len(columns) {
				if firstDataLine != 0 {
					return nil, &Error{Line: firstDataLine, Message: fmt.Sprintf("a data row precedes the header on line %d; move the header to the top", line)}
				}
				return candidate, candidate.checkDistinctColumns(columns)
			}
			if len(candidate.fieldIndexes) > len(closest.fieldIndexes) {
				closest = candidate
			}
			if firstDataLine == 0 && countValues(candidate.names) >= len(columns) {
				firstDataLine = line
			}
		}
	}
	missing := slices.DeleteFunc(slices.Clone(columns), func(column string) bool { return slices.Contains(closest.names, column) })
	return nil, &Error{Line: closest.line, Message: fmt.Sprintf("no header row has the columns %s; save the file as UTF-8 CSV with the header %q",
		strings.Join(missing, ", "), strings.Join(columns, ","))}
}

// countValues counts the fields that are decimal or hexadecimal numbers.
func countValues(fields []string) (count int) {
	for _, field := range fields {
		if field != "" && strings.Trim(field, "0123456789abcdef") == "" {
			count++
		}
	}
	return count
}

func (h *header) matchColumns(fields, columns []string) {
	for _, field := range fields {
		h.names = append(h.names, nameSeparators.Replace(strings.ToLower(field)))
	}
	for _, column := range columns {
		if index := slices.Index(h.names, column); index >= 0 {
			h.fieldIndexes = append(h.fieldIndexes, index)
		}
	}
}

func (h *header) checkDistinctColumns(columns []string) error {
	for position, index := range h.fieldIndexes {
		if slices.Contains(h.names[index+1:], columns[position]) {
			return &Error{Line: h.line, Message: fmt.Sprintf("the header has the column %s twice; remove or rename one", columns[position])}
		}
	}
	return nil
}

func (h *header) fillRow(row *Row, fields []string) error {
	if len(fields) > len(h.names) {
		return &Error{Line: row.Line, Message: fmt.Sprintf("row %.200q has %d values, but the header has %d columns; write numbers without separators, and quote a value that contains %q",
			strings.Join(fields, string(h.delimiter)), len(fields), len(h.names), h.delimiter)}
	}
	for position, index := range h.fieldIndexes {
		if index >= len(fields) || fields[index] == "" {
			return &Error{Line: row.Line, Message: fmt.Sprintf("row %.200q has no %s; fill it in or remove the row",
				strings.Join(fields, string(h.delimiter)), row.columns[position])}
		}
	}
	row.fields = fields
	return nil
}

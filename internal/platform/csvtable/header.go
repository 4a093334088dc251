package csvtable

import (
	"fmt"
	"slices"
	"strings"
)

// header is the row that names the columns.
type header struct {
	line, endOffset int
	delimiter       rune
	// names holds the normalized fields, and fieldIndexes the index in it of each column, or -1.
	names        []string
	fieldIndexes []int
}

var nameSeparators = strings.NewReplacer(" ", "_", "\u00a0", "_", "-", "_")

// findHeader returns the first line of preamble that names every required column. It skips no data row.
func findHeader(preamble string, columns []Column) (*header, error) {
	required := listRequiredNames(columns)
	closestLine, fewestMissing := 1, required
	line, offset, firstDataLine := 0, 0, 0
	for text := range strings.Lines(preamble) {
		line, offset = line+1, offset+len(text)
		for _, delimiter := range delimiters {
			fields, err := newCSVReader(strings.NewReader(text), delimiter).Read()
			if err != nil {
				continue
			}
			candidate := &header{line: line, endOffset: offset, delimiter: delimiter}
			candidate.matchColumns(trimFields(fields), columns)
			missing := slices.DeleteFunc(slices.Clone(required), func(name string) bool { return slices.Contains(candidate.names, name) })
			switch {
			case len(missing) == 0 && firstDataLine != 0:
				return nil, &Error{Line: firstDataLine, Message: fmt.Sprintf("a data row precedes the header on line %d; move the header to the top", line)}
			case len(missing) == 0:
				return candidate, candidate.checkNames(columns)
			case len(missing) < len(fewestMissing):
				closestLine, fewestMissing = line, missing
			}
		}
		if firstDataLine == 0 && isDataRow(text, columns) {
			firstDataLine = line
		}
	}
	return nil, &Error{Line: closestLine, Message: fmt.Sprintf("no header row has the columns %s; save the file as UTF-8 CSV with the header %q",
		strings.Join(fewestMissing, ", "), strings.Join(required, ","))}
}

func (h *header) matchColumns(fields []string, columns []Column) {
	for _, field := range fields {
		h.names = append(h.names, nameSeparators.Replace(strings.ToLower(field)))
	}
	for _, column := range columns {
		h.fieldIndexes = append(h.fieldIndexes, slices.Index(h.names, column.Name))
	}
}

// checkNames refuses a repeated column, and a synonym in place of an optional one.
func (h *header) checkNames(columns []Column) error {
	for position, column := range columns {
		index := h.fieldIndexes[position]
		if index >= 0 && slices.Contains(h.names[index+1:], column.Name) {
			return &Error{Line: h.line, Message: fmt.Sprintf("the header has the column %s twice; remove or rename one", column.Name)}
		}
		if index >= 0 || column.Synonyms == nil {
			continue
		}
		if synonym := slices.IndexFunc(h.names, column.Synonyms.MatchString); synonym >= 0 {
			return &Error{Line: h.line, Message: fmt.Sprintf("the column %.100q would be ignored; rename it to %[2]s to use it, or add an empty column %[2]s", h.names[synonym], column.Name)}
		}
	}
	return nil
}

func (h *header) checkValues(row *Row, fields []string) error {
	if len(fields) > len(h.names) {
		return &Error{Line: row.Line, Message: fmt.Sprintf("row %.200q has %d values, but the header has %d columns; write numbers without separators, and quote a value that contains %q",
			strings.Join(fields, string(h.delimiter)), len(fields), len(h.names), h.delimiter)}
	}
	for position, index := range h.fieldIndexes {
		if column := row.columns[position]; !column.IsOptional && (index >= len(fields) || fields[index] == "") {
			return &Error{Line: row.Line, Message: fmt.Sprintf("row %.200q has no %s; fill it in or remove the row",
				strings.Join(fields, string(h.delimiter)), column.Name)}
		}
	}
	return nil
}

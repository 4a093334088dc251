package csvtable

import (
	"regexp"
	"slices"
	"strings"
)

// Kind is the type of a column's values. It distinguishes a data row from a title, and a row from its shifted reading.
type Kind int

// The kinds of column.
const (
	Text Kind = iota
	Number
	Address
)

// Column describes a column that the caller reads. Name is in lower case with underscores.
type Column struct {
	Name string
	Kind Kind
	// IsOptional allows a table without the column, and an empty value.
	IsOptional bool
	// Synonyms matches the names under which a user may mean an optional column. A table that has such a name
	// in place of Name is refused. It may be nil.
	Synonyms *regexp.Regexp
}

var (
	// addressPattern also matches a mistyped address, whose row must not be skipped either.
	addressPattern = regexp.MustCompile(`(?i)^\W*(bkt1\w{20,}|(0x)?[0-9a-f]{40,})\W*$`)
	numberPattern  = regexp.MustCompile(`^\W*\d[\d\W]*$`)
	digitPattern   = regexp.MustCompile(`\d`)
)

func listRequiredNames(columns []Column) (names []string) {
	for _, column := range columns {
		if !column.IsOptional {
			names = append(names, column.Name)
		}
	}
	return names
}

// isDataRow reports whether text, split at any delimiter, has the values of a row in any order: an address and, if a
// row needs more, another value with a digit or, in a table without addresses, a number for each required column.
func isDataRow(text string, columns []Column) bool {
	cells := strings.FieldsFunc(text, func(character rune) bool { return character == '\n' || strings.ContainsRune(delimiters, character) })
	if !slices.ContainsFunc(columns, func(column Column) bool { return column.Kind == Address }) {
		return len(slices.DeleteFunc(cells, func(cell string) bool { return !numberPattern.MatchString(cell) })) >= len(listRequiredNames(columns))
	}
	index := slices.IndexFunc(cells, addressPattern.MatchString)
	return index >= 0 && (len(listRequiredNames(columns)) == 1 || slices.ContainsFunc(slices.Delete(cells, index, index+1), digitPattern.MatchString))
}

package csvtable

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// A typed row can have its values in other columns than its author meant, for two reasons: a number such as 12,500
// without quotes spans several cells, and an empty cell is omitted together with its delimiter. The two can cancel
// out in the count of cells. A reading is one way to assign the row's cells to the header's columns.

// maxSplitCellCount is the count of groups in the largest uint64, in lakhs and crores.
const maxSplitCellCount = 10

// readingMatcher finds the readings of one row.
type readingMatcher struct {
	*Row
	// splitEnds holds, for each cell, the cell indexes at which a number can end that begins there and spans several cells.
	// It is nil if the row has no such number.
	splitEnds [][]int
	// maxShift bounds the count of cells that such numbers add to the row.
	maxShift int
	// canOmitText also allows the readings that omit a required text column.
	canOmitText bool
}

// checkReadings fails if another reading of the row has another value in the column at position.
func (r *Row) checkReadings(position int) error {
	// A row has no more cells than columns, so every other reading omits a column.
	if !r.hasOmissibleColumn() {
		return nil
	}
	return r.findOtherReading(position, false)
}

// recordPresentText notes a row such as ADDRESS,12,500 under recipient,amount,id, which may lack its ID. Short numbers
// are ordinary IDs, so Read fails only if other rows have no such reading, and none of them has an ID of up to four digits.
func (r *Row) recordPresentText(position int) {
	textPosition := slices.IndexFunc(r.columns, isRequiredText)
	if textPosition < 0 || textPosition == position {
		return
	}
	use, text := &r.columnUses[position], r.GetText(r.columns[textPosition].Name)
	if group, _, _ := strings.Cut(trimCurrency(text), "."); isDigitGroup(group, 1) && !use.presentText.isConfirmed {
		if err := r.findOtherReading(position, true); err != nil {
			use.presentText.ambiguity = cmp.Or(use.presentText.ambiguity, err)
			return
		}
	}
	use.hasCompleteRow, use.presentText.isConfirmed = true, use.presentText.isConfirmed || isDigits(text) && len(text) <= 4
}

func isRequiredText(column Column) bool { return column.Kind == Text && !column.IsOptional }

// findOtherReading returns the error for a reading with another value in the column at position, or nil.
func (r *Row) findOtherReading(position int, canOmitText bool) error {
	m, columnCount := newReadingMatcher(r), len(r.header.names)
	m.canOmitText = canOmitText
	omittedCount := columnCount - len(r.fields) + m.maxShift
	if omittedCount == 0 {
		return nil
	}
	name, index := r.columns[position].Name, r.header.fieldIndexes[position]
	getStarts := sync.OnceValue(func() []int { return m.matchColumns([]int{0}, 0, index) })
	for start := max(index-omittedCount, 0); start <= min(index+m.maxShift, len(r.fields)); start++ {
		for _, end := range m.appendValueEnds(nil, start, index) {
			value := strings.Join(r.fields[start:end], ",")
			if value == r.fields[index] || !m.canFit(end, index+1) || !slices.Contains(getStarts(), start) ||
				!slices.Contains(m.matchColumns([]int{end}, index+1, columnCount), len(r.fields)) {
				continue
			}
			problem := "may belong to another column, in which case " + name + " is %s"
			if start == index {
				problem = "may be the start of %s"
			}
			return r.NewError(name, fmt.Sprintf(problem+"; write numbers without separators and keep the delimiter of each empty cell, or, if the row is right, also quote each number in it", value))
		}
	}
	return nil
}

func (r *Row) hasOmissibleColumn() bool {
	return len(r.header.names) > len(r.columns) || slices.ContainsFunc(r.columns, func(column Column) bool { return column.IsOptional })
}

func newReadingMatcher(r *Row) readingMatcher {
	m := readingMatcher{Row: r}
	if r.header.delimiter != ',' {
		return m
	}
	var isQuoted []bool
	for start, coveredEnd := 0, 0; start < len(r.fields); start++ {
		if first := strings.TrimPrefix(r.fields[start], "+"); !isDigitGroup(first, 1) || first[0] == '0' {
			continue
		}
		for end := start + 2; end <= min(start+maxSplitCellCount, len(r.fields)); end++ {
			group, fraction, hasFraction := strings.Cut(trimCurrency(r.fields[end-1]), ".")
			if !isDigitGroup(group, 2) {
				break
			}
			if isQuoted == nil {
				isQuoted, m.splitEnds = r.findQuotedCells(), make([][]int, len(r.fields))
			}
			if isQuoted[start] || isQuoted[end-1] {
				break
			}
			if len(group) == 3 && (!hasFraction || isDigits(fraction)) {
				m.splitEnds[start] = slices.Insert(m.splitEnds[start], 0, end)
				m.maxShift += max(end-max(start+1, coveredEnd), 0)
				coveredEnd = max(coveredEnd, end)
			}
			if hasFraction {
				break
			}
		}
	}
	return m
}

// currencyPattern matches a unit after a number, as in "500 USD" and "500/-".
var currencyPattern = regexp.MustCompile(`^([\d.]+)\s*([A-Z]{3}|Rs\.?|/-|\p{Sc})$`)

// unitAmountPattern matches an amount as wallets print it, but not a text such as "12 May".
var unitAmountPattern = regexp.MustCompile(`^\d[\d\W]*?([A-Z]{2,8}|\.\d+\W*[A-Za-z]{1,8})$`)

func trimCurrency(text string) string {
	if len(text) > 3 && isDigits(text[:3]) && !isDigits(text) {
		return currencyPattern.ReplaceAllString(text, "$1")
	}
	return text
}

func isDigits(text string) bool {
	return text != "" && !strings.ContainsFunc(text, func(character rune) bool { return character < '0' || character > '9' })
}

func isDigitGroup(text string, minLength int) bool {
	return len(text) >= minLength && len(text) <= 3 && isDigits(text)
}

// findQuotedCells reports which cells of a comma-separated row have quotes in the source.
func (r *Row) findQuotedCells() []bool {
	isQuoted, isInQuotes := make([]bool, 1, len(r.fields)), false
	for _, character := range r.source {
		if character == '"' {
			isQuoted[len(isQuoted)-1], isInQuotes = true, !isInQuotes
		} else if character == ',' && !isInQuotes {
			isQuoted = append(isQuoted, false)
		}
	}
	return isQuoted
}

// canFit is false if the cells from start on are too many for the header's columns from index on.
func (m *readingMatcher) canFit(start, index int) bool {
	cellCount, columnCount := len(m.fields)-start, len(m.header.names)-index
	return cellCount <= min(columnCount+m.maxShift, columnCount*maxSplitCellCount)
}

// matchColumns returns the cell indexes at which the header's columns from first to end-1 can end, if they begin at
// one of starts. Without canOmitText, only a column that is not required can be omitted.
func (m *readingMatcher) matchColumns(starts []int, first, end int) []int {
	for index := first; index < end && len(starts) > 0; index++ {
		var ends []int
		if column := m.findHeaderColumn(index); column == nil || column.IsOptional || m.canOmitText && isRequiredText(*column) {
			ends = slices.Clone(starts)
		}
		for _, start := range starts {
			ends = m.appendValueEnds(ends, start, index)
		}
		slices.Sort(ends)
		starts = slices.DeleteFunc(slices.Compact(ends), func(start int) bool { return !m.canFit(start, index+1) })
	}
	return starts
}

// appendValueEnds appends the cell indexes at which a value of the header's column index can end, if it begins at start.
func (m *readingMatcher) appendValueEnds(ends []int, start, index int) []int {
	if start == len(m.fields) {
		return ends
	}
	column, text := m.findHeaderColumn(index), m.fields[start]
	switch {
	case column == nil || column.Kind == Number && (isDigits(text) || numberPattern.MatchString(text) || unitAmountPattern.MatchString(text)):
		if m.splitEnds != nil {
			ends = append(ends, m.splitEnds[start]...)
		}
		return append(ends, start+1)
	case text == "" && column.IsOptional, text != "" && column.Kind == Text, column.Kind == Address && addressPattern.MatchString(text):
		return append(ends, start+1)
	}
	return ends
}

// findHeaderColumn returns nil for a column that the caller ignores.
func (r *Row) findHeaderColumn(index int) *Column {
	if position := slices.Index(r.header.fieldIndexes, index); position >= 0 {
		return &r.columns[position]
	}
	return nil
}

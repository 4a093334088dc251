package csvtable

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A typed row can have its values in other columns than its author meant, for two reasons: a number such as 12,500
// without quotes spans several cells, and an empty cell is omitted together with its delimiter. The two can cancel
// out in the count of cells. A reading is one way to assign the row's cells to the header's columns.

// maxSplitCellCount is the count of groups in the largest uint64, in lakhs and crores.
const maxSplitCellCount = 10

var splitNumberPattern = regexp.MustCompile(`^\+?[1-9]\d{0,2}(,\d{2,3})*,\d{3}(\.\d+)?$`)

// checkReadings fails if another reading of the row has another value in the column at position.
func (r *Row) checkReadings(position int) error {
	if len(r.fields) == len(r.header.names) && !r.hasSplitNumber() {
		return nil
	}
	name, index := r.columns[position].Name, r.header.fieldIndexes[position]
	for _, start := range r.matchColumns([]int{0}, 0, index) {
		for _, end := range r.listValueEnds(start, index) {
			value := strings.Join(r.fields[start:end], ",")
			if value == r.fields[index] || !slices.Contains(r.matchColumns([]int{end}, index+1, len(r.header.names)), len(r.fields)) {
				continue
			}
			problem := "may belong to another column, in which case " + name + " is %s"
			if start == index {
				problem = "may be the start of %s"
			}
			return r.NewError(name, fmt.Sprintf(problem+"; write numbers without separators and keep the delimiter of each empty cell, or, if the row is right, also quote %s", value, name))
		}
	}
	return nil
}

func (r *Row) hasSplitNumber() bool {
	for start := range r.fields {
		if len(r.listSplitEnds(start)) > 0 {
			return true
		}
	}
	return false
}

// matchColumns returns the cell indexes at which the header's columns from first to end-1 can end, if they begin at
// one of starts. Only a column that is not required can be omitted.
func (r *Row) matchColumns(starts []int, first, end int) []int {
	for index := first; index < end; index++ {
		var ends []int
		if column := r.findHeaderColumn(index); column == nil || column.IsOptional {
			ends = slices.Clone(starts)
		}
		for _, start := range starts {
			ends = append(ends, r.listValueEnds(start, index)...)
		}
		slices.Sort(ends)
		starts = slices.Compact(ends)
	}
	return starts
}

// listValueEnds returns the cell indexes at which a value of the header's column index can end, if it begins at start.
func (r *Row) listValueEnds(start, index int) []int {
	if start == len(r.fields) {
		return nil
	}
	column, text := r.findHeaderColumn(index), r.fields[start]
	switch {
	case column == nil || column.Kind == Number && numberPattern.MatchString(text):
		return append(r.listSplitEnds(start), start+1)
	case text == "" && column.IsOptional, text != "" && column.Kind == Text, column.Kind == Address && addressPattern.MatchString(text):
		return []int{start + 1}
	}
	return nil
}

// listSplitEnds returns the cell indexes at which an unquoted number with thousands separators can end, if it begins at start.
func (r *Row) listSplitEnds(start int) (ends []int) {
	if r.header.delimiter != ',' || len(r.fields[start]) > len("+999") {
		return nil
	}
	for end := start + 2; end <= min(start+maxSplitCellCount, len(r.fields)); end++ {
		// A quote separates the first two groups in the source.
		if splitNumberPattern.MatchString(strings.Join(r.fields[start:end], ",")) &&
			strings.Contains(strings.Join(strings.Fields(string(r.source)), ""), r.fields[start]+","+r.fields[start+1]) {
			ends = append(ends, end)
		}
	}
	slices.Reverse(ends)
	return ends
}

// findHeaderColumn returns nil for a column that the caller ignores.
func (r *Row) findHeaderColumn(index int) *Column {
	if position := slices.Index(r.header.fieldIndexes, index); position >= 0 {
		return &r.columns[position]
	}
	return nil
}

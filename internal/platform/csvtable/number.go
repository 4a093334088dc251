package csvtable

import (
	"errors"
	"regexp"
	"strconv"
	"strings"
)

var (
	// wholeNumberPatterns capture the integer part with its separators.
	wholeNumberPatterns = []*regexp.Regexp{
		regexp.MustCompile(`^(\d+)(?:[.,](?:0{1,2}|0{4,}))?$`),
		regexp.MustCompile(`^([1-9]\d{0,2}(?:[ \x{a0}\x{202f}'’_]\d{3})+)(?:[.,]0+)?$`),
		regexp.MustCompile(`^([1-9]\d{0,2}(?:,\d{2,3})+,\d{3})$`), // groups of two are lakhs and crores
		regexp.MustCompile(`^([1-9]\d{0,2}(?:,\d{2,3})*,\d{3})\.0+$`),
		regexp.MustCompile(`^([1-9]\d{0,2}(?:\.\d{3}){2,})$`),
		regexp.MustCompile(`^([1-9]\d{0,2}(?:\.\d{3})+),0+$`),
		ambiguousPattern,
	}
	// ambiguousPattern matches 1.234 and 1,234, which may each be a fraction or 1234.
	ambiguousPattern  = regexp.MustCompile(`^([1-9]\d{0,2}[.,]\d{3})$`)
	scientificPattern = regexp.MustCompile(`^\d+([.,]\d+)?[eE][+-]?\d+$`)
	nonDigitPattern   = regexp.MustCompile(`\D`)
)

// separatorUse tracks the meaning of a comma or a period in one column.
type separatorUse struct {
	// isGrouping is set by a value with only one reading, such as 1,000,000. isDecimal is set by one such as 5,00.
	isGrouping, isDecimal bool
	// ambiguity reports the first value, such as 2,500, that was read as if the separator grouped digits.
	ambiguity error
}

// ParseUint returns the value of column as a non-negative integer. It accepts digit grouping and a zero fraction.
// It reads 2,500 and 2.500 as 2500, and Read then fails unless other values of the column confirm that reading.
func (r *Row) ParseUint(column string) (uint64, error) {
	position := r.findColumn(column)
	text := strings.TrimPrefix(r.GetText(column), "+")
	if err := r.checkReadings(position); err != nil {
		return 0, err
	}
	value, err := strconv.ParseUint(text, 10, 64)
	for index := 0; errors.Is(err, strconv.ErrSyntax) && index < len(wholeNumberPatterns); index++ {
		if match := wholeNumberPatterns[index].FindStringSubmatch(text); match != nil {
			value, err = strconv.ParseUint(nonDigitPattern.ReplaceAllString(match[1], ""), 10, 64)
			r.recordSeparators(position, match[1], text[len(match[1]):])
		}
	}
	switch {
	case err == nil:
		return value, nil
	case errors.Is(err, strconv.ErrRange):
		return 0, r.NewError(column, "exceeds 18446744073709551615; use a smaller value")
	case scientificPattern.MatchString(text):
		return 0, r.NewError(column, "is in scientific notation, which may have lost digits; format the column as text or as a number without decimals, and save it again")
	default:
		return 0, r.NewError(column, "is not a non-negative integer; write it with digits only, without a sign, unit or fraction")
	}
}

// ParseUint is Row.ParseUint for a single value, such as a flag's. The error starts with name.
func ParseUint(name, text string) (uint64, error) {
	row := Row{columns: []Column{{Name: name}}, header: &header{names: []string{name}, fieldIndexes: []int{0}}, fields: []string{strings.TrimSpace(text)}, separatorUses: make([][2]separatorUse, 1)}
	value, err := row.ParseUint(name)
	if failure, ok := errors.AsType[*Error](errors.Join(err, row.checkSeparators())); ok {
		return 0, errors.New(failure.Message)
	}
	return value, nil
}

func (r *Row) recordSeparators(position int, integer, fraction string) {
	for index, separator := range ",." {
		use := &r.separatorUses[position][index]
		switch {
		case !strings.ContainsRune(integer, separator):
			use.isDecimal = use.isDecimal || strings.ContainsRune(fraction, separator)
		case !ambiguousPattern.MatchString(integer + fraction):
			use.isGrouping = true
		case use.ambiguity == nil:
			use.ambiguity = r.NewError(r.columns[position].Name, "is ambiguous: the separator may group thousands or start a fraction; write an integer with digits only")
		}
	}
}

// checkSeparators runs after the last row.
func (r *Row) checkSeparators() error {
	for _, uses := range r.separatorUses {
		for _, use := range uses {
			if use.ambiguity != nil && (use.isDecimal || !use.isGrouping) {
				return use.ambiguity
			}
		}
	}
	return nil
}

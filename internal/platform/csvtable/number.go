package csvtable

import (
	"errors"
	"regexp"
	"strconv"
	"strings"
)

var (
	// wholeNumberPatterns capture the digits, with their separators, of the spellings that have only one reading.
	// One period or comma before three digits is absent: 1.234 and 1,234 may each be a fraction or 1234.
	wholeNumberPatterns = []*regexp.Regexp{
		regexp.MustCompile(`^(\d+)(?:[.,](?:0{1,2}|0{4,}))?$`),
		regexp.MustCompile(`^([1-9]\d{0,2}(?:[ \x{a0}\x{202f}'’_]\d{3})+)(?:[.,]0+)?$`),
		regexp.MustCompile(`^([1-9]\d{0,2}(?:,\d{2,3})+,\d{3})$`), // groups of two are lakhs and crores
		regexp.MustCompile(`^([1-9]\d{0,2}(?:,\d{2,3})*,\d{3})\.0+$`),
		regexp.MustCompile(`^([1-9]\d{0,2}(?:\.\d{3}){2,})$`),
		regexp.MustCompile(`^([1-9]\d{0,2}(?:\.\d{3})+),0+$`),
	}
	ambiguousPattern  = regexp.MustCompile(`^[1-9]\d{0,2}[.,]\d{3}$`)
	scientificPattern = regexp.MustCompile(`^\d+([.,]\d+)?[eE][+-]?\d+$`)
	nonDigitPattern   = regexp.MustCompile(`\D`)
)

// ParseUint returns the value of column as a non-negative integer.
// It accepts digit grouping and a zero fraction where they have only one reading.
func (r *Row) ParseUint(column string) (uint64, error) {
	text := strings.TrimPrefix(r.GetText(column), "+")
	value, err := strconv.ParseUint(text, 10, 64)
	for index := 0; errors.Is(err, strconv.ErrSyntax) && index < len(wholeNumberPatterns); index++ {
		if match := wholeNumberPatterns[index].FindStringSubmatch(text); match != nil {
			value, err = strconv.ParseUint(nonDigitPattern.ReplaceAllString(match[1], ""), 10, 64)
		}
	}
	switch {
	case err == nil:
		return value, nil
	case errors.Is(err, strconv.ErrRange):
		return 0, r.NewError(column, "exceeds 18446744073709551615; use a smaller value")
	case ambiguousPattern.MatchString(text):
		return 0, r.NewError(column, "is ambiguous: the separator may group thousands or start a fraction; write an integer with digits only")
	case scientificPattern.MatchString(text):
		return 0, r.NewError(column, "is in scientific notation, which may have lost digits; format the column as text or as a number without decimals, and save it again")
	default:
		return 0, r.NewError(column, "is not a non-negative integer; write it with digits only, without a sign, unit or fraction")
	}
}

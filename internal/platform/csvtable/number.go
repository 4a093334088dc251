package csvtable

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/sitarapay/bucketchain/protocol"
)

var (
	// numberPatterns capture the integer part with its separators, and the fraction with its separator.
	numberPatterns = []*regexp.Regexp{
		ambiguousPattern,
		regexp.MustCompile(`^(\d+)([.,]\d+)?$`),
		regexp.MustCompile(`^([1-9]\d{0,2}(?:[ \x{a0}\x{202f}'’_]\d{3})+)([.,]\d+)?$`),
		regexp.MustCompile(`^([1-9]\d{0,2}(?:,\d{2,3})*,\d{3})(\.\d+)?$`), // groups of two are lakhs and crores
		regexp.MustCompile(`^([1-9]\d{0,2}(?:\.\d{3})+)(,\d+)?$`),
	}
	// ambiguousPattern matches 1.234 and 1,234, which may each be a fraction or 1234.
	ambiguousPattern  = regexp.MustCompile(`^([1-9]\d{0,2}[.,]\d{3})()$`)
	scientificPattern = regexp.MustCompile(`^\d+([.,]\d+)?[eE][+-]?\d+$`)
	nonDigitPattern   = regexp.MustCompile(`\D`)
)

// number is a decimal number as it was written.
type number struct {
	// integer has its separators, and fraction, unless it is empty, starts with one.
	integer, fraction string
}

func splitNumber(text string) (_ number, isValid bool) {
	if isDigits(text) {
		return number{integer: text}, true
	}
	for _, pattern := range numberPatterns {
		if match := pattern.FindStringSubmatch(text); match != nil {
			return number{match[1], match[2]}, true
		}
	}
	return number{}, false
}

func (n number) getFractionDigits() string { return strings.TrimLeft(n.fraction, ".,") }

// scale returns n times 10 to the power of exponent. The error is strconv.ErrSyntax unless that is an integer.
func (n number) scale(exponent int) (uint64, error) {
	digits, fraction := n.integer, n.getFractionDigits()
	if !isDigits(digits) {
		digits = nonDigitPattern.ReplaceAllString(digits, "")
	} else if len(fraction) == 3 && exponent < 3 { // 2500.000 may be a badly grouped 2,500,000
		return 0, strconv.ErrSyntax
	}
	if fraction = strings.TrimRight(fraction, "0"); len(fraction) > exponent {
		return 0, strconv.ErrSyntax
	}
	return strconv.ParseUint(digits+fraction+strings.Repeat("0", exponent-len(fraction)), 10, 64)
}

// assumption is a reading that some values of a column need, and that its other values must confirm.
type assumption struct {
	isConfirmed, isContradicted bool
	// ambiguity reports the first value that needs the reading.
	ambiguity error
}

// columnUse is what the rows so far show about the way in which one column is written.
type columnUse struct {
	// grouping is the assumption that a comma, or a period, groups digits: 1,000,000 confirms it, and 5,00 contradicts it.
	grouping [2]assumption
	// namedUnit is the assumption that amounts are in the chain's named unit, and smallestUnit that they count the smallest.
	namedUnit, smallestUnit assumption
	// presentText is the assumption that a short number in a required text column is no part of this column's value.
	presentText assumption
	// hasCompleteRow is set by a row that does not need presentText.
	hasCompleteRow bool
}

// ParseUint returns the value of column as a non-negative integer. It accepts digit grouping and a zero fraction.
// It reads 2,500 and 2.500 as 2500, and Read then fails unless other values of the column confirm that reading.
func (r *Row) ParseUint(column string) (uint64, error) {
	return r.ParseAmount(column, getNoUnit)
}

func getNoUnit() (protocol.Unit, error) { return protocol.Unit{}, nil }

// ParseUint is Row.ParseUint for a single value, such as a flag's. The error starts with name.
func ParseUint(name, text string) (uint64, error) { return ParseAmount(name, text, getNoUnit) }

// newNumberError explains err, an error of number.scale for the value of column.
func (r *Row) newNumberError(column string, err error, unit protocol.Unit) error {
	switch {
	case errors.Is(err, strconv.ErrRange):
		return r.NewError(column, "exceeds 18446744073709551615; use a smaller value")
	case scientificPattern.MatchString(strings.TrimPrefix(r.GetText(column), "+")):
		return r.NewError(column, "is in scientific notation, which may have lost digits; format the column as text or as a number without decimals, and save it again")
	case unit.Name != "":
		return r.NewError(column, fmt.Sprintf("is not a non-negative integer or a multiple of %s; write it as %q, or as 1250 in the smallest unit", unit.FormatAmount(1), unit.FormatAmount(1250)))
	}
	return r.NewError(column, "is not a non-negative integer; write it with digits only, without a sign, unit or fraction")
}

func (r *Row) recordSeparators(position int, value number) {
	for index, separator := range ",." {
		use := &r.columnUses[position].grouping[index]
		switch {
		case !strings.ContainsRune(value.integer, separator):
			use.isContradicted = use.isContradicted || strings.ContainsRune(value.fraction, separator)
		case !ambiguousPattern.MatchString(value.integer + value.fraction):
			use.isConfirmed = true
		case use.ambiguity == nil:
			before, after, _ := strings.Cut(value.integer, string(separator))
			use.ambiguity = r.NewError(r.columns[position].Name, fmt.Sprintf("is ambiguous: the separator may group thousands or start a fraction, so the number is %s%s or %[1]s and %[2]s thousandths; write it without grouping", before, after))
		}
	}
}

// checkAssumptions runs after the last row.
func (r *Row) checkAssumptions() error {
	for _, use := range r.columnUses {
		// No value confirms the smallest unit, which is the default. Nor can one confirm presentText if every row needs it.
		use.smallestUnit.isConfirmed, use.presentText.isConfirmed = true, use.presentText.isConfirmed || !use.hasCompleteRow
		for _, assumed := range []assumption{use.presentText, use.grouping[0], use.grouping[1], use.namedUnit, use.smallestUnit} {
			if assumed.ambiguity != nil && (assumed.isContradicted || !assumed.isConfirmed) {
				return assumed.ambiguity
			}
		}
	}
	return nil
}

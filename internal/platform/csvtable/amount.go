package csvtable

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/sitarapay/bucketchain/protocol"
)

// namedAmountPattern captures a number and the name of a unit.
var namedAmountPattern = regexp.MustCompile(`^(\d[^A-Za-z]*?)[\s\x{a0}\x{202f}]*([A-Za-z]+)$`)

// ParseAmount returns the value of column as a count of the chain's smallest unit. A whole number is that count, and
// "12.50 INR" or 12.50 is in the named unit. 12.00 may be either, so Read fails unless another value is in the named unit.
// It also fails if the column has both forms. getUnit is called only if the result depends on the unit.
func (r *Row) ParseAmount(column string, getUnit func() (protocol.Unit, error)) (uint64, error) {
	position := r.findColumn(column)
	if err := r.checkReadings(position); err != nil {
		return 0, err
	} else if err := r.checkNextCell(position, getUnit); err != nil {
		return 0, err
	}
	r.recordPresentText(position)
	text, name := splitUnitName(strings.TrimPrefix(r.GetText(column), "+"))
	value, isValid := splitNumber(text)
	var unit protocol.Unit
	var err error
	if isValid && (name != "" || value.fraction != "") {
		if unit, err = getUnit(); err != nil {
			return 0, err
		}
	}
	if !isValid || name != "" && !strings.EqualFold(name, unit.Name) {
		return 0, r.newNumberError(column, strconv.ErrSyntax, unit)
	}
	if integer, fraction, _ := strings.Cut(text, "."); name != "" && unit.Decimals == 3 && isDigits(integer) && isDigits(fraction) {
		value = number{integer, "." + fraction} // as wallets print it
	}
	amount, err := value.scale(int(unit.Decimals))
	if err != nil {
		return 0, r.newNumberError(column, err, unit)
	}
	r.recordSeparators(position, value)
	return amount, r.recordUnit(position, value, amount, unit, name != "")
}

func splitUnitName(text string) (numberText, name string) {
	if text == "" || isDigits(text[len(text)-1:]) {
		return text, ""
	} else if match := namedAmountPattern.FindStringSubmatch(text); match != nil {
		return match[1], match[2]
	}
	return text, ""
}

// recordUnit notes in which unit value was read as amount. unit is zero for a whole number.
func (r *Row) recordUnit(position int, value number, amount uint64, unit protocol.Unit, isNamed bool) error {
	use, column, fraction := &r.columnUses[position], r.columns[position].Name, value.getFractionDigits()
	switch {
	case amount == 0:
	case unit.Decimals == 0:
		if use.smallestUnit.ambiguity == nil {
			use.smallestUnit.ambiguity = r.NewError(column, fmt.Sprintf("is ambiguous, because other rows are in the chain's named unit: it may be %d of that unit or %[1]d of the smallest one; write every amount of the column in one way", amount))
		}
	case !isNamed && strings.Trim(fraction, "0") == "":
		if count, _ := (number{integer: value.integer}).scale(0); use.namedUnit.ambiguity == nil {
			use.namedUnit.ambiguity = r.NewError(column, fmt.Sprintf("is ambiguous: it may be %s, or %d of the smallest unit, which is %s; write %[1]q or %[2]d",
				unit.FormatAmount(amount), count, unit.FormatAmount(count)))
		}
	case !isNamed && len(fraction) < int(unit.Decimals):
		// A program that writes 12.5 also writes 12 for 12.00, which would count the smallest unit.
		return r.NewError(column, fmt.Sprintf("has fewer than the %d decimal places of %s; write %q or %d", unit.Decimals, unit.Name, unit.FormatAmount(amount), amount))
	default:
		use.namedUnit.isConfirmed, use.smallestUnit.isContradicted = true, true
	}
	return nil
}

// checkNextCell fails if the column at position may have only the start of an amount such as 12,50 INR without quotes.
func (r *Row) checkNextCell(position int, getUnit func() (protocol.Unit, error)) error {
	index := r.header.fieldIndexes[position]
	if r.header.delimiter != ',' || index < 0 || index+1 >= len(r.fields) || !isDigits(r.fields[index]) {
		return nil
	}
	// Digits in an optional last column, such as a memo, may be the fraction. A required one cannot have been omitted.
	next, nextColumn := r.fields[index+1], r.findHeaderColumn(index+1)
	mayBeFraction := isDigits(next) && index+2 == len(r.fields) && nextColumn != nil && nextColumn.IsOptional
	_, name := splitUnitName(next)
	if name == "" && !mayBeFraction {
		return nil
	} else if isQuoted := r.findQuotedCells(); isQuoted[index] || isQuoted[index+1] {
		return nil
	}
	unit, err := getUnit()
	if err == nil && (mayBeFraction && len(next) == int(unit.Decimals) || name != "" && strings.EqualFold(name, unit.Name)) {
		return r.NewError(r.columns[position].Name, fmt.Sprintf("may be the start of %s,%s; quote the amount, with or without that part", r.fields[index], next))
	}
	return err
}

// ParseAmount is Row.ParseAmount for a single value, such as a flag's. An error about text starts with name.
func ParseAmount(name, text string, getUnit func() (protocol.Unit, error)) (uint64, error) {
	row := Row{columns: []Column{{Name: name}}, header: &header{names: []string{name}, fieldIndexes: []int{0}}, fields: []string{strings.TrimSpace(text)}, columnUses: make([]columnUse, 1)}
	value, err := row.ParseAmount(name, getUnit)
	if failure, ok := errors.AsType[*Error](errors.Join(err, row.checkAssumptions())); ok {
		return 0, errors.New(failure.Message)
	}
	return value, err
}

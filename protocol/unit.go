package protocol

import (
	"fmt"
	"regexp"
	"strconv"
)

const (
	maxUnitNameSize = 8
	maxUnitDecimals = 18
)

var unitNamePattern = regexp.MustCompile(`^[A-Za-z]+$`)

// Unit says how wallets show amounts. The zero value shows them as counts of the smallest unit. Execution ignores it.
type Unit struct {
	Name string `json:"name"`
	// Decimals is the base 10 logarithm of the count of smallest units in one Name.
	Decimals uint8 `json:"decimals"`
}

func (u *Unit) transcode(c *codec) {
	c.codeString(&u.Name, maxUnitNameSize)
	c.codeUint8(&u.Decimals)
}

func (u Unit) validate() error {
	if u != (Unit{}) && (!unitNamePattern.MatchString(u.Name) || len(u.Name) > maxUnitNameSize || u.Decimals > maxUnitDecimals) {
		return newInvalidError("the unit is %q with %d decimals, expected 1 to %d ASCII letters and at most %d decimals", u.Name, u.Decimals, maxUnitNameSize, maxUnitDecimals)
	}
	return nil
}

// FormatAmount returns amount, a count of smallest units, as in "12.50 INR".
func (u Unit) FormatAmount(amount uint64) string {
	if u.Name == "" {
		return strconv.FormatUint(amount, 10)
	}
	digits := fmt.Sprintf("%0*d", int(u.Decimals)+1, amount)
	if point := len(digits) - int(u.Decimals); u.Decimals > 0 {
		digits = digits[:point] + "." + digits[point:]
	}
	return digits + " " + u.Name
}

// GetUnit returns the unit of the latest known configuration.
func (c *Chain) GetUnit() Unit {
	if configuration := c.GetLatestEpoch().Configuration; configuration != nil {
		return configuration.Unit
	}
	if c.Epochs != nil {
		return c.Epochs.Unit
	}
	return Unit{}
}

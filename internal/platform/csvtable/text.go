package csvtable

import (
	"strings"
	"unicode"
)

// EscapeText returns a user's text as a cell that neither a spreadsheet nor a terminal interprets. Control characters and
// invalid UTF-8 become U+FFFD. An apostrophe precedes a formula, also after a semicolon, which some locales take as the delimiter.
func EscapeText(text string) string {
	parts := strings.Split(strings.Map(func(character rune) rune {
		if unicode.IsControl(character) {
			return unicode.ReplacementChar
		}
		return character
	}, text), ";")
	for index, part := range parts {
		if strings.IndexAny(strings.TrimLeft(part, ` "`), "=+-@＝＋－＠") == 0 {
			parts[index] = "'" + part
		}
	}
	return strings.Join(parts, ";")
}

package csvtable

import (
	"regexp"
	"strings"
	"unicode"
)

var (
	// convertiblePattern matches what spreadsheets read as a number, a date, a time or a truth value.
	convertiblePattern = regexp.MustCompile(`(?i)^(true|false|[^\pL\d]*\d[^\pL]*(e[+-]?\d+|[ap]m)?|[^\pL]*(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[^\pL]*\d[^\pL]*|\d+[^\pL]*(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*)$`)
	// shortIntegerPattern matches the numbers that spreadsheets show and save unchanged.
	shortIntegerPattern = regexp.MustCompile(`^(0|[1-9]\d{0,10})$`)
)

// EscapeText returns a user's text as a cell that neither a spreadsheet nor a terminal interprets. Control, direction and line
// separator characters and invalid UTF-8 become U+FFFD. An apostrophe precedes a formula, also after a semicolon, which
// some locales take as the delimiter. One also precedes a text that a spreadsheet would convert, or that starts with an apostrophe.
func EscapeText(text string) string {
	parts := strings.Split(strings.Map(func(character rune) rune {
		if unicode.In(character, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp) {
			return unicode.ReplacementChar
		}
		return character
	}, text), ";")
	isConverted := convertiblePattern.MatchString(strings.TrimSpace(text)) && !shortIntegerPattern.MatchString(text)
	for index, part := range parts {
		if strings.IndexAny(strings.TrimLeft(part, ` "`), "=+-@＝＋－＠") == 0 || index == 0 && (isConverted || strings.HasPrefix(part, "'")) {
			parts[index] = "'" + part
		}
	}
	return strings.Join(parts, ";")
}

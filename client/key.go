package client

import (
	"cmp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
	"golang.org/x/text/unicode/rangetable"

	"github.com/sitarapay/bucketchain/protocol"
)

// invisibleCharacters is the Unicode property Default_Ignorable_Code_Point. It is written out because references
// derive from it, so it must be the same in both clients and under every version of Unicode.
var invisibleCharacters = &unicode.RangeTable{
	R16: []unicode.Range16{
		{Lo: 0xad, Hi: 0xad, Stride: 1}, {Lo: 0x34f, Hi: 0x34f, Stride: 1}, {Lo: 0x61c, Hi: 0x61c, Stride: 1},
		{Lo: 0x115f, Hi: 0x1160, Stride: 1}, {Lo: 0x17b4, Hi: 0x17b5, Stride: 1}, {Lo: 0x180b, Hi: 0x180f, Stride: 1}, {Lo: 0x200b, Hi: 0x200f, Stride: 1},
		{Lo: 0x202a, Hi: 0x202e, Stride: 1}, {Lo: 0x2060, Hi: 0x206f, Stride: 1},
		{Lo: 0x3164, Hi: 0x3164, Stride: 1}, {Lo: 0xfe00, Hi: 0xfe0f, Stride: 1}, {Lo: 0xfeff, Hi: 0xfeff, Stride: 1},
		{Lo: 0xffa0, Hi: 0xffa0, Stride: 1}, {Lo: 0xfff0, Hi: 0xfff8, Stride: 1},
	},
	R32:         []unicode.Range32{{Lo: 0x1bca0, Hi: 0x1bca3, Stride: 1}, {Lo: 0x1d173, Hi: 0x1d17a, Stride: 1}, {Lo: 0xe0000, Hi: 0xe0fff, Stride: 1}},
	LatinOffset: 1,
}

// unicode8Characters are those that the oldest supported phones can normalize. No later version changes their normal forms.
var unicode8Characters = rangetable.Assigned("8.0.0")

// canonicalizeText returns an idempotency key or a memo in the NFC of Unicode 8, without surrounding white space and invisible
// characters, and with ASCII spaces and hyphens in place of those that look the same.
func canonicalizeText(text string) string {
	if isBinary(text) {
		return text
	}
	visible := strings.Map(func(character rune) rune {
		switch {
		case character < utf8.RuneSelf:
		case unicode.Is(invisibleCharacters, character):
			return -1
		case unicode.Is(unicode.Zs, character):
			return ' '
		case character == '\u2010' || character == '\u2011':
			return '-'
		}
		return character
	}, text)
	if strings.TrimSpace(visible) == "" {
		visible = text
	}
	return cmp.Or(strings.TrimSpace(composeAsUnicode8(visible)), visible)
}

// composeAsUnicode8 returns the NFC of text under any version of Unicode as version 8 defines it: a later character stays, and separates its neighbors.
func composeAsUnicode8(text string) string {
	var composed strings.Builder
	start := 0
	for index, character := range text {
		if character >= utf8.RuneSelf && !unicode.Is(unicode8Characters, character) {
			composed.WriteString(norm.NFC.String(text[start:index]))
			composed.WriteRune(character)
			start = index + utf8.RuneLen(character)
		}
	}
	return composed.String() + norm.NFC.String(text[start:])
}

// normalizeText returns text in NFC, without surrounding white space. Release 0.3.0 derived references from that form.
// It returns binary data unchanged, since counters that end with the bytes 9 and 10 are two keys.
func normalizeText(text string) string {
	if isBinary(text) {
		return text
	}
	return cmp.Or(strings.TrimSpace(norm.NFC.String(text)), text)
}

// foldText returns the form in which texts are compared. It also equates those that only this runtime's NFC does, as release 0.3.0 did.
// No reference derives from it.
func foldText(text string) string { return normalizeText(canonicalizeText(text)) }

func isBinary(text string) bool {
	return !utf8.ValidString(text) || strings.ContainsFunc(text, func(r rune) bool { return unicode.IsControl(r) && !unicode.IsSpace(r) })
}

// keyPaddings are the prefixes and suffixes that a key commonly gets from a line of a file or a pasted field.
var keyPaddings = [][2]string{{"", " "}, {"", "\t"}, {"", "\n"}, {"", "\r"}, {"", "\r\n"}, {"", "\u00a0"}, {" ", ""}, {" ", " "}, {"\ufeff", ""}, {"", "\u200b"}}

// listKeyForms returns the forms under which idempotencyKey may have been paid: as given, canonical, normalized, decomposed and padded.
// Version 0.2 derived the reference from the bytes that it was given, and a hash can only confirm a guess of those.
func listKeyForms(idempotencyKey string) []string {
	forms, canonical := []string{idempotencyKey}, canonicalizeText(idempotencyKey)
	var candidates []string
	for _, base := range slices.Compact([]string{canonical, normalizeText(idempotencyKey)}) {
		candidates = append(candidates, base, norm.NFD.String(base))
		for _, padding := range keyPaddings {
			candidates = append(candidates, padding[0]+base+padding[1])
		}
	}
	for _, form := range candidates {
		if !slices.Contains(forms, form) && foldText(form) == normalizeText(canonical) {
			forms = append(forms, form)
		}
	}
	return forms
}

// findKeyFormInMemo returns the memo of transfer if its reference proves that to be its key, and foldText changes it.
func findKeyFormInMemo(transfer *protocol.Transfer) (form string, exists bool) {
	memo, reference := protocol.SplitMemo(transfer.Memo)
	return memo, reference != nil && memo != foldText(memo) && *reference == protocol.DeriveReference(transfer.Sender, memo)
}

// getMemoText returns the folded form of the transfer's memo, without its reference.
func getMemoText(transfer *protocol.Transfer) string {
	memo, _ := protocol.SplitMemo(transfer.Memo)
	return foldText(memo)
}

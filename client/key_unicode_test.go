package client

import (
	"os"
	"regexp"
	"strconv"
	"testing"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// keys.test.ts has the same cases. U+1DF9 is of Unicode 10, U+11935 of 13 and U+105D2 of 16.
func TestCanonicalFormUsesOnlyTheTablesOfUnicode8(t *testing.T) {
	for text, expected := range map[string]string{
		"e\u0301\U000105d2\u0307e\u0301": "\u00e9\U000105d2\u0307\u00e9", "\U00011935\U00011930": "\U00011935\U00011930",
		"x\u0301\u1df9": "x\u0301\u1df9", "e\u1df9\u0301": "e\u1df9\u0301", "x\u0301\u0323": "x\u0323\u0301", "\u1100\u1161\u11a8": "\uac01",
	} {
		if actual := canonicalizeText(text); actual != expected {
			t.Errorf("%+q has the canonical form %+q, expected %+q", text, actual, expected)
		}
	}
}

func TestTypeScriptNormalizesTheCharactersOfUnicode8AndNoOthers(t *testing.T) {
	source, err := os.ReadFile("../sdk/typescript/src/protocol/unicode-8.ts")
	if err != nil {
		t.Fatal(err)
	}
	isListed := map[rune]bool{}
	for _, bounds := range regexp.MustCompile(`([0-9a-f]{2,5})-([0-9a-f]{2,5})\b`).FindAllStringSubmatch(string(source), -1) {
		first, _ := strconv.ParseInt(bounds[1], 16, 32)
		last, _ := strconv.ParseInt(bounds[2], 16, 32)
		for character := first; character <= last; character++ {
			isListed[rune(character)] = true
		}
	}
	for character := range unicode.MaxRune + 1 {
		text := string(character)
		properties, isAssigned := norm.NFC.PropertiesString(text), unicode.Is(unicode8Characters, character)
		isInert := properties.BoundaryBefore() && properties.BoundaryAfter() && norm.NFD.IsNormalString(text)
		if isListed[character] && !isAssigned || !isListed[character] && isAssigned && !isInert {
			t.Fatalf("%U: listed is %t, assigned in Unicode 8 is %t, unaffected by normalization is %t", character, isListed[character], isAssigned, isInert)
		}
	}
}

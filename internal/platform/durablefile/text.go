package durablefile

import (
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// DecodeText returns content as UTF-8 without a byte order mark, which may also be that of UTF-16.
func DecodeText(content []byte) []byte {
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), content) // these transformers never fail
	return text
}

// ReadText returns the DecodeText of the file at path.
func ReadText(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	return DecodeText(content), err
}

package csvtable

import "testing"

func TestEscapedTextStaysText(t *testing.T) {
	for text, expected := range map[string]string{
		"": "", "salary": "salary", "invoice-7": "invoice-7", "204": "204", "rent for May 2027": "rent for May 2027", "मई 2027": "मई 2027",
		"00420": "'00420", "12345678901234567890": "'12345678901234567890", "3-4": "'3-4", "1e5": "'1e5", "1.50": "'1.50",
		"may-1": "'may-1", "1 Jan": "'1 Jan", "10:30 PM": "'10:30 PM", "TRUE": "'TRUE", "'204": "''204", "=1;@2": "'=1;'@2",
		"a\u202eb\u2066c\u2028d\u2029\n": "a\ufffdb\ufffdc\ufffdd\ufffd\ufffd",
	} {
		if actual := EscapeText(text); actual != expected {
			t.Errorf("EscapeText(%q) is %q, expected %q", text, actual, expected)
		}
	}
}

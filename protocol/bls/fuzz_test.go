package bls

import "testing"

func FuzzHintNeverChangesTheParsedPoint(f *testing.F) {
	signature := DeriveSecretKey([32]byte{1}).Sign(nil)
	point, err := ParsePoint(signature)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(signature[:], point.GetHint())
	f.Fuzz(func(t *testing.T, encoded, hint []byte) {
		var signature [SignatureSize]byte
		copy(signature[:], encoded)
		expected, expectedErr := ParsePoint(signature)
		if actual, err := ParseHintedPoint(signature, hint); (err == nil) != (expectedErr == nil) || err == nil && *actual != *expected {
			t.Errorf("the point differs with hint %x; the errors are %v with it and %v without", hint, err, expectedErr)
		}
	})
}

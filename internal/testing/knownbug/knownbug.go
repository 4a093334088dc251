// Package knownbug marks the test of an open bug as an expected failure. The README's known issues name each such test.
package knownbug

import "testing"

// ExpectFailure takes the result of a check of the correct behavior, and fails the test if violation is nil.
// The test's setup reports its own errors through t, so that a broken setup is not taken for the bug.
func ExpectFailure(t testing.TB, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatal("the expected failure did not occur: assert the behavior directly, and remove the row from the README's known issues")
	}
	t.Logf("expected failure: %v", violation)
}

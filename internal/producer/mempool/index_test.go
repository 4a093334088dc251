package mempool

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestIndexMatchesAMap(t *testing.T) {
	actual, expected := newIndex(func(value *int) int { return *value }), map[int]*int{}
	random := rand.New(rand.NewPCG(1, 2))
	for step := range 100_000 {
		key := random.IntN(1 + step/100)
		if value := actual.findValue(key); value != expected[key] || actual.count != len(expected) {
			t.Fatalf("step %d: key %d has value %p among %d, expected %p among %d", step, key, value, actual.count, expected[key], len(expected))
		}
		if step%100 == 0 {
			values := make([]*int, 2+step/100)
			actual.findValues(values, func(i int) int { return i })
			if index := slices.IndexFunc(values, func(value *int) bool { return value != nil && value != expected[*value] }); index >= 0 || values[key] != expected[key] {
				t.Fatalf("step %d: findValues differs from the map at index %d or at key %d", step, index, key)
			}
		}
		switch value := new(key); {
		case expected[key] == nil:
			actual.addValue(value)
			expected[key] = value
		case step%3 == 0: // A second value with the key neither replaces nor deletes the first.
			actual.addValue(value)
			actual.deleteValue(value)
		default:
			actual.deleteValue(expected[key])
			delete(expected, key)
		}
	}
}

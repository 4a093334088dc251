package devnet

import (
	"slices"
	"strings"
	"testing"
)

func TestAddressPatternsExpandInOrder(t *testing.T) {
	addresses, err := ExpandAddresses([]string{"host{9..10}", "n{08..09}.example", "127.0.0.1:{1..2}", "::1", "[::2]:5"}, 7)
	expected := []string{"host9:7", "host10:7", "n08.example:7", "n09.example:7", "127.0.0.1:1", "127.0.0.1:2", "[::1]:7", "[::2]:5"}
	if err != nil || !slices.Equal(addresses, expected) {
		t.Fatalf("got %v, %v, expected %v", addresses, err, expected)
	}
}

func TestInvalidAddressPatternsAreRefused(t *testing.T) {
	for _, patterns := range []string{"a{2..1}", "a{1..2}{1..2}", "a{1-2}", "a{0..999999999}", "a:70000", ":1", "a,a:7", ""} {
		if addresses, err := ExpandAddresses(strings.Split(patterns, ","), 7); err == nil {
			t.Errorf("%q gave %v", patterns, addresses)
		}
	}
}

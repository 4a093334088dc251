package devnet

import (
	"fmt"
	"net"
	"regexp"
	"strconv"
	"strings"

	"github.com/sitarapay/bucketchain/internal/node/config"
)

const maxAddressCount = 100_000

var rangePattern = regexp.MustCompile(`\{(\d{1,9})\.\.(\d{1,9})\}`)

// ExpandAddresses returns the distinct host:port addresses of patterns, in order. A pattern is a host with an
// optional port, and may hold one inclusive range, as in "host{0..989}" or "127.0.0.1:{7400..7403}".
// A first bound with leading zeros sets the width.
func ExpandAddresses(patterns []string, defaultPort int) ([]string, error) {
	var addresses []string
	isListed := map[string]bool{}
	for _, pattern := range patterns {
		expanded, err := expandRange(strings.TrimSpace(pattern))
		if err != nil {
			return nil, err
		}
		for _, address := range expanded {
			if _, _, err := net.SplitHostPort(address); err != nil {
				address = net.JoinHostPort(strings.Trim(address, "[]"), strconv.Itoa(defaultPort))
			}
			if err := config.CheckMeshAddress(address); err != nil {
				return nil, err
			}
			if isListed[address] {
				return nil, fmt.Errorf("mesh address %s is listed twice; nodes on one machine need different ports", address)
			}
			isListed[address], addresses = true, append(addresses, address)
		}
	}
	return addresses, nil
}

func expandRange(pattern string) ([]string, error) {
	match := rangePattern.FindStringSubmatch(pattern)
	if strings.ContainsAny(pattern, "{}") && (match == nil || strings.Count(pattern, "{")+strings.Count(pattern, "}") != 2) {
		return nil, fmt.Errorf("address pattern is %q, expected at most one range, written {FIRST..LAST}", pattern)
	}
	if match == nil {
		return []string{pattern}, nil
	}
	first, _ := strconv.Atoi(match[1])
	last, _ := strconv.Atoi(match[2])
	if last < first || last-first >= maxAddressCount {
		return nil, fmt.Errorf("range %s has %d values, expected 1 to %d", match[0], max(0, last-first+1), maxAddressCount)
	}
	var expanded []string
	for value := first; value <= last; value++ {
		expanded = append(expanded, strings.Replace(pattern, match[0], fmt.Sprintf("%0*d", len(match[1]), value), 1))
	}
	return expanded, nil
}

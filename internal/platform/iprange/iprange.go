// Package iprange parses and classifies ranges of IP addresses.
package iprange

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
)

// List is a set of ranges.
type List []netip.Prefix

// Parse reads IP addresses and CIDR ranges. key names the setting in the error.
func Parse(key string, texts []string) (ranges List, _ error) {
	for _, text := range texts {
		prefix, err := netip.ParsePrefix(strings.TrimSpace(text))
		if address, addressErr := netip.ParseAddr(strings.TrimSpace(text)); addressErr == nil {
			prefix, err = address.Unmap().Prefix(address.Unmap().BitLen())
		}
		if err != nil {
			return nil, fmt.Errorf(`%s has %q, expected an IP address or a range such as "10.0.0.0/8"`, key, text)
		}
		ranges = append(ranges, prefix)
	}
	return ranges, nil
}

// Contains reports whether a range has address. It ignores a zone and the IPv6 form of an IPv4 address.
func (l List) Contains(address netip.Addr) bool {
	return slices.ContainsFunc(l, func(prefix netip.Prefix) bool { return prefix.Contains(address.WithZone("").Unmap()) })
}

func mustParse(texts ...string) (ranges List) {
	for _, text := range texts {
		ranges = append(ranges, netip.MustParsePrefix(text))
	}
	return ranges
}

var (
	// All holds every address.
	All = mustParse("0.0.0.0/0", "::/0")
	// reserved holds the ranges that netip counts as global unicast although they lead to no public host. 168.63.129.16 is Azure's platform address.
	reserved = mustParse("0.0.0.0/8", "100.64.0.0/10", "168.63.129.16/32", "192.0.0.0/24", "198.18.0.0/15", "240.0.0.0/4", "::/96", "64:ff9b:1::/48", "2002::/16", "fec0::/10")
	// translated holds the addresses that NAT64 maps to the IPv4 address in their last four bytes.
	translated = mustParse("64:ff9b::/96")
)

// IsPublic reports whether address is a unicast address outside the private, loopback, link-local and reserved ranges.
func IsPublic(address netip.Addr) bool {
	if bytes := address.As16(); translated.Contains(address) {
		address = netip.AddrFrom4([4]byte(bytes[12:]))
	}
	return address.IsGlobalUnicast() && !address.IsPrivate() && !reserved.Contains(address)
}

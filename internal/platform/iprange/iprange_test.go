package iprange

import (
	"net/netip"
	"strings"
	"testing"
)

func TestOnlyAddressesOfPublicHostsArePublic(t *testing.T) {
	for isPublic, texts := range map[bool]string{
		true: "203.0.113.7 172.32.0.1 100.128.0.1 2001:db8::1 ::ffff:203.0.113.7 64:ff9b::203.0.113.7",
		false: "127.0.0.1 127.9.9.9 0.0.0.0 0.1.2.3 10.0.0.1 172.16.0.1 192.168.1.1 169.254.169.254 100.100.100.200 168.63.129.16 192.0.0.192 224.0.0.1 255.255.255.255 " +
			":: ::1 fe80::1%eth0 fd00:ec2::254 fec0::1%eth0 ff02::1 ::ffff:10.0.0.1 ::ffff:127.0.0.1 ::ffff:100.64.0.1 ::10.0.0.1 64:ff9b::10.0.0.1 2002:a00:1::1",
	} {
		for _, text := range strings.Fields(texts) {
			if IsPublic(netip.MustParseAddr(text)) != isPublic {
				t.Errorf("IsPublic(%s) is %t, expected %t", text, !isPublic, isPublic)
			}
		}
	}
}

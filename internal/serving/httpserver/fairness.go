package httpserver

import (
	"net/netip"
	"sync"
)

// clientShareFactor lets one client hold 7/8 of a limit, so that a reverse proxy or a NAT loses little capacity.
const clientShareFactor = 7

// identifyClient returns the IPv4 address or IPv6 /64 prefix of remoteAddress. A port or a header would cost a caller nothing to vary.
func identifyClient(remoteAddress string) netip.Prefix {
	remote, _ := netip.ParseAddrPort(remoteAddress)
	return getClientPrefix(remote.Addr().Unmap())
}

func getClientPrefix(address netip.Addr) netip.Prefix {
	return netip.PrefixFrom(address, min(64, address.BitLen())).Masked()
}

// fairSemaphore refuses a client that holds more than clientShareFactor times the free capacity, so k clients
// leave about 1/(7k+1) of it to the others. It is safe for concurrent use.
type fairSemaphore struct {
	capacity int64

	mutex sync.Mutex
	used  int64
	// usedByClient has no zero values, so capacity bounds its size.
	usedByClient map[netip.Prefix]int64
}

func newFairSemaphore(capacity int) *fairSemaphore {
	return &fairSemaphore{capacity: int64(capacity), usedByClient: map[netip.Prefix]int64{}}
}

// tryAcquire takes weight, which must be positive, without waiting.
func (s *fairSemaphore) tryAcquire(client netip.Prefix, weight int64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if free := s.capacity - s.used; weight > free || s.usedByClient[client] >= clientShareFactor*free {
		return false
	}
	s.used += weight
	s.usedByClient[client] += weight
	return true
}

func (s *fairSemaphore) release(client netip.Prefix, weight int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.used -= weight
	if s.usedByClient[client] -= weight; s.usedByClient[client] == 0 {
		delete(s.usedByClient, client)
	}
}

func (s *fairSemaphore) getUsed() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.used
}

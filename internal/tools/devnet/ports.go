package devnet

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

// Ports come in aligned blocks below the ephemeral range (from 32768 on Linux, 49152 on macOS), so an outgoing
// connection never takes the port of a dead node. A devnet listens on the first port of each of its blocks for
// as long as it runs, which keeps other devnets out of the whole block.
const (
	firstPort     = 10_240
	endPort       = 32_768
	portBlockSize = 32
)

// PortReservation holds loopback ports that no other reservation has.
type PortReservation struct {
	Ports  []int
	guards []net.Listener
}

// ReservePorts returns count free ports. It first tries the blocks of previousPorts, in their order, so it
// returns the Ports of an earlier reservation of the same count if they are all free.
func ReservePorts(count int, previousPorts []int) (*PortReservation, error) {
	var candidates []int
	for _, port := range previousPorts {
		if port >= firstPort && port < endPort {
			candidates = append(candidates, port-port%portBlockSize)
		}
	}
	for _, block := range rand.Perm((endPort - firstPort) / portBlockSize) {
		candidates = append(candidates, firstPort+block*portBlockSize)
	}
	reservation := &PortReservation{}
	for _, guardPort := range candidates {
		guard, err := net.Listen("tcp", FormatLoopbackAddress(guardPort))
		if err != nil {
			continue
		}
		reservation.guards = append(reservation.guards, guard)
		for port := guardPort + 1; port < guardPort+portBlockSize; port++ {
			if probe, err := net.Listen("tcp", FormatLoopbackAddress(port)); err == nil && probe.Close() == nil {
				reservation.Ports = append(reservation.Ports, port)
			}
			if len(reservation.Ports) == count {
				return reservation, nil
			}
		}
	}
	reservation.Release()
	return nil, fmt.Errorf("%d loopback ports from %d to %d are free, expected %d", len(reservation.Ports), firstPort, endPort-1, count)
}

// Release lets other reservations take the ports.
func (r *PortReservation) Release() {
	for _, guard := range r.guards {
		guard.Close()
	}
}

// FormatLoopbackAddress returns the loopback address with port.
func FormatLoopbackAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// ParsePort returns the port of address, or 0.
func ParsePort(address string) int {
	_, text, _ := net.SplitHostPort(address)
	port, _ := strconv.Atoi(text)
	return port
}

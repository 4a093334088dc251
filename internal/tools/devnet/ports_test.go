package devnet

import (
	"net"
	"slices"
	"testing"
)

func reservePorts(t *testing.T, count int, previousPorts []int) *PortReservation {
	t.Helper()
	reservation, err := ReservePorts(count, previousPorts)
	if err != nil || len(reservation.Ports) != count || slices.Max(reservation.Ports) >= endPort {
		t.Fatalf("got %+v, %v, expected %d ports below %d", reservation, err, count, endPort)
	}
	t.Cleanup(reservation.Release)
	return reservation
}

func TestUnboundPortsOfARunningDevnetAreNotHandedOut(t *testing.T) {
	first := reservePorts(t, 48, nil)
	for _, port := range reservePorts(t, 48, first.Ports).Ports {
		if slices.Contains(first.Ports, port) {
			t.Fatalf("port %d is in both reservations", port)
		}
	}
}

func TestPreviousPortsAreKeptUnlessTaken(t *testing.T) {
	first := reservePorts(t, 40, nil)
	first.Release()
	second := reservePorts(t, 40, first.Ports)
	if !slices.Equal(second.Ports, first.Ports) {
		t.Fatalf("got %v, expected %v", second.Ports, first.Ports)
	}
	listener, err := net.Listen("tcp", FormatLoopbackAddress(first.Ports[3]))
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	second.Release()
	if third := reservePorts(t, 40, first.Ports); slices.Contains(third.Ports, first.Ports[3]) {
		t.Fatalf("ports %v include the taken port %d", third.Ports, first.Ports[3])
	}
}

package httpserver

import (
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// The virtual clock stands still, so no connection reaches minIdleTime.
func TestRecentlyIdleConnectionsKeepAtMostHalfOfTheSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxConnections = 8
		var idle idleConnections
		var connections []*limitedConnection
		for range maxConnections {
			socket, _ := net.Pipe()
			connection := &limitedConnection{Conn: socket, release: func() {}}
			connections = append(connections, connection)
			idle.setIdle(connection, true)
		}
		for range maxConnections {
			idle.closeOldest(maxConnections)
		}
		for index, connection := range connections {
			_ = connection.SetReadDeadline(time.Now()) // It fails only on a closed connection, as the read then does.
			_, err := connection.Read(make([]byte, 1))
			if isClosed, expected := errors.Is(err, io.ErrClosedPipe), index < maxConnections/2; isClosed != expected {
				t.Errorf("connection %d of %d: isClosed is %t, expected %t", index, maxConnections, isClosed, expected)
			}
		}
	})
}

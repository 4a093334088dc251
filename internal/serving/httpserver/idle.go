package httpserver

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"
)

// minIdleTime protects a connection whose request is on its way.
const minIdleTime = time.Second

// idleConnections lists the connections without a request, so that a new connection can take the slot of one.
// The zero value is ready, and safe for concurrent use.
type idleConnections struct {
	mutex sync.Mutex
	// connections holds *limitedConnection values, longest idle first.
	connections list.List
}

// trackState is an http.Server's ConnState.
func (c *idleConnections) trackState(connection net.Conn, state http.ConnState) {
	switch connection := connection.(type) {
	case *resumedConnection:
		c.trackState(connection.Conn, state)
	case *tls.Conn:
		c.trackState(connection.NetConn(), state)
	case *limitedConnection:
		c.setIdle(connection, state == http.StateIdle)
	}
}

func (c *idleConnections) setIdle(connection *limitedConnection, isIdle bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if connection.idleElement != nil {
		c.connections.Remove(connection.idleElement)
		connection.idleElement = nil
	}
	if isIdle {
		connection.idleElement, connection.idleTime = c.connections.PushBack(connection), time.Now()
	}
}

// closeOldest reports whether it has closed a connection that was idle for minIdleTime.
func (c *idleConnections) closeOldest() bool {
	c.mutex.Lock()
	oldest := c.connections.Front()
	if oldest == nil || time.Since(oldest.Value.(*limitedConnection).idleTime) < minIdleTime {
		c.mutex.Unlock()
		return false
	}
	connection := c.connections.Remove(oldest).(*limitedConnection)
	c.mutex.Unlock()
	_ = connection.Close()
	return true
}

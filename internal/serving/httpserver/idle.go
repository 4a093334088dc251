package httpserver

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"
)

// minIdleTime protects a connection whose request is on its way.
const minIdleTime = time.Second

// maxScraperCount connections that have read /metrics are never evicted. A full node would refuse their reconnection,
// and so hide the overload from its monitoring.
const maxScraperCount = 8

// idleConnections lists the connections without a request, so that a new connection can take the slot of one.
// The zero value is ready, and safe for concurrent use.
type idleConnections struct {
	mutex sync.Mutex
	// connections holds *limitedConnection values, longest idle first.
	connections list.List
	// scrapers holds the open connections that exemptScraper has exempted.
	scrapers []*limitedConnection
}

// unwrapConnection returns the listener's connection under one that net/http serves.
func unwrapConnection(connection net.Conn) *limitedConnection {
	switch connection := connection.(type) {
	case *resumedConnection:
		return unwrapConnection(connection.Conn)
	case *tls.Conn:
		return unwrapConnection(connection.NetConn())
	}
	return connection.(*limitedConnection)
}

// trackState is an http.Server's ConnState.
func (c *idleConnections) trackState(connection net.Conn, state http.ConnState) {
	limited := unwrapConnection(connection)
	c.setIdle(limited, state == http.StateIdle)
	if state == http.StateClosed || state == http.StateHijacked {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.scrapers = slices.DeleteFunc(c.scrapers, func(scraper *limitedConnection) bool { return scraper == limited })
	}
}

// exemptScraper keeps connection from being evicted, unless maxScraperCount others are exempt.
func (c *idleConnections) exemptScraper(connection net.Conn) {
	limited := unwrapConnection(connection)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.scrapers) < maxScraperCount && !slices.Contains(c.scrapers, limited) {
		c.scrapers = append(c.scrapers, limited)
	}
}

func (c *idleConnections) setIdle(connection *limitedConnection, isIdle bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if connection.idleElement != nil {
		c.connections.Remove(connection.idleElement)
		connection.idleElement = nil
	}
	if isIdle && !slices.Contains(c.scrapers, connection) {
		connection.idleElement, connection.idleTime = c.connections.PushBack(connection), time.Now()
	}
}

// closeOldest reports whether it has closed a connection that was idle for minIdleTime, or for any time while idle
// connections hold over half of maxConnections. A node with so many is not busy, and a refusal would fail its health checks.
func (c *idleConnections) closeOldest(maxConnections int) bool {
	c.mutex.Lock()
	oldest := c.connections.Front()
	if oldest == nil || c.connections.Len() <= (maxConnections+1)/2 && time.Since(oldest.Value.(*limitedConnection).idleTime) < minIdleTime {
		c.mutex.Unlock()
		return false
	}
	connection := c.connections.Remove(oldest).(*limitedConnection)
	c.mutex.Unlock()
	_ = connection.Close()
	return true
}

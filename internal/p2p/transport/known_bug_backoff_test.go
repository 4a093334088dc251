package transport

import (
	"fmt"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/protocol"
)

// A dial that finds the peer's key replaces the link's announcedState. Every address is that of a listener of this test.
func TestKnownBugHandshakeResetsTheDialDelayOfAnUnprovenAddress(t *testing.T) {
	const failedDialCount, minDelay = 30, time.Hour
	configs := createConfigs(t, 2)
	own, thirdParty := configs[1].Listener.Addr().String(), listen(t, "127.0.0.1:0").Addr().String()
	var announced atomic.Pointer[string]
	announced.Store(&own)
	configs[0].removeAddress(1)
	configs[0].AllowedRanges, configs[0].GetAnnouncedAddress = loopbackRanges, func(protocol.PublicKey) string { return *announced.Load() }
	mesh := createMesh(t, configs[0])
	handler := &testNode{Mesh: mesh, events: make(chan testEvent, 16)}
	mesh.ctx, mesh.handler = t.Context(), handler
	t.Cleanup(mesh.tasks.Wait)
	mesh.connectedCount.Store(1)
	link := mesh.links.At(1)
	link.announcedState = announcedState{provenAddress: own, provenEndpoint: netip.MustParseAddrPort(own)}
	getThirdPartyDelay := func() time.Duration {
		link.mutex.Lock()
		defer link.mutex.Unlock()
		announced.Store(&thirdParty)
		defer announced.Store(&own)
		return mesh.getUnprovenDelay(1)
	}
	for range failedDialCount {
		mesh.postponeUnprovenDial(1)
	}
	if delay := getThirdPartyDelay(); delay < minDelay {
		t.Fatalf("the delay after %d failed dials is %s, expected at least %s", failedDialCount, delay, minDelay)
	}
	configs[1].removeAddress(0)
	startNode(t, configs[1])
	mesh.dial(1)
	handler.expectEvent(t, "connect", 1)
	var violation error
	if delay := getThirdPartyDelay(); delay < minDelay {
		violation = fmt.Errorf("one handshake at the host's own address lowers the delay to %s, expected at least %s", max(delay, 0), minDelay)
	}
	knownbug.ExpectFailure(t, violation)
}

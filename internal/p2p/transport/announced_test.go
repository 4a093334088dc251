package transport

import (
	"errors"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/iprange"
	"github.com/sitarapay/bucketchain/protocol"
)

var loopbackRanges = iprange.List{netip.MustParsePrefix("127.0.0.0/8")}

// Every address is that of a listener of this test.
func TestAnnouncedLoopbackAddressIsDialedOnlyIfItsRangeIsAllowed(t *testing.T) {
	announced := listen(t, "127.0.0.1:0").Addr().String()
	configs := createConfigs(t, 2)
	listed := configs[1].Listener.Addr().String()
	for name, test := range map[string]struct {
		address  string
		ranges   iprange.List
		isListed bool
		expected string
	}{
		"forbidden":                   {announced, nil, false, ""},
		"forbidden name":              {"localhost" + announced[len("127.0.0.1"):], nil, false, ""},
		"allowed":                     {announced, loopbackRanges, false, announced},
		"forbidden and listed":        {announced, nil, true, listed},
		"equal to the address book's": {listed, nil, true, listed},
	} {
		config := configs[0]
		if config.AllowedRanges = test.ranges; !test.isListed {
			config.removeAddress(1)
		}
		mesh, reached := createMesh(t, config), ""
		mesh.ctx = t.Context()
		socket, err := mesh.openSocket(1, test.address)
		if err == nil {
			reached, _ = socket.RemoteAddr().String(), socket.Close()
		}
		if reached != test.expected || err != nil && !errors.Is(err, errForbiddenAddress) {
			t.Errorf("%s: the dial reached %q with the error %v, expected %q", name, reached, err, test.expected)
		}
	}
}

// The test opens no socket. Node 0 is a producer.
func TestDialsOfAnEndpointThatNeverAuthenticatesAreBounded(t *testing.T) {
	const name = "host.example:7400"
	proven, thirdParty := netip.MustParseAddrPort("203.0.113.1:7400"), netip.MustParseAddrPort("203.0.113.2:7400")
	countDials := func(peer wire.Peer, connectedCount int32, isNameProven bool) (dialCount int) {
		synctest.Test(t, func(t *testing.T) {
			mesh := createMesh(t, Config{Key: deriveKey(2), Directory: createDirectory(3, 1), GetAnnouncedAddress: func(protocol.PublicKey) string { return name }})
			if mesh.connectedCount.Store(connectedCount); isNameProven {
				mesh.links.At(peer).announcedState = announcedState{provenAddress: name, provenEndpoint: proven}
			}
			for end := time.Now().Add(7 * 24 * time.Hour); time.Now().Before(end); time.Sleep(max(10*time.Second, mesh.getUnprovenDelay(peer))) {
				if mesh.checkEndpoint(peer, name, thirdParty) == nil {
					if dialCount++; !isNameProven {
						mesh.postponeUnprovenDial(peer)
					}
				}
				if err := mesh.checkEndpoint(peer, name, proven); err != nil {
					t.Fatal(err)
				}
			}
		})
		return dialCount
	}
	if unproven, moved := countDials(1, 1, false), countDials(1, 1, true); max(unproven, moved) > 40 || min(unproven, moved) < 20 {
		t.Errorf("a week has %d dials of an unproven address and %d of a moved name, expected 20 to 40", unproven, moved)
	}
	if producer, offline := countDials(0, 1, false), countDials(1, 0, false); min(producer, offline) < 7*24*30 {
		t.Errorf("a week has %d dials of a producer and %d while offline, expected one in 2 minutes", producer, offline)
	}
}

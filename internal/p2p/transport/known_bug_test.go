package transport

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// Epoch proofs and address records travel only on connections, and a node admits only the keys of the epochs that it has.
func TestKnownBugWipedProducerRefusesALaterProducerThatItsAddressBookLacks(t *testing.T) {
	options := testchain.NewOptions()
	options.EpochDuration = time.Minute
	network, configs := testchain.New(options), createConfigs(t, 2)
	wiped, later := configs[0], configs[1]
	laterKeys := []protocol.PublicKey{later.Key.PublicKey()}
	wiped.Key, wiped.Directory, wiped.Addresses = network.NodeKeys[0], membership.NewChainDirectory(network.Chain), nil
	later.Directory, later.Addresses = membership.NewChainDirectory(network.Chain), nil
	later.Directory.AddLaterProducers(laterKeys)
	startNode(t, later)

	violation := sendHandshake(t, wiped, later.Listener.Addr().String(), nil)
	wiped.Directory.AddLaterProducers(laterKeys)
	if err := sendHandshake(t, wiped, later.Listener.Addr().String(), nil); err != nil {
		t.Fatalf("the handshake with later_producers failed: %v", err)
	}
	knownbug.ExpectFailure(t, violation)
}

// Command stub-hosts gives real producers the traffic of a full pool on one machine. Its arguments are the
// directories of hosts of a test network. Each stub has the real transport and ranking of producers, and signs real votes.
// It verifies, stores and relays nothing, and waits for verificationTime instead.
package main

import (
	"context"
	"log"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/node"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/p2p/homes"
	"github.com/sitarapay/bucketchain/internal/p2p/transport"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/internal/tools/keys"
	"github.com/sitarapay/bucketchain/protocol"
)

const tickInterval = 100 * time.Millisecond

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	if len(os.Args) < 2 {
		log.Fatal("usage: stub-hosts HOST_DIRECTORY...")
	}
	configuration := mustSucceed(config.Load(filepath.Join(os.Args[1], "config.toml"), api.RoleChecker))
	member := mustSucceed(node.LoadMember(configuration, api.RoleChecker))
	addresses, _ := mustSucceed(config.LoadAddressBook(configuration.PeersFile, member.Chain)).Resolve(member.Directory)
	epoch, committees := member.Directory.GetGenesisEpoch(), newCommitteeCache()
	maps.DeleteFunc(addresses, func(key protocol.PublicKey, _ string) bool {
		return !slices.ContainsFunc(epoch.Producers, func(producer protocol.Producer) bool { return producer.NodeKey == key })
	})
	for _, directory := range os.Args[1:] {
		private, loop := mustSucceed(keys.LoadPrivate(filepath.Join(directory, "keys.json"))), eventloop.NewRunner()
		self, _ := member.Directory.FindPeer(private.NodeKey.PublicKey())
		network := mustSucceed(transport.NewNetwork(transport.Config{
			ChainID: member.Chain.ID, Key: private.NodeKey, Directory: member.Directory, Addresses: addresses, Logger: slog.Default(),
		}, loop))
		checkers := epoch.AppendCheckers(nil, epoch.GetHostIndex(self))
		host := &stubHost{
			chain: member.Chain, epoch: epoch, committees: committees, checkers: checkers, blocks: map[protocol.Hash]*block{},
			keys: &protocol.BLSCheckerKeys{FirstChecker: checkers[0], Keys: private.CheckerKeys},
			Selector: homes.NewSelector(homes.Options{
				Directory: member.Directory, Self: self, Loop: loop, Network: network, Random: rand.New(rand.NewPCG(uint64(self), 0)),
			}),
		}
		loop.After(rand.N(tickInterval), host.tick)
		go loop.Run(context.Background())
		go func() { log.Fatal(network.Run(context.Background(), host)) }()
	}
	select {}
}

package config

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

func FuzzValidConfigurationRoundTrips(f *testing.F) {
	f.Add(NewDefault(api.RoleChecker).Encode(api.RoleChecker), "http.cors_origins=['https://a.example']")
	f.Add([]byte("[checker.relay]\r\nstrategy = 'direct'\r\n"), "log_level=WARN")
	f.Fuzz(func(t *testing.T, content []byte, assignment string) {
		loaded, reloaded := NewDefault(api.RoleChecker), NewDefault(api.RoleChecker)
		if decodeStrictly(content, loaded) != nil || loaded.Set(assignment) != nil || loaded.Validate() != nil {
			return
		}
		encoded := loaded.Encode(api.RoleChecker)
		if err := decodeStrictly(encoded, reloaded); err != nil || !bytes.Equal(reloaded.Encode(api.RoleChecker), encoded) {
			t.Fatalf("error %v or other values after decoding:\n%s", err, encoded)
		}
	})
}

func FuzzAddressBookGivesEveryUplinkAnAddress(f *testing.F) {
	chain := testchain.New(testchain.NewOptions()).Chain
	members, seed := membership.ListGenesisMembers(chain), fmt.Sprintf("pinned = [%q]\n[peers]\n", chain.GetGenesisEpoch().Hosts[0].Name)
	for _, member := range members[:len(members)-1] {
		seed += fmt.Sprintf("%q = 'node.example:7400'\n", member.Name)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, content string) {
		book, err := LoadAddressBook(writeFile(t, content), chain)
		if err != nil {
			if content == seed {
				t.Fatal(err)
			}
			return
		}
		directory := membership.NewChainDirectory(chain)
		addresses, pinnedHosts := book.Resolve(directory)
		overlay := directory.NewOverlay(func(peer wire.Peer) bool { return addresses[directory.GetMember(peer).Key] != "" }, pinnedHosts)
		for _, host := range positions.ListHosts(chain) {
			if overlay.IsLeaf(host) && slices.ContainsFunc(overlay.GetUplinks(host)[:], func(uplink wire.Peer) bool { return CheckMeshAddress(addresses[members[uplink].Key]) != nil }) {
				t.Fatalf("an uplink of %s has no valid address", members[host].Name)
			}
		}
	})
}

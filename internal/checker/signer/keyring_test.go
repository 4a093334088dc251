package signer_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestKeyringSignsWithTheIndexesOfEachEpoch(t *testing.T) {
	options := testchain.NewOptions()
	options.EpochDuration = time.Hour
	changes := testchain.NewPoolChanges(options)
	genesis, message := changes.Live.GetGenesisEpoch(), []byte("message")
	newKeyring := func(host int) *signer.Keyring {
		return &signer.Keyring{NodeKey: genesis.Hosts[host].NodeKey, Keys: changes.First.HostKeys[host]}
	}
	// Host 0 and the first checker of host 1 leave. The last host gets a bond whose key it lacks.
	lastHost := len(genesis.Hosts) - 1
	foreign, _, _ := testchain.NewBond(uint64(genesis.CheckerCount), protocol.BondActive)
	foreign.NodeKey = genesis.Hosts[lastHost].NodeKey
	epoch := changes.AddEpoch(append(changes.CopyBonds()[genesis.Hosts[0].CheckerCount+1:], foreign))

	keys := newKeyring(1).ForEpoch(changes.Live, epoch)
	if expected := changes.First.ListCheckers()[:genesis.Hosts[1].CheckerCount-1]; keys.Err != nil || !slices.Equal(keys.Checkers, expected) {
		t.Fatalf("host 1 has the checkers %v and error %v, expected %v", keys.Checkers, keys.Err, expected)
	}
	for _, checker := range keys.Checkers {
		point, err := epoch.Scheme.DecodeSignature(keys.Sign(message, []uint32{checker}))
		if err != nil || !epoch.Scheme.VerifyCheckers(point, protocol.SignerGroup{Message: message, Checkers: []uint32{checker}}) {
			t.Errorf("the signature of checker %d is invalid in its epoch; decoding error %v", checker, err)
		}
	}
	for host, expected := range map[int]string{0: "not in the pool of epoch 2", lastHost: "the keys file lacks the checker key"} {
		if keys := newKeyring(host).ForEpoch(changes.Live, epoch); len(keys.Checkers) > 0 || keys.Err == nil || !strings.Contains(keys.Err.Error(), expected) {
			t.Errorf("host %d has the checkers %v and error %v, expected none and %q", host, keys.Checkers, keys.Err, expected)
		}
	}
}

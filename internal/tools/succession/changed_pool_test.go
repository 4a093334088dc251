package succession

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func newPoolChanges() *testchain.PoolChanges {
	options := testchain.NewOptions()
	options.EpochDuration = time.Hour
	return testchain.NewPoolChanges(options)
}

func TestStatementsSignedBeforeThePoolChanges(t *testing.T) {
	changes, directory := newPoolChanges(), t.TempDir()
	network, start := changes.First, protocol.Predecessor{Number: 150}
	saveStatement := func(host int) {
		if _, err := SignStatement(network.Chain, host, network.PoolKeys, start.Number, network.GenesisBlock.Certificate).Save(directory); err != nil {
			t.Fatal(err)
		}
	}
	checkLastBlock := func() error {
		statements, err := LoadStatements(directory, changes.Live)
		if err != nil {
			return err
		}
		return (&Evidence{Chain: changes.Live, Statements: statements}).CheckLastBlock(start)
	}
	// Host 0 leaves, and host 5 loses a checker. The quorum is then 33 of 49.
	changes.AddEpoch(changes.CopyBonds()[10:59])
	for host := range 4 {
		saveStatement(host)
	}
	if err := checkLastBlock(); !errors.Is(err, ErrUnproven) {
		t.Errorf("with 30 checkers of the pool the error is %v, expected %v", err, ErrUnproven)
	}
	saveStatement(4)
	if err := checkLastBlock(); err != nil {
		t.Errorf("with 40 checkers of the pool the error is %v, expected none", err)
	}
	saveStatement(5)
	if err := checkLastBlock(); err == nil || !strings.Contains(err.Error(), "must repeat 'checker record stop'") {
		t.Errorf("with a signature of other checkers the error is %v, expected one that names the remedy", err)
	}
}

func TestKeyReusersIncludeMembersThatJoinedLater(t *testing.T) {
	changes := newPoolChanges()
	bond, _, _ := testchain.NewBond(60, protocol.BondActive)
	lastEpoch := changes.AddEpoch(append(changes.CopyBonds(), bond))
	successor := &protocol.Genesis{
		Spec:        protocol.Spec{SealKey: protocol.BLSKey{1}},
		Hosts:       []protocol.Host{{Name: "a", NodeKey: protocol.PublicKey{1}, CheckerCount: 1}, {Name: "b", NodeKey: bond.NodeKey}, {Name: "c", NodeKey: protocol.PublicKey{2}}},
		CheckerKeys: bond.CheckerKey[:],
	}
	if names, expected := ListKeyReusers(changes.First.Genesis, lastEpoch, successor), []string{`host "a"`, `host "b"`}; !slices.Equal(names, expected) {
		t.Errorf("the key reusers are %q, expected %q", names, expected)
	}
}

package chaos

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/tools/cli"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

// TestMain lets the test binary serve as the nodes of a network.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		os.Exit(cli.Execute(NewRootCommand()))
	}
	os.Exit(m.Run())
}

func executeRootCommand(t *testing.T, arguments ...string) (output []byte, err error) {
	var buffer bytes.Buffer
	root := NewRootCommand()
	root.SilenceUsage = true
	root.SetArgs(arguments)
	root.SetOut(&buffer)
	root.SetErr(t.Output())
	err = root.ExecuteContext(t.Context())
	return buffer.Bytes(), err
}

func TestFailedExpectationAndUnexpectedExitFailTheRunWhichKeepsItsLogs(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	const silentHost, killedHost = 4, 10
	registerScenario(&Scenario{
		Name: "test-failure",
		AssignBehaviors: func(_ *protocol.Chain, peer wire.Peer, _ uint64) []byzantine.Instruction {
			return map[wire.Peer][]byzantine.Instruction{silentHost: {{Name: byzantine.WithholdVotes}}}[peer]
		},
		Execute: func(ctx context.Context, r *Run) error {
			r.ExpectAtMost("too_large_count", 2, 1)
			if err := r.Network.KillNode(killedHost); err != nil {
				return err
			}
			if _, err := r.Observer.WaitForBlocks(ctx, 4); err != nil {
				return err
			}
			return r.ExpectBehaviorCounts(ctx, byzantine.WithholdVotes)
		},
	})
	defer delete(scenarios, "test-failure")
	output, err := executeRootCommand(t, strings.Fields("run test-failure --json --producers 4 --hosts 7 --checkers 70 --buckets 2 "+
		"--accounts 200 --block-interval 200ms --rate 50 --duration 1s")...)
	var result Result
	if decodeErr := json.Unmarshal(output, &result); err == nil || decodeErr != nil || result.Passed {
		t.Fatalf("the run returned %v and printed %s (%v), expected a failed result", err, output, decodeErr)
	}
	if expected := "too_large_count = 2, expected at most 1\nunexpected_exit_count = 1, expected 0"; result.Error != expected {
		t.Fatalf("the error is %q, expected %q", result.Error, expected)
	}
	if result.Bench.Executed < 40 || result.Audit.TransactionCount < 40 || len(result.Expectations) != 4 {
		t.Errorf("the result is %s, expected an audited load and 4 expectations", output)
	}
	if _, err := os.Stat(filepath.Join(result.Directory, "producer-0", "node.log")); err != nil {
		t.Error(err)
	}
}

func TestUnknownScenarioIsAnError(t *testing.T) {
	if _, err := executeRootCommand(t, "run", "no-such-scenario", "--json"); err == nil || !strings.Contains(err.Error(), "no-such-scenario") {
		t.Errorf("the error is %v, expected one that names the scenario", err)
	}
}

func TestControlAddressMustBeLoopback(t *testing.T) {
	for address, isValid := range map[string]bool{"127.0.0.1:7000": true, "[::1]:7000": true, ":7000": false, "0.0.0.0:7000": false} {
		if err := checkControlAddress(address); (err == nil) != isValid {
			t.Errorf("address %q gives %v", address, err)
		}
	}
}

func TestDishonestScenariosHaveValidBehaviorsAndTheStatedSizes(t *testing.T) {
	for name, expected := range map[string][2]int{
		"invalid-bucket": {8, 30}, "censor": {8, 30}, "equivocate": {8, 30}, "withhold-data": {8, 30},
		"faulty-producers": {2, 0}, "faulty-checkers": {0, 30}, "list-flood": {8, 30},
	} {
		size := scenarios[name].newSettings().Size
		chain := testchain.New(testchain.Options{Name: name, ProducerCount: size.ProducerCount, HostCount: size.HostCount, Parameters: size.Parameters}).Chain
		var producerCount, checkerCount int
		for peer := range wire.Peer(size.ProducerCount + size.HostCount) {
			faults := byzantine.Faults{Behaviors: scenarios[name].listBehaviors(chain, peer, 5)}
			if err := faults.Validate(chain, peer); err != nil {
				t.Errorf("%s: %v", name, err)
			}
			if positions.IsProducer(chain, peer) {
				producerCount += min(1, len(faults.Behaviors))
				continue
			}
			host := chain.GetGenesisEpoch().Hosts[positions.GetHostIndex(chain, peer)]
			checkerCount += min(1, len(faults.Behaviors)) * int(host.CheckerCount)
			if 2*host.CheckerCount >= chain.GetGenesisEpoch().BucketCount {
				t.Fatalf("%s: a host with %d checkers can see half of %d buckets", name, host.CheckerCount, chain.GetGenesisEpoch().BucketCount)
			}
		}
		if producerCount != expected[0] || 100*checkerCount != expected[1]*int(chain.GetGenesisEpoch().CheckerCount) {
			t.Errorf("%s: %d producers and %d checkers are dishonest, expected %d and %d%%", name, producerCount, checkerCount, expected[0], expected[1])
		}
	}
}

func TestLeafScenariosHaveTheStatedDishonestShares(t *testing.T) {
	for name, expectedMeshPercent := range map[string]int{"faulty-mesh-hosts": 30, "pinned-host": 90} {
		size := scenarios[name].newSettings().Size
		network, err := genesis.GenerateTestNetwork(t.Context(), size)
		if err != nil {
			t.Fatal(err)
		}
		nodes := nodeSet{Chain: protocol.NewChain(network.Genesis.Spec, network.Genesis.Hosts, nil), scenario: scenarios[name]}
		hosts := positions.ListHosts(nodes.Chain)
		dishonest := slices.DeleteFunc(slices.Clone(hosts), nodes.IsHonest)
		meshCount := len(dishonest) - countMatches(dishonest, nodes.isLeaf)
		if 100*len(dishonest) != 30*len(hosts) || 100*meshCount != expectedMeshPercent*size.HostCount || nodes.GetName(dishonest[0]) == genesis.PinnedHostName {
			t.Errorf("%s: peers %v are dishonest, expected 30%% of the hosts, with %d%% of the mesh hosts and without the pinned host", name, dishonest, expectedMeshPercent)
		}
		if victims := nodes.interleaveHosts(hosts)[:len(dishonest)]; 100*countMatches(victims, nodes.isLeaf) != 30*size.LeafHostCount {
			t.Errorf("%s: the first 30%% of the interleaved hosts are %v, expected 30%% of each kind", name, victims)
		}
	}
}

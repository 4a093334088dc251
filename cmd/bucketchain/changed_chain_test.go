package main

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/ledger/epochstore"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/platform/storage/segmentdb"
	"github.com/sitarapay/bucketchain/internal/tools/devnet"
	"github.com/sitarapay/bucketchain/internal/tools/keys"
)

// changedChain has collected a deposit, lost checkers, replaced a producer, and changed its interval and bond amount.
// Both producers are needed for a block, so each must recover during a halt.
type changedChain struct {
	t         *testing.T
	directory string
	genesis   string
	// newcomer prunes its blocks. founder has another index than in the genesis.
	founder, newcomer, host, gateway *changedNode
	paymentCount                     int
}

type changedNode struct {
	devnet.Node
	process *process
}

func (n *changedNode) getDirectory() string { return filepath.Dir(n.DataDirectory) }

func (n *changedNode) start(t *testing.T) { n.process = startBinary(t, n.Command[1:]...) }

func (n *changedNode) stop(t *testing.T) {
	if n.process == nil {
		killNode(t, n.Node)
	} else {
		n.process.terminate(t)
	}
}

func (n *changedNode) getStatus(t *testing.T) *api.Status {
	status, err := client.NewEndpoint(n.APIURL, nil).GetStatus(t.Context())
	if err != nil {
		return &api.Status{}
	}
	return status
}

func (c *changedChain) runClient(arguments ...string) string {
	return runBinary(c.t, append(arguments, "--genesis", c.genesis, "--endpoints", c.founder.APIURL, "--state-dir", filepath.Join(c.directory, "wallet"))...)
}

func (c *changedChain) sendPayment() {
	c.runClient("wallet", "send", "--test-account", "0", "--to-test-account", "1", "--amount", "1")
	c.paymentCount++
}

// requirePayments reads the recipient's balance from n alone, with a new wallet, which needs every epoch proof.
func (c *changedChain) requirePayments(n *changedNode) {
	var account struct{ Balance string }
	runJSON(c.t, &account, "wallet", "balance", "--test-account", "1", "--genesis", c.genesis, "--endpoints", n.APIURL, "--state-dir", c.t.TempDir())
	if expected := fmt.Sprint(1_000_000_000 + c.paymentCount); account.Balance != expected {
		c.t.Fatalf("the balance at %s is %s, expected %s", n.Name, account.Balance, expected)
	}
}

func (c *changedChain) waitForEpochs(count uint64) {
	first := c.founder.getStatus(c.t).Epoch
	waitUntil(c.t, "later epochs begin", func() bool { return c.founder.getStatus(c.t).Epoch >= first+count })
}

func (c *changedChain) bondChecker(name string) {
	directory := filepath.Join(c.directory, name)
	runBinary(c.t, "keys", "new", "--role", "checker", "--name", name, "--dir", directory, "--checkers", "1")
	c.runClient("stake", "bond", "--node-dir", directory, "--test-account", "5")
}

func startChangedChain(t *testing.T) *changedChain {
	directory := t.TempDir()
	network := filepath.Join(directory, "network")
	_, manifest := startDevnet(t, network, strings.Fields("--producers 2 --hosts 5 --gateways 1 --checkers 40 --buckets 1 --accounts 100 --block-interval 100ms --epoch-duration 4s")...)
	c := &changedChain{t: t, directory: directory, genesis: manifest.Genesis, founder: &changedNode{Node: manifest.Nodes[1]}, host: &changedNode{Node: manifest.Nodes[2]}, gateway: &changedNode{Node: manifest.Nodes[7]}}
	c.bondChecker("first-staker")
	c.runClient("stake", "exit", "--node-dir", filepath.Dir(manifest.Nodes[6].DataDirectory))

	port, nodeDirectory := reserveConsecutivePorts(t, 2), filepath.Join(network, "producer-new")
	meshAddress, apiAddress := fmt.Sprint("127.0.0.1:", port), fmt.Sprint("127.0.0.1:", port+1)
	arguments := []string{"keys", "new", "--role", "producer", "--name", "producer-new", "--dir", nodeDirectory, "--address", meshAddress, "--set", "producer.retention_blocks=40"}
	for key, value := range map[string]string{"genesis_file": "../genesis.json", "peers_file": "../peers.toml", "accounts_file": "../accounts.bin", "http.address": apiAddress, "mesh_address": meshAddress} {
		arguments = append(arguments, "--set", config.FormatAssignment(key, value))
	}
	runBinary(t, arguments...)
	c.newcomer = &changedNode{Node: devnet.Node{
		Name: "producer-new", Role: api.RoleProducer, DataDirectory: filepath.Join(nodeDirectory, "data"), APIURL: "http://" + apiAddress,
		Command: []string{binaryPath, "producer", "--config", filepath.Join(nodeDirectory, "config.toml"), "--public-address", meshAddress},
	}}
	c.newcomer.start(t)
	c.replaceProducer(manifest.Nodes[2:6])
	waitForNumber(t, c.newcomer.APIURL, c.founder.getStatus(t).FinalNumber)
	c.waitForEpochs(1)
	killNode(t, manifest.Nodes[0])
	c.bondChecker("second-staker")
	c.sendPayment()
	return c
}

func (c *changedChain) replaceProducer(hosts []devnet.Node) {
	t, ceremony, signers := c.t, c.t.TempDir(), []string{c.founder.getDirectory(), c.newcomer.getDirectory()}
	for _, directory := range signers {
		private, err := keys.LoadPrivate(filepath.Join(directory, config.KeysFileName))
		requireSuccess(t, err)
		_, err = private.DeriveIdentity("localhost:1").Create(ceremony)
		requireSuccess(t, err)
	}
	for _, step := range [][]string{{"dkg", "deal"}, {"dkg", "finish", "--keep-shares"}} {
		for _, directory := range signers {
			runBinary(t, append(step, "--keys", filepath.Join(directory, config.KeysFileName), "--public", ceremony)...)
		}
	}
	files := []string{"--proposal", filepath.Join(c.directory, "proposal.json"), "--approvals", filepath.Join(c.directory, "approvals")}
	c.runClient("stake", "propose", files[0], files[1], "--producers", ceremony, "--block-interval", "125ms", "--bond-amount", "2000000")
	for _, host := range hosts {
		signers = append(signers, filepath.Dir(host.DataDirectory))
	}
	for _, directory := range signers {
		c.runClient(append([]string{"stake", "approve", "--node-dir", directory}, files...)...)
	}
	c.runClient(append([]string{"stake", "apply"}, files...)...)
}

// listFileKinds returns one random nonempty file of each kind that docs/operations.md repairs in place, by relative path.
func listFileKinds(t *testing.T, random *rand.Rand, directory string) (paths []string) {
	for _, pattern := range []string{"segments/*", "database/index/*", "index-*", "*.log", "ordering.log.body-*", "state-*.snapshot", "state.snapshot"} {
		matches, err := filepath.Glob(filepath.Join(directory, pattern))
		requireSuccess(t, err)
		if matches = slices.DeleteFunc(matches, func(path string) bool { return readFile(t, path) == "" }); len(matches) > 0 {
			paths = append(paths, matches[random.IntN(len(matches))])
		}
	}
	return paths
}

// restartAfterDamage starts n, with the documented repair if its snapshot is damaged, and waits for two new blocks.
func (c *changedChain) restartAfterDamage(n *changedNode, isSnapshotDamaged bool) {
	t, number := c.t, c.founder.getStatus(c.t).FinalNumber
	repairs := [][]string{{"state.snapshot"}, {"segments", "database", "index-*"}}
	n.start(t)
	waitUntil(t, n.Name+" is ready again", func() bool {
		if n.process.hasExited() {
			if n.process.requireExit(t, 1); !isSnapshotDamaged || len(repairs) == 0 {
				t.Fatalf("%s has exited", n.Name)
			}
			for _, pattern := range repairs[0] {
				paths, _ := filepath.Glob(filepath.Join(n.DataDirectory, pattern))
				for _, path := range paths {
					requireSuccess(t, os.RemoveAll(path))
				}
			}
			repairs = repairs[1:]
			n.start(t)
		}
		status := n.getStatus(t)
		return status.Ready && status.FinalNumber > number+2
	})
	if n.Role != api.RoleChecker {
		c.requirePayments(n)
	}
}

var allDamageFlag = flag.Bool("all-damage", false, "apply each kind of damage to each file, in place of one kind, which keeps this package within the default timeout on 2 cores")

func (c *changedChain) damageEachFile(n *changedNode, random *rand.Rand) {
	t := c.t
	for kind, damage := range []func(path string, content []byte, offset int) error{
		func(path string, content []byte, offset int) error {
			content[offset] ^= 1 << random.IntN(8)
			return os.WriteFile(path, content, 0o600)
		},
		func(path string, _ []byte, offset int) error { return os.Truncate(path, int64(offset)) },
		func(path string, _ []byte, _ int) error { return os.Remove(path) },
	} {
		for position, isLast := 0, false; !isLast; position++ {
			if !*allDamageFlag {
				position += (kind - position%3 + 3) % 3
			}
			n.stop(t)
			paths := listFileKinds(t, random, n.DataDirectory)
			path := paths[min(position, len(paths)-1)]
			content, err := os.ReadFile(path)
			requireSuccess(t, err)
			offset := random.IntN(1 + len(bytes.TrimRight(content[:len(content)-1], "\x00")))
			t.Logf("damage %d at offset %d of %s", kind, offset, path)
			requireSuccess(t, damage(path, content, offset))
			isLast = position >= len(paths)-1
			c.restartAfterDamage(n, filepath.Base(path) == "state.snapshot")
			if log := readFile(t, n.process.stderrPath); strings.Contains(log, "another chain or by another producer") {
				t.Fatalf("an intact ordering.log was discarded:\n%s", log)
			}
		}
	}
}

func editDatabase(t *testing.T, n *changedNode, getChange func(*segmentdb.Database) storage.Entry) {
	database, err := segmentdb.Open(n.DataDirectory, segmentdb.HostProfile, slog.New(slog.DiscardHandler))
	requireSuccess(t, err)
	requireSuccess(t, errors.Join(database.Write(getChange(database)), database.Close()))
}

// loseLastKey deletes the last key with prefix, as a changed bit in its value does.
func (c *changedChain) loseLastKey(n *changedNode, prefix string) {
	n.stop(c.t)
	editDatabase(c.t, n, func(database *segmentdb.Database) (deletion storage.Entry) {
		requireSuccess(c.t, database.Scan([]byte(prefix), []byte(prefix+"\xff"), func(key, _ []byte) bool {
			deletion.Key = slices.Clone(key)
			return true
		}))
		c.t.Logf("%s loses the key %q", n.Name, deletion.Key)
		return deletion
	})
	c.restartAfterDamage(n, false)
}

func TestEachRoleRecoversFromDamageToEachFileOnAChangedChain(t *testing.T) {
	t.Parallel()
	c, random := startChangedChain(t), rand.New(rand.NewPCG(1, 2))
	for _, n := range []*changedNode{c.gateway, c.newcomer, c.host} {
		c.loseLastKey(n, string(binary.BigEndian.AppendUint64([]byte("ep"), 2)))
		c.loseLastKey(n, "es")
		c.damageEachFile(n, random)
		c.sendPayment()
	}
}

func TestBackupAndOldExportRestoreAChangedChain(t *testing.T) {
	t.Parallel()
	c := startChangedChain(t)
	c.waitForEpochs(1)
	backup, export := filepath.Join(c.directory, "backup"), filepath.Join(c.directory, "export")
	runProducerCommand := func(name, directory string) string {
		return runBinary(t, "producer", name, "--json", "--dir", directory, "--data-dir", c.founder.DataDirectory, "--config", filepath.Join(c.founder.getDirectory(), "config.toml"))
	}
	var saved struct{ Number uint64 }
	requireSuccess(t, json.Unmarshal([]byte(runProducerCommand("backup", backup)), &saved))
	c.sendPayment()
	c.waitForEpochs(epochstore.NeededStateCount + 2)
	c.gateway.stop(t)
	runBinary(t, "gateway", "export", "--data-dir", c.gateway.DataDirectory, "--number", fmt.Sprint(saved.Number), "--dir", export)
	for _, directory := range []string{backup, export} {
		status := c.founder.getStatus(t)
		for _, n := range []*changedNode{c.founder, c.newcomer} {
			n.stop(t)
			requireSuccess(t, os.RemoveAll(n.DataDirectory))
		}
		if directory == backup { // A supervisor starts the wiped producer, which stores the old epochs without their states.
			c.founder.start(t)
			waitUntil(t, "the wiped producer has the epochs", func() bool { return c.founder.getStatus(t).Epoch >= status.Epoch })
			c.founder.stop(t)
			// Hosts whose oldest buckets have expired would have supplied no block.
			editDatabase(t, c.founder, func(*segmentdb.Database) storage.Entry { return storage.Entry{Key: []byte("p"), End: []byte("q")} })
		}
		runProducerCommand("restore", directory)
		c.founder.start(t)
		c.newcomer.start(t)
		waitForNumber(t, c.founder.APIURL, status.FinalNumber+2)
		c.sendPayment()
		c.waitForEpochs(1)
		waitForNumber(t, c.newcomer.APIURL, 0)
		c.requirePayments(c.newcomer)
	}
}

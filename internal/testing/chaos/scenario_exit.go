package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/tools/bench"
	"github.com/sitarapay/bucketchain/internal/tools/devnet"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

const (
	gatewayDowntime     = 5 * time.Second
	sampledAccountCount = 100
)

func init() {
	registerScenario(&Scenario{
		Name: "exit-without-producers", Summary: "the producers refuse all reads and then vanish; a gateway follows from the hosts and starts a successor",
		KeepsLoadOutcomes: true, EditConfig: useSmallBucketStore,
		EditDefaults: func(settings *Settings) {
			useGateways(2)(settings)
			settings.Load.Timeout = 10 * time.Second
		},
		Execute: func(ctx context.Context, r *Run) error {
			return chainSteps(r.waitForOldChain, r.followRefusingProducers, r.leaveVanishedProducers)(ctx)
		},
	})
}

// followRefusingProducers also restarts the first gateway, which must then catch up from the hosts.
func (r *Run) followRefusingProducers(ctx context.Context) error {
	kill, refusalTime := r.newKillFault(r.getGateway(0)), time.Now()
	err := runForEach(r.ListProducers(), func(producer wire.Peer) error {
		_, err := r.callControl(ctx, producer, http.MethodPut, "/refusal", nil)
		return err
	})
	if err := cmp.Or(err, chainSteps(kill.inject, newSleepStep(gatewayDowntime), kill.heal)(ctx)); err != nil {
		return err
	}
	startTime := time.Now()
	if err := r.waitForGateway(ctx, 0); err != nil {
		return err
	}
	r.ExpectWithin("refusal.restart_to_current", time.Since(startTime), gatewayDowntime)
	phone, err := r.openClient(ctx, r.gatewayURLs[0])
	if err != nil {
		return err
	}
	provedCount, maxLag := 0, 0.0
	for range sampledAccountCount {
		number := r.Observer.GetLatestNumber()
		if account, err := phone.GetAccount(ctx, getMerchant()); cmp.Or(err, Sleep(ctx, gatewayDowntime/sampledAccountCount)) == nil {
			provedCount, maxLag = provedCount+1, max(maxLag, float64(number)-float64(account.Certificate.Header.Number))
		}
	}
	r.ExpectCount("refusal.proved_balance_count", provedCount, sampledAccountCount)
	r.ExpectAtMost("refusal.balance_lag_blocks", maxLag, float64(1+r.Chain.GetGenesisEpoch().CountBlocks(time.Second/2)))
	endTime := time.Now()
	r.load.deferCheck(func() {
		outcomes := r.load.listOutcomes(refusalTime, endTime)
		r.ExpectCount("refusal.without_receipt_count", countMatches(outcomes, func(outcome bench.TransferOutcome) bool { return outcome.Number == 0 }), 0)
		r.Measure("refusal.receipt_p99_ms", r.load.computeP99MS(outcomes))
	})
	metrics, err := bench.ReadMetrics(ctx, client.NewEndpoint(r.gatewayURLs[0], nil))
	r.ExpectAtLeast("refusal.rebuilt_block_count", metrics["bucketchain_gateway_rebuilt_blocks_total"], float64(r.Chain.GetGenesisEpoch().CountBlocks(gatewayDowntime)))
	return cmp.Or(err, Sleep(ctx, 2*time.Second))
}

func (r *Run) leaveVanishedProducers(ctx context.Context) error {
	r.AllowExit(r.ListProducers()...)
	if err := chainSteps(r.newDiskFault(r.removeData, r.ListProducers()...).inject, newSleepStep(time.Second))(ctx); err != nil {
		return err
	}
	r.load.stop()
	if err := r.waitForGateway(ctx, 0); err != nil {
		return err
	}
	r.expectOldReceipts(ctx)
	stopped := append(r.ListHonestHosts(), r.getGateway(0))
	oldAccounts, err := readSampledAccounts(ctx, r.Chain, r.gatewayURLs[0])
	if err := cmp.Or(err, applyToNodes(r.Network.StopNode, stopped)(ctx)); err != nil {
		return err
	}
	stateDirectory, number, err := exportFromGateway(ctx, r)
	if err != nil {
		return err
	}
	r.load.deferCheck(func() {
		r.ExpectCount("successor.start_number", int(number), int(r.Observer.GetLatestNumber()))
		isLost := func(outcome bench.TransferOutcome) bool { return outcome.Number > number }
		r.ExpectCount("successor.lost_payment_count", countMatches(r.load.listOutcomes(time.Time{}, time.Now()), isLost), 0)
	})
	next, err := startSuccessor(ctx, r, stateDirectory)
	if err != nil {
		return err
	}
	producer := next.GetManifest().Nodes[0].APIURL
	newAccounts, err := readSampledAccounts(ctx, next.Chain, producer)
	if err == nil && !slices.Equal(newAccounts, oldAccounts) {
		err = errors.New("the successor's accounts differ from those that the gateway proved")
	}
	_, sendErr := RunCommand(ctx, "wallet", "send", "--genesis", next.GetManifest().Genesis, "--endpoints", producer,
		"--state-dir", r.commands.getWalletDirectory(0), "--test-account", fmt.Sprint(reservedAccountCount), "--to-test-account", "0", "--amount", "1")
	return errors.Join(err, sendErr, next.Stop(), applyToNodes(r.Network.StartNode, stopped)(ctx), r.waitForGateway(ctx, 0))
}

// readSampledAccounts returns proved accounts of connected phones, also during a halt.
func readSampledAccounts(ctx context.Context, chain *protocol.Chain, url string) (accounts []trie.Account, _ error) {
	verifier := client.NewVerifier(chain, nil)
	for index := range uint64(sampledAccountCount) {
		address := protocol.DeriveTestAccountKey(reservedAccountCount + index).PublicKey().Address()
		answer, err := client.NewEndpoint(url, nil).GetAccountAllowingStale(ctx, address)
		if err != nil {
			return nil, err
		}
		account, err := verifier.VerifyAccount(address, answer)
		if err != nil {
			return nil, err
		}
		accounts = append(accounts, trie.Account{Balance: account.Balance, Nonce: account.Nonce})
	}
	return accounts, nil
}

// startSuccessor runs the commands of docs/operations.md, for new keys, and starts the nodes as a devnet.
func startSuccessor(ctx context.Context, r *Run, stateDirectory string) (*devnet.Network, error) {
	directory, statements := filepath.Join(r.Directory, "successor"), filepath.Join(r.Directory, "statements")
	public := filepath.Join(directory, "public")
	var commands, deals, finishes [][]string
	for _, peer := range r.listAllNodes() {
		nodeDirectory := filepath.Join(directory, r.GetName(peer))
		identityName := r.GetName(peer) + ".identity.json"
		if err := errors.Join(os.MkdirAll(public, 0o755), os.Symlink(filepath.Join(nodeDirectory, identityName), filepath.Join(public, identityName))); err != nil {
			return nil, err
		}
		keysPath := filepath.Join(nodeDirectory, config.KeysFileName)
		newKeys := []string{"keys", "new", "--role", string(r.getNode(int(peer)).Role), "--name", r.GetName(peer), "--dir", nodeDirectory,
			"--address", devnet.FormatLoopbackAddress(1 + int(peer)), // The devnet assigns the ports.
			"--set", "genesis_file=../" + genesis.FileName, "--set", "accounts_file=../" + genesis.AccountsFileName, "--set", "peers_file=../" + config.PeersFileName}
		if positions.IsProducer(r.Chain, peer) {
			commands = append(commands, newKeys)
			deals = append(deals, []string{"dkg", "deal", "--keys", keysPath, "--public", public})
			finishes = append(finishes, []string{"dkg", "finish", "--keys", keysPath, "--public", public})
		} else {
			commands = append(commands, append(newKeys, "--checkers", fmt.Sprint(r.Chain.GetGenesisEpoch().Hosts[positions.GetHostIndex(r.Chain, peer)].CheckerCount)),
				[]string{"checker", "record", "stop", "--config", r.getConfigPath(peer), "--dir", statements, "--permanently"})
		}
	}
	// The hosts may have voted on a block that the killed producers never finished, which leaves no quorum of statements.
	assemble := []string{"genesis", "successor", "--name", "successor", "--test-network", "--public", public, "--dir", directory, "--predecessor", r.GenesisPath,
		"--accept-revert-risk", "--state", stateDirectory, "--stop-statements", statements, "--predecessor-data", r.getNode(int(r.getGateway(0))).DataDirectory}
	for _, arguments := range append(slices.Concat(commands, deals, finishes), assemble) {
		if _, err := RunCommand(ctx, arguments...); err != nil {
			return nil, err
		}
	}
	return devnet.Start(ctx, devnet.Options{Directory: directory, BuildCommand: buildHonestCommand})
}

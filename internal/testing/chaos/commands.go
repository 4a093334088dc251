package chaos

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/internal/tools/bench"
	"github.com/sitarapay/bucketchain/internal/tools/cli"
	"github.com/sitarapay/bucketchain/protocol"
)

// RunCommand runs a command of bucketchain in this process, and returns its standard output.
func RunCommand(ctx context.Context, arguments ...string) (output []byte, err error) {
	var outputBuffer bytes.Buffer
	root := cli.NewRootCommand()
	root.SilenceUsage, root.SilenceErrors = true, true
	root.SetArgs(arguments)
	root.SetOut(&outputBuffer)
	root.SetErr(io.Discard)
	if err = root.ExecuteContext(ctx); err != nil {
		err = fmt.Errorf("bucketchain %s: %w", strings.Join(arguments[:min(2, len(arguments))], " "), err)
	}
	return outputBuffer.Bytes(), err
}

// commandRunner runs the commands of wallets and operators against a run's network.
type commandRunner struct{ run *Run }

// verifyProofOffline saves proof in the run's directory and checks it with the genesis file alone.
// After epoch 1, the command also needs endpoints, for the epoch proofs.
func (c *commandRunner) verifyProofOffline(ctx context.Context, proof *protocol.FraudProof) error {
	r := c.run
	path := filepath.Join(r.Directory, fmt.Sprintf("fraud-proof-%d-%.8s.bin", proof.Header.Height, proof.Header.Hash()))
	if err := os.WriteFile(path, protocol.Encode(proof), 0o644); err != nil {
		return err
	}
	arguments := []string{"fraud", "verify", path, "--genesis", r.GenesisPath}
	if r.Chain.GetLatestEpoch().Index > 1 {
		arguments = append(arguments, "--endpoints", strings.Join(r.Endpoints, ","))
	}
	_, err := RunCommand(ctx, arguments...)
	return err
}

// printedPayment is the output of wallet send.
type printedPayment struct {
	ID     string
	State  client.State
	Number uint64
	List   *struct{ Anchor uint64 } `json:"inclusion_list"`
}

func (c *commandRunner) getWalletDirectory(accountIndex uint64) string {
	return filepath.Join(c.run.Directory, fmt.Sprint("wallet-", accountIndex))
}

// runWalletSend pays the merchant from a test account.
func (c *commandRunner) runWalletSend(ctx context.Context, accountIndex uint64, flags ...string) (payment printedPayment, err error) {
	output, err := RunCommand(ctx, append([]string{"wallet", "send", "--json", "--genesis", c.run.GenesisPath, "--endpoints", strings.Join(c.run.Endpoints, ","),
		"--state-dir", c.getWalletDirectory(accountIndex), "--test-account", fmt.Sprint(accountIndex), "--to", getMerchant().String(), "--amount", "1"}, flags...)...)
	if err == nil {
		err = json.Unmarshal(output, &payment)
	}
	return payment, err
}

// payWithCommand runs wallet send for a censored key. The wallet has no state, so it also needs checkers for its nonce.
func (c *commandRunner) payWithCommand(ctx context.Context, keyIndex uint64) error {
	startTime := time.Now()
	payment, err := c.runWalletSend(ctx, byzantine.FirstCensoredAccount+keyIndex)
	if err != nil {
		return err
	}
	if payment.State != client.StateFinal || payment.List == nil || payment.Number == 0 {
		return fmt.Errorf("wallet send printed %+v, expected the state %s with a number and an inclusion list", payment, client.StateFinal)
	}
	c.run.ExpectAtMost("wallet_send.blocks_from_anchor_to_receipt", float64(payment.Number)-float64(payment.List.Anchor), protocol.ListDeadlineOffset)
	c.run.Measure("wallet_send.duration_ms", bench.ConvertToMS(time.Since(startTime)))
	return nil
}

// runStakeCommand runs a subcommand of 'stake' with its own state directory for each value of store. result may be nil.
func (c *commandRunner) runStakeCommand(ctx context.Context, result any, store string, arguments ...string) error {
	r := c.run
	output, err := RunCommand(ctx, slices.Concat([]string{"stake"}, arguments,
		[]string{"--json", "--genesis", r.GenesisPath, "--endpoints", strings.Join(r.Endpoints, ","), "--state-dir", filepath.Join(r.Directory, "wallet-"+store)})...)
	if err != nil || result == nil {
		return err
	}
	return json.Unmarshal(output, result)
}

// changeConfiguration runs the operators' commands, with flags for 'stake propose', and returns once a final block has the result.
func (c *commandRunner) changeConfiguration(ctx context.Context, name string, signerDirectories []string, flags ...string) error {
	r := c.run
	proposal := []string{"--proposal", filepath.Join(r.Directory, name+".json")}
	approvals, sequence := []string{"--approvals", filepath.Join(r.Directory, name+"-approvals")}, r.Chain.GetLatestEpoch().Configuration.Sequence+1
	commands := [][]string{slices.Concat([]string{"propose"}, proposal, flags)}
	for _, directory := range signerDirectories {
		commands = append(commands, slices.Concat([]string{"approve", "--node-dir", directory}, proposal, approvals))
	}
	for _, command := range append(commands, slices.Concat([]string{"apply"}, proposal, approvals)) {
		if err := c.runStakeCommand(ctx, nil, name, command...); err != nil {
			return err
		}
	}
	if err := WaitUntil(ctx, "the configuration "+name, func() bool { return r.Observer.getFinalEpoch().Configuration.Sequence == sequence }); err != nil {
		return err
	}
	// Operators repeat the command until the configuration is applied, and that is no error.
	return c.runStakeCommand(ctx, nil, name, slices.Concat([]string{"apply"}, proposal, approvals)...)
}

package chaos

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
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

// verifyProofOffline saves proof in the run's directory and checks it with the genesis file alone.
// After epoch 1, the command also needs endpoints, for the epoch proofs.
func (r *Run) verifyProofOffline(ctx context.Context, proof *protocol.FraudProof) error {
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

func (r *Run) getWalletDirectory(accountIndex uint64) string {
	return filepath.Join(r.Directory, fmt.Sprint("wallet-", accountIndex))
}

// runWalletSend pays the merchant from a test account.
func (r *Run) runWalletSend(ctx context.Context, accountIndex uint64, flags ...string) (payment printedPayment, err error) {
	output, err := RunCommand(ctx, append([]string{"wallet", "send", "--json", "--genesis", r.GenesisPath, "--endpoints", strings.Join(r.Endpoints, ","),
		"--state-dir", r.getWalletDirectory(accountIndex), "--test-account", fmt.Sprint(accountIndex), "--to", getMerchant().String(), "--amount", "1"}, flags...)...)
	if err == nil {
		err = json.Unmarshal(output, &payment)
	}
	return payment, err
}

// payWithCommand runs wallet send for a censored key. The wallet has no state, so it also needs checkers for its nonce.
func (r *Run) payWithCommand(ctx context.Context, keyIndex uint64) error {
	startTime := time.Now()
	payment, err := r.runWalletSend(ctx, byzantine.FirstCensoredAccount+keyIndex)
	if err != nil {
		return err
	}
	if payment.State != client.StateFinal || payment.List == nil || payment.Number == 0 {
		return fmt.Errorf("wallet send printed %+v, expected the state %s with a number and an inclusion list", payment, client.StateFinal)
	}
	r.ExpectAtMost("wallet_send.blocks_from_anchor_to_receipt", float64(payment.Number)-float64(payment.List.Anchor), protocol.ListDeadlineOffset)
	r.Measure("wallet_send.duration_ms", bench.ConvertToMS(time.Since(startTime)))
	return nil
}

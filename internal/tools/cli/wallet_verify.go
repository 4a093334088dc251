package cli

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/internal/tools/wallet"
	"github.com/sitarapay/bucketchain/protocol"
)

func newWalletVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify FILE",
		Short: "Verify a receipt offline",
		Long: "Verify a receipt offline. The exit status is zero only if the receipt is genuine, the transfer executed,\n" +
			"and it matches --to, --amount, --memo and --id where they are given. An earlier order's receipt would match\n" +
			"--to and --amount alone, so they need --memo, --id or --any-order. With --id alone, the receipt's memo must be\n" +
			"empty or that ID, because another memo could name a second order. A receipt of an epoch that the wallet has\n" +
			"not seen needs --endpoints or a running --dir once.",
		Example: "  bucketchain wallet verify receipt.bin --genesis devnet/genesis.json --to-test-account 1 --amount 250 --id order-1",
		Args:    cobra.ExactArgs(1),
	}
	output, network := NewOutput(command), addWalletNetworkFlags(command)
	transfer := addTransferFlags(command, network)
	var expected client.Expectation
	command.Flags().StringVar(&expected.IdempotencyKey, "id", "", "the `key` that the payer had to pass to 'wallet send --id'")
	command.Flags().BoolVar(&expected.AllowAnyOrder, "any-order", false, "accept the receipt of any order; you must then accept each transfer ID only once")
	uri := addInvoiceFlag(command, "the payment request that the transfer must have paid in time")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		content, err := os.ReadFile(arguments[0])
		if err != nil {
			return err
		}
		chain, receipt, err := network.verifyReceiptFile(command.Context(), content)
		if err == nil && uri.invoice != nil {
			err = errors.Join(uri.checkAmount(transfer.amount), uri.checkReceipt(chain, receipt))
		} else if err == nil {
			err = transfer.checkReceipt(command, receipt, expected)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", arguments[0], addFlagHint(err))
		}
		view, err := wallet.NewReceiptView(chain, receipt)
		if err != nil {
			return err
		}
		return output.PrintResult(view, view.WriteText)
	}
	return command
}

// verifyReceiptFile returns a receipt of the pinned chain or of a predecessor, with that chain.
func (f *walletNetworkFlags) verifyReceiptFile(ctx context.Context, content []byte) (*protocol.Chain, *client.Receipt, error) {
	encoded, err := wallet.ParseReceiptFile(content)
	if err != nil {
		return nil, nil, err
	}
	// With a pinned hash alone, the endpoints may be needed once for the genesis.
	config, err := f.buildConfig(len(f.endpoints) == 0 || f.locateGenesis() != "")
	if err != nil {
		return nil, nil, err
	}
	if err := f.addFirstEpochProof(&config, encoded); err != nil {
		return nil, nil, err
	}
	lightClient, err := f.openStore(ctx, config)
	// A state that has moved to a successor knows which blocks of the pinned chain that successor kept.
	moved, hasMoved := errors.AsType[*client.StoreChainError](err)
	if hasMoved {
		lightClient, err = f.openStore(ctx, client.Config{GenesisHash: moved.ChainID})
	}
	if err != nil {
		return nil, nil, err
	}
	receipt, err := lightClient.VerifyReceipt(encoded)
	if errors.Is(err, protocol.ErrUnknownEpoch) && len(config.Endpoints) == 0 && !hasMoved {
		if config.Endpoints, err = f.listEndpoints(); err != nil {
			return nil, nil, fmt.Errorf("the receipt names an epoch that this wallet must fetch once: %w", err)
		}
		if lightClient, err = f.openStore(ctx, config); err == nil {
			receipt, err = lightClient.VerifyReceipt(encoded)
		}
	}
	if err != nil {
		return nil, nil, err
	}
	chainID := receipt.Certificate.Header.ChainID
	if hasMoved && chainID != config.GenesisHash {
		return nil, nil, fmt.Errorf("the receipt is of chain %s, expected %s", chainID, config.GenesisHash)
	}
	chain, err := lightClient.LoadChain(chainID)
	return chain, receipt, err
}

// addFirstEpochProof lets a receipt of epoch 1 verify offline: the genesis file has that epoch's record, and the receipt's certificate proves it.
func (f *walletNetworkFlags) addFirstEpochProof(config *client.Config, encodedReceipt []byte) error {
	var receipt protocol.Receipt
	if f.locateGenesis() == "" || protocol.Decode(encodedReceipt, &receipt) != nil {
		return nil
	}
	_, chain, err := genesis.Load(f.locateGenesis())
	if err != nil {
		return err
	}
	if first := chain.GetFirstEpochState(); first != nil && first.Record.Hash() == receipt.Certificate.Header.RegistryHash {
		config.EpochProofs[chain.ID] = [][]byte{protocol.Encode(&protocol.EpochProof{Certificate: receipt.Certificate, Record: first.Record})}
	}
	return nil
}

// checkReceipt compares the result, and each field whose flag was given.
func (f *transferFlags) checkReceipt(command *cobra.Command, receipt *client.Receipt, expected client.Expectation) (err error) {
	expected.Recipient, expected.Amount = receipt.Proof.Transfer.Recipient, receipt.Proof.Transfer.Amount
	hasRecipient := command.Flags().Changed("to") || f.testRecipient.isSet
	if hasRecipient {
		if expected.Recipient, err = f.getRecipient(protocol.ParseAddress); err != nil {
			return err
		}
	}
	if f.amount.isSet {
		expected.Amount = f.amount.value
	}
	if command.Flags().Changed("memo") {
		expected.Memo = &f.memo
	}
	// Without any expectation the command only shows what the receipt proves.
	expected.AllowAnyOrder = expected.AllowAnyOrder || !hasRecipient && !f.amount.isSet && expected.Memo == nil && expected.IdempotencyKey == ""
	if err = expected.Check(receipt); errors.Is(err, client.ErrNoOrder) {
		return errors.New("an earlier order's receipt would also match: name the order with --memo or --id, or pass --any-order and accept each transfer ID only once")
	}
	return err
}

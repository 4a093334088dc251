package audit

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math"
	"os"

	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// ledger is a second implementation of the execution rules of docs/protocol.md.
// It must share no execution code with the nodes, or their bugs would pass the audit.
type ledger struct {
	accountTree
	burned uint64
}

type accountKeys struct{ sender, recipient trie.Key }

// loadLedger returns the genesis state from the accounts file at path, or from derived accounts if path is empty.
func loadLedger(ctx context.Context, chain *protocol.Chain, path string) (*ledger, error) {
	input, err := openAccounts(ctx, chain, path)
	if err != nil {
		return nil, fmt.Errorf("%w: %w; pass the network's accounts.bin as --accounts", ErrUnavailable, err)
	}
	defer input.Close()
	l := newLedger()
	l.reserveAccounts(int(chain.AccountCount))
	if _, err := state.ScanSnapshot(bufio.NewReader(input), func(leaf trie.Leaf) error { l.setAccount(leaf.Key, leaf.Account); return ctx.Err() }); err != nil {
		return nil, fmt.Errorf("%w: reading %q as the network's accounts.bin: %w", ErrUnavailable, path, err)
	}
	if root := protocol.Hash(l.computeRoot()); root != chain.StateRoot {
		return nil, fmt.Errorf("%w: accounts file %q gives state root %s, the genesis has %s", ErrUnavailable, path, root, chain.StateRoot)
	}
	return l, nil
}

func openAccounts(ctx context.Context, chain *protocol.Chain, path string) (io.ReadCloser, error) {
	if path != "" {
		return os.Open(path)
	}
	derived, err := genesis.LoadState(ctx, chain, "")
	if err != nil {
		return nil, err
	}
	reader, writer := io.Pipe()
	go func() {
		snapshot := derived.OpenSnapshot()
		defer snapshot.Close()
		_, err := snapshot.WriteTo(writer)
		writer.CloseWithError(err)
	}()
	return reader, nil
}

func newLedger() *ledger { return &ledger{accountTree: newAccountTree()} }

// execute applies a transfer in the block with the given number.
func (l *ledger) execute(transfer *protocol.Transfer, keys accountKeys, number uint64) protocol.Result {
	sender, exists := l.getAccount(keys.sender)
	if !exists || transfer.Nonce != sender.Nonce || number > transfer.Expiry || sender.Nonce == math.MaxUint64 {
		return protocol.ResultSkipped
	}
	hasFunds := sender.Balance >= transfer.Amount && sender.Balance-transfer.Amount >= transfer.Fee
	recipient, _ := l.getAccount(keys.recipient)
	hasRoom := keys.recipient == keys.sender || math.MaxUint64-recipient.Balance >= transfer.Amount
	fee := min(transfer.Fee, sender.Balance)
	l.burned += fee
	sender = trie.Account{Balance: sender.Balance - fee, Nonce: sender.Nonce + 1}
	if !hasFunds || !hasRoom {
		l.setAccount(keys.sender, sender)
		return protocol.ResultFailed
	}
	sender.Balance -= transfer.Amount
	l.setAccount(keys.sender, sender)
	recipient, _ = l.getAccount(keys.recipient)
	recipient.Balance += transfer.Amount
	l.setAccount(keys.recipient, recipient)
	return protocol.ResultExecuted
}

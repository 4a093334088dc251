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

// accountKeys are the accounts of one transfer. additional is its sponsor or its deposit marker, or zero.
type accountKeys struct{ sender, recipient, additional trie.Key }

var treasuryKey = protocol.GetTreasuryAddress().TrieKey()

func newAccountKeys(transfer *protocol.Transfer, id protocol.Hash) accountKeys {
	keys := accountKeys{sender: transfer.Sender.Address().TrieKey(), recipient: transfer.Recipient.TrieKey()}
	if sponsor, isSponsored := transfer.GetSponsor(); isSponsored {
		keys.additional = sponsor.Address().TrieKey()
	} else if transfer.Kind() == protocol.KindDeposit {
		keys.additional = protocol.GetDepositMarker(id).TrieKey()
	}
	return keys
}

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

// execute applies a transfer in the block with the given number. configuration is nil before version 3.
func (l *ledger) execute(configuration *protocol.Configuration, transfer *protocol.Transfer, keys accountKeys, number uint64) (_ protocol.Result, paidFee uint64) {
	kind := transfer.Kind()
	sender, exists := l.getAccount(keys.sender)
	if kind != protocol.KindPayout {
		if !exists || transfer.Nonce != sender.Nonce || number > transfer.Expiry || sender.Nonce == math.MaxUint64 {
			return protocol.ResultSkipped, 0
		}
		sender.Nonce++
		l.setAccount(keys.sender, sender)
	}
	payerKey, payer, hasFunds := keys.sender, sender, sender.Balance >= transfer.Amount && sender.Balance-transfer.Amount >= transfer.Fee
	if kind == protocol.KindSponsored {
		payerKey = keys.additional
		payer, _ = l.getAccount(payerKey)
		hasFunds = sender.Balance >= transfer.Amount && payer.Balance >= transfer.Fee
		if payer != (trie.Account{}) || transfer.Fee == 0 {
			payer.SponsoredCount++
			l.setAccount(payerKey, payer)
		}
	}
	recipient, _ := l.getAccount(keys.recipient)
	hasRoom := keys.recipient == keys.sender || math.MaxUint64-recipient.Balance >= transfer.Amount
	isDeposit := kind == protocol.KindDeposit
	isAllowed := configuration == nil || isDeposit == (keys.recipient == treasuryKey) && (!isDeposit || transfer.Amount == configuration.BondAmount)
	paidFee = min(transfer.Fee, payer.Balance)
	if l.addToBalance(payerKey, -paidFee); configuration == nil {
		l.burned += paidFee
	} else {
		l.addToBalance(treasuryKey, paidFee)
	}
	if !hasFunds || !hasRoom || !isAllowed {
		return protocol.ResultFailed, paidFee
	}
	l.addToBalance(keys.sender, -transfer.Amount)
	l.addToBalance(keys.recipient, transfer.Amount)
	if isDeposit {
		treasury, _ := l.getAccount(treasuryKey)
		marker, _ := l.getAccount(keys.additional)
		treasury.Nonce++
		marker.Nonce = treasury.Nonce
		l.setAccount(treasuryKey, treasury)
		l.setAccount(keys.additional, marker)
	}
	return protocol.ResultExecuted, paidFee
}

// addToBalance adds modulo 2^64. It creates no account for a delta of 0.
func (l *ledger) addToBalance(key trie.Key, delta uint64) {
	if delta != 0 {
		account, _ := l.getAccount(key)
		account.Balance += delta
		l.setAccount(key, account)
	}
}

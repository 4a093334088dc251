package genesis

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"os"
	"strings"

	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/platform/csvtable"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// MaxDerivedAccounts bounds DeriveAccounts, which needs about 250 bytes of memory per account.
const MaxDerivedAccounts = 200_000_000

const derivationChunkSize = 1024

// Accounts is a genesis state.
type Accounts struct {
	State       *state.State
	TotalSupply uint64
}

// BuildAccounts returns the genesis state that holds leaves, which it reorders.
func BuildAccounts(leaves []trie.Leaf) (*Accounts, error) {
	built, err := state.Build(0, leaves)
	if err != nil {
		return nil, err
	}
	accounts := &Accounts{State: built}
	for index := range leaves {
		accounts.TotalSupply += leaves[index].Balance // state.Build has checked the sum
	}
	return accounts, nil
}

// DeriveAccounts returns the first count test accounts, whose keys anyone can compute. It uses every core.
func DeriveAccounts(ctx context.Context, count uint64) (*Accounts, error) {
	if count < 1 || count > MaxDerivedAccounts {
		return nil, fmt.Errorf("derived account count is %d, expected 1 to %d", count, MaxDerivedAccounts)
	}
	leaves := make([]trie.Leaf, count)
	err := parallel.RunChunks(len(leaves), derivationChunkSize, func(start, end int) error {
		for index := start; index < end && ctx.Err() == nil; index++ {
			leaves[index] = trie.Leaf{Key: deriveTestAddress(index).TrieKey(), Account: trie.Account{Balance: protocol.TestAccountBalance}}
		}
		return ctx.Err()
	})
	if err != nil {
		return nil, err
	}
	return BuildAccounts(leaves)
}

func deriveTestAddress(index int) protocol.Address {
	return protocol.DeriveTestAccountKey(uint64(index)).PublicKey().Address()
}

// ReadAccountsCSV returns the accounts of a table with the columns address and balance. unit is the new chain's.
func ReadAccountsCSV(input io.Reader, unit protocol.Unit) (*Accounts, error) {
	var leaves []trie.Leaf
	var supply uint64
	lineByAddress := map[protocol.Address]int{}
	columns := []csvtable.Column{{Name: "address", Kind: csvtable.Address}, {Name: "balance", Kind: csvtable.Number}}
	err := csvtable.Read(input, columns, func(row *csvtable.Row) error {
		address, err := protocol.ParseAddress(strings.TrimPrefix(row.GetText("address"), "'")) // an apostrophe marks a text cell
		if err != nil {
			return row.NewError("address", fmt.Sprintf("is not 64 hex digits or a valid bech32m address (%v); format the column as text, and remove rows that are not accounts", err))
		}
		if line, isRepeated := lineByAddress[address]; isRepeated {
			return row.NewError("address", fmt.Sprintf("repeats line %d; merge the two rows", line))
		}
		lineByAddress[address] = row.Line
		balance, err := row.ParseAmount("balance", func() (protocol.Unit, error) { return unit, nil })
		if err != nil {
			return err
		}
		var carry uint64
		if supply, carry = bits.Add64(supply, balance, 0); carry != 0 {
			return row.NewError("balance", "takes the total supply above 18446744073709551615; use a larger unit")
		}
		leaves = append(leaves, trie.Leaf{Key: address.TrieKey(), Account: trie.Account{Balance: balance}})
		return nil
	})
	if err != nil {
		return nil, err
	}
	if len(leaves) == 0 {
		return nil, errors.New("the table has no account; add a row below the header")
	}
	return BuildAccounts(leaves)
}

// Create writes a new accounts file.
func (a *Accounts) Create(path string) error {
	snapshot := a.State.OpenSnapshot()
	defer snapshot.Close()
	return durablefile.Create(path, durablefile.Public, snapshot)
}

// LoadState returns the genesis state of chain from the accounts file at path, checked against the state root.
// With an empty path it derives the accounts of a test network.
func LoadState(ctx context.Context, chain *protocol.Chain, path string) (*state.State, error) {
	loaded, err := readOrDeriveState(ctx, chain, path)
	if err != nil {
		return nil, err
	}
	if number, root := loaded.GetHead(); number != 0 || root != chain.StateRoot {
		return nil, fmt.Errorf("accounts_file %q gives state root %x at number %d, expected the genesis state root %s", path, root, number, chain.StateRoot)
	}
	return loaded, nil
}

func readOrDeriveState(ctx context.Context, chain *protocol.Chain, path string) (*state.State, error) {
	if path == "" {
		if !chain.IsTestNetwork {
			return nil, errors.New("accounts_file is empty, but only a test network has derived accounts")
		}
		accounts, err := DeriveAccounts(ctx, chain.AccountCount)
		if err != nil {
			return nil, err
		}
		return accounts.State, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	loaded, err := state.ReadSnapshot(bufio.NewReader(file))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return loaded, nil
}

// FindAccount returns the genesis state of address, which may be empty, from the accounts file at path.
func FindAccount(chain *protocol.Chain, path string, address protocol.Address) (account trie.Account, _ error) {
	key := address.TrieKey()
	err := ScanState(path, &chain.GenesisCertificate().Header, func(leaf trie.Leaf) error {
		if leaf.Key == key {
			account = leaf.Account
		}
		return nil
	})
	return account, err
}

// VerifyAccounts checks the accounts file at path against the state root, account count and total supply of spec.
func VerifyAccounts(spec *protocol.Spec, path string) error {
	var count, supply, carry uint64
	manifest, err := scanAccountsFile(path, func(leaf trie.Leaf) error {
		count++
		if supply, carry = bits.Add64(supply, leaf.Balance, 0); carry != 0 {
			return state.ErrSupplyOverflow
		}
		return nil
	})
	if err != nil {
		return err
	}
	if manifest.Number != 0 || manifest.Root != spec.StateRoot || count != spec.AccountCount || supply != spec.TotalSupply {
		return fmt.Errorf("%s has number %d, state root %x, %d accounts and supply %d, expected 0, %s, %d and %d",
			path, manifest.Number, manifest.Root, count, supply, spec.StateRoot, spec.AccountCount, spec.TotalSupply)
	}
	return nil
}

package mempool

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// makeTransfer returns an unsigned transfer between numbered accounts.
func makeTransfer(sender, recipient int, nonce uint64) protocol.Transfer {
	transfer := protocol.Transfer{Recipient: getAddress(recipient), Amount: 1, Nonce: nonce, Expiry: math.MaxUint64}
	binary.BigEndian.PutUint64(transfer.Sender[:], uint64(sender))
	return transfer
}

func getAddress(account int) protocol.Address {
	var transfer protocol.Transfer
	binary.BigEndian.PutUint64(transfer.Sender[:], uint64(account))
	return transfer.Sender.Address()
}

type failureReporter interface {
	Fatalf(format string, args ...any)
}

// chain is a ledger of nonces that drives a pool.
type chain struct {
	pool               *Pool
	number, intervalMS uint64
	mutex              sync.RWMutex
	nonces             map[protocol.Address]uint64
}

func newChain(config Config, accountCount int) *chain {
	c := &chain{intervalMS: 1000, nonces: map[protocol.Address]uint64{}}
	for account := range accountCount {
		c.nonces[getAddress(account)] = 0
	}
	c.pool = New(config, c, Head{})
	return c
}

func (c *chain) GetNonce(address protocol.Address) (uint64, bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	nonce, exists := c.nonces[address]
	return nonce, exists
}

func (c *chain) getHead() Head {
	return Head{Number: c.number, TimestampMS: c.number * c.intervalMS}
}

func (c *chain) clone() *chain {
	return &chain{number: c.number, nonces: maps.Clone(c.nonces)}
}

func (c *chain) submit(transfer protocol.Transfer) error {
	return c.pool.Add([]*Entry{makeEntry(transfer)}, Local)[0]
}

// apply executes transfers as part of the next block and returns how many are skipped.
func (c *chain) apply(transfers []protocol.Transfer) (skippedCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for i := range transfers {
		transfer, sender := &transfers[i], transfers[i].Sender.Address()
		if nonce, exists := c.nonces[sender]; !exists || nonce != transfer.Nonce || transfer.Expiry <= c.number {
			skippedCount++
			continue
		}
		c.nonces[sender]++
		if _, exists := c.nonces[transfer.Recipient]; !exists {
			c.nonces[transfer.Recipient] = 0
		}
	}
	return skippedCount
}

// execute finalizes a block of prefix and selected. No selected transfer may be skipped.
func (c *chain) execute(t failureReporter, prefix []protocol.Transfer, selected []*Entry) {
	c.apply(prefix)
	transfers := slices.Clone(prefix)
	for _, entry := range selected {
		transfers = append(transfers, entry.Transfer)
	}
	if skippedCount := c.apply(transfers[len(prefix):]); skippedCount > 0 {
		t.Fatalf("%d selected transfers are skipped", skippedCount)
	}
	c.number++
	c.pool.Finalize(c.getHead(), transfers)
}

func (c *chain) finalize(t failureReporter, limit int) []*Entry {
	selected := c.pool.Select(limit, nil)
	c.execute(t, nil, selected)
	return selected
}

func makeEntry(transfer protocol.Transfer) *Entry { return NewEntry(protocol.Hash{1}, transfer) }

// GetAccounts implements Accounts.
func (c *chain) GetAccounts(addresses []protocol.Address) []trie.Slot {
	accounts := make([]trie.Slot, len(addresses))
	for i, address := range addresses {
		accounts[i].Nonce, accounts[i].Exists = c.GetNonce(address)
	}
	return accounts
}

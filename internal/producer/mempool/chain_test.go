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

// chain is a ledger that drives a pool.
type chain struct {
	pool               *Pool
	number, intervalMS uint64
	mutex              sync.RWMutex
	accounts           map[protocol.Address]trie.Slot
}

func newChain(config Config, accountCount int) *chain {
	c := &chain{intervalMS: 1000, accounts: map[protocol.Address]trie.Slot{}}
	for account := range accountCount {
		c.setAccount(account, 1<<40, 0)
	}
	c.pool = New(config, c, Head{})
	return c
}

func (c *chain) setAccount(account int, balance, nonce uint64) {
	c.accounts[getAddress(account)] = trie.Slot{Exists: true, Account: trie.Account{Balance: balance, Nonce: nonce}}
}

func (c *chain) selectNext(limit int) []*Entry { return c.pool.Select(c, c.number+1, limit) }

func (c *chain) getHead() Head {
	return Head{Number: c.number, TimestampMS: c.number * c.intervalMS}
}

func (c *chain) clone() *chain {
	return &chain{number: c.number, accounts: maps.Clone(c.accounts)}
}

func (c *chain) submit(transfer protocol.Transfer) error {
	return c.pool.Add([]*Entry{makeEntry(transfer)}, Local)[0]
}

// apply executes transfers as part of the next block and returns how many are skipped or do not pay their fee.
func (c *chain) apply(transfers []protocol.Transfer) (unpaidCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for i := range transfers {
		transfer, address := &transfers[i], transfers[i].Sender.Address()
		slots := map[protocol.Address]*trie.Slot{transfer.Recipient: new(c.accounts[transfer.Recipient])}
		slots[address] = new(c.accounts[address])
		if canPay := slots[address].Balance >= transfer.Fee; protocol.ApplyTransfer(transfer, c.number+1, slots[address], slots[transfer.Recipient]) == protocol.ResultSkipped || !canPay {
			unpaidCount++
		}
		c.accounts[address], c.accounts[transfer.Recipient] = *slots[address], *slots[transfer.Recipient]
	}
	return unpaidCount
}

// execute finalizes a block of prefix and selected. Every selected transfer must use its nonce and pay its fee.
func (c *chain) execute(t failureReporter, prefix []protocol.Transfer, selected []*Entry) {
	c.apply(prefix)
	transfers := slices.Clone(prefix)
	for _, entry := range selected {
		transfers = append(transfers, entry.Transfer)
	}
	if unpaidCount := c.apply(transfers[len(prefix):]); unpaidCount > 0 {
		t.Fatalf("%d selected transfers are skipped or do not pay their fee", unpaidCount)
	}
	c.number++
	c.pool.Finalize(c.getHead(), transfers)
}

func (c *chain) finalize(t failureReporter, limit int) []*Entry {
	selected := c.selectNext(limit)
	c.execute(t, nil, selected)
	return selected
}

func makeEntry(transfer protocol.Transfer) *Entry { return NewEntry(protocol.Hash{1}, transfer) }

// GetAccounts implements Accounts.
func (c *chain) GetAccounts(addresses []protocol.Address) []trie.Slot {
	accounts := make([]trie.Slot, len(addresses))
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for i, address := range addresses {
		accounts[i] = c.accounts[address]
	}
	return accounts
}

func (c *chain) checkEntry(entry *Entry, origin Origin) error {
	entries := []*Entry{entry}
	return c.pool.checkEntries(entries, c.GetAccounts(listSenders(entries)), origin)[0]
}

func (c *chain) countRecipients() (sum int) {
	for _, count := range c.pool.recipientCounts {
		sum += int(count)
	}
	return sum
}

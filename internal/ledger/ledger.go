// Package ledger keeps the account state and the final blocks in step. It executes blocks and commits them.
package ledger

import (
	"sync"

	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/ledger/epochstore"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// Ledger is safe for concurrent use, except that only one Commit or InstallSnapshot may run at a time.
type Ledger struct {
	Store   *blockstore.Store
	Records *records.Store

	// headMutex is held for writing while the head of Store and accounts differ.
	headMutex sync.RWMutex
	accounts  *state.State
	// replayed counts the blocks that Open replayed on top of the snapshot.
	replayed blockstore.Progress
	// recordedNumber is the highest number whose certificate Commit knows to be durable.
	recordedNumber uint64
}

// Open loads the state after the last block of store. It calls loadGenesisState, unless that is nil, if no
// snapshot is stored.
func Open(store *blockstore.Store, records *records.Store, loadGenesisState func() (*state.State, error)) (*Ledger, error) {
	accounts, replayed, err := store.LoadState(loadGenesisState, store.Chain.VerifyCertificate)
	if err != nil {
		return nil, err
	}
	head := store.GetHead()
	if latest := store.Chain.GetLatestEpoch(); latest.HasState() && epochstore.HasEpoch(store.Chain, &head.Header) {
		if err := accounts.CheckDeposits(latest); err != nil {
			return nil, err
		}
	}
	// After damage, only the snapshot may have the certificate from which the node learns that it lacks epochs.
	if head.Header.Number > records.GetLatestCertificate().Header.Number {
		if err := records.PutCertificate(head); err != nil {
			return nil, err
		}
	}
	return &Ledger{Store: store, Records: records, accounts: accounts, replayed: replayed}, nil
}

// GetState returns the state, which InstallSnapshot replaces.
func (l *Ledger) GetState() *state.State {
	l.headMutex.RLock()
	defer l.headMutex.RUnlock()
	return l.accounts
}

// ReadHead calls read with the head and the state after it. Commits wait meanwhile. It reports false, without that
// call, while a snapshot is being loaded or before the first one has arrived.
func (l *Ledger) ReadHead(read func(head *protocol.Certificate, accounts *state.State)) (hasState bool) {
	l.headMutex.RLock()
	defer l.headMutex.RUnlock()
	head := l.Store.GetHead()
	if hasState = l.accounts.IsAfter(&head.Header); hasState {
		read(head, l.accounts)
	}
	return hasState
}

// HasState returns what ReadHead would.
func (l *Ledger) HasState() bool { return l.ReadHead(func(*protocol.Certificate, *state.State) {}) }

// GetAccounts implements mempool.Accounts. It waits for a commit whose receipts are already served, so that the
// recipient of a final transfer is never an unknown sender.
func (l *Ledger) GetAccounts(addresses []protocol.Address) []trie.Slot {
	return l.GetState().NewView(nil).GetAccounts(addresses)
}

// Commit applies and writes the block after the head, unsynced. hasBody states that Store holds its body.
// onPublished runs as soon as the receipts are readable. They wait only for recordFinal: the body is durable on a quorum of
// producers, and the hosts that signed it keep its transactions.
func (l *Ledger) Commit(certificate *protocol.Certificate, block *Block, hasBody bool, onPublished func(blockstore.Final)) error {
	if err := l.recordFinal(certificate); err != nil {
		return err
	}
	final := blockstore.Final{Certificate: certificate, Block: block.Receipts}
	l.headMutex.Lock()
	l.Store.Publish(final)
	onPublished(final)
	err := l.accounts.Commit(block.Changes)
	l.headMutex.Unlock()
	if err != nil {
		return err
	}
	if err := l.Records.PutCertificate(certificate); err != nil {
		return err
	}
	return l.Store.WriteFinal(final, hasBody)
}

// recordFinal makes certificate or a later one durable, so that an export detects a served block that a crash has lost.
func (l *Ledger) recordFinal(certificate *protocol.Certificate) error {
	if certificate.Header.Number <= l.recordedNumber {
		return nil
	}
	if err := l.Records.PutHighestCertificate(certificate); err != nil {
		return err
	}
	highest, err := l.Records.GetHighestCertificate()
	if err != nil {
		return err
	}
	l.recordedNumber = highest.Header.Number
	return l.Store.Database.Sync()
}

// InstallSnapshot replaces the state and the head with a complete download, on disk first. It releases the old state
// before it loads the new one, so that only one is in memory.
func (l *Ledger) InstallSnapshot(certificate *protocol.Certificate) error {
	if err := l.Records.PutCertificate(certificate); err != nil {
		return err
	}
	if err := l.Store.CommitDownload(certificate.Header.Number); err != nil {
		return err
	}
	l.headMutex.Lock()
	l.accounts.Release()
	l.headMutex.Unlock()
	accounts, _, err := l.Store.LoadState(nil, l.Store.Chain.VerifyCertificate)
	if err != nil {
		return err
	}
	l.headMutex.Lock()
	defer l.headMutex.Unlock()
	l.accounts = accounts
	return nil
}

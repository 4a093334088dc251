// Package service defines what a node offers to its HTTP server.
//
// Every method is safe for concurrent use and never waits for the event loop, so the simulator's clients call
// them directly. A failure that the caller caused, or can retry, is an *api.Error.
package service

import (
	"context"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// MaxPriorityBatchSize is the largest batch of Producer.SubmitTransfers that may use the mempool's reserve, so that
// a flood of large batches does not displace wallets.
const MaxPriorityBatchSize = 64

// Transaction is what a node knows of one transaction. The pointers are shared and immutable.
type Transaction struct {
	Status api.TransactionStatus
	// Certificate and Proof are set for the statuses executed, failed and skipped.
	Certificate *protocol.Certificate
	Proof       *protocol.TransactionProof
}

// Account is an account proof with the certificate that it belongs to.
type Account struct {
	Certificate *protocol.Certificate
	Proof       protocol.AccountProof
	// Slot is what Proof proves. Only Node.GetAccount sets it.
	Slot trie.Slot
}

// HistoryQuery selects one page of the final transactions from or to Address.
type HistoryQuery struct {
	Address protocol.Address
	// Cursor is empty for the first page.
	Cursor string
	Limit  int
	// After, if not nil, excludes the blocks up to that number.
	After *uint64
}

// History is one page of an account's final transactions, newest first.
type History struct {
	Transactions []Transaction
	// NextCursor is empty on the last page.
	NextCursor string
	// FirstNumber is the oldest block that this page and the next ones cover.
	FirstNumber uint64
	// Account is set on the first page of a query with After. Its block is the newest that the page covers.
	Account *Account
}

// Node is the part that every role implements.
type Node interface {
	GetStatus() api.Status
	GetParticipation() api.Participation
	// GetTransaction prefers an executed or failed result to a skipped one.
	GetTransaction(id protocol.Hash) (Transaction, error)
	// GetAccount fails with api.CodeNotReady while the node is behind, and returns a *StaleError with the account of an old head.
	GetAccount(address protocol.Address) (Account, error)
	// SubmitFraudProof verifies, stores and floods proof.
	SubmitFraudProof(proof *protocol.FraudProof) (*protocol.FraudError, error)
	// SubmitNotices verifies, stores and spreads notices, up to the first invalid one.
	SubmitNotices(notices []protocol.Notice) error
}

// Producer is the service of a producer or a gateway.
type Producer interface {
	Node
	// SubmitTransfers returns each transfer's ID, and nil if it is pending or already final.
	// It verifies signatures on the calling goroutine, after the cheap checks.
	SubmitTransfers(transfers []protocol.Transfer) ([]protocol.Hash, []error)
	// GetSuggestedFee returns the lowest fee that is ahead of any congestion. It is at least min_fee.
	GetSuggestedFee() uint64
	// WatchTransactions collects the results of ids, which must not be empty, from the blocks that become final
	// after the call. It ignores skipped results unless acceptsSkipped is set. The caller must stop the watch.
	WatchTransactions(ids []protocol.Hash, acceptsSkipped bool) Watch
	// WatchAccount returns a context that is cancelled by the next final block with a transaction from or to address.
	// The caller must call stop.
	WatchAccount(address protocol.Address) (changed context.Context, stop func())
	GetBlock(number uint64) (*protocol.Block, error)
	// GetBlockCertificate returns the certificate that is stored with a block, without reading its transfers.
	GetBlockCertificate(number uint64) (*protocol.Certificate, error)
	ListAccountTransactions(query HistoryQuery) (History, error)
}

// Checker is a host's service.
type Checker interface {
	Node
	// SubmitForInclusion makes the host obtain an inclusion list for transfer, and then its receipt.
	// It is idempotent. funds is optional and unverified. client identifies the caller for fair sharing.
	SubmitForInclusion(transfer *protocol.Transfer, funds *Account, client string) (protocol.Hash, error)
	// WithdrawSubmission reports that client disconnected before the answer to its SubmitForInclusion call.
	WithdrawSubmission(id protocol.Hash, client string)
	// GetInclusionList returns the newest inclusion list of a submitted transfer, or nil.
	GetInclusionList(id protocol.Hash) *protocol.InclusionList
	// WatchChanges returns a channel that is closed the next time that GetTransaction or GetInclusionList
	// may give a new answer. A waiter calls it before it reads.
	WatchChanges() <-chan struct{}
}

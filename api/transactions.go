package api

import (
	"time"

	"github.com/sitarapay/bucketchain/protocol"
)

// MaxBatchSize is the most transactions that one SubmitRequest may hold.
const MaxBatchSize = 1000

// MinUploadRate is the least rate, in bytes a second, at which a node keeps reading a request's body.
const MinUploadRate = 1024

// ComputeUploadTimeout returns the time that a body of size bytes takes at MinUploadRate.
func ComputeUploadTimeout(size int) time.Duration {
	return time.Duration(size) * time.Second / MinUploadRate
}

// TransactionStatus is what a node knows of a transaction.
type TransactionStatus string

// The statuses. Executed, failed and skipped come with a proof; only the first two are the transfer's last word.
const (
	StatusRefused  TransactionStatus = "refused"
	StatusPending  TransactionStatus = "pending"
	StatusListed   TransactionStatus = "listed"
	StatusExecuted TransactionStatus = "executed"
	StatusFailed   TransactionStatus = "failed"
	StatusSkipped  TransactionStatus = "skipped"
)

// SubmitRequest is the body of POST /v1/transactions. It has exactly one of the two fields.
type SubmitRequest struct {
	Transaction  []byte   `json:"transaction,omitempty" doc:"One encoded transfer."`
	Transactions [][]byte `json:"transactions,omitempty" doc:"Up to 1,000 encoded transfers."`
}

// TransactionResult is one element of a TransactionList.
type TransactionResult struct {
	ID     protocol.Hash     `json:"id"`
	Status TransactionStatus `json:"status"`
	Error  *Error            `json:"error,omitempty" doc:"The reason for the status refused."`
	Number uint64            `json:"number,omitempty" doc:"The block that proof belongs to."`
	Proof  []byte            `json:"proof,omitempty" doc:"An encoded transaction proof. Appended to its certificate, it is a receipt."`
}

// TransactionList answers POST /v1/transactions, in request order, and GET /v1/accounts/{address}/transactions,
// newest first. Results of one block share a certificate.
type TransactionList struct {
	Results      []TransactionResult `json:"results"`
	Certificates []Certificate       `json:"certificates" doc:"One certificate for each number in results."`
	NextCursor   string              `json:"next_cursor,omitempty" doc:"The cursor parameter of the next page of an account's transactions."`
	FirstNumber  uint64              `json:"first_number,omitempty" doc:"The oldest block that this page of an account's transactions and its next pages cover. 1 is the whole chain."`
	LastNumber   uint64              `json:"last_number,omitempty" doc:"The newest block that this page and its next pages cover. Only a first page with the parameter after has it."`
	AccountProof []byte              `json:"account_proof,omitempty" doc:"An encoded proof of the account after the block last_number, whose certificate is in certificates."`
	IsStale      bool                `json:"stale,omitempty" doc:"The node's latest block is too old, and only allow_stale made it answer."`
}

// Transaction answers GET /v1/transactions/{id}.
type Transaction struct {
	ID      protocol.Hash     `json:"id"`
	Status  TransactionStatus `json:"status"`
	Number  uint64            `json:"number,omitempty"`
	Receipt []byte            `json:"receipt,omitempty" doc:"An encoded receipt."`
}

// Account answers GET /v1/accounts/{address}.
type Account struct {
	Address     protocol.Address `json:"address"`
	Exists      bool             `json:"exists"`
	Balance     uint64           `json:"balance,string"`
	Nonce       uint64           `json:"nonce,string"`
	Number      uint64           `json:"number"`
	Certificate []byte           `json:"certificate"`
	Proof       []byte           `json:"proof" doc:"An encoded account proof."`
	IsStale     bool             `json:"stale,omitempty" doc:"The node's latest block is too old, and only allow_stale made it answer."`
}

// InclusionRequest is the body of POST /v1/inclusion-lists.
type InclusionRequest struct {
	Transaction []byte `json:"transaction"`
	// FundsCertificate and FundsProof are optional. They give the transfer priority when lists are full.
	FundsCertificate []byte `json:"funds_certificate,omitempty" doc:"The certificate of funds_proof."`
	FundsProof       []byte `json:"funds_proof,omitempty" doc:"An encoded account proof of the sender."`
}

// InclusionList answers POST /v1/inclusion-lists and is an element of GET /v1/inclusion-lists.
type InclusionList struct {
	Hash           protocol.Hash   `json:"hash"`
	Slot           uint64          `json:"slot" doc:"The final block number that drew the author."`
	Anchor         uint64          `json:"anchor" doc:"The final block number that the confirmations name."`
	Deadline       uint64          `json:"deadline" doc:"The last block number that can hold the transactions."`
	Author         uint32          `json:"author"`
	TransactionIDs []protocol.Hash `json:"transaction_ids"`
	List           []byte          `json:"list" doc:"The encoded inclusion list with its quorum signature."`
}

// InclusionListPage answers GET /v1/inclusion-lists.
type InclusionListPage struct {
	InclusionLists []InclusionList `json:"inclusion_lists"`
	NextCursor     string          `json:"next_cursor,omitempty"`
}

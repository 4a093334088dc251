package main

import (
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
)

const (
	recordVersion = 2
	roleProducer  = "producer"
	roleChecker   = "checker"
	roleGateway   = "gateway"
)

// Record is everything that the clients sent and received. The checks read nothing else.
// Times are milliseconds since the start of the run, on the clients' clock.
type Record struct {
	Version     int
	GenesisJSON []byte
	Nodes       []Node
	// Blobs holds each distinct certificate, block and inclusion list by its SHA-256 digest.
	Blobs        map[Hash][]byte
	Transfers    map[Hash]SentTransfer
	Calls        []Call
	Statuses     []StatusRead
	Certificates []CertificateRead
	Blocks       []BlockRead
	Outcomes     []Outcome
	Accounts     []AccountRead
	Votes        []VoteRead
	Lists        []ListRead
	Events       []EventRead
	FraudProofs  []Accusation
	Evidence     []Accusation
	Histories    []HistoryRead
	Clients      []Client
	Orders       []Order
	ClientRuns   []ClientRun
	Faults       []Fault
	// EpochProofs holds those of every node.
	EpochProofs [][]byte
	// ExitedBonds holds the IDs of the founders' bonds whose exit a node had accepted by ExitMS.
	ExitedBonds []int
	ExitMS      int64
	// HasCensors is set if every producer censored the transfers of kindCensored.
	HasCensors bool
	// LoadEndMS is when new payments and injected faults ended. SweepStartMS is when the last reads began.
	LoadEndMS, SweepStartMS int64
}

// Node is one endpoint. Its name and role are its own claims.
type Node struct{ Name, Role, URL string }

// hasLedger reports whether the node serves the routes of a producer.
func (n Node) hasLedger() bool { return n.Role == roleProducer || n.Role == roleGateway }

// Call is one HTTP request. Status is 0 if no complete response arrived.
type Call struct {
	Node           int
	Route          string
	StartMS, EndMS int64
	Status         int
	Code           string
	HasRetryAfter  bool
	// ExpectedCode is set for a request that is invalid on purpose.
	ExpectedCode string
	// ParseError is set if the body does not have the documented form.
	ParseError string
}

// SentTransfer is a signed transfer. Kind names the workload case that made it.
type SentTransfer struct {
	Encoded     []byte
	Kind        string
	FirstSentMS int64
}

// Status is the body of /v1/status.
type Status struct {
	ChainID            Hash `json:"chain_id"`
	Name, Role, Detail string
	FinalNumber        uint64 `json:"final_number"`
	FinalHeight        uint64 `json:"final_height"`
	FinalHash          Hash   `json:"final_hash"`
	FirstNumber        uint64 `json:"first_number"`
	Height             uint64
	Ready, Stalled     bool
}

// StatusRead is one request for /v1/status or /readyz, answered or not.
type StatusRead struct {
	Call
	Body Status
}

func (r StatusRead) isReady() bool {
	return r.Body.Ready || r.Route == "GET /readyz" && r.Status == http.StatusOK
}

// CertificateRead is a certificate from any route, with the number that the node claimed for it.
type CertificateRead struct {
	Call
	Number uint64
	Blob   Hash
}

// BlockRead is a block that a producer served for Number.
type BlockRead struct {
	Call
	Number uint64
	Blob   Hash
}

// Outcome is a node's answer about one transfer: a status, a refusal or a receipt.
type Outcome struct {
	Call
	ID                 Hash
	State, RefusalCode string
	Number             uint64
	Certificate        Hash
	Proof              []byte
}

// AccountRead is a balance with its proof.
type AccountRead struct {
	Call
	Address, Certificate   Hash
	Exists                 bool
	Balance, Nonce, Number uint64
	Proof                  []byte
	// IsProofOnly is set if the answer has no Exists, Balance and Nonce.
	IsProofOnly bool
	// AllowsStale is set if the request had allow_stale, and IsStale if the answer had stale.
	AllowsStale, IsStale bool
}

// ReportedTransfer is what a history or a light client says about one transfer. Each source sets only some fields.
type ReportedTransfer struct {
	Key           string `json:"idempotency_key"`
	ID            Hash
	State, Result string
	Number        uint64
	Balance       uint64 `json:",string"`
}

// needsRetry reports whether a transfer in this State has not paid its order and never will.
func (t ReportedTransfer) needsRetry() bool {
	return slices.Contains([]string{"failed", "expired", "replaced"}, t.State)
}

// HistoryRead is all pages of one step of a subscription. Call is that of the first page, and FirstNumber the highest of any page.
type HistoryRead struct {
	Call
	Address                        Hash
	After, FirstNumber, LastNumber uint64
	Transfers                      []ReportedTransfer
}

// Client is one of the product's light clients, with its account.
type Client struct {
	Name    string
	Address Hash
	// HasDevices is set if several wallets with separate stores pay each order.
	HasDevices bool
	// EndpointRole is the role of the nodes from which it reads statements.
	EndpointRole string
}

// Order is a payment that a client was asked to make. Key is its idempotency key and its memo.
type Order struct {
	Client    int
	Key       string
	Recipient Hash
	Amount    uint64
}

// ClientRun is one process of a client. ExitCode is -1 if a signal ended it. FromNumber and LastNumber bound a statement.
type ClientRun struct {
	Client, ExitCode           int
	Command, Error, ParseError string
	StartMS, EndMS             int64
	FromNumber, LastNumber     uint64
	Transfers                  []ReportedTransfer
	// SentSignal is the signal that the process was sent, and ExitSignal the one that ended it. Each may be 0.
	SentSignal, ExitSignal syscall.Signal
	// RunsUntilSignal is set for a watch without --count, and AllowsRetry for a batch with --allow-retry.
	RunsUntilSignal, AllowsRetry bool
}

// isDocumentedWatchExit accepts an exit by SIGINT, because that may arrive before the process has a handler.
func (r ClientRun) isDocumentedWatchExit() bool {
	if r.ExitCode < 0 {
		return r.ExitSignal == r.SentSignal
	}
	return r.ExitCode == 0 && (r.SentSignal != 0 || !r.RunsUntilSignal)
}

// VotedBucket is a node's claim about which checkers of a vote signed which root.
type VotedBucket struct {
	Bucket   uint32
	Root     Hash
	Checkers []uint32
}

// VoteRead is the first read of a distinct vote.
type VoteRead struct {
	Call
	Height             uint64
	SealedHeader, Vote []byte
	Buckets            []VotedBucket
}

// ListRead is an inclusion list. RequestedID is zero unless the list answers a submission.
type ListRead struct {
	Call
	RequestedID, Blob Hash
	Deadline          uint64
}

// EventRead is one server-sent event, with the ID of the event before it or that the stream resumed after.
type EventRead struct {
	Call
	PreviousID, ID uint64
	// Number is 0 unless the event is a certificate.
	Number uint64
}

// Accusation is a fraud proof or a piece of evidence.
type Accusation struct {
	Call
	Encoded []byte
}

// Fault is one injected fault. Error is set if it could not be applied, or if the network did not recover from it.
type Fault struct {
	Kind       string `json:"kind"`
	Nodes      string `json:"nodes"`
	WipedNodes string `json:"wiped_nodes,omitempty"`
	StartMS    int64  `json:"start_ms"`
	EndMS      int64  `json:"end_ms"`
	RecoveryMS int64  `json:"recovery_ms"`
	Error      string `json:"error,omitempty"`
}

func (f Fault) hasAction(action faultAction) bool {
	return strings.HasSuffix(f.Kind, actionSuffixes[action])
}

// hasFault reports whether one of actions was applied to node at some time of span.
func (r *Record) hasFault(node int, span timeSpan, actions ...faultAction) bool {
	return slices.ContainsFunc(r.Faults, func(f Fault) bool {
		return f.StartMS <= span.endMS && f.EndMS >= span.startMS && slices.ContainsFunc(actions, f.hasAction) &&
			slices.Contains(strings.Split(f.Nodes, ","), r.Nodes[node].Name)
	})
}

func (r *Record) addBlob(data []byte) Hash {
	digest := sha256.Sum256(data)
	if _, exists := r.Blobs[digest]; !exists {
		r.Blobs[digest] = data
	}
	return digest
}

func (r *Record) describeCall(call Call) string {
	return fmt.Sprintf("%s %s at %d..%d ms", r.Nodes[call.Node].Name, call.Route, call.StartMS, call.EndMS)
}

func (r *Record) describeRun(run ClientRun) string {
	return fmt.Sprintf("%s %s at %d..%d ms", r.Clients[run.Client].Name, run.Command, run.StartMS, run.EndMS)
}

func saveRecord(path string, record *Record) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(record), file.Close())
}

func loadRecord(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	record := &Record{}
	if err := gob.NewDecoder(file).Decode(record); err != nil {
		return nil, fmt.Errorf("decode record %s: %w", path, err)
	}
	if record.Version != recordVersion {
		return nil, fmt.Errorf("record %s has version %d, expected %d", path, record.Version, recordVersion)
	}
	return record, nil
}

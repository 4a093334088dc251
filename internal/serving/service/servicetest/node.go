// Package servicetest implements the node services over prebuilt test blocks, for tests of their callers.
package servicetest

import (
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/consensus/notices"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// Node implements service.Node. It serves whatever it is given, valid or not, and panics if its store fails.
type Node struct {
	service.Waiters
	service.Subscribers
	Records         *records.Store
	WithdrawalCount atomic.Int64
	network         *testchain.Network

	mutex        sync.RWMutex
	status       api.Status
	blocks       []*testchain.Block
	proofs       map[*testchain.Block][]protocol.TransactionProof
	transactions map[protocol.Hash]service.Transaction
	lists        map[protocol.Hash]*protocol.InclusionList
	changed      chan struct{}
}

// Producer implements service.Producer.
type Producer struct{ *Node }

// Checker implements service.Checker.
type Checker struct{ *Node }

// NewNode returns a ready node at the genesis block.
func NewNode(network *testchain.Network, role api.Role, retention records.Retention) *Node {
	store, err := records.Open(storage.NewMemoryDatabase(), network.Chain, retention)
	requireSuccess(err)
	return &Node{
		Records: store, network: network, blocks: []*testchain.Block{network.GenesisBlock}, changed: make(chan struct{}),
		status:       api.Status{ChainID: network.Chain.ID, Role: role, Ready: true, FinalHash: network.GenesisBlock.Certificate.Header.Hash()},
		transactions: map[protocol.Hash]service.Transaction{}, lists: map[protocol.Hash]*protocol.InclusionList{},
		proofs: map[*testchain.Block][]protocol.TransactionProof{},
	}
}

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

// change runs edit under the lock and wakes the waiters.
func (n *Node) change(edit func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	edit()
	close(n.changed)
	n.changed = make(chan struct{})
}

// Finalize appends blocks to the node's chain.
func (n *Node) Finalize(blocks ...*testchain.Block) {
	for _, block := range blocks {
		requireSuccess(n.Records.PutCertificate(block.Certificate))
		ids, proofs := protocol.ComputeTransferIDs(n.network.Chain.ID, block.Transfers), block.ProveTransfers()
		n.change(func() {
			n.blocks, n.proofs[block] = append(n.blocks, block), proofs
			n.status.FinalNumber, n.status.FinalHeight, n.status.FinalHash = block.Header.Number, block.Header.Height, block.Header.Hash()
			for index, id := range ids {
				if known := n.transactions[id].Proof; known == nil || known.Result == protocol.ResultSkipped {
					n.transactions[id] = newTransaction(block, proofs[index])
				}
			}
		})
		n.CompleteWatches(ids, block.Results, func(index int) service.Transaction { return newTransaction(block, proofs[index]) })
		n.NotifySubscribers(block.Transfers)
	}
}

func newTransaction(block *testchain.Block, proof protocol.TransactionProof) service.Transaction {
	return service.Transaction{Status: api.TransactionStatus(proof.Result.String()), Certificate: block.Certificate, Proof: &proof}
}

// GetLatestBlock returns the last block of the node's chain.
func (n *Node) GetLatestBlock() *testchain.Block {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return n.blocks[len(n.blocks)-1]
}

// AddInclusionList stores list as the list of each of its transfers.
func (n *Node) AddInclusionList(list *protocol.InclusionList) {
	requireSuccess(n.Records.PutInclusionList(list))
	n.change(func() {
		for _, id := range protocol.ComputeTransferIDs(n.network.Chain.ID, list.Proposal.Transfers) {
			n.lists[id] = list
		}
	})
}

// EditStatus changes what GetStatus returns.
func (n *Node) EditStatus(edit func(*api.Status)) { n.change(func() { edit(&n.status) }) }

// GetStatus implements service.Node.
func (n *Node) GetStatus() api.Status {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return n.status
}

// GetTransaction implements service.Node.
func (n *Node) GetTransaction(id protocol.Hash) (service.Transaction, error) {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	transaction, exists := n.transactions[id]
	if !exists {
		return transaction, api.NewError(api.CodeNotFound, "transaction %s is unknown", id)
	}
	return transaction, nil
}

// GetAccount implements service.Node.
func (n *Node) GetAccount(address protocol.Address) (service.Account, error) {
	block := n.GetLatestBlock()
	proof := block.ProveAccount(address)
	slot, err := trie.VerifyProof(block.Certificate.Header.StateRoot, address.TrieKey(), proof.Path)
	return service.Account{Certificate: block.Certificate, Proof: *proof, Slot: slot}, err
}

// SubmitFraudProof implements service.Node.
func (n *Node) SubmitFraudProof(proof *protocol.FraudProof) (*protocol.FraudError, error) {
	fraud, err := n.network.Chain.VerifyFraudProof(proof)
	if err != nil {
		return nil, api.NewError(api.CodeInvalidFraudProof, "%v", err)
	}
	_, err = n.Records.PutFraudProof(proof, fraud)
	return fraud, err
}

// SubmitNotices implements service.Node. It verifies notices and keeps none.
func (n *Node) SubmitNotices(submitted []protocol.Notice) error {
	return notices.VerifySubmission(n.Records.Epochs.GetLatest(), submitted)
}

// WatchChanges implements service.Checker.
func (n *Node) WatchChanges() <-chan struct{} {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return n.changed
}

// GetSuggestedFee implements service.Producer.
func (p Producer) GetSuggestedFee() uint64 { return p.network.Chain.GetGenesisEpoch().MinFee }

// SubmitTransfers implements service.Producer. It makes only the stateless checks.
func (p Producer) SubmitTransfers(transfers []protocol.Transfer) ([]protocol.Hash, []error) {
	ids, errs := p.network.Chain.GetGenesisEpoch().VerifyTransfers(transfers)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, id := range ids {
		if errs[index] != nil {
			errs[index] = api.NewError(api.CodeInvalidTransfer, "%v", errs[index])
		} else if _, exists := p.transactions[id]; !exists {
			p.transactions[id] = service.Transaction{Status: api.StatusPending}
		}
	}
	return ids, errs
}

// GetBlock implements service.Producer.
func (p Producer) GetBlock(number uint64) (*protocol.Block, error) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if number >= uint64(len(p.blocks)) {
		return nil, api.NewError(api.CodeNotFound, "number %d is not final", number)
	}
	return &p.blocks[number].Block, nil
}

// GetBlockCertificate implements service.Producer.
func (p Producer) GetBlockCertificate(number uint64) (*protocol.Certificate, error) {
	if _, err := p.GetBlock(number); err != nil {
		return nil, err
	}
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.blocks[number].Certificate, nil
}

// ListAccountTransactions implements service.Producer. The cursor is the count of older transactions.
func (p Producer) ListAccountTransactions(query service.HistoryQuery) (service.History, error) {
	address, cursor, limit := query.Address, query.Cursor, query.Limit
	var page []service.Transaction
	var nextCursor string
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	var account *service.Account
	blocks, latest := p.blocks, p.blocks[len(p.blocks)-1]
	if query.After != nil {
		if cursor == "" {
			account = &service.Account{Certificate: latest.Certificate, Proof: *latest.ProveAccount(address)}
		}
	}
	// A cursor counts from the start of the whole history, so that it stays valid with another After.
	olderCount := 0
	for _, block := range blocks {
		for index, transfer := range block.Transfers {
			if transfer.InvolvesAccount(address) {
				page = append(page, newTransaction(block, p.proofs[block][index]))
			}
		}
		if query.After != nil && block.Header.Number <= *query.After {
			olderCount = len(page)
		}
	}
	if count, err := strconv.Atoi(cursor); err == nil {
		page = page[:count]
	}
	if page = page[min(olderCount, len(page)):]; len(page) > limit {
		page, nextCursor = page[len(page)-limit:], strconv.Itoa(olderCount+len(page)-limit)
	}
	slices.Reverse(page)
	return service.History{Transactions: page, NextCursor: nextCursor, FirstNumber: 1, Account: account}, nil
}

// SubmitForInclusion implements service.Checker. It only makes the stateless checks.
func (c Checker) SubmitForInclusion(transfer *protocol.Transfer, _ *service.Account, _ string) (protocol.Hash, error) {
	ids, errs := Producer(c).SubmitTransfers([]protocol.Transfer{*transfer})
	return ids[0], errs[0]
}

// WithdrawSubmission implements service.Checker. It only counts the call.
func (c Checker) WithdrawSubmission(protocol.Hash, string) { c.WithdrawalCount.Add(1) }

// GetInclusionList implements service.Checker.
func (c Checker) GetInclusionList(id protocol.Hash) *protocol.InclusionList {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.lists[id]
}

// GetParticipation implements service.Node without any member.
func (n *Node) GetParticipation() api.Participation {
	return api.Participation{Reporters: []string{}, Hosts: []api.HostParticipation{}, Producers: []api.ProducerParticipation{}}
}

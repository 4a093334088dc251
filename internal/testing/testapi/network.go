// Package testapi serves one in-memory chain through real HTTP servers on loopback, for tests of clients.
// Each server can be made to lie, refuse or hang.
package testapi

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/internal/serving/service/servicetest"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// FinalityMS is the certificate stage in the timings of every block.
const FinalityMS = 7

// Network makes one block each block interval until the test ends. It is safe for concurrent use.
type Network struct {
	*testchain.Network
	Producers, Hosts []*Server
	// SuggestedFee is the hint that producers state.
	SuggestedFee atomic.Uint64
	// node holds the final blocks, which all servers share.
	node *servicetest.Node

	// mutex guards the fields below, and is held while a block is added to node.
	mutex       sync.Mutex
	isHalted    bool
	clockOffset time.Duration
	pending     map[protocol.Hash]protocol.Transfer
	// lists holds the newest inclusion list of each transfer.
	lists map[protocol.Hash]*protocol.InclusionList
}

// NewOptions returns small sizes with a block interval of 20 ms.
func NewOptions() testchain.Options {
	options := testchain.NewOptions()
	options.BlockIntervalMS, options.CheckerCount = 20, 24
	return options
}

// Start serves chain from 3 producers and 4 hosts. Block 1 is final when it returns.
func Start(t testing.TB, chain *testchain.Network) *Network {
	n := &Network{
		Network: chain, node: servicetest.NewNode(chain, api.RoleProducer, records.NewArchiveRetention()),
		pending: map[protocol.Hash]protocol.Transfer{}, lists: map[protocol.Hash]*protocol.InclusionList{},
	}
	for range 3 {
		n.Producers = append(n.Producers, n.startServer(t, producerService{servicetest.Producer{Node: n.node}, n}))
	}
	for range 4 {
		n.Hosts = append(n.Hosts, n.startServer(t, checkerService{n.node, n}))
	}
	if first := n.AddBlock(); first.Header.IsVersion3 {
		n.node.Records.Epochs.NoteFirstProof(first.Certificate)
	}
	var producer sync.WaitGroup
	t.Cleanup(producer.Wait)
	ctx := t.Context() // A fuzz target may be running when the goroutine starts.
	producer.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(chain.Chain.GetGenesisEpoch().BlockInterval()):
			}
			n.mutex.Lock()
			if !n.isHalted {
				n.appendBlock(nil)
			}
			n.mutex.Unlock()
		}
	})
	return n
}

// ListURLs returns the URLs of the producers, then the hosts.
func (n *Network) ListURLs() (urls []string) {
	for _, server := range slices.Concat(n.Producers, n.Hosts) {
		urls = append(urls, server.URL)
	}
	return urls
}

// SetHalted stops or resumes the timed blocks.
func (n *Network) SetHalted(isHalted bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isHalted = isHalted
}

// SetClockOffset shifts the timestamps of later blocks.
func (n *Network) SetClockOffset(offset time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.clockOffset = offset
}

// PutEvidence makes every server serve evidence.
func (n *Network) PutEvidence(evidence *protocol.Evidence) error {
	_, err := n.node.Records.PutEvidence(evidence)
	return err
}

// GetLatestBlock returns the latest final block.
func (n *Network) GetLatestBlock() *testchain.Block {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.node.GetLatestBlock()
}

// AddBlock makes a block now, also during a halt. transfers precede the pending ones.
func (n *Network) AddBlock(transfers ...protocol.Transfer) *testchain.Block {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.appendBlock(transfers)
}

// appendBlock executes transfers, the lists that are due, and the pending transfers with the right nonces.
func (n *Network) appendBlock(transfers []protocol.Transfer) *testchain.Block {
	parent := n.node.GetLatestBlock()
	number := parent.Header.Number + 1
	var due []protocol.ListProposal
	for _, list := range n.lists {
		if list.Deadline() == number {
			due = append(due, list.Proposal)
		}
	}
	transfers = slices.Concat(transfers, n.Chain.MergeLists(due))
	nonces := map[protocol.PublicKey]uint64{}
	consumeNonce := func(transfer *protocol.Transfer) bool {
		account, exists := parent.Accounts[transfer.Sender.Address().TrieKey()]
		if !exists || transfer.Nonce != account.Nonce+nonces[transfer.Sender] || transfer.Expiry < number {
			return false
		}
		nonces[transfer.Sender]++
		return true
	}
	for index := range transfers {
		consumeNonce(&transfers[index])
	}
	for _, transfer := range slices.SortedFunc(maps.Values(n.pending), func(a, b protocol.Transfer) int { return cmp.Compare(a.Nonce, b.Nonce) }) {
		if len(transfers) < int(n.Chain.GetGenesisEpoch().MaxBlockTransactions) && consumeNonce(&transfer) {
			transfers = append(transfers, transfer)
		}
	}
	setTimestamp := func(header *protocol.Header) { header.TimestampMS = uint64(time.Now().Add(n.clockOffset).UnixMilli()) }
	block := n.BuildEditedBlock(parent, testchain.Edits{Header: setTimestamp}, transfers...)
	for _, id := range protocol.ComputeTransferIDs(n.Chain.ID, transfers) {
		delete(n.pending, id)
	}
	n.node.Records.PutTimings(api.BlockTimings{Number: number, IsLeader: true, StagesMS: map[string]float64{api.StageBuild: 1, api.StageCertificate: FinalityMS}})
	n.node.Finalize(block)
	return block
}

// findResult returns the zero value for a transfer that no block holds.
func (n *Network) findResult(id protocol.Hash) service.Transaction {
	result, _ := n.node.GetTransaction(id)
	return result
}

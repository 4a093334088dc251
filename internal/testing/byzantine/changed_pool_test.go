package byzantine

import (
	"log/slog"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

type recordingNetwork struct {
	wire.Network
	messages []wire.Message
}

func (n *recordingNetwork) Send(message wire.Message, _ ...wire.Peer) {
	n.messages = append(n.messages, message)
}

// Checker 0 has left, so every checker of host 1 has another index than in the genesis.
func TestHostBehaviorsSignValidlyInAChangedPool(t *testing.T) {
	options := testchain.NewOptions()
	options.EpochDuration = 16 * time.Second
	network := testchain.New(options)
	store, err := records.Open(storage.NewMemoryDatabase(), network.Chain, records.NewDefaultRetention())
	requireNoError(t, err)
	block, first, table := network.BuildBlock(network.GenesisBlock), network.Chain.GetLatestEpoch(), &network.Chain.GetFirstEpochState().Table
	newBitmap := func() protocol.Bitmap { return protocol.NewBitmap(len(table.Bonds)) }
	update := &protocol.Update{
		FirstNumber: 1 + 2*first.Configuration.GetLead(), TimestampMS: first.Record.TimestampMS + first.Configuration.EpochDurationMS,
		Snapshot: *block.Certificate, Multiproof: trie.BuildMultiproof(block.Accounts.ListLeaves(), protocol.ListUpdateKeys(network.Chain.ID, nil)),
		Exiting: newBitmap(), Alive: newBitmap(), Guilty: newBitmap(), Suspected: newBitmap(),
	}
	update.Exiting.Set(0)
	state, err := protocol.ComputeNextEpoch(network.Chain, table, update)
	requireNoError(t, err)
	requireNoError(t, store.Epochs.Append(&protocol.EpochProof{Certificate: *block.Certificate, Record: state.Record}, state))
	chain, scheduler, links := store.Epochs.Chain, looptest.NewScheduler(1), &recordingNetwork{}
	epoch := chain.GetLatestEpoch()

	injector := NewInjector(Options{Faults: Faults{Behaviors: []Instruction{{Name: SignAnything}, {Name: ConflictingLists}}}})
	injector.EditCheckerOptions(&checker.Options{
		Chain: chain, Index: 1, Keys: network.HostKeys[1], Loop: scheduler.NewLoop(), Network: links, Records: store, Logger: slog.New(slog.DiscardHandler), Random: scheduler.Random(),
	})
	handler, sealed := injector.WrapHandler(&fixture{}), &protocol.SealedHeader{Header: protocol.Header{Number: epoch.FirstNumber, Height: epoch.FirstNumber}}
	handler.HandleMessage(0, &wire.SealedBlock{Sealed: *sealed})
	for range 3 {
		handler.HandleMessage(0, &wire.BackupRequest{HeaderHash: sealed.Header.Hash(), Committees: []wire.Committee{{Draw: 1, Bucket: 0}, {Draw: 1, Bucket: 1}}})
	}
	for number := range uint64(10) {
		requireNoError(t, store.PutCertificate(&protocol.Certificate{Header: protocol.Header{Number: epoch.FirstNumber + number, Height: epoch.FirstNumber + number}}))
		scheduler.RunFor(2 * tickInterval)
	}
	voteCount, listCount := 0, 0
	for _, message := range links.messages {
		switch message := message.(type) {
		case *wire.Vote:
			voteCount++
			requireNoError(t, epoch.VerifyVote(sealed, &message.Vote))
			for _, signer := range message.Vote.Checkers {
				if bucket, _ := epoch.NewCommittees(sealed.Seed()).Draw(message.Vote.Draw).Locate(signer); message.Vote.Draw > 0 && bucket != message.Bucket {
					t.Errorf("checker %d voted for bucket %d, expected %d", signer, message.Bucket, bucket)
				}
			}
		case *wire.ListProposal:
			listCount++
			requireNoError(t, chain.VerifyListProposal(&message.Proposal))
		}
	}
	if voteCount < 2 || listCount < 2 {
		t.Fatalf("the host sent %d votes and %d lists, expected at least 2 of each", voteCount, listCount)
	}
}

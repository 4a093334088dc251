package protocol_test

import (
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// requireChangedBonds requires that notice changes the bonds with expectedIDs, or is refused if there are none.
func (n *migratedNetwork) requireChangedBonds(notice *protocol.Notice, expectedIDs ...uint64) {
	n.t.Helper()
	indexes, err := protocol.VerifyNotice(n.chain, &n.state.Table, copyValue(notice))
	var ids []uint64
	for _, index := range indexes {
		ids = append(ids, n.state.Table.Bonds[index].ID)
	}
	if !slices.Equal(ids, expectedIDs) || (err == nil) != (len(expectedIDs) > 0) {
		n.t.Errorf("the notice changes bonds %v with error %v, expected %v", ids, err, expectedIDs)
	}
}

func TestExitsAndHeartbeatsNeedTheirKeyAndAChange(t *testing.T) {
	t.Parallel()
	n := newMigratedNetwork(t, newVersion3Options(12, 3, 2))
	n.addBlock(n.newDeposit(0, testBondAmount, n.newKeys(0, getNodeKey(0), 0)))
	n.startEpoch(n.newUpdate())
	bond, ownerKey := n.state.Table.Bonds[12], protocol.DeriveTestAccountKey(0)
	exit, heartbeat := protocol.NewExitNotice(n.chain.ID, 12, ownerKey), protocol.NewHeartbeatNotice(n.chain.ID, &bond, getNodeKey(0))
	n.requireChangedBonds(exit, 12)
	n.requireChangedBonds(heartbeat, 12)
	n.requireChangedBonds(protocol.NewExitNotice(n.chain.ID, 12, getNodeKey(0)))
	n.requireChangedBonds(protocol.NewExitNotice(n.chain.ID, 13, ownerKey))
	n.requireChangedBonds(protocol.NewHeartbeatNotice(n.chain.ID, &bond, ownerKey))
	for _, edit := range []func(*protocol.Update){
		func(update *protocol.Update) { update.Alive.Set(12) }, func(update *protocol.Update) { update.Suspected.Set(12) }, func(update *protocol.Update) { update.Exiting.Set(12) },
	} {
		n.requireChangedBonds(exit, 12)
		update := n.newUpdate()
		edit(update)
		n.startEpoch(update)
		n.requireChangedBonds(heartbeat)
	}
	n.requireChangedBonds(exit)
}

func (n *migratedNetwork) newDoubleVote(headers [2]protocol.Header, checkers [2][]uint32) *protocol.Notice {
	notice := &protocol.Notice{Kind: protocol.NoticeDoubleVote}
	for side, header := range headers {
		notice.Headers[side] = *n.seal(header)
		notice.Votes[side] = n.vote(&notice.Headers[side], 0, checkers[side]...)
	}
	return notice
}

func TestDoubleVoteConvictsByKey(t *testing.T) {
	t.Parallel()
	n := newChangedNetwork(t)
	earlier, later := n.proofs[2].Certificate.Header, n.head
	n.requireChangedBonds(n.newDoubleVote([2]protocol.Header{earlier, later}, [2][]uint32{{5}, {4}}))
	later.Height = earlier.Height
	n.requireChangedBonds(n.newDoubleVote([2]protocol.Header{earlier, later}, [2][]uint32{{5, 8}, {4, 5}}), 5)
	n.requireChangedBonds(n.newDoubleVote([2]protocol.Header{earlier, later}, [2][]uint32{{5}, {5}}))
	n.requireChangedBonds(n.newDoubleVote([2]protocol.Header{later, later}, [2][]uint32{{5}, {5}}))
	forged := n.newDoubleVote([2]protocol.Header{earlier, later}, [2][]uint32{{5}, {6}})
	forged.Votes[1].Checkers[0] = 4
	n.requireChangedBonds(forged)

	// An unbonding bond still forfeits, once.
	sibling := earlier
	sibling.TimestampMS++
	notice := n.newDoubleVote([2]protocol.Header{earlier, sibling}, [2][]uint32{{0}, {0}})
	n.requireChangedBonds(notice, 0)
	update := n.newUpdate()
	update.Guilty.Set(0)
	n.startEpoch(update)
	n.requireChangedBonds(notice)

	old, first := n.lastOldBlock.Header, n.proofs[0].Certificate.Header
	old.Height = first.Height
	n.requireChangedBonds(n.newDoubleVote([2]protocol.Header{old, first}, [2][]uint32{{5}, {5}}))
}

// newInvalidVote returns the notice of every checker's vote in draw for a block whose bucket is invalid, and that bucket's committee.
func (n *migratedNetwork) newInvalidVote(block *version3Block, bucket, draw uint32) (*protocol.Notice, []uint32) {
	sealed, epoch := n.seal(block.Header), block.context.Epoch
	notice := &protocol.Notice{Kind: protocol.NoticeInvalidVote, Fraud: *protocol.NewFraudProof(block.context, sealed.Seal, &block.buckets[bucket])}
	notice.Votes[0] = n.vote(sealed, draw, listIndexes(epoch.CheckerCount)...)
	return notice, slices.Sorted(slices.Values(epoch.NewCommittees(sealed.Seed()).Draw(draw).Committee(bucket)))
}

func TestInvalidVoteConvictsOnlyThatBucketsCommittee(t *testing.T) {
	t.Parallel()
	n := newChangedNetwork(t)
	block, _ := n.buildBlock(testchain.Edits{}, n.newTransfer(3, testchain.GetAddress(4), 0, 1, nil))
	n.addBlock()
	for draw := range uint32(2) {
		notice, committee := n.newInvalidVote(block, 2, draw)
		var expectedIDs []uint64
		for _, checker := range committee {
			expectedIDs = append(expectedIDs, uint64(checker)+1)
		}
		n.requireChangedBonds(notice, expectedIDs...)
		notice.Votes[0] = n.vote(n.seal(block.Header), draw, committee[0])
		n.requireChangedBonds(notice, expectedIDs[0])
		notice.Votes[0].Checkers[0] = committee[1]
		n.requireChangedBonds(notice)
	}
	valid, _ := n.newInvalidVote(block, 1, 0)
	n.requireChangedBonds(valid)
}

func TestChainThatLacksAnEpochFindsNoFraudInItsValidBlocks(t *testing.T) {
	t.Parallel()
	for depth := range uint32(3) {
		n := newMigratedNetwork(t, newVersion3Options(12, 3, depth))
		lagging := *n
		for _, block := range []*version3Block{n.startEpoch(n.newUpdate()), n.addBlock(), n.startEpoch(n.newUpdate())} {
			notice, _ := n.newInvalidVote(block, 0, 0)
			_, err := lagging.chain.NewBlockContext(&block.Header, &block.context.Parent, block.context.Named, nil)
			requireError(t, err, protocol.ErrUnknownEpoch)
			_, err = lagging.chain.VerifyFraudProof(&notice.Fraud)
			requireError(t, err, protocol.ErrUnknownEpoch)
			_, err = protocol.VerifyNotice(lagging.chain, &lagging.state.Table, notice)
			requireError(t, err, protocol.ErrUnknownEpoch)
		}
	}
}

func TestWrongEpochHashIsFraudInTheLatestEpoch(t *testing.T) {
	t.Parallel()
	n := newMigratedNetwork(t, newVersion3Options(12, 3, 2))
	requireHeaderFraud := func(epochHash protocol.Hash) {
		t.Helper()
		block, _ := n.buildBlock(testchain.Edits{Header: func(header *protocol.Header) { header.RegistryHash = epochHash }})
		proof := protocol.NewFraudProof(block.context, n.seal(block.Header).Seal, &block.buckets[0])
		if fraud, err := n.chain.VerifyFraudProof(proof); err != nil || fraud.Kind != protocol.FraudHeader {
			t.Errorf("epoch_hash %s gives fraud %v and error %v, expected a header fraud", epochHash, fraud, err)
		}
	}
	requireHeaderFraud(protocol.Hash{})
	requireHeaderFraud(protocol.Hash{1})
	// The announced hash is fraud before the epoch's first number, and the previous hash is fraud at it.
	n.announceEpoch(n.newUpdate(), n.getSealShares())
	requireHeaderFraud(n.head.RegistryHash)
	n.head.Number--
	requireHeaderFraud(n.head.NextEpochHash)
}

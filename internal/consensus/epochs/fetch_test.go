package epochs_test

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/epochs"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// requireAnnounceable checks each of a producer's three decisions about the approved epoch of record.
func (f *fixture) requireAnnounceable(n *node, record *protocol.EpochRecord, expected bool) {
	f.t.Helper()
	parent := &protocol.Header{Number: record.FirstNumber - f.Chain.GetLatestEpoch().Configuration.GetLead() - 1}
	header, expectedVerdict := &protocol.Header{NextEpochHash: record.Hash()}, epochs.Undecided
	if expected {
		expectedVerdict = epochs.Accepted
	}
	chosen, _ := n.ChooseAnnouncement(parent)
	if verdict := n.CheckProposedAnnouncement(header, parent); verdict != expectedVerdict || (chosen == record.Hash()) != expected || n.IsUpdateNeeded() == expected {
		f.t.Fatalf("the verdict is %d, a leader announces %s, and IsUpdateNeeded is %t, expected an announceable epoch: %t", verdict, chosen, n.IsUpdateNeeded(), expected)
	}
	if verdict := n.CheckAnnouncement(header, parent); verdict != epochs.Accepted {
		f.t.Fatalf("the hosts' verdict is %d, expected %d", verdict, epochs.Accepted)
	}
}

// A dishonest proposer has sent its update only to hosts, which then lose their disks.
func TestProducerAnnouncesOnlyAnEpochWhoseUpdateItHasSynced(t *testing.T) {
	const holderPeer, dishonestPeer = producer + 1, producer + 2
	f := newFixture(t, 60)
	n, holder, update := f.startNode(producer, storage.NewMemoryDatabase()), f.startNode(holderPeer, storage.NewMemoryDatabase()), f.NewUpdate()
	approved := f.newApprovedEpoch(update, 31)
	requestUpdates := func() {
		n.RequestMissingUpdates()
		f.scheduler.RunFor(2 * time.Second)
	}
	f.followChain(n, producer+1)
	n.HandleApprovedEpoch(dishonestPeer, approved)
	f.scheduler.RunFor(time.Second)
	requestUpdates()
	f.requireAnnounceable(n, &approved.Record, false)

	holder.CheckUpdate(dishonestPeer, update, nil)
	f.scheduler.RunFor(time.Second)
	changeCount := 0
	n.OnChange = func() { changeCount++ }
	requestUpdates()
	if f.requireAnnounceable(n, &approved.Record, true); changeCount != 1 {
		t.Errorf("OnChange ran %d times, expected 1", changeCount)
	}

	holder.loop.Stop()
	n = f.crashNode(n)
	f.AnnounceEpoch(update)
	f.followChain(n, dishonestPeer)
	f.ReachLatestEpoch()
	wiped := f.startNode(firstHost, storage.NewMemoryDatabase())
	f.followChain(wiped, producer)
	f.requireLatestState(wiped)
}

func TestProposalAfterItsApprovalEndsAWaitingValidation(t *testing.T) {
	f := newFixture(t, 60)
	n, update, changeCount := f.startNode(producer, storage.NewMemoryDatabase()), f.NewUpdate(), 0
	approved := f.newApprovedEpoch(update, 31)
	f.followChain(n, producer+1)
	n.HandleApprovedEpoch(producer+1, approved)
	f.scheduler.RunFor(time.Second)
	n.OnChange = func() { changeCount++ }
	n.CheckUpdate(producer+1, update, nil)
	f.scheduler.RunFor(time.Second)
	if f.requireAnnounceable(n, &approved.Record, true); changeCount != 1 {
		t.Errorf("OnChange ran %d times, expected 1", changeCount)
	}
}

func TestStoredUpdateOfAnotherEpochOrFromAHostIsRefused(t *testing.T) {
	f := newFixture(t, 60)
	n, update := f.startNode(producer, storage.NewMemoryDatabase()), f.NewUpdate()
	approved, other := f.newApprovedEpoch(update, 31), *update
	other.TimestampMS++
	f.followChain(n, producer+1)
	n.HandleApprovedEpoch(producer+1, approved)
	f.scheduler.RunFor(time.Second)
	n.HandleMessage(firstHost, &wire.StoredUpdate{EpochHash: approved.Record.Hash(), Update: *update})
	n.HandleMessage(producer+1, &wire.StoredUpdate{EpochHash: approved.Record.Hash(), Update: other})
	f.waitUntil("the sender of the other update is banned", func() bool { return n.Verifications.IsBanned(producer + 1) })
	f.scheduler.RunFor(time.Second)
	f.requireAnnounceable(n, &approved.Record, false)
}

// countingScheme counts the verifications of pool signatures.
type countingScheme struct {
	protocol.Scheme
	count *int
}

func (s countingScheme) VerifyCheckers(point protocol.Point, groups ...protocol.SignerGroup) bool {
	*s.count++
	return s.Scheme.VerifyCheckers(point, groups...)
}

// Every other producer answers a request. The first answer has the same update under another approved hash, which must not fail theirs.
func TestEqualStoredUpdatesAreCheckedOnce(t *testing.T) {
	f, checkCount := newFixture(t, 60), 0
	f.First.Chain = f.First.Chain.WrapSchemes(func(scheme protocol.Scheme) protocol.Scheme { return countingScheme{scheme, &checkCount} })
	n, update := f.startNode(producer, storage.NewMemoryDatabase()), f.NewUpdate()
	other := *update
	other.TimestampMS++
	approved, otherApproved := f.newApprovedEpoch(update, 31), f.newApprovedEpoch(&other, 31)
	f.followChain(n, producer+1)
	n.HandleApprovedEpoch(producer+1, approved)
	n.HandleApprovedEpoch(producer+1, otherApproved)
	f.scheduler.RunFor(time.Second)

	checkCount = 0
	n.HandleMessage(producer+1, &wire.StoredUpdate{EpochHash: otherApproved.Record.Hash(), Update: *update})
	for _, sender := range []wire.Peer{producer + 2, producer + 3, producer + 2} {
		n.HandleMessage(sender, &wire.StoredUpdate{EpochHash: approved.Record.Hash(), Update: *update})
	}
	f.scheduler.RunFor(time.Second)
	if f.requireAnnounceable(n, &approved.Record, true); checkCount != 2 {
		t.Errorf("the snapshot's certificate was verified %d times, expected once for each of 2 distinct answers", checkCount)
	}
}

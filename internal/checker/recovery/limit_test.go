package recovery_test

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker/recovery"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// limitFixture holds guards without a signing record, and the latest message that any of them sent to a peer.
type limitFixture struct {
	fixture
	sent wire.Message
}

func (*limitFixture) GetVoid() *protocol.VoidCertificate { return nil }

func (f *limitFixture) Send(message wire.Message, peers ...wire.Peer) {
	if len(peers) > 0 {
		f.sent = message
	}
}

func (f *limitFixture) newGuard(t *testing.T, host int) *recovery.Guard {
	return f.startGuard(t, f.testChain.Chain, host, storage.NewMemoryFileSystem())
}

func TestWipedHostRestoresMoreLimitsThanOneAnswerHolds(t *testing.T) {
	const limitCount = wire.MaxAnswerLimitCount + 1
	options := testchain.NewOptions()
	options.HostCount = limitCount + 2
	f := &limitFixture{fixture: fixture{testChain: testchain.New(options), scheduler: looptest.NewScheduler(1)}}
	wiped, holder := f.newGuard(t, 0), f.newGuard(t, 1)
	for host := 2; host < options.HostCount; host++ {
		owner := f.newGuard(t, host)
		owner.Signer.RestoreLastNumber(9)
		holder.HandleQuery(owner.Self, &wire.RecoveryQuery{SenderLimit: owner.Signer.GetLimit()})
	}
	f.scheduler.RunFor(time.Second)
	answerCount := 0
	for ; answerCount < 5; answerCount++ {
		f.sent = nil
		if wiped.HandleConnect(holder.Self); f.sent == nil {
			break
		}
		holder.HandleQuery(wiped.Self, f.sent.(*wire.RecoveryQuery))
		answer := f.sent.(*wire.RecoveryAnswer)
		answer.IsRecovering = false
		wiped.HandleAnswer(holder.Self, answer)
		f.scheduler.RunFor(time.Second)
	}
	if count := len(wiped.Signer.ListLimitHosts().Indexes()); count != limitCount || answerCount != 2 {
		t.Fatalf("the host has %d limits after %d answers, expected %d after 2", count, answerCount, limitCount)
	}
}

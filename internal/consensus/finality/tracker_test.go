package finality_test

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/finality"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/consensus/verification"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

const lastNumber = 24

var network = testchain.New(testchain.NewOptions())

// blocks is indexed by number. Height 5 is void, so from number 5 on a height is its number plus 1.
var blocks = func() []*testchain.Block {
	chain := []*testchain.Block{network.GenesisBlock}
	for number := range uint64(lastNumber) {
		chain = append(chain, buildChild(chain[number], number+1+min(number/4, 1), 0))
	}
	return chain
}()

func buildChild(parent *testchain.Block, height, timestampOffsetMS uint64) *testchain.Block {
	return network.BuildEditedBlock(parent, testchain.Edits{Header: func(header *protocol.Header) {
		header.Height, header.TimestampMS = height, header.TimestampMS+timestampOffsetMS
	}})
}

// fixture is the loop, database and network of one tracker. It fails the test if the loop accesses the database.
type fixture struct {
	eventloop.Loop
	*storage.MemoryDatabase
	t                   *testing.T
	scheduler           *looptest.Scheduler
	tracker             *finality.Tracker
	records             *records.Store
	isOnLoop, isStoring bool
	sent                []wire.Message
	headCount           int
	syncedNumber        uint64
	alarms              []string
	fatalErr            error
}

func (f *fixture) Go(work func() func()) {
	f.Loop.Go(func() (completion func()) {
		f.runOutsideLoop(func() error { completion = work(); return nil })
		return completion
	})
}

func (f *fixture) runOutsideLoop(work func() error) {
	f.isOnLoop = false
	if err := work(); err != nil {
		f.t.Fatal(err)
	}
	f.isOnLoop = true
}

func (f *fixture) Get(key []byte) ([]byte, error) {
	if f.isOnLoop {
		f.t.Errorf("the loop reads the key %q", key)
	}
	return f.MemoryDatabase.Get(key)
}

func (f *fixture) Write(entries ...storage.Entry) error {
	if f.isOnLoop {
		f.t.Errorf("the loop writes the key %q", entries[0].Key)
	}
	return f.MemoryDatabase.Write(entries...)
}

func (f *fixture) Send(message wire.Message, _ ...wire.Peer) { f.sent = append(f.sent, message) }
func (*fixture) IsConnected(wire.Peer) bool                  { return true }

// newFixture returns a tracker that stores certificates, as a host's does, or else one whose role stores them.
func newFixture(t *testing.T, isStoring bool) *fixture {
	f := &fixture{t: t, MemoryDatabase: storage.NewMemoryDatabase(), isStoring: isStoring}
	f.restart()
	return f
}

func (f *fixture) restart() {
	f.Crash(0)
	f.scheduler = looptest.NewScheduler(1)
	f.Loop, f.sent = f.scheduler.NewLoop(), nil
	logger := slog.New(slog.DiscardHandler)
	f.runOutsideLoop(func() (err error) {
		if f.records, err = records.Open(f, network.Chain, records.NewArchiveRetention()); err != nil {
			return err
		}
		options := finality.Options{
			Chain: network.Chain, Loop: f, Network: f, Queue: verification.NewQueue(membership.NewChainDirectory(network.Chain), f, logger), Database: f, Records: f.records, Logger: logger,
			OnVoid: func(*protocol.VoidCertificate) {}, OnFatal: func(err error) { f.fatalErr = err },
			OnAlarm: func(reason string) { f.alarms = append(f.alarms, reason) },
			OnCertificate: func(certificate *protocol.Certificate, isNewHead bool) {
				if isNewHead {
					f.headCount++
				}
				if !f.isStoring {
					f.runOutsideLoop(func() error { return errors.Join(f.records.PutCertificate(certificate), f.Sync()) })
				}
			},
		}
		if f.isStoring {
			options.OnSynced = func(head *protocol.Certificate) { f.syncedNumber = head.Header.Number }
		}
		f.tracker, err = finality.Open(options)
		return err
	})
}

// acceptChain accepts every number but missingNumber.
func (f *fixture) acceptChain(missingNumber uint64) {
	for _, block := range blocks[1:] {
		if block.Header.Number != missingNumber {
			f.tracker.AcceptCertificate(block.Certificate, nil)
		}
	}
	f.scheduler.RunFor(time.Second)
}

func (f *fixture) receiveCertificate(block *testchain.Block) {
	f.tracker.HandleCertificate(0, block.Certificate)
	f.scheduler.RunFor(2 * time.Second)
}

func (f *fixture) receiveVoid(block *testchain.Block) {
	f.tracker.HandleVoid(0, network.Void(&block.Header))
	f.scheduler.RunFor(time.Second)
}

func (f *fixture) storeFraudProof(block *testchain.Block) {
	f.runOutsideLoop(func() error {
		_, err := f.records.PutFraudProof(block.BuildFraudProof(0), &protocol.FraudError{})
		return err
	})
}

func TestNewHeadIsReportedBeforeAnyStorageAccessAndThenSynced(t *testing.T) {
	f := newFixture(t, true)
	for _, block := range blocks[1:5] {
		f.tracker.AcceptCertificate(block.Certificate, nil)
	}
	if unstored, err := f.tracker.ReadCertificate(3); f.headCount != 4 || f.syncedNumber != 0 || unstored != blocks[3].Certificate || err != nil {
		t.Fatalf("%d heads were reported and number %d is synced, expected 4 and 0; number 3 is %v, %v", f.headCount, f.syncedNumber, unstored, err)
	}
	f.receiveVoid(buildChild(blocks[4], 5, 0))
	f.runOutsideLoop(f.Sync)
	f.restart()
	if number, height := f.tracker.GetHead().Header.Number, f.tracker.GetDecidedHeight(); f.syncedNumber != 4 || number != 4 || height != 5 {
		t.Fatalf("number %d was synced, and a restart gives number %d and height %d, expected 4, 4 and 5", f.syncedNumber, number, height)
	}
}

func TestConsistentOrForgedMessagesRaiseNoAlarm(t *testing.T) {
	f := newFixture(t, true)
	f.acceptChain(2)
	forged := buildChild(blocks[2], 3, 1)
	forged.Certificate.Signature = blocks[3].Certificate.Signature
	for _, block := range []*testchain.Block{forged, blocks[0], blocks[1], blocks[2], blocks[lastNumber]} {
		f.receiveCertificate(block)
	}
	f.receiveVoid(buildChild(blocks[4], 5, 0))
	f.runOutsideLoop(func() error {
		stored, err := f.records.GetCertificate(2)
		if stored == nil || len(f.alarms) > 0 {
			t.Errorf("the stored certificate of number 2 is %v, and the alarms are %q", stored, f.alarms)
		}
		return err
	})
}

func TestEveryConflictRaisesOneDurableAlarmAndIsNeverServed(t *testing.T) {
	head := blocks[lastNumber]
	next := buildChild(head, head.Header.Height+1, 0)
	proveFraud := func(f *fixture, block *testchain.Block) {
		f.storeFraudProof(block)
		f.tracker.HandleFraud(block.Header)
	}
	for name, test := range map[string]struct {
		reason string
		inject func(*fixture)
	}{
		"fork at the head":    {"not in one chain", func(f *fixture) { f.receiveCertificate(buildChild(blocks[lastNumber-1], head.Header.Height, 1)) }},
		"fork below the head": {"not in one chain", func(f *fixture) { f.receiveCertificate(buildChild(blocks[3], 4, 1)) }},
		"fork in a gap":       {"not in one chain", func(f *fixture) { f.receiveCertificate(buildChild(blocks[1], 2, 1)) }},
		"fork from block sync": {"not in one chain", func(f *fixture) {
			f.tracker.AcceptCertificate(buildChild(blocks[1], 2, 1).Certificate, func() { f.t.Error("onAccepted ran") })
		}},
		"child of a fork": {"not in one chain", func(f *fixture) {
			f.receiveCertificate(buildChild(buildChild(blocks[lastNumber-1], head.Header.Height, 1), next.Header.Height, 0))
		}},
		"void of the head":    {"final and void", func(f *fixture) { f.receiveVoid(head) }},
		"void below the head": {"final and void", func(f *fixture) { f.receiveVoid(blocks[4]) }},
		"void after a void":   {"final and void", func(f *fixture) { f.receiveVoid(blocks[6]) }},
		"certificate of a void height": {"final and void", func(f *fixture) {
			f.receiveVoid(buildChild(head, next.Header.Height+1, 0))
			f.receiveCertificate(next)
		}},
		"proof against the head": {"fraud proof", func(f *fixture) { proveFraud(f, head) }},
		"proof below the head":   {"fraud proof", func(f *fixture) { proveFraud(f, blocks[3]) }},
		"certificate of a proven fraud": {"fraud proof", func(f *fixture) {
			proveFraud(f, next)
			f.receiveCertificate(next)
		}},
	} {
		for _, isStoring := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s/isStoring=%t", name, isStoring), func(t *testing.T) {
				f := newFixture(t, isStoring)
				f.acceptChain(2)
				test.inject(f)
				f.scheduler.RunFor(time.Second)
				evidenceCount := len(f.sent)
				f.restart()
				f.tracker.SendEvidence(1)
				f.tracker.AcceptCertificate(next.Certificate, nil)
				if len(f.alarms) != 1 || !strings.Contains(f.alarms[0], test.reason) || f.tracker.GetAlarm() != f.alarms[0] || evidenceCount == 0 || len(f.sent) != evidenceCount {
					t.Fatalf("the alarms are %q with %d messages, and after a restart %q with %d", f.alarms, evidenceCount, f.tracker.GetAlarm(), len(f.sent))
				}
				f.isOnLoop = false
				for number := range uint64(lastNumber + 2) {
					if served, err := f.tracker.ReadCertificate(number); err != nil || served != nil && (number > lastNumber || served.Header != blocks[number].Header) {
						t.Errorf("number %d is served as %v, %v", number, served, err)
					}
				}
				if err := network.Chain.VerifyCertificate(&f.sent[evidenceCount-1].(*wire.Final).Certificate); err != nil {
					t.Errorf("the stored evidence is invalid: %v", err)
				}
			})
		}
	}
}

// A database drops a value that fails its checksum.
func TestAlarmSurvivesTheLossOfAnyOneKeyAtEachRestart(t *testing.T) {
	f := newFixture(t, true)
	f.acceptChain(2)
	f.receiveVoid(blocks[lastNumber])
	f.scheduler.RunFor(time.Second)
	f.isOnLoop = false
	var keys [][]byte
	if err := f.Scan([]byte("alarm"), []byte("b"), func(key, _ []byte) bool {
		keys = append(keys, []byte(string(key)))
		return true
	}); err != nil || len(keys) == 0 {
		t.Fatalf("the alarm has the keys %q, and the error is %v", keys, err)
	}
	for _, key := range keys {
		f.isOnLoop = false
		err := errors.Join(f.Write(storage.Entry{Key: key}), f.Sync())
		served, readErr := finality.ReadAlarm(f)
		hasAlarm, checkErr := finality.HasStoredAlarm(f)
		f.restart()
		if err := errors.Join(err, readErr, checkErr); err != nil || served == nil || !hasAlarm || f.tracker.GetAlarm() != f.alarms[0] {
			t.Fatalf("without the key %q, the alarm is %q and is served as %v, with error %v", key, f.tracker.GetAlarm(), served, err)
		}
	}
}

func TestStoredProofAgainstAFinalHeaderIsAnAlarmAtOpen(t *testing.T) {
	f := newFixture(t, false)
	f.acceptChain(0)
	f.storeFraudProof(blocks[7])
	if f.restart(); !strings.Contains(f.tracker.GetAlarm(), "number 7 has a valid fraud proof") {
		t.Fatalf("the alarm is %q", f.tracker.GetAlarm())
	}
}

func TestFailedWriteIsFatalAndTheHeadIsNotReportedAsSynced(t *testing.T) {
	f := newFixture(t, true)
	f.FailAfter(1)
	if f.receiveCertificate(blocks[1]); !errors.Is(f.fatalErr, storage.ErrInjected) || f.syncedNumber != 0 {
		t.Fatalf("the fatal error is %v and number %d is synced", f.fatalErr, f.syncedNumber)
	}
}

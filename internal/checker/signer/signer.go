// Package signer holds a host's checker keys and its durable signing record. No other code signs with those keys.
//
// Each Sign method checks the record and updates it in memory before it returns, so requests are ordered by their
// calls. The signature is computed and delivered only after that update is synced. A Signer checks everything that
// needs no signature verification; its caller verifies seals, certificates, buckets and proposals.
package signer

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// compactionSize is the count of appended bytes after which the log is rewritten as one entry.
// It is lower for most hosts, so that they do not all do so in one block.
const compactionSize = 768 << 10

// ErrRefused is wrapped by the error of every request that the signing rules forbid.
var ErrRefused = errors.New("signing refused")

// Options are a Signer's dependencies.
type Options struct {
	Chain *protocol.Chain
	// IsEpochKnown reports whether Chain has the epoch of number. It is nil if Chain has every epoch.
	IsEpochKnown func(number uint64) bool
	Keyring
	Loop       eventloop.Loop
	FileSystem storage.FileSystem
	// Logger may be nil.
	Logger *slog.Logger
	// SignPerChecker signs once per checker and aggregates, in place of one signature for all.
	SignPerChecker bool
	// OnFatal runs once, after a failed write. The signer has then stopped.
	OnFatal func(error)
}

// Signer signs for one host. Its methods and callbacks run on the loop.
type Signer struct {
	options Options
	// poolKeys caches GetKeys.
	poolKeys []*PoolKeys
	// limitEpoch and limitPoolNumber are the arguments of SetLimitPool.
	limitEpoch      *protocol.Epoch
	limitPoolNumber uint64
	// record includes the changes that are not durable yet.
	record *record
	// hasLog reports that the log exists, or that a write will create it.
	hasLog bool
	// needsRewrite makes the next write replace the log.
	needsRewrite bool
	isEnabled    bool
	// isSigningOnlyLists is set from EnableLists until Enable. The record is then partial.
	isSigningOnlyLists bool
	// enforcedListCount is the count of calls of EnforceList.
	enforcedListCount int
	isStopped         bool
	// dueLists holds the lists that became due in this process. Only their first anchors prove what no vote has omitted.
	dueLists []requiredList
	// limit caches the result of GetLimit.
	limit *wire.SigningLimit

	// queued collects changes while inFlight is being written.
	queued       batch
	inFlight     *batch
	appendedSize int

	// logMutex orders Close with the worker that creates the log.
	logMutex sync.Mutex
	log      *storage.FileLog
	isClosed bool
}

// batch holds the changes of one sync and the callbacks that wait for it.
type batch struct {
	entries [][]byte
	waiters []func()
}

// Open reads the signing record, which may be lost. The signer refuses every request until Enable or EnableLists.
func Open(options Options) (*Signer, error) {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	if err := removeExportMarker(options.FileSystem); err != nil {
		return nil, err
	}
	if options.IsEpochKnown == nil {
		options.IsEpochKnown = func(uint64) bool { return true }
	}
	log, stored, err := openPrunedRecord(options.FileSystem, options.Chain, options.IsEpochKnown, options.NodeKey, options.Logger)
	if err != nil {
		return nil, err
	}
	if stored.LastNumber != nil {
		options.Logger.Warn("a stop statement ends signing on this chain", "last_number", *stored.LastNumber)
	}
	return &Signer{
		options: options, limitEpoch: options.Chain.GetGenesisEpoch(), record: stored, log: log, hasLog: log != nil, needsRewrite: log == nil,
	}, nil
}

// Close closes the log. It is called after the loop has stopped.
func (s *Signer) Close() error {
	s.logMutex.Lock()
	defer s.logMutex.Unlock()
	s.isClosed = true
	if s.log == nil {
		return nil
	}
	return s.log.Close()
}

// HasRecord reports whether a record that is not partial existed at Open or has been created since.
func (s *Signer) HasRecord() bool { return !s.record.IsPartial }

// Enable ends recovery. It raises the floors, and creates the record if it was lost.
func (s *Signer) Enable(floors Floors) {
	s.isEnabled, s.isSigningOnlyLists = true, false
	if s.record.IsPartial {
		s.record.IsPartial, s.needsRewrite = false, true
	}
	s.apply(&record{Floors: floors})
}

// EnableLists allows signatures on lists of minSlot and above, but no vote, while the record is lost. They go to a partial
// record, so an import keeps them, and the next start again assumes that the host has forgotten signatures.
func (s *Signer) EnableLists(minSlot uint64) {
	s.isSigningOnlyLists = true
	s.apply(&record{Floors: Floors{MinSlot: minSlot}})
}

// IsSigningOnlyLists reports whether EnableLists was called, and Enable was not.
func (s *Signer) IsSigningOnlyLists() bool { return s.isSigningOnlyLists }

// RaiseAlarm stops signing on this chain for good. The first reason is kept in the record, if there is one.
func (s *Signer) RaiseAlarm(reason string) { s.applyOrDefer(&record{Alarm: reason}) }

// applyOrDefer is apply, but without a log it leaves the write to Enable or EnableLists, since only they may create one.
func (s *Signer) applyOrDefer(change *record) {
	if s.hasLog {
		s.apply(change)
	} else {
		s.merge(change)
	}
}

// GetAlarm returns the reason that was passed to RaiseAlarm, also before a restart, or "".
func (s *Signer) GetAlarm() string { return s.record.Alarm }

func (s *Signer) checkEnabled() error {
	switch {
	case s.isStopped:
		return newRefusal("the signer has stopped")
	case s.record.Alarm != "":
		return newRefusal("alarm: %s", s.record.Alarm)
	case !s.isEnabled && !s.isSigningOnlyLists:
		return newRefusal("the host is recovering")
	}
	return nil
}

func newRefusal(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrRefused, fmt.Sprintf(format, arguments...))
}

// merge applies change in memory only.
func (s *Signer) merge(change *record) {
	s.record.merge(change)
	s.record.prune(s.options.Chain, s.options.IsEpochKnown)
	s.dueLists = s.record.pruneLists(s.options.Chain, s.options.IsEpochKnown, s.dueLists)
}

// apply merges change into the record and starts to make it durable.
func (s *Signer) apply(change *record) {
	// Open does not bind the record, because a start with a wrong genesis reaches no peer and changes nothing.
	if s.record.ChainID == (protocol.Hash{}) {
		change.ChainID = s.options.Chain.ID
	}
	s.merge(change)
	s.queued.entries, s.hasLog = append(s.queued.entries, change.encode()), true
	s.startWrite()
}

// AfterSync runs callback once every earlier change is durable, which may be at once. It never runs after a failed write.
func (s *Signer) AfterSync(callback func()) {
	switch {
	case s.isStopped:
	case len(s.queued.entries) > 0:
		s.queued.waiters = append(s.queued.waiters, callback)
	case s.inFlight != nil && len(s.inFlight.entries) > 0:
		s.inFlight.waiters = append(s.inFlight.waiters, callback)
	default:
		callback()
	}
}

// startWrite writes the queued changes with one sync. A compaction that is due starts right after the previous
// write, so it usually has no waiter.
func (s *Signer) startWrite() {
	needsCompaction := s.appendedSize > compactionSize-int(s.options.NodeKey[0])%64<<12
	if s.inFlight != nil || s.isStopped || len(s.queued.entries) == 0 && !needsCompaction {
		return
	}
	written := s.queued
	s.queued, s.inFlight = batch{}, &written
	entries, isWhole := written.entries, needsCompaction || s.needsRewrite
	for _, entry := range entries {
		s.appendedSize += len(entry)
	}
	if isWhole {
		entries, s.appendedSize, s.needsRewrite = [][]byte{s.record.encode()}, 0, false
	}
	s.options.Loop.Go(func() func() {
		err := s.writeLog(entries, isWhole)
		return func() { s.finishWrite(err) }
	})
}

// writeLog runs outside the loop.
func (s *Signer) writeLog(entries [][]byte, isWhole bool) (err error) {
	s.logMutex.Lock()
	defer s.logMutex.Unlock()
	switch {
	case s.isClosed:
		return newRefusal("the signer is closed")
	case s.log == nil:
		s.log, err = storage.CreateMirroredLog(s.options.FileSystem, FileName, entries...)
		return err
	case isWhole:
		return s.log.Replace(entries...)
	}
	return s.log.Append(entries...)
}

func (s *Signer) finishWrite(err error) {
	waiters := s.inFlight.waiters
	s.inFlight = nil
	if err != nil {
		s.isStopped = true
		s.options.OnFatal(fmt.Errorf("signing record: %w", err))
		return
	}
	s.startWrite()
	for _, waiter := range waiters {
		waiter()
	}
}

// sign delivers the signature of message by checkers, after every earlier change is durable.
func (s *Signer) sign(keys *PoolKeys, message []byte, checkers []uint32, done func(protocol.Signature)) {
	s.AfterSync(func() {
		s.options.Loop.Go(func() func() {
			signature := s.computeSignature(keys, message, checkers)
			return func() {
				if s.checkEnabled() == nil {
					done(signature)
				}
			}
		})
	})
}

// computeSignature runs outside the loop.
func (s *Signer) computeSignature(keys *PoolKeys, message []byte, checkers []uint32) protocol.Signature {
	if !s.options.SignPerChecker {
		return keys.Sign(message, checkers)
	}
	scheme, points := keys.Epoch.Scheme, make([]protocol.Point, len(checkers))
	for index := range checkers {
		point, err := scheme.DecodeSignature(keys.Sign(message, checkers[index:index+1]))
		if err != nil {
			panic(fmt.Sprintf("checker %d made an undecodable signature: %v", checkers[index], err))
		}
		points[index] = point
	}
	return scheme.EncodeSignature(scheme.Aggregate(points))
}

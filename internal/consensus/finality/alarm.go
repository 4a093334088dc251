package finality

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
)

const (
	// alarmKey is the database key of the alarm, which is stored as CBOR.
	alarmKey = "alarm"
	// Version 1 lacks MissedDeadline.
	alarmVersion = 2
)

// alarm describes a failure of the stake assumption. Reason is empty if there is none.
type alarm struct {
	Version  int
	Reason   string
	Evidence decisions
	// MissedDeadline is the evidence of an alarm about an inclusion list, or nil.
	MissedDeadline *wire.MissedDeadline
}

func (a *alarm) isWellFormed() bool {
	return a.Version >= 1 && a.Version <= alarmVersion && a.Reason != "" && !slices.Contains(a.Evidence.Certificates, nil) && !slices.Contains(a.Evidence.Voids, nil)
}

// GetAlarm returns the reason of the alarm, also of one before a restart, or "".
func (t *Tracker) GetAlarm() string { return t.alarm.Reason }

// HasStoredAlarm reports whether database holds an alarm.
func HasStoredAlarm(database storage.Database) (bool, error) {
	value, err := database.Get([]byte(alarmKey))
	return value != nil, err
}

// RaiseAlarm raises an alarm that the node has recorded elsewhere.
func (t *Tracker) RaiseAlarm(reason string) { t.checkConflict(&alarm{Reason: reason}) }

// checkConflict raises conflict, which may be nil, and reports whether the tracker still has no alarm.
func (t *Tracker) checkConflict(conflict *alarm) bool {
	if conflict == nil || t.alarm.Reason != "" {
		return t.alarm.Reason == ""
	}
	conflict.Version = alarmVersion
	t.alarm = *conflict
	t.options.Loop.Go(func() func() {
		if err := t.storeAlarm(conflict); err != nil {
			return func() { t.options.OnFatal(err) }
		}
		return nil
	})
	t.logAlarm()
	t.SendEvidence(slices.Concat(t.options.Directory.ListProducers(), t.options.Directory.ListHosts())...)
	t.options.OnAlarm(conflict.Reason)
	return false
}

// storeAlarm syncs conflict. It does not use the loop.
func (t *Tracker) storeAlarm(conflict *alarm) error {
	value, err := cbor.Marshal(conflict)
	if err == nil {
		err = errors.Join(t.options.Database.Write(storage.Entry{Key: []byte(alarmKey), Value: value}), t.options.Database.Sync())
	}
	if err != nil {
		return fmt.Errorf("storing the alarm: %w", err)
	}
	return nil
}

func (t *Tracker) logAlarm() {
	t.options.Logger.Error("the stake assumption has failed, so this node has stopped signing and following the chain", "alarm", t.alarm.Reason)
}

// SendEvidence sends the evidence of the alarm, if there is one. A role calls it for each new connection.
func (t *Tracker) SendEvidence(peers ...wire.Peer) {
	for _, void := range t.alarm.Evidence.Voids {
		t.options.Network.Send(&wire.Void{Certificate: *void}, peers...)
	}
	for _, certificate := range t.alarm.Evidence.Certificates {
		t.options.Network.Send(&wire.Final{Certificate: *certificate}, peers...)
	}
	if missed := t.alarm.MissedDeadline; missed != nil {
		t.options.Network.Send(missed, peers...)
	}
}

// loadAlarm also compares the stored fraud proofs with the certificates, because a proof is durable before its alarm.
func (t *Tracker) loadAlarm() error {
	value, err := t.options.Database.Get([]byte(alarmKey))
	if err != nil {
		return err
	}
	if value != nil {
		if cbor.Unmarshal(value, &t.alarm) != nil || !t.alarm.isWellFormed() {
			return fmt.Errorf("%w: the stored alarm is not a record of version 1 to %d", storage.ErrFormat, alarmVersion)
		}
		t.logAlarm()
		return nil
	}
	for _, record := range t.options.Records.ListRecords(0, math.MaxInt, wire.KindSealedFraud) {
		proof, err := t.options.Records.GetSealedFraudProof(record.Key.Hash)
		if err != nil {
			return err
		}
		if proof == nil { // A repair has lost the record's data.
			continue
		}
		conflict, err := t.readFraudConflict(proof.Header.Number)
		if err != nil {
			return err
		}
		if conflict != nil {
			conflict.Version = alarmVersion
			t.alarm = *conflict
			t.logAlarm()
			return t.storeAlarm(conflict)
		}
	}
	return nil
}

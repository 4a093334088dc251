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

// Version 1 lacks MissedDeadline.
const alarmVersion = 2

// alarmKeys each map to the alarm in CBOR. The database drops a damaged value, and a node without its alarm would resume.
var alarmKeys = []string{"alarm", "alarm-copy"}

// readAlarmValue returns the first stored copy of the alarm, or nil.
func readAlarmValue(database storage.Database) (value []byte, err error) {
	for _, key := range alarmKeys {
		if value, err = database.Get([]byte(key)); value != nil || err != nil {
			break
		}
	}
	return value, err
}

// writeAlarmValue syncs each missing copy. They are separate writes, because damage may lose a whole write.
func writeAlarmValue(database storage.Database, value []byte) error {
	for _, key := range alarmKeys {
		stored, err := database.Get([]byte(key))
		if stored == nil && err == nil {
			err = errors.Join(database.Write(storage.Entry{Key: []byte(key), Value: value}), database.Sync())
		}
		if err != nil {
			return fmt.Errorf("storing the alarm: %w", err)
		}
	}
	return nil
}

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
	value, err := readAlarmValue(database)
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
	if err != nil {
		return fmt.Errorf("encoding the alarm: %w", err)
	}
	return writeAlarmValue(t.options.Database, value)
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
	value, err := readAlarmValue(t.options.Database)
	if err != nil {
		return err
	}
	if value != nil {
		if cbor.Unmarshal(value, &t.alarm) != nil || !t.alarm.isWellFormed() {
			return fmt.Errorf("%w: the stored alarm is not a record of version 1 to %d", storage.ErrFormat, alarmVersion)
		}
		t.logAlarm()
		return writeAlarmValue(t.options.Database, value)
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

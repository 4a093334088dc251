package finality

import (
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// This file passes an alarm's evidence to readers of the HTTP API.

// The most values in the evidence of one alarm.
const (
	maxEvidenceCertificateCount = 2
	maxEvidenceVoidCount        = 1
	// maxResolvingCount bounds the numbers that may resolve a list, since a list set has room for a list of each.
	maxResolvingCount = protocol.MaxListSetSize
)

// Evidence holds the unverified evidence of another node's alarm.
type Evidence struct {
	decisions
	// MissedDeadline may be nil.
	MissedDeadline *wire.MissedDeadline
}

// ReadAlarm returns the alarm that database holds, or nil.
func ReadAlarm(database storage.Database) (*api.Alarm, error) {
	value, err := readAlarmValue(database)
	if value == nil {
		return nil, err
	}
	var stored alarm
	if err := cbor.Unmarshal(value, &stored); err != nil {
		return nil, fmt.Errorf("decoding the stored alarm: %w", err)
	}
	served := &api.Alarm{Reason: stored.Reason}
	for _, certificate := range stored.Evidence.Certificates {
		served.Certificates = append(served.Certificates, protocol.Encode(certificate))
	}
	for _, void := range stored.Evidence.Voids {
		served.VoidCertificates = append(served.VoidCertificates, protocol.Encode(void))
	}
	if missed := stored.MissedDeadline; missed != nil {
		served.MissedDeadline = &api.MissedDeadline{InclusionList: protocol.Encode(&missed.List), Certificate: protocol.Encode(&missed.Certificate)}
		for _, header := range missed.Ancestors {
			served.MissedDeadline.Ancestors = append(served.MissedDeadline.Ancestors, protocol.Encode(&header))
		}
		for _, set := range missed.ListSets {
			served.MissedDeadline.ListSets = append(served.MissedDeadline.ListSets, protocol.Encode(&set.Hashes))
		}
	}
	return served, nil
}

// DecodeEvidence returns the evidence of served, which may be empty.
func DecodeEvidence(served *api.Alarm) (evidence Evidence, err error) {
	if evidence.Certificates, err = decodeValues[protocol.Certificate](served.Certificates, maxEvidenceCertificateCount); err == nil {
		evidence.Voids, err = decodeValues[protocol.VoidCertificate](served.VoidCertificates, maxEvidenceVoidCount)
	}
	if err == nil && served.MissedDeadline != nil {
		evidence.MissedDeadline, err = decodeMissedDeadline(served.MissedDeadline)
	}
	return evidence, err
}

func decodeMissedDeadline(served *api.MissedDeadline) (*wire.MissedDeadline, error) {
	missed := &wire.MissedDeadline{}
	ancestors, ancestorsErr := decodeValues[protocol.Header](served.Ancestors, maxResolvingCount)
	sets, setsErr := decodeValues[protocol.ListSet](served.ListSets, maxResolvingCount)
	for _, header := range ancestors {
		missed.Ancestors = append(missed.Ancestors, *header)
	}
	for _, set := range sets {
		missed.ListSets = append(missed.ListSets, wire.ResolvedSet{Hashes: *set})
	}
	return missed, errors.Join(ancestorsErr, setsErr, protocol.Decode(served.InclusionList, &missed.List), protocol.Decode(served.Certificate, &missed.Certificate))
}

func decodeValues[T any, P interface {
	*T
	protocol.Encodable
}](encodings [][]byte, maxCount int) (values []*T, _ error) {
	if len(encodings) > maxCount {
		return nil, fmt.Errorf("%w: an alarm has %d values of type %T, maximum is %d", protocol.ErrMalformed, len(encodings), P(nil), maxCount)
	}
	for _, encoded := range encodings {
		value := new(T)
		if err := protocol.Decode(encoded, P(value)); err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}

// Verify checks the signatures of every certificate, and all of MissedDeadline.
func (e Evidence) Verify(chain *protocol.Chain) error {
	if e.MissedDeadline != nil {
		if err := verifyMissedDeadline(chain, e.MissedDeadline); err != nil {
			return err
		}
	}
	for _, certificate := range e.Certificates {
		if err := chain.VerifyCertificate(certificate); err != nil {
			return err
		}
	}
	for _, void := range e.Voids {
		epoch := findEvidenceEpoch(chain, void, e.Certificates)
		if epoch == nil {
			return fmt.Errorf("%w: the void certificate of height %d neither follows nor contradicts a certificate", protocol.ErrInvalid, void.Height)
		}
		if err := epoch.VerifyVoidCertificate(void); err != nil {
			return err
		}
	}
	return nil
}

// DescribeConflict returns why no chain holds all of the certificates, or "".
func (e Evidence) DescribeConflict() string {
	for _, void := range e.Voids {
		if conflict := findVoidConflict(void, e.Certificates...); conflict != nil {
			return conflict.Reason
		}
	}
	if len(e.Certificates) == maxEvidenceCertificateCount {
		if first, second := &e.Certificates[0].Header, &e.Certificates[1].Header; !canShareChain(first, second) {
			return fmt.Sprintf("the certificates of numbers %d and %d are not in one chain", first.Number, second.Number)
		}
	}
	return ""
}

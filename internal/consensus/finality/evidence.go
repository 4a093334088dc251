package finality

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// This file passes an alarm's evidence to readers of the HTTP API.

// The most values in the evidence of one alarm.
const (
	maxEvidenceCertificateCount = 2
	maxEvidenceVoidCount        = 1
)

// Evidence holds the unverified certificates of another node's alarm.
type Evidence decisions

// ReadAlarm returns the alarm that database holds, or nil.
func ReadAlarm(database storage.Database) (*api.Alarm, error) {
	value, err := database.Get([]byte(alarmKey))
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
	return served, nil
}

// DecodeEvidence returns the evidence of served, which may be empty.
func DecodeEvidence(served *api.Alarm) (evidence Evidence, err error) {
	if evidence.Certificates, err = decodeValues[protocol.Certificate](served.Certificates, maxEvidenceCertificateCount); err == nil {
		evidence.Voids, err = decodeValues[protocol.VoidCertificate](served.VoidCertificates, maxEvidenceVoidCount)
	}
	return evidence, err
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

// Verify checks the signatures of every certificate.
func (e Evidence) Verify(chain *protocol.Chain) error {
	for _, certificate := range e.Certificates {
		if err := chain.VerifyCertificate(certificate); err != nil {
			return err
		}
	}
	for _, void := range e.Voids {
		if err := chain.VerifyVoidCertificate(void); err != nil {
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

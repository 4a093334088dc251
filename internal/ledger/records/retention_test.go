package records

import (
	"testing"
	"time"
)

func TestExtendedRetentionCoversTheMinimumAge(t *testing.T) {
	countBlocks := func(age time.Duration) int64 { return int64(network.Chain.GetGenesisEpoch().CountBlocks(age)) }
	for _, test := range []struct {
		count, expectedCount int64
		minAge               time.Duration
	}{
		{30, countBlocks(time.Hour), time.Hour},
		{countBlocks(2 * time.Hour), countBlocks(2 * time.Hour), time.Hour},
		{automaticCount, automaticCount, time.Hour},
		{automaticCount, countBlocks(48 * time.Hour), 48 * time.Hour},
		{0, 0, 48 * time.Hour},
	} {
		retention := Retention{CertificateCount: test.count}
		if retention.ExtendCertificates(network.Chain, test.minAge); retention.CertificateCount != test.expectedCount {
			t.Errorf("certificate_count %d becomes %d for %s, expected %d", test.count, retention.CertificateCount, test.minAge, test.expectedCount)
		}
	}
}

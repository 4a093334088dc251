package records

import (
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestRetentionCountsEachBlockWithTheIntervalOfItsEpoch(t *testing.T) {
	const day, changeNumber = 86_400, 1_000_001 // in blocks of 1 s
	for _, test := range []struct {
		interval, minAge           time.Duration
		setting                    int64
		latestNumber, expectedKept uint64
	}{
		{time.Minute, 0, automaticCount, changeNumber - 1, day},
		{time.Minute, 0, automaticCount, changeNumber + 9, 10 + day - 600},
		{time.Minute, 0, automaticCount, changeNumber + 5000, day / 60},
		{100 * time.Millisecond, 0, automaticCount, changeNumber + 999, 1000 + day - 100},
		{100 * time.Millisecond, time.Hour, 30, changeNumber + 99_999, 36_000},
		{time.Minute, time.Hour, 7200, changeNumber - 1, 7200},
		{time.Minute, time.Hour, automaticCount, changeNumber - 1, day},
		{time.Minute, 48 * time.Hour, automaticCount, changeNumber - 1, 2 * day},
		{time.Minute, 48 * time.Hour, 0, changeNumber, changeNumber + 1},
	} {
		retention := NewDefaultRetention()
		retention.CertificateCount = test.setting
		retention.ExtendCertificates(test.minAge)
		store := requireValue(Open(storage.NewMemoryDatabase(), testchain.WithIntervalChange(network.Chain, changeNumber, test.interval), retention))
		requireSuccess(store.PutCertificate(newCertificate(test.latestNumber)))
		if kept := test.latestNumber + 1 - store.GetFirstNumber(); kept != test.expectedKept {
			t.Errorf("%+v: %d certificates are kept", test, kept)
		}
		if kept := test.latestNumber + 1 - store.GetFirstVoteHeight(); test.latestNumber < changeNumber && kept != 3600 {
			t.Errorf("%+v: the votes of %d heights are kept, expected 3600", test, kept)
		}
	}
}

func TestNothingExpiresWhileTheEpochOfTheLatestCertificateIsLost(t *testing.T) {
	store, certificate := requireValue(Open(storage.NewMemoryDatabase(), network.Chain, NewDefaultRetention())), newCertificate(1_000_000)
	certificate.Header.IsVersion3, certificate.Header.RegistryHash = true, protocol.Hash{1}
	if requireSuccess(store.PutCertificate(certificate)); store.GetFirstNumber() != 0 || store.GetFirstVoteHeight() != 0 {
		t.Errorf("the first number is %d and the first height %d, expected 0", store.GetFirstNumber(), store.GetFirstVoteHeight())
	}
}

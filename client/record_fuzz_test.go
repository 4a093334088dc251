package client

import (
	"errors"
	"strconv"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/protocol"
)

func FuzzDamagedEnvelopeGivesNoOtherRecord(f *testing.F) {
	type sample struct{ Nonce uint64 }
	const key = "sample"
	store, original := &MemoryStore{}, sample{Nonce: 7}
	err := saveRecord(store, key, &original)
	encoded, loadErr := store.Load(key)
	if err := errors.Join(err, loadErr); err != nil {
		f.Fatal(err)
	}
	for _, seed := range []string{string(encoded), strings.Replace(string(encoded), `"Nonce":7`, `"Nonce":8`, 1), `{"version":1,"record":{"Nonce":8}}`, `{"version":2}`, "null", "{"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		if err := store.Save(key, append([]byte{}, value...)); err != nil {
			t.Fatal(err)
		}
		record, err := loadRecord[sample](store, key, recordVersion)
		if !errors.Is(err, ErrDamagedStore) && (record == nil || *record != original) {
			t.Fatalf("record is %+v with error %v, expected %+v or %v", record, err, original, ErrDamagedStore)
		}
	})
}

func FuzzOnlyATransferToItselfWithTheMemoIsAReservation(f *testing.F) {
	for _, suffix := range []string{"12", "18446744073709551615", "18446744073709551616", "012", "+12", "-1", "", "12\xff\x01"} {
		f.Add([]byte(reservationMemoPrefix+suffix), true)
	}
	f.Add([]byte(reservationMemoPrefix+"12"), false)
	f.Add([]byte("12"), true)
	sender := protocol.DeriveTestAccountKey(0).PublicKey()
	f.Fuzz(func(t *testing.T, memo []byte, isToItself bool) {
		transfer := &protocol.Transfer{Sender: sender, Expiry: 99, Memo: string(memo)}
		if isToItself {
			transfer.Recipient = sender.Address()
		}
		reserved := parseReservation(protocol.Hash{1}, transfer)
		text, _ := protocol.SplitMemo(transfer.Memo)
		digits, hasPrefix := strings.CutPrefix(text, reservationMemoPrefix)
		if reserved != nil && (!isToItself || !hasPrefix || reserved.LastNumber != transfer.Expiry ||
			strings.TrimLeft(digits, "0") != strings.TrimLeft(strconv.FormatUint(reserved.EndNonce, 10), "0")) {
			t.Fatalf("memo %q gives %+v", memo, reserved)
		}
	})
}

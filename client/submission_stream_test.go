package client

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/sitarapay/bucketchain/api"
)

func FuzzReadSubmissionStream(f *testing.F) {
	for _, index := range []string{"1", "2", "-1"} {
		f.Add([]byte(`{"refusals":[{"error":{"code":"overloaded"},"indexes":[` + index + "]}]}\n" + `{"results":[]}` + "\n"))
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		var refusals []*api.Error
		handler := SubmissionHandler{func(received []*api.Error) { refusals = received }, func(*api.TransactionList) error { return nil }}
		if err := readSubmissionStream(bytes.NewReader(stream), 2, handler); err == nil && len(refusals) != 2 {
			t.Fatalf("a complete stream gave %d refusals, expected 2", len(refusals))
		}
	})
}

func FuzzEncodeSubmitRequestMatchesTheLibrary(f *testing.F) {
	f.Add([]byte{1}, []byte{255, 254})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		transfers := [][]byte{append([]byte{}, first...), append([]byte{}, second...)}
		if expected, _ := json.Marshal(api.SubmitRequest{Transactions: transfers}); !bytes.Equal(encodeSubmitRequest(transfers), expected) {
			t.Fatalf("body is %s, expected %s", encodeSubmitRequest(transfers), expected)
		}
	})
}

package httpserver

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
)

func FuzzEventCursorIsRefusedOrSkipsNoEvent(fuzzer *testing.F) {
	f := newFixture(fuzzer, api.RoleProducer)
	f.extendChain(3)
	events := requireValue(f.node.Records.ListEvents(0, 10))
	for _, event := range events {
		fuzzer.Add(encodeJSON(event.Sequence), "")
		fuzzer.Add("", "after="+encodeJSON(event.Sequence+1))
	}
	fuzzer.Add("-1", "after=0")
	fuzzer.Add("", "after=18446744073709551615")
	fuzzer.Add("0", "%")
	fuzzer.Fuzz(func(t *testing.T, lastEventID, query string) {
		request := httptest.NewRequest(http.MethodGet, "/v1/events", nil)
		request.Header.Set("Last-Event-ID", lastEventID)
		request.URL.RawQuery = query
		cursor, err := f.server.records.parseEventCursor(request)
		if err != nil {
			return
		}
		if latest := events[len(events)-1].Sequence; cursor.after > latest {
			t.Fatalf("the cursor is after event %d, and the latest is %d", cursor.after, latest)
		}
		for _, expected := range slices.DeleteFunc(slices.Clone(events), func(event *records.Metadata) bool { return event.Sequence <= cursor.after }) {
			if _, err := f.server.records.readEvent(t.Context(), &cursor); err != nil || cursor.after != expected.Sequence {
				t.Fatalf("read event %d with error %v, expected %d", cursor.after, err, expected.Sequence)
			}
		}
	})
}

func FuzzHistoryQueryIsRefusedOrWithinItsLimits(fuzzer *testing.F) {
	f := newFixture(fuzzer, api.RoleProducer)
	f.node.Finalize(network.BuildBlock(network.GenesisBlock, payment))
	for _, query := range []string{"", "after=0&limit=1", "after=18446744073709551615&wait=final&timeout=1h", "limit=0", "limit=1001", "wait=final", "after=&cursor=1", "timeout=-1s", "%"} {
		fuzzer.Add(payment.Recipient.String(), query)
	}
	fuzzer.Add("xyz", "after=1")
	fuzzer.Fuzz(func(t *testing.T, address, rawQuery string) {
		request, recorder := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
		request.URL.Path, request.URL.RawQuery = "/v1/accounts/"+payment.Recipient.String()+"/transactions", rawQuery
		request.SetPathValue("address", address)
		query, timeout, err := parseHistoryQuery(request)
		if err == nil && (query.Limit < 1 || query.Limit > maxPageLimit || timeout < 0 || timeout > maxWaitTimeout || timeout > 0 && query.After == nil) {
			t.Fatalf("query is %+v with timeout %s", query, timeout)
		}
		request.URL.RawQuery = "timeout=0s&" + rawQuery
		if f.server.ServeHTTP(recorder, request); recorder.Code == http.StatusInternalServerError || !json.Valid(recorder.Body.Bytes()) {
			t.Fatalf("the answer is %d %s", recorder.Code, recorder.Body)
		}
	})
}

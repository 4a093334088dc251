package notify

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"
)

type roundTripper func(*http.Request) (*http.Response, error)

func (r roundTripper) RoundTrip(request *http.Request) (*http.Response, error) { return r(request) }

func TestReceiversPauseAppliesToEveryWebhook(t *testing.T) {
	for _, refusal := range []struct {
		status   int
		header   http.Header
		expected time.Duration
	}{
		{429, http.Header{"Retry-After": {"12"}}, 12 * time.Second},
		{503, http.Header{"Retry-After": {"Sun, 10 Jan 2027 10:00:30 GMT"}, "Date": {"Sun, 10 Jan 2027 10:00:00 GMT"}}, 30 * time.Second},
		{503, http.Header{"Retry-After": {"999999"}}, maxPause},
		{429, nil, defaultPause},
		{500, nil, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var requestTimes []time.Time
			receiver := &webhook{url: "http://receiver.test", slots: semaphore.NewWeighted(2), httpClient: &http.Client{Transport: roundTripper(func(*http.Request) (*http.Response, error) {
				requestTimes = append(requestTimes, time.Now())
				return &http.Response{StatusCode: refusal.status, Header: refusal.header, Body: io.NopCloser(strings.NewReader(""))}, nil
			})}}
			for amount := range uint64(2) {
				_, _ = receiver.postEvent(t.Context(), &Event{Data: Payment{Amount: amount}}, true)
			}
			if pause := requestTimes[1].Sub(requestTimes[0]); pause != refusal.expected {
				t.Errorf("%+v causes a pause of %s", refusal, pause)
			}
		})
	}
}

func TestWebhookURLIsUsedAsItIsChecked(t *testing.T) {
	for text, expected := range map[string]string{
		"https://shop:secret@shop.test/pay\r": "https://shop:secret@shop.test/pay",
		" http://shop.test/orders@shop ":      "http://shop.test/orders@shop",
		"https://shop:secret\n@shop.test":     "",
		"https://shop:secret/1@shop.test":     "",
		"shop:secret@shop.test":               "",
	} {
		if actual, err := parseWebhookURL(text); actual != expected || (err == nil) != (expected != "") || err != nil && strings.Contains(err.Error(), "secret") {
			t.Errorf("%q gives %q and the error %v", text, actual, err)
		}
	}
}

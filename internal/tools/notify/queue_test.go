package notify

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"
)

// Each block has a webhook to another address, and the first or every fourth also one that the receiver fails.
func TestFailingWebhooksDelayOthersOnlyOnce(t *testing.T) {
	for name, test := range map[string]struct {
		period int
		answer func(*http.Request) (*http.Response, error)
	}{
		"pause": {1000, func(*http.Request) (*http.Response, error) {
			return &http.Response{StatusCode: http.StatusServiceUnavailable, Header: http.Header{"Retry-After": {"12"}}, Body: http.NoBody}, nil
		}},
		"timeout": {4, func(request *http.Request) (*http.Response, error) {
			<-request.Context().Done()
			return nil, request.Context().Err()
		}},
	} {
		directory := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			receiver := &webhook{url: "http://receiver.test", slots: semaphore.NewWeighted(4), httpClient: &http.Client{Transport: roundTripper(func(request *http.Request) (*http.Response, error) {
				var event Event
				if err := json.NewDecoder(request.Body).Decode(&event); err != nil || event.Data.Recipient == "failing" {
					return test.answer(request)
				}
				return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(""))}, nil
			})}}
			queue, err := openRetryQueue(&Options{StateDirectory: directory, Concurrency: 4, OnDelay: func(error) {}}, receiver, nil)
			requireSuccess(t, err)
			ctx, cancel := context.WithCancel(t.Context())
			var sweeps sync.WaitGroup
			sweeps.Go(func() { _ = queue.deliverQueued(ctx) })
			startTime := time.Now()
			for number := range 100 {
				events := []*Event{{Data: Payment{Number: uint64(number), Recipient: "other"}}}
				if number%test.period == 0 {
					events = append(events, &Event{Data: Payment{Number: uint64(number), Recipient: "failing"}})
				}
				requireSuccess(t, queue.deliverEvents(ctx, events))
				time.Sleep(time.Second)
			}
			if delay := time.Since(startTime) - 100*time.Second; delay > 25*time.Second {
				t.Errorf("%s: 100 blocks were delayed by %s, expected at most 25 s", name, delay)
			}
			cancel()
			sweeps.Wait()
		})
	}
}

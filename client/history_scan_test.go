package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
)

// limitPages makes each page of the history hold one transaction. editRequest may change the request further.
func limitPages(editRequest func(*http.Request)) testapi.Behavior {
	return testapi.RestrictToPaths(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		query := request.URL.Query()
		query.Set("limit", "1")
		request.URL.RawQuery = query.Encode()
		editRequest(request)
		honest.ServeHTTP(writer, request)
	}, historyPath)
}

func TestUnfinishedSearchContinuesInTheNextProcess(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.config.Endpoints = f.ListURLs()[:1]
		other := f.openDevice()
		paid := f.sendPayment(other, "order", 5)
		for nonce := range uint64(8) {
			f.AddBlock(f.NewTransfer(2, 0, 1, nonce))
		}
		var pageCount atomic.Int64
		ctx, cancel := context.WithCancel(f.ctx)
		secondContext, cancelSecond := context.WithCancel(f.ctx)
		store := &client.MemoryStore{}
		testapi.SetBehavior(limitPages(func(request *http.Request) {
			switch pageCount.Add(1) {
			case 6:
				time.Sleep(1100 * time.Millisecond) // the progress after this page is stored
			case 5002:
				cancelSecond()
				<-request.Context().Done()
			case 7:
				for sequence := 0; ctx.Err() == nil; time.Sleep(time.Millisecond) {
					if segment, _ := store.Load(fmt.Sprint(senderKey, "-", sequence)); bytes.Contains(segment, []byte(request.URL.Query().Get("cursor"))) {
						break
					} else if segment != nil {
						sequence++
					}
				}
				cancel()
			}
		}), f.Producers...)
		f.config.Store = store
		sender := f.openSender(client.SenderOptions{})
		if _, err := sender.Send(ctx, newRequest("order", 5)); !errors.Is(err, context.Canceled) || errors.Is(err, client.ErrIncompleteHistory) {
			t.Fatalf("the interrupted search gave %v", err)
		}
		sender.Close()
		f.sendPayment(other, "later", 10)
		// This process stores the new transfer, and stops before its next page.
		pageCount.Store(5000)
		sender = f.openSender(client.SenderOptions{})
		_, _ = sender.Send(secondContext, newRequest("order", 5))
		_, err := sender.GetPayment("later")
		f.requireSuccess(err)
		sender.Close()
		pageCount.Store(100)
		sender = f.openSender(client.SenderOptions{})
		if found := f.sendPayment(sender, "order", 5); found.ID != paid.ID || pageCount.Load() > 104 {
			t.Fatalf("the search found transfer %s in %d pages, expected %s in at most 4", found.ID, pageCount.Load()-100, paid.ID)
		}
		f.sendPayment(sender, "later", 10)
		f.requireReceived(15)
	})
}

func TestCursorOfAnOmittingEndpointDoesNotBlockTheSearch(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		for nonce := range uint64(3) {
			f.AddBlock(f.NewTransfer(2, 0, 1, nonce))
		}
		paid := f.sendPayment(f.openDevice(), "order", 5)
		page, err := f.openClient().ListPayments(f.ctx, paid.Transfer.Sender.Address(), "", 1)
		f.requireSuccess(err)
		var omittingHost atomic.Pointer[string]
		testapi.SetBehavior(limitPages(func(request *http.Request) {
			// The endpoint that is asked first starts its history after the payment.
			if omittingHost.CompareAndSwap(nil, new(request.Host)); *omittingHost.Load() == request.Host && request.URL.Query().Get("cursor") == "" {
				query := request.URL.Query()
				query.Set("cursor", page.NextCursor)
				request.URL.RawQuery = query.Encode()
			}
		}), f.Producers...)
		if found := f.sendPayment(f.openDevice(), "order", 5); found.ID != paid.ID {
			t.Fatalf("the search found transfer %s, expected %s", found.ID, paid.ID)
		}
	})
}

package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

// The sizes in bytes that a pool of 20,000 gives, and the rates in bytes a second.
const (
	fullEpochSize, fullReceiptSize = 33_000, 4650
	slowRate, fastRate             = 16_000, 2_500_000
	packetSize                     = 1400
)

// sharedLink is a transport whose downloads take turns on one link. It pads each answer to its size with a pool of 20,000.
type sharedLink struct {
	rate int
	// trickleRates limits the answers of some hosts further.
	trickleRates map[string]int
	mutex        sync.Mutex
	idleTime     time.Time
}

func (l *sharedLink) RoundTrip(request *http.Request) (*http.Response, error) {
	time.Sleep(100 * time.Millisecond)
	response, err := virtualnet.Transport{}.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	itemSize := fullReceiptSize
	if request.URL.Path == "/v1/epochs" {
		itemSize = fullEpochSize
	}
	body = append(body, bytes.Repeat([]byte{' '}, max(bytes.Count(body, []byte(`"proof"`))*itemSize-len(body), 0))...)
	response.Body = io.NopCloser(&linkReader{l, request, bytes.NewReader(body)})
	return response, err
}

type linkReader struct {
	link    *sharedLink
	request *http.Request
	body    *bytes.Reader
}

func (r *linkReader) Read(buffer []byte) (int, error) {
	l := r.link
	size, err := r.body.Read(buffer[:min(len(buffer), packetSize)])
	if rate := l.trickleRates["http://"+r.request.URL.Host]; rate > 0 {
		time.Sleep(time.Duration(size) * time.Second / time.Duration(rate))
	}
	l.mutex.Lock()
	delay := max(time.Until(l.idleTime), 0) + time.Duration(size)*time.Second/time.Duration(l.rate)
	l.idleTime = time.Now().Add(delay)
	l.mutex.Unlock()
	if time.Sleep(delay); r.request.Context().Err() != nil {
		return 0, r.request.Context().Err()
	}
	return size, err
}

// linkCase is a link, and the rate of the first endpoint's answers, or 0.
type linkCase struct{ rate, trickleRate int }

var linkCases = map[string]linkCase{"slow link": {slowRate, 0}, "endpoint at 16 kbit/s": {fastRate, 2000}, "endpoint at 160 kbit/s": {fastRate, 20_000}}

func (c linkCase) applyTo(config *client.Config) {
	config.HTTPClient = &http.Client{Transport: &sharedLink{rate: c.rate, trickleRates: map[string]int{config.Endpoints[0]: c.trickleRate}}}
	config.PreferredEndpoints, config.HedgeDelay, config.HaltTimeout = config.Endpoints[:1], 0, 0
}

// newDeadline allows twice the time that size bytes need on the link, and 10 s on a fast one.
func (c linkCase) newDeadline(t *testing.T, size int) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), max(2*time.Duration(size)*time.Second/time.Duration(c.rate), 10*time.Second))
	t.Cleanup(cancel)
	return ctx
}

func TestMissedEpochsArriveOnASlowLinkAndPastASlowEndpoint(t *testing.T) {
	for name, c := range linkCases {
		virtualnet.RunSubtest(t, name, func(t *testing.T) {
			f := newEpochFixture(t)
			f.addPayment(30, 0)
			config := f.newConfig(f.serve(nil), f.serve(nil), f.serve(nil), f.serve(nil))
			c.applyTo(&config)
			ctx := c.newDeadline(t, 30*fullEpochSize)
			opened, err := client.Open(ctx, config)
			f.requireSuccess(err)
			sender, err := opened.OpenSender(ctx, protocol.DeriveTestAccountKey(2), client.SenderOptions{})
			f.requireSuccess(err)
			defer sender.Close()
			_, err = sender.Start(ctx, newRequest("order", 5))
			f.requireSuccess(err)
		})
	}
}

func TestEachShortCallKeepsItsEpochs(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newEpochFixture(t)
		f.addPayment(30, 0)
		config := f.newConfig(f.serve(nil), f.serve(nil))
		linkCases["slow link"].applyTo(&config)
		err := errors.New("no call was made")
		for callCount := 0; err != nil && callCount < 4; callCount++ {
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			opened, openError := client.Open(ctx, config)
			f.requireSuccess(openError)
			_, err = opened.RefreshLatestCertificate(ctx)
			cancel()
		}
		f.requireSuccess(err)
	})
}

func TestEndpointWithShortSlowPagesOfEpochsIsReplaced(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newEpochFixture(t)
		f.addPayment(30, 0)
		shortenPage := testapi.EditResponse(func(page *api.EpochPage) {
			time.Sleep(250 * time.Millisecond)
			page.Epochs, page.HasMore = page.Epochs[:1], true
		})
		config := f.newConfig(f.serve(shortenPage), f.serve(nil))
		config.PreferredEndpoints = config.Endpoints[:1]
		opened, err := client.Open(t.Context(), config)
		f.requireSuccess(err)
		startTime := time.Now()
		if f.requireSuccess(f.readLatestReceipt(opened)); time.Since(startTime) > time.Second {
			t.Errorf("the epochs took %s, expected at most 1 s", time.Since(startTime))
		}
	})
}

const missedPaymentCount = 500

// startBacklogFixture returns a chain on which test account 0 has paid the merchant missedPaymentCount times after position.
func startBacklogFixture(t *testing.T, c linkCase) (f *fixture, position client.Checkpoint) {
	f = newFixtureWithInterval(t, time.Second)
	position, err := f.openClient().GetCheckpoint(f.ctx, merchant)
	f.requireSuccess(err)
	var transfers []protocol.Transfer
	for nonce := range uint64(missedPaymentCount) {
		if transfers = append(transfers, f.NewTransfer(0, merchantIndex, 1, nonce)); len(transfers) == 50 {
			f.AddBlock(transfers...)
			transfers = nil
		}
	}
	c.applyTo(&f.config)
	f.ctx = c.newDeadline(t, missedPaymentCount*fullReceiptSize)
	return f, position
}

func TestWatchReportsABacklogOnASlowLinkAndPastASlowEndpoint(t *testing.T) {
	for name, c := range linkCases {
		virtualnet.RunSubtest(t, name, func(t *testing.T) {
			f, position := startBacklogFixture(t, c)
			errReported := errors.New("reported")
			err := f.openClient().WatchPayments(f.ctx, merchant, client.WatchOptions{Start: &position, OnUpdate: func(update *client.Statement) error {
				if len(update.Entries) != missedPaymentCount {
					return fmt.Errorf("the update has %d entries, expected %d", len(update.Entries), missedPaymentCount)
				}
				return errReported
			}})
			if !errors.Is(err, errReported) {
				t.Fatal(err)
			}
		})
	}
}

// The search on the slow link outlasts the default expiry.
func TestNewStorePaysOnASlowLinkAndPastASlowEndpoint(t *testing.T) {
	for name, c := range linkCases {
		virtualnet.RunSubtest(t, name, func(t *testing.T) {
			f, _ := startBacklogFixture(t, c)
			request := newRequest("order", 5)
			request.ExpiryBlocks = 0
			_, err := f.openSender(client.SenderOptions{}).Send(f.ctx, request)
			f.requireSuccess(err)
		})
	}
}

func TestLaterPagesLeaveASlowEndpointButNotForALyingOne(t *testing.T) {
	for _, isOtherLying := range []bool{false, true} {
		virtualnet.RunSubtest(t, fmt.Sprint("lying=", isOtherLying), func(t *testing.T) {
			f, position := startBacklogFixture(t, linkCase{rate: fastRate})
			testapi.SetBehavior(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
				if strings.Contains(request.URL.RawQuery, "cursor=") {
					time.Sleep(8 * time.Second)
				}
				honest.ServeHTTP(writer, request)
			}, f.Producers[0])
			if isOtherLying {
				f.ctx = t.Context()
				testapi.SetBehavior(editHistory(func(list *api.TransactionList) { list.Results = list.Results[:len(list.Results)/2] }), f.Producers[1:]...)
			}
			statement, err := f.openClient().GetStatement(f.ctx, merchant, client.StatementOptions{Start: &position})
			if f.requireSuccess(err); len(statement.Entries) != missedPaymentCount {
				t.Errorf("the statement has %d entries, expected %d", len(statement.Entries), missedPaymentCount)
			}
		})
	}
}

func TestSearchLengthensItsPagesAtAnEndpointThatAnswersLate(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f, _ := startBacklogFixture(t, linkCase{rate: fastRate})
		f.config.Endpoints, f.ctx = f.config.Endpoints[:1], t.Context()
		var pageCount atomic.Int32
		delayPage := testapi.EditResponse(func(*api.TransactionList) { pageCount.Add(1); time.Sleep(3 * time.Second) })
		testapi.SetBehavior(testapi.RestrictToPaths(delayPage, "/v1/accounts/"+protocol.DeriveTestAccountKey(0).PublicKey().Address().Hex()+"/transactions"), f.Producers[0])
		if _, err := f.openSender(client.SenderOptions{}).Start(f.ctx, newRequest("order", 5)); err != nil || pageCount.Load() != 4 {
			t.Errorf("the search took %d pages, expected 4: %v", pageCount.Load(), err)
		}
	})
}

// No endpoint proves the account, so the read waits for all of them.
func TestPaddedPageIsBoundedByTheOtherAnswers(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f, position := startBacklogFixture(t, linkCase{fastRate, 5000})
		testapi.SetBehavior(func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
			_, _ = writer.Write(bytes.Repeat([]byte{' '}, 4<<20))
		}, f.Producers[0])
		testapi.SetBehavior(editHistory(func(list *api.TransactionList) { list.AccountProof = nil }), f.Producers[1:]...)
		failures := make(chan error, 1)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		_ = f.openClient().WatchPayments(ctx, merchant, client.WatchOptions{Start: &position,
			OnUpdate: func(*client.Statement) error { return errors.New("unexpected update") },
			OnError:  func(err error) { failures <- err; cancel() }})
		if len(failures) == 0 {
			t.Error("the read of the first page did not end within 2 minutes")
		}
	})
}

func TestBacklogPartsLeaveAnEndpointThatBecomesSlow(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f, position := startBacklogFixture(t, linkCase{rate: fastRate})
		link := &sharedLink{rate: fastRate}
		slowLink := &sharedLink{rate: fastRate, trickleRates: map[string]int{f.config.Endpoints[0]: 5000}}
		var isSlow atomic.Bool
		f.config.HTTPClient.Transport = switchedLink{&isSlow, link, slowLink}
		// The last part takes a long poll's timeout. One page from the slow endpoint takes 93 s.
		ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
		defer cancel()
		entryCount := 0
		err := f.openClient().WatchPayments(ctx, merchant, client.WatchOptions{Start: &position, UpdateSize: 100, OnUpdate: func(update *client.Statement) error {
			isSlow.Store(true)
			if entryCount += len(update.Entries); entryCount == missedPaymentCount {
				cancel()
			}
			return nil
		}})
		if entryCount != missedPaymentCount {
			t.Errorf("the watch reported %d entries, expected %d: %v", entryCount, missedPaymentCount, err)
		}
	})
}

// switchedLink uses slow once isSlow is set, and fast before.
type switchedLink struct {
	isSlow     *atomic.Bool
	fast, slow *sharedLink
}

func (l switchedLink) RoundTrip(request *http.Request) (*http.Response, error) {
	if l.isSlow.Load() {
		return l.slow.RoundTrip(request)
	}
	return l.fast.RoundTrip(request)
}

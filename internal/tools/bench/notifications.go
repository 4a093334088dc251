package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
	"github.com/sitarapay/bucketchain/protocol"
)

// connectingPhoneCount phones start their subscriptions at once.
const connectingPhoneCount = 32

// connectPhones returns once every connected phone has its first proof. Their watches run until ctx ends.
func (r *runner) connectPhones(ctx context.Context) error {
	r.printProgress("connecting %d phones", r.ConnectedCount)
	r.recorder.unnotified, r.recorder.notified = map[protocol.Hash]time.Duration{}, map[protocol.Hash]bool{}
	// With HTTP/1.1, each waiting request has its own connection.
	httpClient, protocols := client.NewHTTPClient(), new(http.Protocols)
	protocols.SetHTTP1(true)
	dial := httpClient.Transport.(*http.Transport).DialContext
	httpClient.Transport = &http.Transport{Protocols: protocols, DialContext: dial, MaxIdleConnsPerHost: 1024, DisableCompression: true}
	context.AfterFunc(ctx, httpClient.CloseIdleConnections)
	group, startContext := errgroup.WithContext(ctx)
	group.SetLimit(connectingPhoneCount)
	for position := range r.ConnectedCount {
		group.Go(func() error {
			phone, address := r.phoneClient.Fork(httpClient), protocol.DeriveTestAccountKey(r.getPartitionAccount(position)).PublicKey().Address()
			account, err := phone.GetAccount(startContext, address)
			if err != nil && !errors.Is(err, client.ErrOldTimestamp) { // a watch may start at a block of any age
				return fmt.Errorf("connecting phone %d: %w", position, err)
			}
			connected, markConnected := context.WithCancel(startContext)
			options := client.WatchOptions{Start: new(account.GetCheckpoint()), OnError: func(err error) {
				markConnected()
				r.recorder.recordWrongAnswer(err)
			}, OnUpdate: func(statement *client.Statement) error {
				markConnected()
				r.recorder.recordNotifications(address, statement)
				return nil
			}}
			r.background.Go(func() { options.OnError(phone.WatchPayments(ctx, address, options)) })
			<-connected.Done()
			return nil
		})
	}
	return group.Wait()
}

func (r *recorder) recordNotifications(recipient protocol.Address, statement *client.Statement) {
	now := time.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, entry := range statement.Entries {
		switch offset, isAwaited := r.unnotified[entry.ID]; {
		case entry.Proof.Transfer.Recipient != recipient:
		case isAwaited:
			delete(r.unnotified, entry.ID)
			r.notified[entry.ID] = true
			r.samples.Notification.Add(min(now.Sub(r.startTime)-offset, r.options.Timeout))
		case r.notified[entry.ID]:
			r.samples.RepeatedNotifications++
		}
	}
}

// waitForNotifications returns once every submitted transfer has its notification or its timeout, or when ctx ends.
func (r *recorder) waitForNotifications(ctx context.Context) {
	for ; ; timing.Sleep(ctx, statusInterval) {
		r.mutex.Lock()
		for id, offset := range r.unnotified {
			if time.Since(r.startTime) >= offset+r.options.Timeout || ctx.Err() != nil {
				delete(r.unnotified, id)
				r.samples.Notification.Add(r.options.Timeout)
				r.samples.MissedNotifications++
			}
		}
		remainingCount := len(r.unnotified)
		r.mutex.Unlock()
		if remainingCount == 0 {
			return
		}
	}
}

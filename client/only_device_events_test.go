package client_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

func (f *fixture) waitUntilIdle(sender *client.Sender) {
	for len(sender.ListOpenPayments()) > 0 && f.ctx.Err() == nil {
		time.Sleep(5 * time.Millisecond)
	}
}

// Two only devices take turns with shared orders. A turn may follow a restart or pruning, start without a read of the nonce,
// and repeat unresolved keys while the sender is busy. A refusal is a valid outcome of every request.
func TestOnlyDevicesNeverPayAPrunedOrderTwice(t *testing.T) {
	for seed := range uint64(8) {
		virtualnet.RunSubtest(t, fmt.Sprint("seed ", seed), func(t *testing.T) {
			f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
			f.config.HaltTimeout, f.config.Endpoints = 200*time.Millisecond, f.ListURLs()[:len(f.Producers)]
			var firstNumber atomic.Uint64
			var isReadRefused atomic.Bool
			testapi.SetBehavior(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
				if request.Method == http.MethodPost {
					isReadRefused.Store(false)
				}
				if request.URL.Path == accountPath && isReadRefused.Load() {
					refuseEverything(writer, request, honest)
				} else {
					pruneHistory(max(firstNumber.Load(), 1))(writer, request, honest)
				}
			}, f.Producers...)
			stores, senders, unresolved := [2]client.Store{&client.MemoryStore{}, &client.MemoryStore{}}, [2]*client.Sender{}, [2][]client.PaymentRequest{}
			for turn := range 5 {
				device := turn % 2
				if senders[device] == nil || random.IntN(3) == 0 {
					if senders[device] != nil {
						senders[device].Close()
					}
					f.config.Store = stores[device]
					senders[device] = f.openSender(onlyDevice)
				}
				sender := senders[device]
				if device == 1 && random.IntN(4) > 0 { // the other device then lacks only one nonce
					_, _ = sender.Send(f.ctx, newRequest(fmt.Sprint("shared-", turn), 1))
					f.waitUntilIdle(sender)
					continue
				}
				sendNewKey := func(name string) bool {
					request := newRequest(fmt.Sprint(name, turn), 1)
					request.IsNewKey = true
					payment, err := sender.Send(f.ctx, request)
					if payment.State == client.StateUnresolved {
						unresolved[device] = append(unresolved[device], request)
					}
					return err == nil
				}
				if turn > 1 && random.IntN(3) > 0 {
					firstNumber.Store(f.GetLatestBlock().Header.Number + 1)
				}
				isReadRefused.Store(turn > 1 && random.IntN(3) > 0)
				if isReadRefused.Load() {
					sendNewKey("unread-")
					isReadRefused.Store(false)
				}
				release := func() {}
				if random.IntN(4) > 0 && sendNewKey("confirming-") {
					release = client.HoldConfirmedNonce(sender)
				}
				for _, request := range unresolved[device] {
					_, _ = sender.Start(f.ctx, request)
				}
				sendNewKey("new-")
				for _, order := range random.Perm(turn + 1) {
					_, _ = sender.Start(f.ctx, newRequest(fmt.Sprint("shared-", order), 1))
				}
				f.waitUntilIdle(sender)
				release()
			}
			f.requireSuccess(f.ctx.Err())
			f.mutex.Lock()
			defer f.mutex.Unlock()
			ids := map[string]protocol.Hash{}
			for _, payment := range f.updates {
				if payment.State != client.StateFinal {
					continue
				}
				if id, exists := ids[payment.Transfer.Memo]; exists && id != payment.ID {
					t.Errorf("%q was paid by %s and %s", payment.IdempotencyKey, id, payment.ID)
				}
				ids[payment.Transfer.Memo] = payment.ID
			}
			if len(ids) == 0 {
				t.Error("no key was paid")
			}
		})
	}
}

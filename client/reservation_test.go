package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

// manualChain is a network whose producers hold every submitted transfer, so that the test selects the one for each nonce.
type manualChain struct {
	*fixture
	// transfers are all that the producers have received. The fixture's mutex guards them and withheldPaths.
	transfers     []protocol.Transfer
	withheldPaths map[*testapi.Server]string
}

func newManualChain(t *testing.T) *manualChain {
	m := &manualChain{fixture: newFixtureWithInterval(t, time.Second), withheldPaths: map[*testapi.Server]string{}}
	m.SetHalted(true)
	m.config.Endpoints = m.ListURLs()[:len(m.Producers)]
	for _, producer := range m.Producers {
		testapi.SetBehavior(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			m.mutex.Lock()
			withheldPath := m.withheldPaths[producer]
			m.mutex.Unlock()
			switch {
			case request.Method == http.MethodPost && !m.holdSubmission(request):
			case withheldPath != "":
				testapi.RestrictToPaths(refuseEverything, withheldPath)(writer, request, honest)
			default:
				honest.ServeHTTP(writer, request)
			}
		}, producer)
	}
	return m
}

// holdSubmission returns true once no transfer of request can execute any more, or false if the client leaves first.
func (m *manualChain) holdSubmission(request *http.Request) bool {
	body, _ := io.ReadAll(request.Body)
	request.Body = io.NopCloser(bytes.NewReader(body))
	var submission struct{ Transactions [][]byte }
	if json.Unmarshal(body, &submission) != nil {
		return false
	}
	transfers := make([]protocol.Transfer, len(submission.Transactions))
	m.mutex.Lock()
	for index, encoded := range submission.Transactions {
		if protocol.Decode(encoded, &transfers[index]) == nil && !slices.Contains(m.transfers, transfers[index]) {
			m.transfers = append(m.transfers, transfers[index])
		}
	}
	m.mutex.Unlock()
	for slices.ContainsFunc(transfers, m.canExecute) && request.Context().Err() == nil {
		time.Sleep(2 * time.Millisecond)
	}
	return request.Context().Err() == nil
}

func (f *fixture) getNonce() uint64 {
	return f.GetLatestBlock().Accounts[testchain.GetAddress(0).TrieKey()].Nonce
}

func (m *manualChain) canExecute(transfer protocol.Transfer) bool {
	return transfer.Nonce >= m.getNonce() && transfer.Expiry > m.GetLatestBlock().Header.Number
}

// listExecutable returns the held transfers with nonce, in the order of their arrival.
func (m *manualChain) listExecutable(nonce uint64) []protocol.Transfer {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(m.transfers), func(transfer protocol.Transfer) bool { return transfer.Nonce != nonce || !m.canExecute(transfer) })
}

// waitForTransfers returns the held transfers with nonce once there are count.
func (m *manualChain) waitForTransfers(nonce uint64, count int) []protocol.Transfer {
	m.t.Helper()
	for ; m.ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
		if transfers := m.listExecutable(nonce); len(transfers) >= count {
			return transfers
		}
	}
	m.t.Fatalf("the producers did not receive %d transfers with nonce %d", count, nonce)
	return nil
}

// executeDuring adds a block for each executable transfer, the oldest first, until calls have returned and none is left.
func (m *manualChain) executeDuring(calls *sync.WaitGroup) {
	ctx, cancel := context.WithCancel(m.ctx)
	go func() { calls.Wait(); cancel() }()
	for {
		if transfers := m.listExecutable(m.getNonce()); len(transfers) > 0 {
			m.AddBlock(transfers[0])
		} else if time.Sleep(2 * time.Millisecond); ctx.Err() != nil {
			calls.Wait()
			return
		}
	}
}

func (m *manualChain) withholdPath(path string, producers ...*testapi.Server) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, producer := range producers {
		m.withheldPaths[producer] = path
	}
}

// startBatch requires that every request ends as final.
func (m *manualChain) startBatch(calls *sync.WaitGroup, sender *client.Sender, requests ...client.PaymentRequest) {
	calls.Go(func() {
		if _, err := sender.SendBatch(m.ctx, requests, nil); err != nil {
			m.t.Error(err)
		}
	})
}

// requireNotSigned returns the error of a request that must not get a transfer.
func (m *manualChain) requireNotSigned(sender *client.Sender, request client.PaymentRequest) error {
	m.t.Helper()
	ctx, cancel := context.WithTimeout(m.ctx, 2*time.Second)
	defer cancel()
	payment, err := sender.Start(ctx, request)
	if err == nil {
		m.t.Fatalf("%q was signed with nonce %d", request.IdempotencyKey, payment.Transfer.Nonce)
	}
	return err
}

func TestOrderBehindAnOpenPaymentIsNotAlsoPaidByAnotherDevice(t *testing.T) {
	for _, isNewKey := range []bool{false, true} {
		virtualnet.RunSubtest(t, fmt.Sprint("IsNewKey ", isNewKey), func(t *testing.T) {
			m := newManualChain(t)
			first, second, order := m.openDevice(), m.openDevice(), newRequest("order", 10)
			_, err := first.Start(m.ctx, newRequest("earlier", 1))
			m.requireSuccess(err)
			m.waitForTransfers(0, 1)
			order.IsNewKey = isNewKey
			_ = m.requireNotSigned(first, order)
			var calls sync.WaitGroup
			order.IsNewKey = false
			m.startBatch(&calls, second, order)
			m.AddBlock(m.waitForTransfers(0, 2)[1])
			m.startBatch(&calls, first, order)
			m.executeDuring(&calls)
			m.requireReceived(10)
		})
	}
}

func TestNonceOfAnUnresolvedPaymentMayHavePaidAnyOrder(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		m := newManualChain(t)
		m.config.HaltTimeout = 200 * time.Millisecond
		second, first, order := m.openDevice(), m.openDevice(), newRequest("order", 10)
		_, err := first.Start(m.ctx, newRequest("earlier", 1))
		m.requireSuccess(err)
		m.waitForTransfers(0, 1)
		first.Close()
		_, err = second.Start(m.ctx, order)
		m.requireSuccess(err)
		m.AddBlock(m.waitForTransfers(0, 2)[1])
		m.withholdPath(historyPath, m.Producers...)
		first = m.openSender(client.SenderOptions{})
		if _, err := first.Wait(m.ctx, "earlier"); !errors.Is(err, client.ErrUnresolved) {
			t.Fatalf("the earlier payment gave %v", err)
		}
		if _, err := first.Start(m.ctx, order); !errors.Is(err, client.ErrIncompleteHistory) {
			t.Fatalf("the order gave %v", err)
		}
		m.withholdPath("", m.Producers[0])
		m.sendPayment(first, "order", 10)
		m.requireReceived(10)
	})
}

func TestWithheldAccountDelaysAnOrderAndDoesNotRepeatIt(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		m := newManualChain(t)
		first, second, order := m.openDevice(), m.openDevice(), newRequest("order", 10)
		var calls sync.WaitGroup
		m.startBatch(&calls, first, newRequest("initial", 100))
		m.executeDuring(&calls)
		m.startBatch(&calls, second, order)
		m.executeDuring(&calls)
		m.withholdPath("/v1/accounts", m.Producers...)
		_, err := first.Start(m.ctx, newRequest("earlier", 1))
		m.requireSuccess(err)
		_ = m.requireNotSigned(first, order)
		m.withholdPath("", m.Producers...)
		m.startBatch(&calls, first, newRequest("earlier", 1), order)
		m.executeDuring(&calls)
		m.requireReceived(111)
	})
}

func TestOverlappingBatchesOfTwoDevicesPayEachOrderOnce(t *testing.T) {
	orders := newBatch(9)
	reversed := slices.Clone(orders)
	slices.Reverse(reversed)
	for name, secondBatch := range map[string][]client.PaymentRequest{"same": orders[:6], "reversed": reversed[3:], "overlapping": orders[3:], "single": orders[5:6]} {
		for winner := range 2 {
			virtualnet.RunSubtest(t, fmt.Sprint(name, " winner ", winner), func(t *testing.T) {
				m := newManualChain(t)
				var calls sync.WaitGroup
				m.startBatch(&calls, m.openDevice(), orders[:6]...)
				m.waitForTransfers(0, 1)
				m.startBatch(&calls, m.openDevice(), secondBatch...)
				m.AddBlock(m.waitForTransfers(0, 2)[winner])
				m.executeDuring(&calls)
				if name == "overlapping" {
					m.requireReceived(9)
				} else {
					m.requireReceived(6)
				}
			})
		}
	}
}

func TestRestoredDeviceWaitsForTheReservationOfALostOne(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		m := newManualChain(t)
		lost, orders := m.openDevice(), newBatch(5)
		var calls sync.WaitGroup
		calls.Go(func() { _, _ = lost.SendBatch(m.ctx, orders, nil) })
		reservation := m.waitForTransfers(0, 1)[0]
		m.AddBlock(reservation)
		if memo, _ := protocol.SplitMemo(reservation.Memo); memo != "reserve-nonces-below:6" || m.waitForTransfers(5, 1)[0].Expiry > reservation.Expiry {
			t.Fatalf("the reservation is %+v, and its last payment %+v", reservation, m.listExecutable(5))
		}
		lost.Close()
		m.AddBlock(m.waitForTransfers(1, 1)[0])
		restored := m.openDevice()
		m.sendPayment(restored, "order-0", 1)
		for range 2 { // the reservation is stored with the history
			if err := m.requireNotSigned(restored, orders[4]); !errors.Is(err, client.ErrNoncesReserved) {
				t.Fatalf("the last order gave %v", err)
			}
			restored.Close()
			restored = m.openSender(client.SenderOptions{})
		}
		for m.GetLatestBlock().Header.Number < reservation.Expiry {
			m.AddBlock()
		}
		m.startBatch(&calls, restored, orders...)
		m.executeDuring(&calls)
		m.requireReceived(5)
	})
}

func TestBatchOutlastsItsReservation(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		m := newManualChain(t)
		var calls sync.WaitGroup
		m.startBatch(&calls, m.openDevice(), newBatch(5)...)
		reservation := m.waitForTransfers(0, 1)[0]
		for m.GetLatestBlock().Header.Number < reservation.Expiry-2 {
			m.AddBlock()
		}
		m.executeDuring(&calls)
		// The first payment is signed alone, in the reservation's last block.
		if m.requireReceived(5); m.getNonce() != 7 {
			t.Fatalf("the account's nonce is %d, expected 2 reservations and 5 payments", m.getNonce())
		}
	})
}

// The crash is at the write of the expiry and its filler.
func TestNonceGapUnderAReservationIsFilled(t *testing.T) {
	for _, fault := range []string{"no crash", "crash before the write", "crash after the write"} {
		virtualnet.RunSubtest(t, fault, func(t *testing.T) {
			m, orders := newManualChain(t), newBatch(4)
			orders[0].Amount, orders[0].ExpiryBlocks = 100, 2
			durable := m.config.Store
			crashing := &crashingStore{Store: durable, isLastApplied: fault == "crash after the write"}
			crashing.remainingCount.Store(1 << 30)
			m.config.Store = crashing
			sender := m.openSender(client.SenderOptions{})
			var calls sync.WaitGroup
			calls.Go(func() { _, _ = sender.SendBatch(m.ctx, orders, nil) })
			m.AddBlock(m.waitForTransfers(0, 1)[0])
			expiring := m.waitForTransfers(1, 1)[0]
			if m.waitForTransfers(4, 1); fault != "no crash" {
				crashing.remainingCount.Store(0)
			}
			for m.canExecute(expiring) {
				m.AddBlock()
			}
			if fault != "no crash" {
				if _, err := sender.Wait(m.ctx, "order-3"); !errors.Is(err, errCrash) {
					t.Fatalf("the crash gave %v", err)
				}
				sender.Close()
				m.config.Store = durable
				sender = m.openSender(client.SenderOptions{})
			}
			if filler := m.waitForTransfers(1, 1)[0]; filler.Recipient != sender.Address() {
				t.Fatalf("the transfer with the expired nonce is %+v", filler)
			}
			m.startBatch(&calls, sender, orders[1:]...)
			m.executeDuring(&calls)
			if expired, err := sender.Wait(m.ctx, "order-0"); expired.State != client.StateExpired || m.getNonce() != 5 {
				t.Fatalf("state is %s, and the account's nonce is %d, expected 5: %v", expired.State, m.getNonce(), err)
			}
			m.requireReceived(3)
		})
	}
}

// Each seed fixes the orders of each device and the producers' choices, but not the timing.
// From seed 8 on, every order has AllowRetry and half of them expire early.
func TestDevicesWithOverlappingOrdersNeverPayOneTwice(t *testing.T) {
	for seed := range uint64(16) {
		virtualnet.RunSubtest(t, fmt.Sprint("seed ", seed), func(t *testing.T) {
			m, orders := newManualChain(t), newBatch(16)
			m.config.HaltTimeout = time.Second
			deviceOrders := slices.Clone(orders)
			for index := 0; index < len(orders) && seed >= 8; index++ {
				if deviceOrders[index].AllowRetry = true; index%2 == 0 {
					deviceOrders[index].ExpiryBlocks = 2
				}
			}
			var devices, calls sync.WaitGroup
			for device := range uint64(3) {
				sender, random := m.openDevice(), rand.New(rand.NewPCG(seed, device))
				devices.Go(func() { sendRandomOrders(m.ctx, sender, random, deviceOrders) })
			}
			ctx, cancel := context.WithCancel(m.ctx)
			go func() { devices.Wait(); cancel() }()
			random, isPaid := rand.New(rand.NewPCG(seed, 3)), map[string]bool{}
			for ; ctx.Err() == nil; time.Sleep(time.Duration(random.IntN(40)) * time.Millisecond) {
				if random.IntN(10) == 0 {
					m.withholdPath([]string{"", "", historyPath, "/v1/accounts"}[random.IntN(4)], m.Producers[:1+random.IntN(len(m.Producers))]...)
				}
				m.executeRandomTransfer(random, isPaid)
			}
			// The transfers of the closed devices execute or expire.
			for range 130 {
				m.executeRandomTransfer(random, isPaid)
			}
			m.withholdPath("", m.Producers...)
			m.startBatch(&calls, m.openDevice(), orders...)
			m.executeDuring(&calls)
			m.requireReceived(uint64(len(orders)))
		})
	}
}

// sendRandomOrders makes a few batches or groups of concurrent calls, ignores their errors, and closes sender.
func sendRandomOrders(ctx context.Context, sender *client.Sender, random *rand.Rand, orders []client.PaymentRequest) {
	defer sender.Close()
	for range 4 {
		sendRandomCall(ctx, sender, random, orders, 2000)
	}
}

// sendRandomCall makes one batch or group of concurrent calls, which is cancelled within maxTimeoutMS.
func sendRandomCall(ctx context.Context, sender *client.Sender, random *rand.Rand, orders []client.PaymentRequest, maxTimeoutMS int) {
	var requests []client.PaymentRequest
	for _, index := range random.Perm(len(orders))[:1+random.IntN(7)] {
		requests = append(requests, orders[index])
	}
	ctx, cancel := context.WithTimeout(ctx, time.Duration(random.IntN(maxTimeoutMS))*time.Millisecond)
	defer cancel()
	if random.IntN(2) == 0 {
		_, _ = sender.SendBatch(ctx, requests, nil)
		return
	}
	var calls sync.WaitGroup
	for _, request := range requests {
		calls.Go(func() { _, _ = sender.Send(ctx, request) })
	}
	calls.Wait()
}

// executeRandomTransfer adds a block, and requires that no held transfer could pay an order again, whichever comes next.
func (m *manualChain) executeRandomTransfer(random *rand.Rand, isPaid map[string]bool) (executed *protocol.Transfer) {
	if transfers := m.listExecutable(m.getNonce()); len(transfers) == 0 {
		m.AddBlock()
	} else {
		executed = &transfers[random.IntN(len(transfers))]
		m.AddBlock(*executed)
		isPaid[executed.Memo] = true
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index, transfer := range m.transfers {
		if isPaid[transfer.Memo] && m.canExecute(transfer) {
			m.t.Errorf("a paid order can execute again with nonce %d", transfer.Nonce)
			m.transfers[index].Expiry = 0
		}
	}
	return executed
}

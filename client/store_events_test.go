package client_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

// snapshotLog holds the content of every store after each write of a sender.
type snapshotLog struct {
	mutex     sync.Mutex
	snapshots []map[string][]byte
}

// snapshotStore adds to a snapshotLog.
type snapshotStore struct {
	*recordingStore
	log *snapshotLog
}

func (s snapshotStore) Save(key string, value []byte) error {
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	err := s.recordingStore.Save(key, value)
	if strings.HasPrefix(key, senderKey) {
		s.log.snapshots = append(s.log.snapshots, maps.Clone(s.values))
	}
	return err
}

// restoreRandomStore returns a copy of one of the latest snapshots. It may lack records, or have those of another copied over it.
func (l *snapshotLog) restoreRandomStore(random *rand.Rand) client.Store {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	values := map[string][]byte{}
	if count := len(l.snapshots); count > 0 {
		maps.Copy(values, l.snapshots[count-1-random.IntN(min(count, 4))])
		switch first := random.IntN(len(values)); random.IntN(5) {
		case 0:
			maps.Copy(values, l.snapshots[random.IntN(count)])
		case 1:
			for sequence := range 1 + random.IntN(3) {
				delete(values, fmt.Sprint(senderKey, "-", first+sequence))
			}
		}
	}
	store := newRecordingStore()
	for key, value := range values {
		_ = store.Save(key, value) // a MemoryStore never fails
	}
	return snapshotStore{store, l}
}

// eventRun is a manualChain whose devices start from random copies of earlier stores, and whose reads fail or are slow at random.
type eventRun struct {
	*manualChain
	log    snapshotLog
	orders []client.PaymentRequest
}

func newEventRun(t *testing.T, seed uint64) *eventRun {
	r := &eventRun{manualChain: newManualChain(t), orders: newBatch(24)}
	r.config.HaltTimeout = 10 * time.Second
	random := rand.New(rand.NewPCG(seed, 100))
	r.setReadBehavior(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		r.mutex.Lock()
		event := random.IntN(8)
		r.mutex.Unlock()
		switch event {
		case 0, 1, 2:
			refuseEverything(writer, request, honest)
			return
		case 3:
			time.Sleep(700 * time.Millisecond)
		}
		honest.ServeHTTP(writer, request)
	})
	return r
}

// setReadBehavior keeps holding the submissions.
func (r *eventRun) setReadBehavior(behavior testapi.Behavior) {
	testapi.SetBehavior(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if strings.HasPrefix(request.URL.Path, accountPath) && behavior != nil {
			behavior(writer, request, honest)
		} else if request.Method != http.MethodPost || r.holdSubmission(request) {
			honest.ServeHTTP(writer, request)
		}
	}, r.Producers...)
}

// openRandomDevice skips the stores that are reported as damaged.
func (r *eventRun) openRandomDevice(random *rand.Rand, options client.SenderOptions) (*client.Sender, error) {
	options.OnUpdate = func(payment client.Payment) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.updates = append(r.updates, payment)
	}
	for config := r.config; ; {
		config.Store = r.log.restoreRandomStore(random)
		opened, err := client.Open(r.ctx, config)
		if err != nil {
			return nil, err
		}
		if sender, err := opened.OpenSender(r.ctx, protocol.DeriveTestAccountKey(0), options); !errors.Is(err, client.ErrDamagedStore) {
			return sender, err
		}
	}
}

// checkDuring executes random transfers until devices have returned. It then requires that every reported state is
// true, and that a new device pays exactly the remaining orders.
func (r *eventRun) checkDuring(devices *sync.WaitGroup, seed uint64) {
	ctx, cancel := context.WithCancel(r.ctx)
	go func() { devices.Wait(); cancel() }()
	random, isPaid, isExecuted := rand.New(rand.NewPCG(seed, 101)), map[string]bool{}, map[protocol.Hash]bool{}
	executeTransfer := func() {
		if executed := r.executeRandomTransfer(random, isPaid); executed != nil {
			isExecuted[executed.ComputeID(r.Chain.ID)] = true
		}
	}
	for ; ctx.Err() == nil; time.Sleep(time.Duration(random.IntN(60)) * time.Millisecond) {
		executeTransfer()
	}
	devices.Wait()
	for range 130 { // the remaining transfers execute, and the reservations expire
		executeTransfer()
	}
	for _, payment := range r.updates {
		if payment.State == client.StateFinal && !isExecuted[payment.ID] || payment.State.IsDead() && isExecuted[payment.ID] {
			r.t.Errorf("%q was reported as %s", payment.IdempotencyKey, payment.State)
		}
	}
	r.setReadBehavior(nil)
	var calls sync.WaitGroup
	r.startBatch(&calls, r.openDevice(), r.orders...)
	r.executeDuring(&calls)
	r.requireReceived(uint64(len(r.orders)))
}

// Each seed fixes the choices of each device and of the producers, but not the timing.
func TestCopiedRestoredAndPartlyLostStoresNeverPayAnOrderTwice(t *testing.T) {
	for seed := range uint64(4) {
		virtualnet.RunSubtest(t, fmt.Sprint("seed ", seed), func(t *testing.T) {
			r := newEventRun(t, seed)
			var devices sync.WaitGroup
			for device := range uint64(3) {
				devices.Go(func() {
					for random, round := rand.New(rand.NewPCG(seed, device)), 0; round < 8; round++ {
						sender, err := r.openRandomDevice(random, client.SenderOptions{})
						if err != nil {
							t.Error(err)
							return
						}
						sendRandomCall(r.ctx, sender, random, r.orders, 600)
						sender.Close()
					}
				})
			}
			r.checkDuring(&devices, seed)
		})
	}
}

func TestOnlyDevicesWithRandomTurnsNeverPayAnOrderTwice(t *testing.T) {
	for seed := range uint64(4) {
		virtualnet.RunSubtest(t, fmt.Sprint("seed ", seed), func(t *testing.T) {
			r := newEventRun(t, seed)
			var devices sync.WaitGroup
			devices.Go(func() {
				var senders []*client.Sender
				for random, round := rand.New(rand.NewPCG(seed, 0)), 0; round < 6; round++ {
					if len(senders) < 2 || random.IntN(3) == 0 {
						sender, err := r.openRandomDevice(random, onlyDevice)
						if err != nil {
							t.Error(err)
							return
						}
						t.Cleanup(sender.Close)
						senders = slices.Insert(senders, round%(len(senders)+1), sender)
					}
					for _, sender := range senders { // no other device has open payments during a turn
						for len(sender.ListOpenPayments()) > 0 && r.ctx.Err() == nil {
							time.Sleep(5 * time.Millisecond)
						}
					}
					sendRandomCall(r.ctx, senders[round%len(senders)], random, r.orders, 1500)
				}
				for _, sender := range senders {
					sender.Close()
				}
			})
			r.checkDuring(&devices, seed)
		})
	}
}

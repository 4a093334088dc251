package bench

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestPhonesBeyondTheBudgetStartOnTimeAndResumeAfterAHalt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, phoneCount = 64, 1000
		r := &runner{Options: Options{Load: NewDefaultLoad()}, connections: newConnectionBudget(limit, phoneCount), httpClient: client.NewHTTPClient()}
		r.recorder = &recorder{options: &r.Options, startTime: time.Now()}
		repaired := make(chan struct{})
		var runningCount atomic.Int64
		r.DeliverTransfer = func(ctx context.Context, _ *Phone) (*client.Receipt, error) {
			runningCount.Add(1)
			defer runningCount.Add(-1)
			select {
			case <-ctx.Done():
				return nil, ctx.Err()
			case <-repaired:
				return &client.Receipt{Certificate: &protocol.Certificate{Header: protocol.Header{Number: 1}}, Proof: protocol.TransactionProof{Result: protocol.ResultExecuted}}, nil
			}
		}
		time.AfterFunc(11*time.Second, func() {
			if count := runningCount.Load(); count != limit {
				t.Errorf("%d phones run at the end of the halt, expected %d", count, limit)
			}
			close(repaired)
		})
		group := &batch{runner: r, transfers: make([]openTransfer, phoneCount)}
		for index := range group.transfers {
			group.transfers[index].offset = time.Duration(index) * 10 * time.Millisecond
		}
		group.sendFromPhones(t.Context())
		if samples := &r.recorder.samples; samples.Submitted != phoneCount || samples.Executed != phoneCount || samples.SendLag.MaxUS != 0 {
			t.Errorf("the counts are %+v with a send lag of %d us, expected %d executed and no lag", samples.Counts, samples.SendLag.MaxUS, phoneCount)
		}
	})
}

func TestRefusedPhonesAreSuspendedBeforeOlderOnes(t *testing.T) {
	budget := newConnectionBudget(3, 1)
	var suspended []int
	for phone := range 5 {
		if index := budget.addPhone(&runningPhone{suspend: func() { suspended = append(suspended, phone) }}); phone == 1 {
			budget.markRefused(index)
		}
	}
	if !slices.Equal(suspended, []int{1, 0}) {
		t.Errorf("suspended phones are %v, expected [1 0]", suspended)
	}
}

func TestRefusedPhoneWhoseRetryAwaitsItsResponseIsNotSuspendedFirst(t *testing.T) {
	budget := newConnectionBudget(3, 1)
	var suspended []int
	for number := range 4 {
		phone := &runningPhone{suspend: func() { suspended = append(suspended, number) }}
		if number == 1 {
			phone.submissionCount.Store(1)
		}
		if index := budget.addPhone(phone); number == 1 || number == 2 {
			budget.markRefused(index)
		}
	}
	if !slices.Equal(suspended, []int{2}) {
		t.Errorf("suspended phones are %v, expected [2]", suspended)
	}
}

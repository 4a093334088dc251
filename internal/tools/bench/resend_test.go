package bench

import (
	"container/heap"
	"slices"
	"testing"
	"time"
)

func TestResendQueueYieldsLateTransfersFirstAndEachInPlanOrder(t *testing.T) {
	var queue resendQueue
	for _, sequence := range []uint64{5, 1, 3, 6, 0, 2, 4} {
		target := &queue.timely
		if sequence < 2 {
			target = &queue.late
		}
		heap.Push(target, openTransfer{signedTransfer: signedTransfer{offset: time.Duration(sequence / 2), sequence: sequence}})
	}
	for index, expected := range [][]uint64{{0, 1}, {2, 3, 4}, {5, 6}, nil} {
		var sequences []uint64
		transfers, isLate := queue.takeOldest(3, false)
		for _, transfer := range transfers {
			sequences = append(sequences, transfer.sequence)
		}
		if !slices.Equal(sequences, expected) || isLate != (index == 0) || queue.isRunning != (expected != nil) {
			t.Errorf("request %d has %v with isLate %t and isRunning %t, expected %v", index, sequences, isLate, queue.isRunning, expected)
		}
	}
}

package service

import (
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/protocol"
)

func TestSmallAndLargeSubmissionsAlternate(t *testing.T) {
	// No worker starts, so the test takes the batches itself.
	queue := &SubmissionQueue{MaxTransferCount: 1000}
	for _, size := range []int{100, 101, 102, 40, 24, 1} {
		entry := &submission{transfers: make([]protocol.Transfer, size)}
		if err := queue.push(entry); err != nil {
			t.Fatal(err)
		}
	}
	var sizes []int
	for batch := queue.takeBatch(); len(batch) > 0; batch = queue.takeBatch() {
		sizes = append(sizes, 0)
		for _, entry := range batch {
			sizes[len(sizes)-1] += len(entry.transfers)
		}
	}
	if expected := []int{64, 100, 1, 101, 102}; !slices.Equal(sizes, expected) {
		t.Errorf("batch sizes are %v, expected %v", sizes, expected)
	}
}

package service

import (
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/protocol"
)

// listBatchSizes queues requests of the given sizes. No worker starts, so it takes the batches itself.
func listBatchSizes(t *testing.T, bulkSize int, requestSizes ...int) (sizes []int) {
	queue := &SubmissionQueue{MaxTransferCount: 1000, BulkSize: bulkSize}
	for _, size := range requestSizes {
		if err := queue.push(&submission{transfers: make([]protocol.Transfer, size)}); err != nil {
			t.Fatal(err)
		}
	}
	for batch := queue.takeBatch(); len(batch) > 0; batch = queue.takeBatch() {
		sizes = append(sizes, 0)
		for _, entry := range batch {
			sizes[len(sizes)-1] += len(entry.transfers)
		}
	}
	return sizes
}

func TestSmallAndLargeSubmissionsAlternate(t *testing.T) {
	if sizes, expected := listBatchSizes(t, 0, 100, 101, 102, 40, 24, 1), []int{64, 100, 1, 101, 102}; !slices.Equal(sizes, expected) {
		t.Errorf("batch sizes are %v, expected %v", sizes, expected)
	}
}

func TestLargeSubmissionsAndAFloodOfSmallOnesMergeUpToTheBulkSize(t *testing.T) {
	sizes := listBatchSizes(t, 250, 100, 101, 102, 60, 60, 60, 60, 50, 10, 30)
	if expected := []int{240, 201, 60, 102, 30}; !slices.Equal(sizes, expected) {
		t.Errorf("batch sizes are %v, expected %v", sizes, expected)
	}
}

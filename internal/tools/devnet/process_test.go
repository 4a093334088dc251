package devnet

import "testing"

func TestComputeCoreLimit(t *testing.T) {
	for _, condition := range []struct{ coreCount, nodeCount, expected int }{{32, 16, 8}, {32, 2, 32}, {32, 100, 4}, {2, 8, 2}, {1, 1, 1}} {
		if limit := computeCoreLimit(condition.coreCount, condition.nodeCount); limit != condition.expected {
			t.Errorf("limit for %d nodes on %d cores is %d, expected %d", condition.nodeCount, condition.coreCount, limit, condition.expected)
		}
	}
}

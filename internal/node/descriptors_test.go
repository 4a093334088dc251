package node

import "testing"

func TestAPIConnectionsLeaveDescriptorsToStorageAndTheMesh(t *testing.T) {
	for _, test := range []struct{ limit, nodeCount, expected int }{{256, 8, 64}, {1024, 8, 784}, {131_072, 1000, 112_592}} {
		if budget, err := divideDescriptors(test.limit, test.nodeCount); err != nil || budget.api != test.expected {
			t.Errorf("%+v gives %+v and the error %v", test, budget, err)
		}
	}
	if _, err := divideDescriptors(1024, 1000); err == nil {
		t.Error("a limit of 1024 is accepted for 1000 nodes")
	}
}

package node

import "testing"

func TestAPIConnectionsLeaveDescriptorsToStorageAndTheMesh(t *testing.T) {
	for _, test := range []struct{ limit, socketCount, expected int }{{256, 16, 64}, {1024, 16, 784}, {131_072, 2000, 112_592}} {
		if budget, err := divideDescriptors(test.limit, test.socketCount); err != nil || budget.api != test.expected {
			t.Errorf("%+v gives %+v and the error %v", test, budget, err)
		}
	}
	if _, err := divideDescriptors(1024, 2000); err == nil {
		t.Error("a limit of 1024 is accepted for 2000 sockets")
	}
}

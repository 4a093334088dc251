package checker_test

import (
	"bytes"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/checker/bucketstore"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/knownbug"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

// listStoredBuckets returns the transactions of blocks on host's disk. It requires each block's certificate.
func (n *scriptedNetwork) listStoredBuckets(host *hostMachine, blocks []*testchain.Block) (buckets []*wire.StoredBuckets) {
	store, err := bucketstore.Open(n.Chain, host.database, bucketstore.Limits{})
	n.check(err)
	for _, block := range blocks {
		request := &wire.StoredBucketsRequest{Height: block.Header.Height, HeaderHash: block.Header.Hash(), Buckets: bytes.Repeat([]byte{0xff}, len(block.Buckets))}
		answer, _, err := store.ReadBuckets(request)
		n.check(err)
		if certificate, err := host.records.GetCertificate(block.Header.Number); certificate == nil {
			n.t.Fatalf("host %d lacks the certificate of number %d: %v", host.peer, block.Header.Number, err)
		}
		buckets = append(buckets, answer)
	}
	return buckets
}

func (n *scriptedNetwork) advanceUntil(description string, condition func() bool) {
	n.t.Helper()
	for range 40 {
		if n.advance(1); condition() {
			return
		}
	}
	n.t.Fatalf("40 blocks have passed before %s; the first host reports %q", description, n.hosts[0].GetStatus().Detail)
}

func startHostsWithBlocks(t *testing.T) (n *scriptedNetwork, blocks []*testchain.Block) {
	n = newScriptedNetwork(t, func(options *testchain.Options) { options.HostCount, options.CheckerCount = 4, 48 })
	for range 20 {
		blocks = append(blocks, n.advance(1))
	}
	return n, blocks
}

func TestReplacingEveryDiskInTurnLosesNoBucket(t *testing.T) {
	n, blocks := startHostsWithBlocks(t)
	for _, host := range n.hosts {
		expected := n.listStoredBuckets(host, blocks)
		n.wipeHosts(host)
		n.advanceUntil("the host is ready", func() bool { return host.GetStatus().Ready })
		n.crashHosts(host)
		n.startHosts(host)
		if !reflect.DeepEqual(n.listStoredBuckets(host, blocks), expected) || len(expected[0].Buckets) == 0 {
			t.Fatalf("host %d has other buckets than before its disk was replaced", host.peer)
		}
		n.advanceUntil("the host is ready after its restart", func() bool { return host.GetStatus().Ready })
	}
}

func TestRestoreSurvivesAPartitionARestartAndAFalseBucket(t *testing.T) {
	n, blocks := startHostsWithBlocks(t)
	host, liar := n.hosts[0], n.hosts[1]
	expected := n.listStoredBuckets(host, blocks)
	n.isDropped = func(sent envelope) bool {
		_, isAnswer := sent.message.(*wire.StoredBuckets)
		return isAnswer
	}
	n.wipeHosts(host)
	n.advanceUntil("the restore begins", func() bool { return strings.Contains(host.GetStatus().Detail, "now at number") })
	n.advance(3)
	n.isDropped = func(sent envelope) bool { return sent.receiver == host.peer }
	n.scheduler.RunFor(2 * time.Minute)
	n.check(host.database.Sync())
	n.crashHosts(host)
	n.isDropped = func(sent envelope) bool {
		if answer, isAnswer := sent.message.(*wire.StoredBuckets); isAnswer && sent.sender == liar.peer && len(answer.Buckets) > 0 {
			var payload protocol.Payload
			n.check(protocol.Decode(answer.Buckets[0].Payload, &payload))
			payload.Transfers[0].Amount++
			answer.Buckets[0].Payload = payload.Encode()
		}
		return false
	}
	n.startHosts(host)
	// After the partition, the scripted blocks are too late for readiness.
	n.advanceUntil("the restore ends", func() bool {
		progress, err := host.database.Get([]byte("c\x01r"))
		return progress == nil && err == nil
	})
	if !reflect.DeepEqual(n.listStoredBuckets(host, blocks), expected) || n.getMetric(host, "invalid_messages_total") == 0 {
		t.Fatal("the host has other buckets than before its disk was replaced, or has received no false one")
	}
}

func TestRestoreEndsIfNoPeerHasTheBlocks(t *testing.T) {
	n, _ := startHostsWithBlocks(t)
	n.isDropped = func(sent envelope) bool {
		request, isRequest := sent.message.(*wire.FinalRequest)
		return isRequest && request.Number > 0 && request.Number < 20
	}
	n.wipeHosts(n.hosts[0])
	n.advanceUntil("the host is ready", func() bool { return n.hosts[0].GetStatus().Ready })
}

func TestRestoreContinuesAfterEveryPeerRestarts(t *testing.T) {
	n, blocks := startHostsWithBlocks(t)
	host := n.hosts[0]
	expected := n.listStoredBuckets(host, blocks)
	n.isDropped = func(sent envelope) bool {
		_, isAnswer := sent.message.(*wire.StoredBuckets)
		return isAnswer
	}
	n.wipeHosts(host)
	n.advanceUntil("the restore begins", func() bool { return strings.Contains(host.GetStatus().Detail, "now at number") })
	n.crashHosts(n.hosts[1:]...)
	n.isDropped = func(envelope) bool { return false }
	n.advance(5)
	n.startHosts(n.hosts[1:]...)
	n.advanceUntil("the host is ready", func() bool { return host.GetStatus().Ready })
	if !reflect.DeepEqual(n.listStoredBuckets(host, blocks), expected) {
		t.Fatal("the host has other buckets than before its disk was replaced")
	}
}

func TestRestoreEndsAlthoughAPeerStaysDownAndNoOtherHasTheBlocks(t *testing.T) {
	t.Parallel()
	n := startNodes(newNetwork(t, func(options *testchain.Options) { options.HostCount, options.CheckerCount = 8, 48 }), nil)
	n.waitForBlocks(20, time.Minute)
	n.isDropped = func(sent envelope) bool {
		request, isRequest := sent.message.(*wire.FinalRequest)
		return isRequest && request.Number > 0 && request.Number < 15
	}
	n.crashHosts(n.hosts[1])
	n.wipeHosts(n.hosts[0])
	n.waitUntilReady(time.Minute, n.hosts[0])
}

func TestKnownBugLeafWithANewDiskRestoresNoBlock(t *testing.T) {
	n := startAttachedNetwork(t, nil)
	n.submitTransfers(0)
	n.waitForBlocks(10, time.Minute)
	leaf, number := n.leaves[0], n.getFinalNumber()-8
	hasCertificate := func() bool {
		certificate, err := leaf.records.GetCertificate(number)
		n.check(err)
		return certificate != nil
	}
	if !hasCertificate() {
		t.Fatalf("the leaf lacks the certificate of number %d before its disk is replaced", number)
	}
	n.wipeHosts(leaf)
	n.waitUntilReady(time.Minute, leaf)
	var violation error
	if !hasCertificate() {
		violation = fmt.Errorf("the leaf is ready without the block of number %d", number)
	}
	knownbug.ExpectFailure(t, violation)
}

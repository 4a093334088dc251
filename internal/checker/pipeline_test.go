package checker_test

import (
	"slices"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func useDepth2(options *testchain.Options) { options.PipelineDepth = 2 }

// announceAfterVoid announces the valid block that follows the void certificate of invalid.
func (n *scriptedNetwork) announceAfterVoid(invalid *testchain.Block) *testchain.Block {
	next := n.buildBlock(1, testchain.Edits{Header: func(header *protocol.Header) { header.Height++ }})
	n.request(next, &wire.SealedBlock{Sealed: *next.Sealed, Named: next.Context.Named, Void: n.Void(&invalid.Header)})
	return next
}

// querySeal returns the host's answer for the instance of block.
func (n *scriptedNetwork) querySeal(host *hostMachine, block *testchain.Block) *protocol.SealedHeader {
	n.sent = nil
	n.send(0, &wire.SealQuery{Instance: n.Chain.GetInstanceID(&block.Header)}, host)
	n.waitUntil(settleTime, "a seal answer", func() bool { return len(listSent[wire.SealAnswer](n.network, host, 0)) > 0 })
	return listSent[wire.SealAnswer](n.network, host, 0)[0].Sealed
}

func TestChildIsVerifiedAtOnceAndSignedAfterItsParentsCertificate(t *testing.T) {
	n := newScriptedNetwork(t, useDepth2)
	parent := n.buildValidBlock()
	n.announce(parent)
	child, verifiedCount := n.BuildBlock(parent), n.getMetric(n.hosts[0], "verified_buckets_total")
	n.announce(child)
	if n.getMetric(n.hosts[0], "verified_buckets_total") == verifiedCount {
		t.Error("no bucket of the child was verified before the parent's certificate")
	}
	n.checkVoteCount(child, 0, n.hosts...)
	n.finalize(parent)
	n.checkVoteCount(child, 1, n.hosts...)
}

func TestDiscardedChildNeverBlocksItsHeight(t *testing.T) {
	n := newScriptedNetwork(t, useDepth2)
	invalid := n.buildInvalidBlock()
	n.announce(invalid)
	// Hosts that trust their records count every other header of an instance as a conflict.
	n.crashHosts(n.hosts...)
	n.startHosts(n.hosts...)
	discarded := n.BuildEditedBlock(invalid, testchain.Edits{Header: func(header *protocol.Header) { header.Number++ }})
	n.announce(discarded)
	if n.hosts[0].records.FindSealedFraudProof(discarded.Header.Hash()) == nil {
		t.Error("the discarded child has no fraud proof")
	}
	n.checkVoteCount(n.announceAfterVoid(invalid), 1, n.hosts...)
	if evidence := n.hosts[0].records.ListRecords(0, 10, wire.KindDoubleSeal); len(evidence) > 0 {
		t.Errorf("%d double seals are recorded, expected none for two instances", len(evidence))
	}
}

func TestSigningRecordKeepsTheCertificatesThatJustifiedIt(t *testing.T) {
	n := newScriptedNetwork(t, useDepth2)
	host, invalid := n.hosts[0], n.buildInvalidBlock()
	n.checkVoteCount(n.announceAfterVoid(invalid), 1, host)
	n.crashHosts(n.hosts...)
	host.database, n.sent = storage.NewMemoryDatabase(), nil
	n.startHosts(host)
	n.scheduler.RunFor(settleTime)
	n.send(0, &wire.FinalRequest{}, host)
	n.send(0, &wire.SealedBlock{Sealed: *invalid.Sealed}, host)
	n.scheduler.RunFor(settleTime)
	if !slices.ContainsFunc(listSent[wire.Final](n.network, host, 0), func(final *wire.Final) bool { return final.Certificate.Header == n.head.Header }) {
		t.Error("the restarted host does not serve the parent's certificate")
	}
	if len(listSent[wire.Void](n.network, host, 0)) == 0 {
		t.Error("the restarted host does not serve the void certificate")
	}
}

func TestSealQueryIsAnsweredForItsInstance(t *testing.T) {
	n := newScriptedNetwork(t, useDepth2)
	parent := n.buildValidBlock()
	child := n.BuildBlock(parent)
	n.announce(parent)
	n.announce(child)
	for _, block := range []*testchain.Block{parent, child} {
		if answer := n.querySeal(n.hosts[0], block); answer == nil || *answer != *block.Sealed {
			t.Errorf("answer for height %d is %+v, expected its sealed header", block.Header.Height, answer)
		}
	}
	if answer := n.querySeal(n.hosts[0], n.buildBlock(1, testchain.Edits{Header: func(header *protocol.Header) { header.Height++ }})); answer != nil {
		t.Errorf("answer for another parent is %+v, expected none", answer)
	}
}

func TestManyUndecidedHeadersArePassedOnABoundedNumberOfTimes(t *testing.T) {
	const headerCount, fanout = 8, 3
	n := newScriptedNetwork(t, nil)
	forwardCount, limit := 0, headerCount*fanout*len(n.hosts)
	n.isDropped = func(entry envelope) bool {
		if _, isHeader := entry.message.(*wire.SealedBlock); isHeader && !positions.IsProducer(n.Chain, entry.sender) {
			forwardCount++
		}
		return forwardCount > limit
	}
	for amount := range uint64(headerCount) {
		n.send(0, &wire.SealedBlock{Sealed: *n.buildBlock(1+amount, testchain.Edits{}).Sealed})
		n.scheduler.RunFor(time.Millisecond / 10)
	}
	n.scheduler.RunFor(settleTime)
	if forwardCount == 0 || forwardCount > limit {
		t.Errorf("hosts forwarded %d headers, expected 1 to %d", forwardCount, limit)
	}
}

// Each producer aggregates its own certificate of a block, and a header names its leader's.
func TestAnnouncementOfTheCertificateBeforeTheHeadIsKept(t *testing.T) {
	n := newScriptedNetwork(t, useDepth2)
	named := *n.head
	named.Certificate = n.Certify(named.Sealed, nil, n.ListCheckers()[1:])
	n.advance(1)
	n.send(1, &wire.Final{Certificate: *named.Certificate})
	n.scheduler.RunFor(settleTime)
	child := n.buildBlock(1, testchain.Edits{Named: &named})
	n.request(child, &wire.SealedBlock{Sealed: *child.Sealed})
	n.checkVoteCount(child, 1, n.hosts...)
}

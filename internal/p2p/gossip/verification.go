package gossip

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

var errWrongKey = errors.New("record does not have the key of its message")

type verificationJob struct {
	record *wire.GossipRecord
	// sender is Options.Self for this node's own finding.
	sender wire.Peer
	// pull is nil unless the record was requested.
	pull *pull
}

func (j *verificationJob) getSize() int { return max(len(j.record.Data), minJobSize) }

// verificationQueue verifies one record at a time. Own findings and requested records precede pushed ones.
type verificationQueue struct {
	preferred, pushed jobList
	isBusy            bool
	pause             time.Duration
}

type jobList struct {
	jobs []*verificationJob
	size int
}

// outcome is the result of verifyAndStore. At most one of the errors is set.
type outcome struct {
	invalidErr, storageErr error
	isNew                  bool
	proof                  *protocol.FraudProof
	fraud                  *protocol.FraudError
	evidence               *protocol.Evidence
}

func (g *Gossip) enqueueLocal(record *wire.GossipRecord) {
	if g.options.Records.IsStorable(record.Key) {
		g.enqueueJob(&verificationJob{record: record, sender: g.options.Self})
	}
}

func (g *Gossip) enqueueJob(job *verificationJob) {
	queue, isLocal := &g.backgroundQueue, job.sender == g.options.Self
	if job.record.Key.Kind == wire.KindSealedFraud {
		queue = &g.urgentQueue
	}
	list, limit, position := &queue.pushed, maxQueueSize, len(queue.pushed.jobs)
	switch {
	case isLocal: // peers can fill only half of this limit, so they cannot displace an own finding
		list, limit, position = &queue.preferred, 2*maxQueueSize, 0
	case job.pull != nil:
		list, position = &queue.preferred, len(queue.preferred.jobs)
	}
	if list.size+job.getSize() > limit {
		return
	}
	list.jobs, list.size = slices.Insert(list.jobs, position, job), list.size+job.getSize()
	g.countJob(job, 1)
	g.runQueue(queue)
}

func (g *Gossip) countJob(job *verificationJob, delta int) {
	g.peers.At(job.sender).jobCount += delta
	if job.pull != nil {
		job.pull.jobCount += delta
	}
}

// runQueue starts the first job that is still worth its verification.
func (g *Gossip) runQueue(queue *verificationQueue) {
	for _, list := range []*jobList{&queue.preferred, &queue.pushed} {
		for !queue.isBusy && len(list.jobs) > 0 {
			job := list.jobs[0]
			list.jobs[0] = nil
			list.jobs, list.size = list.jobs[1:], list.size-job.getSize()
			if g.isMuted(job.sender) || !g.isAcceptable(job.record.Key, len(job.record.Data)) {
				g.countJob(job, -1)
				continue
			}
			queue.isBusy = true
			g.options.Loop.Go(func() func() {
				result := g.verifyAndStore(job.record)
				return func() { g.finishJob(queue, job, result) }
			})
		}
	}
}

func (g *Gossip) finishJob(queue *verificationQueue, job *verificationJob, result outcome) {
	g.countJob(job, -1)
	switch {
	case result.invalidErr == nil || job.sender == g.options.Self:
	case errors.Is(result.invalidErr, protocol.ErrUnknownEpoch): // It is offered again, and pulled once this node has caught up.
	case errors.Is(result.invalidErr, protocol.ErrWrongEpoch): // The peer may have stored it while it was behind.
		g.peers.At(job.sender).listing.skipOffer(job.record.Key)
	default:
		g.peers.At(job.sender).mutedUntil = g.options.Loop.Now().Add(muteDuration)
		g.options.Logger.Warn("peer sent an invalid accusation", "peer", job.sender, "error", result.invalidErr)
	}
	g.handleOutcome(job.record, result)
	g.options.Loop.After(queue.pause, func() {
		queue.isBusy = false
		g.runQueue(queue)
	})
}

// verifyAndStore accesses no loop state.
func (g *Gossip) verifyAndStore(record *wire.GossipRecord) (result outcome) {
	chain, store := g.options.Chain, g.options.Records
	var key wire.RecordKey
	if record.Key.Kind.IsFraudProof() {
		result.proof = &protocol.FraudProof{}
		if result.invalidErr = protocol.Decode(record.Data, result.proof); result.invalidErr == nil {
			result.fraud, result.invalidErr = g.verifyFraudProof(result.proof)
			key = records.GetFraudProofKey(result.proof)
		}
	} else {
		result.evidence = &protocol.Evidence{}
		if result.invalidErr = protocol.Decode(record.Data, result.evidence); result.invalidErr == nil {
			result.invalidErr = g.verifyEvidence(result.evidence)
			key = records.GetEvidenceKey(chain, result.evidence)
		}
	}
	switch {
	case result.invalidErr != nil:
	case key != record.Key:
		result.invalidErr = errWrongKey
	case result.proof != nil:
		result.isNew, result.storageErr = store.PutFraudProof(result.proof, result.fraud)
	default:
		result.isNew, result.storageErr = store.PutEvidence(result.evidence)
	}
	return result
}

func (g *Gossip) verifyFraudProof(proof *protocol.FraudProof) (*protocol.FraudError, error) {
	if err := g.checkHeaderEpoch(&proof.Header, proof.GetParent()); err != nil {
		return nil, err
	}
	return g.options.Chain.VerifyFraudProof(proof)
}

func (g *Gossip) verifyEvidence(evidence *protocol.Evidence) (err error) {
	if evidence.Kind == protocol.EvidenceDoubleList {
		err = g.checkEpochIsKnown(evidence.Lists[0].Slot + 1)
	} else {
		err = cmp.Or(g.checkHeaderEpoch(&evidence.Headers[0].Header, nil), g.checkHeaderEpoch(&evidence.Headers[1].Header, nil))
	}
	if err != nil {
		return err
	}
	return g.options.Chain.VerifyEvidence(evidence)
}

// checkHeaderEpoch precedes the verification of each header in a record. parent may be nil.
func (g *Gossip) checkHeaderEpoch(header, parent *protocol.Header) error {
	// No true number exceeds its height, so a false one does not postpone the record forever.
	if err := g.checkEpochIsKnown(min(protocol.GetClaimedNumber(header, parent), header.Height)); err != nil {
		return err
	}
	_, err := g.options.Chain.FindHeaderEpoch(&g.options.Records.GetLatestCertificate().Header, header, parent)
	return err
}

// checkEpochIsKnown postpones even a record that the known epochs would accept: under a later one, peers may refuse it or give it another key.
func (g *Gossip) checkEpochIsKnown(number uint64) error {
	if !g.options.IsEpochKnown(number) {
		return fmt.Errorf("%w: number %d may be in an epoch after %d", protocol.ErrUnknownEpoch, number, g.options.Chain.GetLatestEpoch().Index)
	}
	return nil
}

// handleOutcome spreads a new record, then tells the node.
func (g *Gossip) handleOutcome(record *wire.GossipRecord, result outcome) {
	g.reportStorageError(result.storageErr)
	if !result.isNew {
		return
	}
	key := record.Key
	g.endPull(key)
	g.spreadRecord(record)
	if result.evidence != nil {
		g.options.Logger.Warn("stored evidence", "kind", result.evidence.Kind.String(), "height", key.Height)
		if g.options.OnEvidence != nil {
			g.options.OnEvidence(result.evidence)
		}
		return
	}
	g.options.Logger.Warn("stored fraud proof", "height", key.Height, "sealed", result.proof.IsSealed,
		"bucket", result.proof.Data.Bucket, "kind", result.fraud.Kind, "detail", result.fraud.Detail)
	if !result.proof.IsSealed {
		g.proposalBudgets[key.Signer].AllowN(g.options.Loop.Now(), max(len(record.Data), minJobSize))
	} else if g.options.OnFraud != nil {
		g.options.OnFraud(result.proof)
	}
}

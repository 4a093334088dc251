package gossip

import (
	"errors"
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
	// A record of an epoch that this node lacks is offered again, and pulled once the node has caught up.
	isUndecided := errors.Is(result.invalidErr, protocol.ErrUnknownEpoch)
	if result.invalidErr != nil && !isUndecided && job.sender != g.options.Self {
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
			result.fraud, result.invalidErr = chain.VerifyFraudProof(result.proof)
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

// verifyEvidence returns protocol.ErrUnknownEpoch for an invalid double list above the latest final number. Unlike a header,
// a list does not name its epoch, whose pool this node may lack.
func (g *Gossip) verifyEvidence(evidence *protocol.Evidence) error {
	finalNumber := g.options.Records.GetLatestCertificate().Header.Number
	err := g.options.Chain.VerifyEvidence(evidence)
	if err != nil && evidence.Kind == protocol.EvidenceDoubleList && evidence.Lists[0].Slot > finalNumber && g.options.Directory.CanChange() {
		return protocol.ErrUnknownEpoch
	}
	return err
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

package chaos

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/internal/tools/bench"
	"github.com/sitarapay/bucketchain/internal/tools/history"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// maxObservedHostCount bounds the honest hosts whose events the observer follows.
	maxObservedHostCount = 64
	reconnectDelay       = 100 * time.Millisecond
)

// Observer follows the event streams of the producers and of honest hosts, and keeps what verifies with the time
// of its arrival. It is safe for concurrent use.
type Observer struct {
	run    *Run
	cancel context.CancelFunc
	group  sync.WaitGroup
	// hosts are the honest hosts that it follows.
	hosts []wire.Peer

	mutex sync.Mutex
	// blocks holds the first certificate of each number, and latestNumber is its highest key.
	blocks        map[uint64]*FinalBlock
	latestNumber  uint64
	conflictCount int
	// verifications is keyed by header hash for certificates, and by encoding for the rest.
	verifications map[string]func() bool
	fraudProofs   []*ServedFraudProof
	evidence      []*protocol.Evidence
}

// FinalBlock is a verified certificate with the time when the observer first received one of its block.
type FinalBlock struct {
	*protocol.Certificate
	Time time.Time
}

// ServedFraudProof is a verified proof against one header.
type ServedFraudProof struct {
	*protocol.FraudProof
	Kind protocol.FraudKind
	// Times holds when each observed honest host served a proof against the header.
	Times map[wire.Peer]time.Time
}

func startObserver(ctx context.Context, run *Run) *Observer {
	o := &Observer{run: run, blocks: map[uint64]*FinalBlock{}, verifications: map[string]func() bool{}}
	o.hosts = bench.SampleEvenly(run.ListHonestHosts(), maxObservedHostCount)
	ctx, o.cancel = context.WithCancel(ctx)
	for _, peer := range append(run.ListProducers(), o.hosts...) {
		o.group.Go(func() { o.followNode(ctx, peer) })
	}
	return o
}

func (o *Observer) stop() {
	o.cancel()
	o.group.Wait()
}

// followNode reconnects after every error, because nodes crash and restart.
func (o *Observer) followNode(ctx context.Context, peer wire.Peer) {
	for lastEventID := ""; ctx.Err() == nil; _ = Sleep(ctx, reconnectDelay) {
		err := o.run.GetEndpoint(peer).StreamEvents(ctx, lastEventID, func(event client.Event) error {
			lastEventID = event.ID
			return o.handleEvent(ctx, peer, event, time.Now())
		})
		if client.GetErrorCode(err) != "" {
			lastEventID = ""
		}
	}
}

func (o *Observer) handleEvent(ctx context.Context, peer wire.Peer, event client.Event, arrival time.Time) error {
	var body struct {
		Certificate, Proof, Evidence []byte
	}
	if err := json.Unmarshal(event.Data, &body); err != nil && event.Name != "" {
		return err
	}
	switch event.Name {
	case api.EventCertificate:
		return o.addCertificate(ctx, peer, body.Certificate, arrival)
	case api.EventFraudProof:
		if !positions.IsProducer(o.run.Chain, peer) {
			return o.addFraudProof(peer, body.Proof, arrival)
		}
	case api.EventEvidence:
		return o.addEvidence(peer, body.Evidence)
	}
	return nil
}

// verifyOnce returns the result of the first verify with key, which runs without the mutex.
func (o *Observer) verifyOnce(key string, verify func() bool) bool {
	o.mutex.Lock()
	if o.verifications[key] == nil {
		o.verifications[key] = sync.OnceValue(verify)
	}
	getResult := o.verifications[key]
	o.mutex.Unlock()
	return getResult()
}

// fetchEpochs adds the epochs that peer proves to the run's chain, if header names one that the chain lacks.
func (o *Observer) fetchEpochs(ctx context.Context, peer wire.Peer, header *protocol.Header) error {
	chain := o.run.Chain
	if !header.IsVersion3 || o.run.extendChain == nil || chain.GetEpoch(header.Number).RegistryHash == header.RegistryHash {
		return nil
	}
	extended, err := client.FetchEpochs(ctx, chain, o.run.GetEndpoint(peer))
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if extended.GetLatestEpoch().Index > chain.GetLatestEpoch().Index {
		o.run.extendChain(extended)
	}
	return err
}

// addCertificate also writes each block to the history, where the audit finds two final blocks with one number.
func (o *Observer) addCertificate(ctx context.Context, peer wire.Peer, encoded []byte, arrival time.Time) error {
	certificate := new(protocol.Certificate)
	if err := protocol.Decode(encoded, certificate); err != nil {
		return err
	}
	if err := o.fetchEpochs(ctx, peer, &certificate.Header); err != nil {
		return err
	}
	o.verifyOnce(certificate.Header.Hash().String(), func() bool {
		o.run.History.Write(history.Record{Certificate: &history.Certificate{Certificate: encoded, TimeUS: arrival.UnixMicro()}})
		if o.run.Chain.VerifyCertificate(certificate) != nil {
			return false
		}
		o.mutex.Lock()
		defer o.mutex.Unlock()
		if number := certificate.Header.Number; o.blocks[number] == nil {
			o.blocks[number], o.latestNumber = &FinalBlock{certificate, arrival}, max(o.latestNumber, number)
		} else {
			o.conflictCount++
		}
		return true
	})
	return nil
}

func (o *Observer) addFraudProof(peer wire.Peer, encoded []byte, arrival time.Time) error {
	proof := new(protocol.FraudProof)
	if err := protocol.Decode(encoded, proof); err != nil {
		return err
	}
	findProof := func() int {
		return slices.IndexFunc(o.fraudProofs, func(known *ServedFraudProof) bool {
			return known.Header == proof.Header && known.IsSealed == proof.IsSealed
		})
	}
	isValid := o.verifyOnce(string(encoded), func() bool {
		fraud, err := o.run.Chain.VerifyFraudProof(proof)
		o.mutex.Lock()
		defer o.mutex.Unlock()
		if err == nil && findProof() < 0 {
			o.fraudProofs = append(o.fraudProofs, &ServedFraudProof{proof, fraud.Kind, map[wire.Peer]time.Time{}})
		}
		return err == nil
	})
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if isValid && o.fraudProofs[findProof()].Times[peer].IsZero() {
		o.fraudProofs[findProof()].Times[peer] = arrival
	}
	return nil
}

func (o *Observer) addEvidence(peer wire.Peer, encoded []byte) error {
	evidence := new(protocol.Evidence)
	if err := protocol.Decode(encoded, evidence); err != nil {
		return err
	}
	// Votes go to producers only, so no host can detect a double vote.
	if positions.IsProducer(o.run.Chain, peer) && evidence.Kind != protocol.EvidenceDoubleVote {
		return nil
	}
	o.verifyOnce(string(encoded), func() bool {
		if o.run.Chain.VerifyEvidence(evidence) != nil {
			return false
		}
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.evidence = append(o.evidence, evidence)
		return true
	})
	return nil
}

// GetLatestNumber returns the highest final number so far, or 0.
func (o *Observer) GetLatestNumber() uint64 {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.latestNumber
}

// CountConflicts returns the count of final blocks whose number another final block has.
func (o *Observer) CountConflicts() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.conflictCount
}

// WaitForNumber returns the lowest observed block at or above number, or the latest block if number is 0.
func (o *Observer) WaitForNumber(ctx context.Context, number uint64) (*FinalBlock, error) {
	if err := WaitUntil(ctx, fmt.Sprint("the final number ", max(number, 1)), func() bool { return o.GetLatestNumber() >= max(number, 1) }); err != nil {
		return nil, err
	}
	if number == 0 {
		number = o.GetLatestNumber()
	}
	return o.ListBlocks(number)[0], nil
}

// WaitForBlocks returns the latest block after count further ones. With a block interval below 1 s, it waits at least count seconds.
func (o *Observer) WaitForBlocks(ctx context.Context, count uint64) (*FinalBlock, error) {
	number := o.GetLatestNumber() + count
	if o.run.Chain.GetGenesisEpoch().BlockInterval() < time.Second {
		timing.Sleep(ctx, time.Duration(count)*time.Second)
	}
	return o.WaitForNumber(ctx, max(number, o.GetLatestNumber()))
}

// ListBlocks returns the observed blocks from firstNumber on, in order.
func (o *Observer) ListBlocks(firstNumber uint64) (blocks []*FinalBlock) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for number := firstNumber; number <= o.latestNumber; number++ {
		if block := o.blocks[number]; block != nil {
			blocks = append(blocks, block)
		}
	}
	return blocks
}

// ComputeMaxGap returns the longest time without a new final block, from firstNumber until now.
func (o *Observer) ComputeMaxGap(firstNumber uint64) (gap time.Duration) {
	next := time.Now()
	for _, block := range slices.Backward(o.ListBlocks(firstNumber)) {
		gap, next = max(gap, next.Sub(block.Time)), block.Time
	}
	return gap
}

// ListFraudProofs returns one proof for each accused header that an honest host served, in order of arrival.
func (o *Observer) ListFraudProofs() (proofs []ServedFraudProof) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, proof := range o.fraudProofs {
		proofs = append(proofs, ServedFraudProof{proof.FraudProof, proof.Kind, maps.Clone(proof.Times)})
	}
	return proofs
}

// ListEvidence returns the evidence of one kind that an honest host served, or for a double vote any observed node.
func (o *Observer) ListEvidence(kind protocol.EvidenceKind) []*protocol.Evidence {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(o.evidence), func(evidence *protocol.Evidence) bool { return evidence.Kind != kind })
}

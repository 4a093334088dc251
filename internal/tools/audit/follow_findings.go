package audit

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/protocol"
)

// The kinds of findings, besides those of protocol.EvidenceKind.
const (
	findingInvalidProposal   = "invalid_proposal"
	findingInvalidSeal       = "invalid_sealed_block"
	findingInvalidFinalBlock = "invalid_final_block"
	findingConflict          = "conflicting_final_blocks"
	findingMissedDeadline    = "missed_list_deadline"
	findingInvalidSignature  = "invalid_transfer_signature"
	findingInvalidAnswer     = "invalid_answer"
)

// The culprits of findings whose signatures name no single member.
const (
	producerQuorum = "a quorum of producers"
	checkerQuorum  = "a quorum of checkers"
)

// finding is the latest misconduct of one kind by one culprit.
type finding struct {
	Kind     string `json:"kind"`
	Culprit  string `json:"culprit"`
	UnixTime int64  `json:"unix_time"`
}

// findingSet logs, stores and exports findings. It is safe for concurrent use.
type findingSet struct {
	chain  *protocol.Chain
	store  *followStore
	logger *slog.Logger
	fail   func(error)
	times  *prometheus.GaugeVec

	mutex    sync.Mutex
	findings []finding
}

func (s *findingSet) loadFindings(metrics prometheus.Registerer) error {
	s.times = promauto.With(metrics).NewGaugeVec(prometheus.GaugeOpts{
		Name: "bucketchain_audit_finding_timestamp_seconds", Help: "When the audit last verified new misconduct of this kind by this culprit.",
	}, []string{"kind", "culprit"})
	err := s.store.readJSON(findingsKey, &s.findings)
	for _, stored := range s.findings {
		s.times.WithLabelValues(stored.Kind, stored.Culprit).Set(float64(stored.UnixTime))
	}
	return err
}

// addFinding records a finding with a height that is not 0 exactly once, also across restarts, because nodes serve their
// evidence for ever. Of the others, it records at most one of a kind and culprit in each second.
func (s *findingSet) addFinding(kind, culprit string, height uint64, detail string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	added, seenKey := finding{kind, culprit, time.Now().Unix()}, fmt.Appendf(nil, "%s%x", seenPrefix, sha256.Sum256(fmt.Appendln(nil, kind, culprit, height)))
	seen, err := s.store.Get(seenKey)
	if seen == nil && (height != 0 || !slices.Contains(s.findings, added)) {
		s.findings = append(slices.DeleteFunc(s.findings, func(other finding) bool { return other.Kind == kind && other.Culprit == culprit }), added)
		s.logger.Error("misconduct", "kind", kind, "culprit", culprit, "detail", detail)
		s.times.WithLabelValues(kind, culprit).Set(float64(added.UnixTime))
		err = cmp.Or(err, s.store.Write(newJSONEntry(findingsKey, s.findings)), s.store.Sync())
	}
	if err == nil && seen == nil && height != 0 {
		err = s.store.Write(storage.Entry{Key: seenKey, Value: []byte{1}})
	}
	if err != nil {
		s.fail(err)
	}
}

// addEvidence takes verified evidence.
func (s *findingSet) addEvidence(evidence *protocol.Evidence) {
	height, culprits := cmp.Or(evidence.Headers[0].Header.Height, evidence.Lists[0].Slot), []string{}
	if evidence.Kind == protocol.EvidenceDoubleSeal {
		culprits = append(culprits, producerQuorum)
	}
	epoch := s.chain.GetEpoch(evidence.Headers[0].Header.Number)
	if evidence.Headers[0].Header.Height == 0 {
		epoch = s.chain.GetListEpoch(evidence.Lists[0].Slot)
	}
	for _, checker := range s.chain.ListGuiltyCheckers(evidence) {
		culprits = append(culprits, nameCulprit(s.chain, epoch.GetCheckerKey(checker)))
	}
	for _, culprit := range slices.Compact(culprits) {
		s.addFinding(evidence.Kind.String(), culprit, height, fmt.Sprintf("/v1/evidence has two signatures at height %d", height))
	}
}

// addFraudProof takes a verified proof.
func (s *findingSet) addFraudProof(proof *protocol.FraudProof, fraud *protocol.FraudError) {
	kind, culprit := findingInvalidSeal, producerQuorum
	if !proof.IsSealed {
		kind, culprit = findingInvalidProposal, s.chain.GetFraudEpoch(proof).Producers[proof.Proposer.Producer].Name
	}
	s.addFinding(kind, culprit, proof.Header.Height, fmt.Sprintf("/v1/fraud-proofs has a proof at height %d: %v", proof.Header.Height, fraud))
}

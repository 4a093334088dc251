package bench

import (
	"sync"

	"github.com/sitarapay/bucketchain/api"
)

// The stages that the generator measures itself.
const (
	stageAdmission = "admission"
	stageReceipt   = "receipt"
)

// nodeStages lists the stages that nodes report. Each is timed on one clock, from the end of an earlier stage
// on the same node. A producer's stages are those of the block's leader.
var nodeStages = [...]struct {
	name, previous string
	role           api.Role
}{
	{api.StageBuild, "", api.RoleProducer},
	{api.StageOrdering, api.StageBuild, api.RoleProducer},
	{api.StageSeal, api.StageOrdering, api.RoleProducer},
	{api.StageRelay, api.StageSeal, api.RoleChecker},
	{api.StageVerification, api.StageRelay, api.RoleChecker},
	{api.StageSync, api.StageSeal, api.RoleChecker},
	{api.StageVotes, api.StageSeal, api.RoleProducer},
	{api.StageCertificate, api.StageVotes, api.RoleProducer},
	{api.StageCommit, api.StageCertificate, api.RoleProducer},
}

// Stage is the timing of one stage of a transfer's path.
type Stage struct {
	Name       string  `json:"name"`
	DurationMS Summary `json:"duration_ms"`
	// EndMS runs from the block's timestamp. For a host's stage it includes the offset between two clocks.
	EndMS *Summary `json:"end_ms,omitempty"`
}

// blockFinality is the time from the start of a block's building to its first certificate.
type blockFinality struct {
	durationMS float64
	// isFromLeader is false if the leader gave no timings. The time is then the least on any other producer's clock.
	isFromLeader bool
}

// timingTable accumulates the nodes' timings. It is safe for concurrent use.
type timingTable struct {
	mutex           sync.Mutex
	durations, ends [len(nodeStages)]Histogram
	blocks          map[uint64]blockFinality
}

func (t *timingTable) addTimings(role api.Role, timings *api.BlockTimings) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.blocks == nil {
		t.blocks = map[uint64]blockFinality{}
	}
	if role == api.RoleProducer {
		finalityMS := timings.StagesMS[api.StageCertificate]
		if known, isKnown := t.blocks[timings.Number]; !isKnown || timings.IsLeader || !known.isFromLeader && finalityMS < known.durationMS {
			t.blocks[timings.Number] = blockFinality{finalityMS, timings.IsLeader}
		}
		if !timings.IsLeader {
			return
		}
	}
	for index, stage := range nodeStages {
		endMS, hasEnd := timings.StagesMS[stage.name]
		if stage.role != role || !hasEnd {
			continue
		}
		t.ends[index].Add(convertFromMS(endMS))
		if startMS, hasStart := timings.StagesMS[stage.previous]; hasStart || stage.previous == "" {
			t.durations[index].Add(convertFromMS(endMS - startMS))
		}
	}
}

func (t *timingTable) summarizeTimings(lastNumber uint64) (measurements NodeMeasurements) {
	var finality Histogram
	for number, block := range t.blocks {
		if number <= lastNumber {
			finality.Add(convertFromMS(block.durationMS))
			measurements.TimedBlockCount++
		}
	}
	measurements.FinalityMS = finality.Summarize()
	for index, stage := range nodeStages {
		if len(t.ends[index].Counts) > 0 {
			measurements.Stages = append(measurements.Stages, Stage{Name: stage.name, DurationMS: t.durations[index].Summarize(), EndMS: new(t.ends[index].Summarize())})
		}
	}
	return measurements
}

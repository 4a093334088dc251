package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/sitarapay/bucketchain/protocol"
)

// samplesVersion is the version of the saved form of Samples.
const samplesVersion = 1

// Samples is the mergeable form of a result. Times are Unix microseconds.
type Samples struct {
	Version        int           `json:"version"`
	ChainID        protocol.Hash `json:"chain_id"`
	Seed           uint64        `json:"seed"`
	PartitionIndex uint64        `json:"partition"`
	Counts
	NodeMeasurements
	StartUS        int64   `json:"start_us"`
	DurationUS     int64   `json:"duration_us"`
	FirstReceiptUS int64   `json:"first_receipt_us"`
	LastReceiptUS  int64   `json:"last_receipt_us"`
	MaxBlockGapMS  float64 `json:"max_block_gap_ms"`
	// Windows holds the receipt times of the transfers scheduled in each 10 seconds.
	Windows      []Histogram `json:"windows"`
	SendLag      Histogram   `json:"send_lag"`
	Admission    Histogram   `json:"admission"`
	Notification Histogram   `json:"notification"`
	// Refusal runs from a transfer's scheduled time to its first refusal, and Admitted from its first admission to its receipt.
	Refusal  Histogram `json:"refusal"`
	Admitted Histogram `json:"admitted"`
	// Delivery runs from the generator's first verified certificate of a block to each of its verified receipts.
	Delivery Histogram `json:"delivery"`
}

func (s *Samples) getWindow(index int) *Histogram {
	for len(s.Windows) <= index {
		s.Windows = append(s.Windows, Histogram{})
	}
	return &s.Windows[index]
}

func (s *Samples) includeReceiptTimes(firstUS, lastUS int64) {
	if s.FirstReceiptUS == 0 || firstUS != 0 && firstUS < s.FirstReceiptUS {
		s.FirstReceiptUS = firstUS
	}
	s.LastReceiptUS = max(s.LastReceiptUS, lastUS)
}

// Save writes the samples to path as JSON.
func (s *Samples) Save(path string) error {
	encoded, err := json.Marshal(s)
	if err != nil {
		return err
	}
	return os.WriteFile(path, encoded, 0o644)
}

// LoadSamples reads a file that Samples.Save wrote.
func LoadSamples(path string) (*Samples, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var samples Samples
	if err := json.Unmarshal(encoded, &samples); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if samples.Version != samplesVersion {
		return nil, fmt.Errorf("%s has version %d, expected %d: pass a file written by bench --samples", path, samples.Version, samplesVersion)
	}
	return &samples, nil
}

// MergeSamples combines the generators of one run. All observe the same nodes, so the node measurements
// are those of the generator that timed the most blocks.
func MergeSamples(parts []*Samples) (*Samples, error) {
	if len(parts) == 0 {
		return nil, errors.New("no samples to merge")
	}
	first := parts[0]
	merged := &Samples{Version: samplesVersion, ChainID: first.ChainID, StartUS: first.StartUS, NodeMeasurements: first.NodeMeasurements}
	partitions := map[uint64]bool{}
	for index, part := range parts {
		const maxStartDifferenceUS = 1e6
		if part.ChainID != first.ChainID || max(part.StartUS-first.StartUS, first.StartUS-part.StartUS) > maxStartDifferenceUS {
			return nil, fmt.Errorf("samples %d have another chain or start time than samples 1: give every generator the same --start-at", index+1)
		}
		if partitions[part.PartitionIndex] {
			return nil, fmt.Errorf("samples %d repeat partition %d", index+1, part.PartitionIndex)
		}
		partitions[part.PartitionIndex] = true
		merged.addCounts(&part.Counts)
		merged.includeReceiptTimes(part.FirstReceiptUS, part.LastReceiptUS)
		merged.DurationUS, merged.MaxBlockGapMS = max(merged.DurationUS, part.DurationUS), max(merged.MaxBlockGapMS, part.MaxBlockGapMS)
		for window := range part.Windows {
			merged.getWindow(window).Merge(&part.Windows[window])
		}
		merged.SendLag.Merge(&part.SendLag)
		merged.Admission.Merge(&part.Admission)
		merged.Notification.Merge(&part.Notification)
		merged.Refusal.Merge(&part.Refusal)
		merged.Admitted.Merge(&part.Admitted)
		merged.Delivery.Merge(&part.Delivery)
		if part.TimedBlockCount > merged.TimedBlockCount {
			merged.NodeMeasurements = part.NodeMeasurements
		}
	}
	return merged, nil
}

package producer

import (
	"cmp"
	"fmt"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/p2p/relay"
)

// Settings holds a producer's tunables. None of them has to agree between producers.
type Settings struct {
	ledger.Settings

	// ForgetHistorySources lets the producer become ready without old blocks whose only source is gone for good.
	ForgetHistorySources bool `toml:"forget_history_sources" comment:"At the start, stop waiting for old blocks that only a silent producer has claimed."`
	// MempoolTransfers is 0 for three full blocks.
	MempoolTransfers int `toml:"mempool_transfers" comment:"The most pending transfers. 0 means three full blocks. Slow blocks lower the limit."`
	// WorkerCount bounds the concurrent verification jobs for votes, and those for forwarded transfers.
	WorkerCount int `toml:"worker_count" comment:"The most concurrent signature verification jobs of one kind."`
	// ProposeTimeoutMS is the longest wait for a small block after it is due. It must exceed a round trip and two disk syncs.
	ProposeTimeoutMS uint32 `toml:"propose_timeout_ms" comment:"The longest wait for a due proposal before the leader changes. The wait follows the measured times. Large blocks get more."`
	// FullProposalBodies sends whole transfers in proposals in place of 8-byte short IDs. It saves a round trip
	// when a producer lacks a transfer. It is off because the leader then sends 20 times the bytes on the critical
	// path. Turn it on if links between producers are fast but lose forwarded transfers (journal/proposal-bodies.md).
	FullProposalBodies bool `toml:"full_proposal_bodies" comment:"Send whole transfers in proposals in place of short IDs."`
	// DisableBackupPrediction is aggregator.Config.DisablePrediction (journal/backup-committees.md).
	DisableBackupPrediction bool `toml:"disable_backup_prediction" comment:"Start backup committees only on a timer."`

	Relay relay.Settings `toml:"relay"`
}

// NewDefaultSettings returns the settings of a production network.
func NewDefaultSettings() Settings {
	return Settings{
		Settings:         ledger.NewDefaultSettings(),
		WorkerCount:      6,
		ProposeTimeoutMS: 450,
		Relay:            relay.NewDefaultSettings(),
	}
}

// Validate checks each setting's range.
func (s *Settings) Validate() error {
	for _, setting := range []struct {
		name    string
		isValid bool
	}{
		{"worker_count", s.WorkerCount > 0},
		{"propose_timeout_ms", s.ProposeTimeoutMS > 0},
	} {
		if !setting.isValid {
			return fmt.Errorf("producer setting %s must be at least 1", setting.name)
		}
	}
	if s.MempoolTransfers < 0 {
		return fmt.Errorf("producer setting mempool_transfers is %d, expected at least 0", s.MempoolTransfers)
	}
	return cmp.Or(s.Settings.Validate(), s.Relay.Validate())
}

func (s *Settings) getProposeTimeout() time.Duration {
	return time.Duration(s.ProposeTimeoutMS) * time.Millisecond
}

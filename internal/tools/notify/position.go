package notify

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	positionFormat = "bucketchain/notify-position/v1"
	// producerClockSpread is the assumed bound on the difference between two producers' clocks.
	producerClockSpread = time.Second
)

// position is the durable state of a notifier.
type position struct {
	Format string `json:"format"`
	// AddressPath keeps a notifier of other addresses from advancing this position.
	AddressPath string `json:"address_file"`
	// StartTime is that of the first run, which may have ended before any endpoint answered. It is zero if the operator chose Number.
	StartTime time.Time `json:"start_time"`
	// Every payment up to Number of ChainID is acknowledged or in the retry queue. ChainID is zero until the chain is known.
	ChainID protocol.Hash `json:"chain_id"`
	Number  uint64        `json:"number"`
}

// openPosition reads the position at path. It stores a first one, or one that after replaces.
func openPosition(path, addressPath string, startTime time.Time, after *uint64) (*position, error) {
	stored := &position{}
	switch err := durablefile.ReadJSON(path, positionFormat, stored); {
	case after != nil:
		stored = &position{Format: positionFormat, AddressPath: addressPath, Number: *after}
		return stored, stored.save(path)
	case errors.Is(err, fs.ErrNotExist):
		stored = &position{Format: positionFormat, AddressPath: addressPath, StartTime: startTime}
		return stored, stored.save(path)
	case err != nil:
		return nil, fmt.Errorf("%w; pass --after with the last block that the receiver has processed", err)
	case stored.AddressPath != addressPath:
		return nil, fmt.Errorf("%s is the position of the addresses in %s; use another --state-dir, or pass --after %d if the file has moved", path, stored.AddressPath, stored.Number)
	}
	return stored, nil
}

func (p *position) save(path string) error {
	return durablefile.Replace(path, durablefile.Private, durablefile.JSON{Value: p})
}

// moveToChain continues on a successor only from the block that it continues.
func (p *position) moveToChain(chain *protocol.Chain) error {
	switch predecessor := chain.Predecessor; {
	case p.ChainID == chain.ID:
	case p.ChainID == predecessor.ChainID && p.Number == predecessor.Number:
		p.ChainID, p.Number = chain.ID, 0
	case p.ChainID == predecessor.ChainID:
		return fmt.Errorf("the position is block %d of the predecessor, and this chain continues its block %d; notify up to there from its archive, or pass --after 0 to accept the difference", p.Number, predecessor.Number)
	default:
		return fmt.Errorf("the position is of chain %s, which this chain does not directly continue; use another --state-dir, or pass --after", p.ChainID)
	}
	return nil
}

// findNumberBefore returns a final block that precedes startTime, or 0. It takes only the time since startTime from
// the local clock, so an offset of that clock has no effect, and a lagging endpoint or a halt gives an earlier block.
func findNumberBefore(ctx context.Context, lightClient *client.Client, startTime time.Time) (uint64, error) {
	latest, err := lightClient.RefreshLatestCertificate(ctx)
	if err != nil {
		return 0, err
	}
	startMS := int64(latest.Header.TimestampMS) - (time.Since(startTime) + producerClockSpread).Milliseconds()
	// The steps double from the latest block, because old blocks may be pruned. low is before startMS or unavailable, and high is neither.
	low, high := uint64(0), latest.Header.Number+1
	var lowError error
	for step := uint64(1); high-low > 1; step = min(2*step, high) {
		number := high - min(step, (high-low)/2)
		if certificate, err := lightClient.GetCertificate(ctx, number); err != nil || int64(certificate.Header.TimestampMS) < startMS {
			low, lowError = number, err
		} else {
			high = number
		}
	}
	if lowError != nil {
		return 0, fmt.Errorf("no endpoint serves number %d, which may follow the first run's start: %w", low, lowError)
	}
	return low, nil
}

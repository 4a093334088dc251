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

const positionFormat = "bucketchain/notify-position/v1"

// position is the durable state of a notifier.
type position struct {
	Format string `json:"format"`
	// AddressPath keeps a notifier of other addresses from advancing this position.
	AddressPath string `json:"address_file"`
	// StartTime is that of the first run, which may have ended before any endpoint answered.
	StartTime time.Time `json:"start_time"`
	// Every payment up to Number of ChainID is acknowledged. ChainID is zero until the first block is known.
	ChainID protocol.Hash `json:"chain_id"`
	Number  uint64        `json:"number"`
}

// openPosition reads the position at path, or stores a first one.
func openPosition(path, addressPath string, isReplaced bool) (*position, error) {
	stored := &position{}
	switch err := durablefile.ReadJSON(path, positionFormat, stored); {
	case isReplaced && err == nil:
		stored.AddressPath = addressPath
	case isReplaced || errors.Is(err, fs.ErrNotExist):
		stored = &position{Format: positionFormat, AddressPath: addressPath, StartTime: time.Now()}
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

// findNumberBefore returns the last known final block whose timestamp is before startTime, or 0.
func findNumberBefore(ctx context.Context, lightClient *client.Client, startTime time.Time) (uint64, error) {
	latest, err := lightClient.RefreshLatestCertificate(ctx)
	if err != nil {
		return 0, err
	}
	// The steps double from the latest block, because old blocks may be pruned. low is before startTime, and high is not.
	low, high := uint64(0), latest.Header.Number+1
	for step := uint64(1); high-low > 1; step *= 2 {
		number := high - min(step, (high-low)/2)
		certificate, err := lightClient.GetCertificate(ctx, number)
		if err != nil {
			return 0, err
		}
		if certificate.Header.TimestampMS < uint64(startTime.UnixMilli()) {
			low = number
		} else {
			high = number
		}
	}
	return low, nil
}

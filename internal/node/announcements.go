package node

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"

	"github.com/sitarapay/bucketchain/internal/p2p/addresses"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
)

// announcementsFileName holds the address records, so that a node finds its peers after all that its book lists have left.
const announcementsFileName = "addresses.cbor"

// openAddressGossip only warns about the file, because peers send its records again.
func (p *process) openAddressGossip(isListed func(wire.Peer) bool) *addresses.Gossip {
	path := p.directory.GetPath(announcementsFileName)
	stored, err := loadAddressRecords(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		p.logger.Warn("ignoring the stored address records", "path", path, "error", err)
	}
	var writeMutex sync.Mutex
	var latest atomic.Pointer[wire.AddressRecords]
	return addresses.New(addresses.Options{
		ChainID: p.Chain.ID, Directory: p.Directory, Key: p.Keys.NodeKey, Address: p.config.PublicAddress, Stored: stored,
		IsListed: isListed, Loop: p.loop, Random: rand.New(rand.NewPCG(rand.Uint64(), 0)), Logger: p.logger,
		OnChange: func() {
			if p.overlay != nil {
				p.overlay.Refresh()
			}
		},
		OnRecords: func(records []wire.AddressRecord) {
			latest.Store(&wire.AddressRecords{Records: records})
			p.loop.Go(func() func() {
				writeMutex.Lock()
				defer writeMutex.Unlock()
				if err := durablefile.Replace(path, durablefile.Public, bytes.NewReader(wire.Encode(latest.Load()))); err != nil {
					p.logger.Warn("cannot store the address records", "error", err)
				}
				return nil
			})
		},
	})
}

func loadAddressRecords(path string) ([]wire.AddressRecord, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	message, err := wire.Decode(data)
	if stored, isRecords := message.(*wire.AddressRecords); isRecords {
		return stored.Records, nil
	}
	return nil, errors.Join(err, wire.ErrMalformed)
}

package node

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/sitarapay/bucketchain/internal/checker/signer"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/tools/succession"
)

const lastNumberFormat = "bucketchain/last-number/v1"

// lastNumberFile holds the last number of a host's stop statement. It is beside the keys, so that it applies to
// every data directory.
type lastNumberFile struct {
	Format     string `json:"format"`
	LastNumber uint64 `json:"last_number"`
}

// getLastNumberPath leaves the file from before a migration to the releases that cannot run version 3.
func (m *Member) getLastNumberPath() string {
	suffix := ""
	if m.Chain.GetMigration() != nil {
		suffix = "-v3"
	}
	return filepath.Join(filepath.Dir(m.keysFile), fmt.Sprintf("%s.%s.last-number%s.json", m.Keys.Name, m.Chain.ID, suffix))
}

// readLastNumber returns the lowest argument of SaveLastNumber, or nil.
func (m *Member) readLastNumber() (*uint64, error) {
	var file lastNumberFile
	if err := durablefile.ReadJSON(m.getLastNumberPath(), lastNumberFormat, &file); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("reading the last number of the stop statement: %w", err)
	}
	return &file.LastNumber, nil
}

// SaveLastNumber makes every later start of the host enforce lastNumber.
func (m *Member) SaveLastNumber(lastNumber uint64) error {
	if stored, err := m.readLastNumber(); err != nil || stored != nil && *stored <= lastNumber {
		return err
	}
	return durablefile.Replace(m.getLastNumberPath(), durablefile.Public, durablefile.JSON{Value: lastNumberFile{lastNumberFormat, lastNumber}})
}

// SignStopStatement durably ends the signing of a stopped host after number, and returns its statement and its latest
// final number. With nil, number is the lowest true one.
func (m *Member) SignStopStatement(directory *storage.Directory, number *uint64) (_ *succession.StopStatement, finalNumber uint64, _ error) {
	stored, err := ReadHostFinality(directory, m.Chain)
	if err != nil {
		return nil, 0, err
	}
	lastNumber, err := signer.RecordLastNumber(directory, m.Chain, m.Keys.NodeKey.PublicKey(), stored.Latest.Header.Number, number)
	if err == nil {
		err = m.SaveLastNumber(lastNumber)
	}
	if err != nil {
		return nil, 0, err
	}
	keys := m.GetKeyring().ForEpoch(stored.Chain, stored.Chain.GetEpoch(lastNumber+1))
	if keys.Err != nil {
		return nil, 0, fmt.Errorf("the host signs nothing after number %d, but has no stop statement to make: %w", lastNumber, keys.Err)
	}
	return succession.SignStatement(stored.Chain, keys.Host, keys, lastNumber, stored.Latest, stored.RecentHeaders...), stored.Latest.Header.Number, nil
}

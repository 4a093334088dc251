package node

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
)

const lastNumberFormat = "bucketchain/last-number/v1"

// lastNumberFile holds the last number of a host's stop statement. It is beside the keys, so that it applies to
// every data directory.
type lastNumberFile struct {
	Format     string `json:"format"`
	LastNumber uint64 `json:"last_number"`
}

func (m *Member) getLastNumberPath() string {
	return filepath.Join(filepath.Dir(m.keysFile), fmt.Sprintf("%s.%s.last-number.json", m.Keys.Name, m.Chain.ID))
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

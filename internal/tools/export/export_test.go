package export

import (
	"errors"
	"io/fs"
	"testing"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

func TestExistingTransfersFileIsRefusedBeforeAnyWork(t *testing.T) {
	readBlock := func(uint64) (*wire.FinalBlock, error) { return nil, errors.New("unexpected read") }
	if _, err := Run(t.Context(), Options{ReadBlock: readBlock, TransfersFile: t.TempDir()}); !errors.Is(err, fs.ErrExist) {
		t.Errorf("error is %v, expected %v", err, fs.ErrExist)
	}
}

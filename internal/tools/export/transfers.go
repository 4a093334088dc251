package export

import (
	"context"
	"encoding/csv"
	"encoding/hex"
	"fmt"
	"io"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/platform/csvtable"
	"github.com/sitarapay/bucketchain/protocol"
)

var columnNames = []string{"number", "time", "id", "result", "sender", "recipient", "amount", "fee", "nonce", "memo", "reference"}

// transferTable writes the verified transfers of an export as CSV.
type transferTable struct {
	Options
	ctx      context.Context
	rowCount int
}

// WriteTo does not count the bytes.
func (t *transferTable) WriteTo(output io.Writer) (int64, error) {
	writer := csv.NewWriter(output)
	if err := writer.Write(columnNames); err != nil {
		return 0, err
	}
	return 0, visitBlocks(t.ctx, t.FirstNumber, t.Number, t.readRows, func(rows [][]string) error {
		t.rowCount += len(rows)
		return writer.WriteAll(rows)
	})
}

func (t *transferTable) readRows(number uint64) ([][]string, error) {
	final, err := t.ReadBlock(number)
	if err != nil {
		return nil, err
	}
	header := &final.Certificate.Header
	if header.Number != number {
		return nil, fmt.Errorf("the block of number %d has number %d", number, header.Number)
	}
	ids, err := ledger.VerifyFinalBlock(t.Chain, final)
	rows, timestamp := make([][]string, len(ids)), time.UnixMilli(int64(header.TimestampMS)).UTC().Format("2006-01-02T15:04:05.000Z")
	for index, id := range ids {
		transfer, referenceText := &final.Block.Transfers[index], ""
		memo, reference := protocol.SplitMemo(transfer.Memo)
		if reference != nil {
			referenceText = hex.EncodeToString(reference[:])
		}
		rows[index] = []string{
			fmt.Sprint(number), timestamp, id.String(), final.Block.Results[index].String(), transfer.Sender.Address().String(), transfer.Recipient.String(),
			fmt.Sprint(transfer.Amount), fmt.Sprint(transfer.Fee), fmt.Sprint(transfer.Nonce), csvtable.EscapeText(memo), referenceText,
		}
	}
	return rows, err
}

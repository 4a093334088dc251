package export

import (
	"context"
	"encoding/csv"
	"encoding/hex"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/csvtable"
	"github.com/sitarapay/bucketchain/protocol"
)

var columnNames = []string{"number", "time", "id", "result", "sender", "recipient", "amount", "fee", "nonce", "memo", "reference", "paid_fee"}

// transferTable writes the verified transfers of an export as CSV.
type transferTable struct {
	Options
	ctx      context.Context
	rowCount int
	// getPaidFees runs computePaidFees once, at the first failed transfer.
	getPaidFees func() (map[blockstore.Position]uint64, error)
}

// verifiedBlock is a block that its valid certificate commits to. ids is parallel to its transfers.
type verifiedBlock struct {
	*wire.FinalBlock
	ids []protocol.Hash
}

// hasKinds reports whether the table reaches version 3, where a transfer has a kind and may have a sponsor.
func (t *transferTable) hasKinds() bool { return t.Chain.GetEpoch(t.Number).Record != nil }

// WriteTo does not count the bytes.
func (t *transferTable) WriteTo(output io.Writer) (int64, error) {
	t.getPaidFees = sync.OnceValues(t.computePaidFees)
	writer, names := csv.NewWriter(output), columnNames
	if t.hasKinds() {
		names = slices.Concat(names, []string{"kind", "sponsor"})
	}
	if err := writer.Write(names); err != nil {
		return 0, err
	}
	return 0, visitBlocks(t.ctx, t.FirstNumber, t.Number, t.readRows, func(rows [][]string) error {
		t.rowCount += len(rows)
		return writer.WriteAll(rows)
	})
}

func (t *transferTable) readVerifiedBlock(number uint64) (verifiedBlock, error) {
	final, err := t.ReadBlock(number)
	if err != nil {
		return verifiedBlock{}, err
	}
	if found := final.Certificate.Header.Number; found != number {
		return verifiedBlock{}, fmt.Errorf("the block of number %d has number %d", number, found)
	}
	ids, err := ledger.VerifyFinalBlock(t.Chain, final)
	return verifiedBlock{final, ids}, err
}

// formatPaidFee returns the fee that a transaction paid, or "" if that is unknown.
func (t *transferTable) formatPaidFee(block *protocol.Block, index int) (string, error) {
	if result := block.Results[index]; result == protocol.ResultExecuted {
		return fmt.Sprint(block.Transfers[index].Fee), nil
	} else if result == protocol.ResultSkipped {
		return "0", nil
	} else if block.PaidFees != nil {
		return fmt.Sprint(block.PaidFees[index]), nil
	}
	fees, err := t.getPaidFees()
	if fee, isKnown := fees[blockstore.Position{Number: block.Header.Number, Index: uint32(index)}]; isKnown {
		return fmt.Sprint(fee), err
	}
	return "", err
}

func (t *transferTable) readRows(number uint64) ([][]string, error) {
	final, err := t.readVerifiedBlock(number)
	if err != nil {
		return nil, err
	}
	header, ids := &final.Certificate.Header, final.ids
	rows, timestamp := make([][]string, len(ids)), time.UnixMilli(int64(header.TimestampMS)).UTC().Format("2006-01-02T15:04:05.000Z")
	for index, id := range ids {
		transfer, referenceText := &final.Block.Transfers[index], ""
		memo, reference := protocol.SplitMemo(transfer.Memo)
		if reference != nil {
			referenceText = hex.EncodeToString(reference[:])
		}
		paidFee, err := t.formatPaidFee(&final.Block, index)
		if err != nil {
			return nil, err
		}
		rows[index] = []string{
			fmt.Sprint(number), timestamp, id.String(), final.Block.Results[index].String(), transfer.Sender.Address().String(), transfer.Recipient.String(),
			fmt.Sprint(transfer.Amount), fmt.Sprint(transfer.Fee), fmt.Sprint(transfer.Nonce), csvtable.EscapeText(memo), referenceText, paidFee,
		}
		if t.hasKinds() {
			sponsorText := ""
			if sponsor, isSponsored := transfer.GetSponsor(); isSponsored {
				sponsorText = sponsor.Address().String()
			}
			rows[index] = append(rows[index], transfer.Kind().String(), sponsorText)
		}
	}
	return rows, nil
}

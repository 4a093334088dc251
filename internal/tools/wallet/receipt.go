package wallet

import (
	"fmt"
	"io"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/protocol"
)

// TransactionView is the printed form of a verified transaction.
type TransactionView struct {
	ID        protocol.Hash `json:"id"`
	Result    string        `json:"result"`
	Sender    string        `json:"sender"`
	Recipient string        `json:"recipient"`
	Amount    uint64        `json:"amount,string"`
	Fee       uint64        `json:"fee,string"`
	// Sponsor is set if another account paid Fee.
	Sponsor string `json:"sponsor,omitempty"`
	Nonce   uint64 `json:"nonce,string"`
	// Memo has U+FFFD for bytes that are not UTF-8. Receipt holds the exact bytes.
	Memo      string              `json:"memo"`
	Reference *protocol.Reference `json:"reference,omitempty"`
	Number    uint64              `json:"number"`
	BlockHash protocol.Hash       `json:"block_hash"`
	BlockTime time.Time           `json:"block_time"`
	Bucket    uint32              `json:"bucket"`
	// Receipt is the encoded protocol.Receipt.
	Receipt []byte `json:"receipt"`
}

// NewTransactionView returns the view of receipt.
func NewTransactionView(receipt *client.Receipt) TransactionView {
	transfer, header := &receipt.Proof.Transfer, &receipt.Certificate.Header
	memo, reference := protocol.SplitMemo(transfer.Memo)
	return TransactionView{
		ID: receipt.ID, Result: receipt.Proof.Result.String(), Sender: transfer.Sender.Address().String(), Recipient: transfer.Recipient.String(),
		Amount: transfer.Amount, Fee: transfer.Fee, Sponsor: formatSponsor(transfer), Nonce: transfer.Nonce, Memo: memo, Reference: reference,
		Number: header.Number, BlockHash: header.Hash(), BlockTime: convertTimestamp(header.TimestampMS), Bucket: receipt.Proof.Bucket, Receipt: receipt.Encode(),
	}
}

func formatSponsor(transfer *protocol.Transfer) string {
	if sponsor, isSponsored := transfer.GetSponsor(); isSponsored {
		return sponsor.Address().String()
	}
	return ""
}

func convertTimestamp(timestampMS uint64) time.Time {
	const lastFormattableMS = 253_402_300_799_999 // the end of the year 9999
	return time.UnixMilli(int64(min(timestampMS, lastFormattableMS))).UTC()
}

// CommitteeView describes the committee that a certificate names for one bucket.
type CommitteeView struct {
	Bucket      uint32 `json:"bucket"`
	Draw        uint32 `json:"draw"`
	SignerCount int    `json:"signer_count"`
	Size        int    `json:"size"`
	Quorum      int    `json:"quorum"`
}

func (c CommitteeView) String() string {
	return fmt.Sprintf("bucket %d, draw %d: %d of %d signed (quorum %d)", c.Bucket, c.Draw, c.SignerCount, c.Size, c.Quorum)
}

// ReceiptView is the printed form of a verified receipt with its signers.
type ReceiptView struct {
	TransactionView
	Unit            protocol.Unit `json:"unit,omitzero"`
	PoolSignerCount int           `json:"pool_signer_count"`
	CheckerCount    int           `json:"checker_count"`
	PoolQuorum      int           `json:"pool_quorum"`
	BucketCount     int           `json:"bucket_count"`
	// Committee verified the transaction's bucket, and WeakestCommittee has the fewest signers beyond its quorum.
	Committee        CommitteeView   `json:"committee"`
	WeakestCommittee CommitteeView   `json:"weakest_committee"`
	BackupCommittees []CommitteeView `json:"backup_committees"`
}

// NewReceiptView returns the view of a receipt of chain.
func NewReceiptView(chain *protocol.Chain, receipt *client.Receipt) (*ReceiptView, error) {
	tally, err := chain.TallyCertificate(receipt.Certificate)
	if err != nil {
		return nil, fmt.Errorf("transfer %s is %s in number %d, but its signers cannot be counted: %w", receipt.ID, receipt.Proof.Result, receipt.Certificate.Header.Number, err)
	}
	view := &ReceiptView{
		TransactionView: NewTransactionView(receipt), Unit: chain.GetUnit(), PoolSignerCount: tally.PoolSignerCount, CheckerCount: int(chain.GetEpoch(receipt.Certificate.Header.Number).CheckerCount),
		PoolQuorum: chain.GetEpoch(receipt.Certificate.Header.Number).PoolQuorum(), BucketCount: len(tally.Buckets), BackupCommittees: []CommitteeView{},
	}
	for bucket, counted := range tally.Buckets {
		committee := CommitteeView{uint32(bucket), counted.Draw, counted.SignerCount, counted.CommitteeSize, protocol.Quorum(counted.CommitteeSize)}
		if committee.Bucket == view.Bucket {
			view.Committee = committee
		}
		if weakest := view.WeakestCommittee; bucket == 0 || committee.SignerCount-committee.Quorum < weakest.SignerCount-weakest.Quorum {
			view.WeakestCommittee = committee
		}
		if committee.Draw > 0 {
			view.BackupCommittees = append(view.BackupCommittees, committee)
		}
	}
	return view, nil
}

// WriteText prints the receipt for people. The memo is quoted, so its control characters cannot reach a terminal.
func (v *ReceiptView) WriteText(writer io.Writer) {
	fmt.Fprintf(writer, "Verified receipt: %s\n", v.Result)
	writeField(writer, "transfer", "%s", v.ID)
	writeField(writer, "from", "%s", v.Sender)
	writeField(writer, "to", "%s", v.Recipient)
	writeField(writer, "amount", "%s (fee %s, nonce %d)", v.Unit.FormatAmount(v.Amount), v.Unit.FormatAmount(v.Fee), v.Nonce)
	if v.Sponsor != "" {
		writeField(writer, "fee paid by", "%s", v.Sponsor)
	}
	if v.Memo != "" {
		writeField(writer, "memo", "%q", v.Memo)
	}
	if v.Reference != nil {
		writeField(writer, "reference", "%s", v.Reference)
	}
	writeField(writer, "final block", "%d at %s", v.Number, v.BlockTime.Format(time.RFC3339))
	writeField(writer, "block hash", "%s", v.BlockHash)
	writeField(writer, "signers", "%d of %d checkers (quorum %d), with a quorum in each of %d buckets", v.PoolSignerCount, v.CheckerCount, v.PoolQuorum, v.BucketCount)
	writeField(writer, "its committee", "%s", v.Committee)
	writeField(writer, "weakest committee", "%s", v.WeakestCommittee)
	if len(v.BackupCommittees) == 0 {
		writeField(writer, "backup committees", "none")
	}
	for _, backup := range v.BackupCommittees {
		writeField(writer, "backup committee", "%s", backup)
	}
}

func writeField(writer io.Writer, name, format string, arguments ...any) {
	fmt.Fprintf(writer, "  %-18s %s\n", name, fmt.Sprintf(format, arguments...))
}

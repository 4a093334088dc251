package history

import (
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/protocol"
)

// NewBalanceRecord returns the record of a read that started at requestTime and has just returned account.
func NewBalanceRecord(account *client.Account, requestTime time.Time) Record {
	header := &account.Certificate.Header
	balance := &Balance{
		Address: account.Address, Exists: account.Exists, Balance: account.Balance, Nonce: account.Nonce,
		Number: header.Number, HeaderHash: header.Hash(), RequestedUS: requestTime.UnixMicro(), TimeUS: time.Now().UnixMicro(),
	}
	if account.Proof.IsAfterBucket {
		balance.AfterBucket = &account.Proof.Bucket
	}
	return Record{Balance: balance}
}

// RecordPayments returns a client.SenderOptions.OnUpdate function that writes each payment's submission, lists and
// outcomes. Each sender needs its own. A replaced or unresolved payment is recorded as timed out.
func (w *Writer) RecordPayments() func(client.Payment) {
	open := map[protocol.Hash]client.Payment{}
	return func(payment client.Payment) {
		nowUS := time.Now().UnixMicro()
		writeOutcome := func(status Status, certificate *protocol.Certificate) {
			w.Write(Record{Outcome: &Outcome{ID: payment.ID, Status: status, TimeUS: nowUS, Number: certificate.Header.Number, HeaderHash: certificate.Header.Hash()}})
		}
		previous, isKnown := open[payment.ID]
		if !isKnown {
			w.Write(Record{Submission: &Submission{Transfer: protocol.Encode(&payment.Transfer), ScheduledUS: nowUS, TimeUS: nowUS}})
		}
		if payment.List != previous.List {
			w.RecordList(payment.ID, payment.List)
		}
		if payment.SkippedReceipt != previous.SkippedReceipt {
			writeOutcome(StatusSkipped, payment.SkippedReceipt.Certificate)
		}
		delete(open, payment.ID)
		switch {
		case payment.State.IsOpen():
			open[payment.ID] = payment
		case payment.Receipt != nil:
			writeOutcome(ConvertResult(payment.Receipt.Proof.Result), payment.Receipt.Certificate)
		case payment.ExpiryProof != nil:
			writeOutcome(StatusExpired, payment.ExpiryProof.Certificate)
		default:
			w.Write(Record{Outcome: &Outcome{ID: payment.ID, Status: StatusTimedOut, TimeUS: nowUS}})
		}
	}
}

// RecordCertificate writes a verified certificate. It suits client.Config.OnCertificate.
func (w *Writer) RecordCertificate(certificate *protocol.Certificate) {
	w.Write(Record{Certificate: &Certificate{Certificate: protocol.Encode(certificate), TimeUS: time.Now().UnixMicro()}})
}

// RecordList writes a verified inclusion list that holds the transfer with the given ID.
func (w *Writer) RecordList(id protocol.Hash, list *protocol.InclusionList) {
	w.Write(Record{List: &List{ID: id, List: protocol.Encode(list), TimeUS: time.Now().UnixMicro()}})
}

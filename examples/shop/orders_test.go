package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	webhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestOrderIsPaidByTheFirstTransferInAnyOrderOfWebhooks(t *testing.T) {
	start := time.Unix(1_900_000_000, 0).UTC()
	invoice := client.Invoice{ChainID: protocol.Hash{1}, Recipient: protocol.Address{2}, Amount: 5, Reference: "order", Start: start, Expiry: start.Add(time.Minute)}
	// Transfer 0 precedes the request, and the others share a block.
	for _, indexes := range [][]byte{{0, 1, 2}, {2, 1, 0}, {2, 0, 1, 2}} {
		s := shop{database: exitOnError(client.OpenFileStore(t.TempDir())), webhook: exitOnError(webhooks.NewWebhook("whsec_" + strings.Repeat("A", 44)))}
		stored := exitOnError(s.updateOrder(httptest.NewRequest(http.MethodPut, "/", nil), invoice.Reference, func(stored *order) (err error) {
			stored.URI, err = invoice.EncodeURI()
			return err
		}))
		for _, index := range indexes {
			body := fmt.Sprintf(`{"timestamp": %q, "data": {"id": "%s", "number": %d, "index": %d, "recipient": "%s", "amount": "5", "memo": "order ", "canonical_memo": "order"}}`,
				start.Add(time.Duration(int(min(index, 1))-1)*time.Second).Format(time.RFC3339), protocol.Hash{index}, min(index, 1), index, invoice.Recipient)
			request, now := httptest.NewRequest(http.MethodPost, "/webhook", strings.NewReader(body)), time.Now()
			request.Header = http.Header{"Webhook-Id": {"id"}, "Webhook-Timestamp": {fmt.Sprint(now.Unix())}, "Webhook-Signature": {exitOnError(s.webhook.Sign("id", now, []byte(body)))}}
			stored = exitOnError(s.receivePayment(request)).(order)
		}
		if stored.PaidBy == nil || *stored.PaidBy != (protocol.Hash{1}) {
			t.Errorf("after the webhooks %v the order is paid by %v, expected transfer 1", indexes, stored.PaidBy)
		}
	}
}

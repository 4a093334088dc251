package main

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	orderKeyPrefix = "order-"
	orderLifetime  = 15 * time.Minute
)

type order struct {
	URI string `json:"uri"`
	// PaidBy is the ID of the chain's first transfer that met the terms, among those that the shop knows.
	PaidBy *protocol.Hash `json:"paid_by"`
	// Position is the timestamp, block number and index of that transfer. It is zero, which precedes all others, once a statement has proved it first.
	Position [3]int64 `json:"position"`
}

// formatOrderKey hashes the reference, because a webhook's is a memo that a stranger has chosen.
func formatOrderKey(reference string) string {
	return fmt.Sprintf("%s%x", orderKeyPrefix, sha256.Sum256([]byte(reference)))
}

// loadOrder returns an empty order for an unknown key.
func (s *shop) loadOrder(key string) (stored order, _ error) {
	content, err := s.database.Load(key)
	if content != nil {
		err = json.Unmarshal(content, &stored)
	}
	return stored, err
}

// updateOrder is one database transaction.
func (s *shop) updateOrder(request *http.Request, reference string, update func(*order) error) (order, error) {
	key := formatOrderKey(reference)
	unlock, err := s.database.Lock(request.Context(), "database")
	if err != nil {
		return order{}, err
	}
	defer unlock()
	stored, err := s.loadOrder(key)
	if err != nil {
		return stored, err
	}
	previous := stored
	if err := update(&stored); err != nil || stored == previous {
		return stored, err
	}
	content, _ := json.Marshal(stored)
	return stored, s.database.Save(key, content)
}

// createOrder returns the stored order if there is one, because a reference names one request for ever.
func (s *shop) createOrder(request *http.Request) (any, error) {
	amount, err := strconv.ParseUint(request.FormValue("amount"), 10, 64)
	if err != nil {
		return nil, fmt.Errorf("the parameter amount: %w", err)
	}
	invoice := client.Invoice{ChainID: s.light.Chain().ID, Recipient: s.address, Amount: amount, Reference: request.PathValue("reference"), Expiry: time.Now().Add(orderLifetime)}
	invoice.Start = s.light.ReadInvoiceStart(request.Context())
	return s.updateOrder(request, invoice.Reference, func(stored *order) (err error) {
		if stored.URI == "" {
			stored.URI, err = invoice.EncodeURI()
		}
		return err
	})
}

func (s *shop) getOrder(request *http.Request) (any, error) {
	return s.loadOrder(formatOrderKey(request.PathValue("reference")))
}

// receivePayment marks an order as paid. Webhooks can repeat and arrive in any order, and the reconciliation finds every other payment.
func (s *shop) receivePayment(request *http.Request) (any, error) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	if err := s.webhook.Verify(body, request.Header); err != nil {
		return nil, err
	}
	var event struct {
		Timestamp time.Time
		Data      struct {
			ID            protocol.Hash
			Number, Index int64
			Recipient     string
			Memo          string `json:"canonical_memo"`
			Amount        uint64 `json:"amount,string"`
		}
	}
	if err := json.Unmarshal(body, &event); err != nil {
		return nil, err
	}
	payment := &event.Data
	position := [3]int64{event.Timestamp.UnixMilli(), payment.Number, payment.Index}
	return s.updateOrder(request, payment.Memo, func(stored *order) error {
		if stored.URI == "" || stored.PaidBy != nil && slices.Compare(stored.Position[:], position[:]) <= 0 {
			return nil
		}
		invoice, err := client.ParseInvoice(stored.URI)
		if err == nil && payment.Recipient == invoice.Recipient.String() && payment.Amount == invoice.Amount && !event.Timestamp.Before(invoice.Start) && event.Timestamp.Before(invoice.Expiry) {
			stored.PaidBy, stored.Position = &payment.ID, position
		}
		return err
	})
}

package client

import (
	"context"
	"fmt"

	"github.com/sitarapay/bucketchain/protocol"
)

// formatWindowKey names one of conflictWindowSize records, each with the certificate of a receipt that VerifyReceipt has accepted.
func formatWindowKey(number uint64) string {
	return fmt.Sprintf("certificate-%d", number%conflictWindowSize)
}

// compareWithEarlierReceipts stores a verified certificate, unless one that any process has stored for its number
// or a neighboring one conflicts with it. The verifier then has that conflict.
func (c *Client) compareWithEarlierReceipts(certificate *protocol.Certificate) error {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	unlock, err := c.config.Store.Lock(ctx, chainRecordKey)
	if err != nil {
		return err
	}
	defer unlock()
	header, isStored := &certificate.Header, false
	for _, number := range []uint64{header.Number - 1, header.Number, header.Number + 1} {
		encoded, err := loadRecord[[]byte](c.config.Store, formatWindowKey(number), recordVersion)
		if err != nil {
			return err
		}
		var earlier protocol.Certificate
		if encoded == nil || protocol.Decode(*encoded, &earlier) != nil || earlier.Header.ChainID != header.ChainID {
			continue
		}
		if isStored = isStored || earlier.Header == *header; areConflicting(&earlier.Header, header) {
			_, err := c.verifier.VerifyCertificate(*encoded)
			return err
		}
	}
	if isStored {
		return nil
	}
	return saveRecord(c.config.Store, formatWindowKey(header.Number), protocol.Encode(certificate))
}

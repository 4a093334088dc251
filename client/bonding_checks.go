package client

import (
	"context"
	"fmt"

	"github.com/sitarapay/bucketchain/protocol"
)

// depositPageSize is the page size of the search for queued deposits.
const depositPageSize = 100

// listQueuedDeposits returns the oldest valid deposit of each of keys that bonds has not collected, as far as the
// producers' history reaches.
func (c *Client) listQueuedDeposits(ctx context.Context, bonds *Bonds, keys map[protocol.BLSKey]bool) (map[protocol.BLSKey]*Receipt, error) {
	receipts := map[protocol.BLSKey]*Receipt{}
	treasury, err := c.requestAccount(ctx, protocol.GetTreasuryAddress())
	if treasury == nil {
		return nil, err
	}
	// The treasury's nonce counts the executed deposits.
	for count, cursor := bonds.Table.DepositCount, ""; count < treasury.Nonce; {
		page, err := c.ListPayments(ctx, treasury.Address, cursor, depositPageSize)
		if err != nil {
			return nil, err
		}
		for _, receipt := range page.Receipts {
			transfer := &receipt.Proof.Transfer
			deposit, isDeposit := transfer.GetDeposit()
			if !isDeposit || receipt.Proof.Result != protocol.ResultExecuted || count == treasury.Nonce {
				continue
			}
			if receipt.Certificate.Header.Number <= treasury.GetCompleteNumber() {
				count++
			}
			if keys[deposit.CheckerKey] && deposit.Verify(c.chain.ID, transfer.Sender) {
				receipts[deposit.CheckerKey] = receipt
			}
		}
		if cursor = page.NextCursor; cursor == "" || len(page.Receipts) == 0 {
			break
		}
	}
	return receipts, nil
}

// checkNoEvidence fails if a node serves a double vote of one of keys. Evidence never expires, so it would forfeit a new bond.
func (c *Client) checkNoEvidence(ctx context.Context, keys map[protocol.BLSKey]bool) error {
	heights, err := requestVerified(ctx, c, c.endpoints.listEndpoints(anyRole), c.pageTimer, nil, func(ctx context.Context, endpoint *Endpoint) (*[]uint64, error) {
		var heights []uint64
		for cursor := ""; ; {
			page, err := endpoint.ListEvidence(ctx, cursor)
			if err != nil {
				return nil, err
			}
			for _, served := range page.Evidence {
				var evidence protocol.Evidence
				if protocol.Decode(served.Evidence, &evidence) == nil && c.provesDoubleVote(&evidence, keys) {
					heights = append(heights, evidence.Headers[0].Header.Height)
				}
			}
			if cursor = page.NextCursor; cursor == "" || len(page.Evidence) == 0 {
				return &heights, nil
			}
		}
	})
	if err != nil {
		return fmt.Errorf("%w: reading the evidence: %w", ErrKeysUnchecked, err)
	} else if len(*heights) > 0 {
		return fmt.Errorf("%w: a checker key voted twice at height %d, which forfeits every later bond of that key; bond new keys", protocol.ErrInvalid, (*heights)[0])
	}
	return nil
}

func (c *Client) provesDoubleVote(evidence *protocol.Evidence, keys map[protocol.BLSKey]bool) bool {
	if evidence.Kind != protocol.EvidenceDoubleVote {
		return false
	}
	epoch := c.chain.GetEpoch(evidence.Headers[0].Header.Number)
	for _, checker := range c.chain.ListGuiltyCheckers(evidence) {
		if checker < epoch.CheckerCount && keys[epoch.GetCheckerKey(checker)] {
			return c.chain.VerifyEvidence(evidence) == nil
		}
	}
	return false
}

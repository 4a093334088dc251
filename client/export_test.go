package client

import (
	"context"

	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
)

func init() { defaultHTTPClient.Transport = virtualnet.Transport{Sockets: defaultHTTPClient.Transport} }

// SaveCheckpoint stores checkpoint as a statement without bounds does.
func SaveCheckpoint(ctx context.Context, c *Client, checkpoint Checkpoint) error {
	_, err := c.checkpoints.saveCheckpoint(ctx, checkpoint, &StatementOptions{})
	return err
}

// CountCalls returns how many calls of sender have requests to sign.
func CountCalls(sender *Sender) int {
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	return len(sender.scheduler.calls)
}

// HoldConfirmedNonce puts sender in the state of a stream of payments, with a confirmed nonce and a running call, until release.
func HoldConfirmedNonce(sender *Sender) (release func()) {
	call := &signingCall{}
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	sender.scheduler.calls[call], sender.confirmation.isConfirmed = struct{}{}, true
	return func() { sender.scheduler.endCall(call) }
}

// CheckNoEvidence is the check that BondCheckers makes for keys without a bond.
var CheckNoEvidence = (*Client).checkNoEvidence

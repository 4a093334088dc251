package chaos

import (
	"context"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/tools/bench"
)

const sampledReceiptCount = 1000

// useGateways is useLongChain with a load of connected phones on gatewayCount gateways.
func useGateways(gatewayCount int) func(*Settings) {
	return func(settings *Settings) {
		useLongChain(settings)
		settings.Size.CheckerCount, settings.Size.BucketCount, settings.GatewayCount = 1000, 10, gatewayCount
		settings.Load.Rate, settings.Load.UsesPhones, settings.Load.ConnectedCount = 500, true, 500
	}
}

func (r *Run) openClient(ctx context.Context, urls ...string) (*client.Client, error) {
	return client.Open(ctx, client.Config{GenesisHash: r.Chain.ID, Endpoints: urls, Store: &client.MemoryStore{}, OnCertificate: r.History.RecordCertificate})
}

// waitForGateway waits until a gateway has every block that the observer has seen.
func (r *Run) waitForGateway(ctx context.Context, index int) error {
	return WaitUntil(ctx, "the gateway to catch up", func() bool {
		number := r.Observer.GetLatestNumber()
		status, err := client.NewEndpoint(r.gatewayURLs[index], nil).GetStatus(ctx)
		return err == nil && status.FinalNumber >= number
	})
}

// expectOldReceipts expects that the first gateway proves evenly spaced receipts of the whole load so far.
func (r *Run) expectOldReceipts(ctx context.Context) {
	outcomes := slices.DeleteFunc(r.load.listOutcomes(time.Time{}, time.Now()), func(outcome bench.TransferOutcome) bool { return outcome.Number == 0 })
	outcomes = bench.SampleEvenly(outcomes, sampledReceiptCount)
	endpoint, verifier := client.NewEndpoint(r.gatewayURLs[0], nil), client.NewVerifier(r.Chain, nil)
	r.ExpectCount("gateway.proved_receipt_count", countMatches(outcomes, func(outcome bench.TransferOutcome) bool {
		answer, err := endpoint.GetTransaction(ctx, outcome.ID, 0)
		if err != nil {
			return false
		}
		receipt, err := verifier.VerifyReceipt(answer.Receipt)
		return err == nil && receipt.ID == outcome.ID && receipt.Certificate.Header.Number == outcome.Number
	}), sampledReceiptCount)
}

func (r *Run) expectAllNotifications(result *Result) {
	r.expectAllReceipts(result)
	r.ExpectCount("missed_or_repeated_notification_count", int(result.Bench.MissedNotifications+result.Bench.RepeatedNotifications), 0)
}

package blocksync

import (
	"log/slog"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/environment"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/platform/eventloop/looptest"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

func TestSourceInAnUnknownEpochGetsOnlyTheBackoffOfATimeout(t *testing.T) {
	options := testchain.NewOptions()
	options.EpochDuration, options.CheckerCount = 20*time.Second, 12
	history := testchain.NewHistory(options)
	known, later := history.GetHead(), history.SkipToNextEpoch()
	forged := *known.Certificate
	forged.Signature = later.Certificate.Signature
	for name, test := range map[string]struct {
		final    wire.FinalBlock
		expected time.Duration
	}{
		"unknown epoch":    {wire.FinalBlock{Certificate: *later.Certificate, Block: later.Block}, timeoutBackoff},
		"forged signature": {wire.FinalBlock{Certificate: forged, Block: known.Block}, invalidResponseBackoff},
	} {
		const source wire.Peer = 1
		chain := history.First.Chain
		s := &Syncer{Options: Options{
			Environment: environment.New(looptest.NewScheduler(1).NewLoop(), environment.Options{Chain: chain, Logger: slog.New(slog.DiscardHandler)}),
			GetName:     func(wire.Peer) string { return "source" },
		}}
		s.sources = sources{Options: &s.Options, states: map[wire.Peer]sourceState{}}
		_, err := verifyBlocks(chain, source, []wire.FinalBlock{test.final})
		if s.sources.reportRejection(source, err); s.sources.states[source].backoffEnd != test.expected {
			t.Errorf("%s: the backoff after a block is %v, expected %v", name, s.sources.states[source].backoffEnd, test.expected)
		}
		clear(s.sources.states)
		(&download{Syncer: s, source: source, err: chain.VerifyCertificate(&test.final.Certificate)}).advance()
		if s.sources.states[source].backoffEnd != test.expected {
			t.Errorf("%s: the backoff after a snapshot is %v, expected %v", name, s.sources.states[source].backoffEnd, test.expected)
		}
	}
}

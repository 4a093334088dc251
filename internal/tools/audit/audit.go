// Package audit checks a network's promises from outside, through the HTTP API and the clients' histories.
//
// It trusts only the genesis: every certificate, block, list, proof and vote is verified before it counts.
// Each promise_*.go file holds the checks of one promise. The follow*.go files run them as a service.
// The other files obtain their inputs.
package audit

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sitarapay/bucketchain/protocol"
)

// ErrUnavailable is wrapped by the error of an audit that cannot obtain data that a check needs.
var ErrUnavailable = errors.New("the audit cannot obtain its data")

const defaultRetryTimeout = 10 * time.Second

// Options select what to audit.
type Options struct {
	Chain *protocol.Chain
	// Endpoints holds the base URL of every node. Unreachable nodes are tolerated.
	Endpoints []string
	// AccountsPath names the genesis accounts file. If it is empty, the accounts of a test network are derived.
	AccountsPath string
	// HistoryPaths name client histories. They must be complete before the audit starts.
	HistoryPaths []string
	// DishonestHosts holds the genesis indexes of hosts whose double votes count in Report.DishonestDoubleVoteCount, not as violations.
	DishonestHosts []int
	// SuccessionError is the result of checking a successor genesis against the end of its predecessor.
	SuccessionError error
	// RetryTimeout bounds the wait for a node that is overloaded or slightly behind. 0 selects 10 s.
	RetryTimeout time.Duration
	// PrintProgress may be nil.
	PrintProgress func(format string, arguments ...any)

	epochs *epochFetcher
}

type auditor struct {
	Options
	report *Report
	// nodes holds the reachable nodes: the producers, then the hosts in random order.
	nodes         []*node
	producerCount int
	// requestSlots bounds the concurrent requests to all nodes.
	requestSlots chan struct{}
	history      *clientHistory
	certificates certificateSet
	// final and finalHashes are indexed by number, up to the highest one that a node proved when the audit started.
	final       []*protocol.Certificate
	finalHashes []protocol.Hash
	// occurrences has an entry for each transfer that a history or a list names.
	occurrences map[protocol.Hash]*occurrence
	ledger      *ledger
	// lists holds the proposals of verified inclusion lists, by hash.
	lists map[protocol.Hash]*protocol.InclusionList
	// accused holds the hashes of the headers with a verified fraud proof.
	accused map[protocol.Hash]bool
	// unprovenVoidErr, unprovenAlarmErr and missingEpochsErr make the audit incomplete, but only after every other check.
	unprovenVoidErr, unprovenAlarmErr, missingEpochsErr error
}

// Run audits the chain up to the latest final block. The network may keep running. Violations are in the report,
// and an error means that the audit is incomplete: the report then holds only what was found before the error.
func Run(ctx context.Context, options Options) (*Report, error) {
	if options.RetryTimeout == 0 {
		options.RetryTimeout = defaultRetryTimeout
	}
	if options.PrintProgress == nil {
		options.PrintProgress = func(string, ...any) {}
	}
	followEpochs(ctx, &options)
	a := &auditor{Options: options, report: newReport(), requestSlots: make(chan struct{}, maxRequestCount)}
	err := a.run(ctx)
	if err != nil {
		a.report.Error = err.Error()
	}
	return a.report, err
}

func (a *auditor) run(ctx context.Context) error {
	for _, stage := range []struct {
		name string
		run  func(context.Context) error
	}{
		{"checking the succession", a.checkSuccession},
		{"reading the genesis accounts and histories", a.loadInputs},
		{"contacting the nodes", a.discoverNodes},
		{"verifying certificates", a.collectCertificates},
		{"checking the final chain", a.checkSingleChain},
		{"verifying fraud proofs", a.checkFraudProofs},
		{"verifying alarms", a.checkAlarms},
		{"comparing votes", a.checkVotes},
		{"verifying inclusion lists", a.collectLists},
		{"replaying the final blocks", a.replayChain},
		{"comparing the treasury with the bonds", a.checkTreasury},
	} {
		a.PrintProgress("audit: %s", stage.name)
		err := stage.run(ctx)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err != nil {
			return fmt.Errorf("%s: %w", stage.name, err)
		}
	}
	a.checkLaterBalances()
	a.checkSupply()
	a.checkListedTransfers()
	a.checkOutcomes()
	return errors.Join(a.unprovenVoidErr, a.unprovenAlarmErr, a.missingEpochsErr)
}

func (a *auditor) loadInputs(ctx context.Context) error {
	var group errgroup.Group
	group.Go(func() (err error) {
		a.ledger, err = loadLedger(ctx, a.Chain, a.AccountsPath)
		return err
	})
	group.Go(a.readHistories)
	return group.Wait()
}

func (a *auditor) getFinalNumber() uint64 { return uint64(len(a.final) - 1) }

// isFinal reports whether the audited chain has the header with the given number.
func (a *auditor) isFinal(number uint64, headerHash protocol.Hash) bool {
	return number <= a.getFinalNumber() && a.finalHashes[number] == headerHash
}

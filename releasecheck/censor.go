package main

import (
	"context"
	"errors"
	"slices"
)

// The behavior "censor" of bucketchain-chaos targets the test accounts from firstCensoredAccount on.
// It has five kinds of false answer, so each applies to two of the censoredAccountCount wallets.
const (
	firstCensoredAccount = 1 << 40
	censoredAccountCount = 10
)

// startCensors restarts every producer of d as a censor, which it remains in later restarts.
func (d *devnet) startCensors(censorProgram string) error {
	producers := d.listProcesses(func(p *process) bool { return p.Role == roleProducer })
	return errors.Join(killProcesses(producers), applyToAll(producers, func(p *process) error {
		p.Command = slices.Concat([]string{censorProgram, "node", "--behavior", "censor"}, p.Command[2:])
		return p.startCommand()
	}))
}

// payUnderCensorship submits each transfer to one producer and then to hosts, until loadContext ends.
func (w *wallet) payUnderCensorship(ctx, loadContext context.Context) {
	for sleepFor(loadContext, pollInterval) {
		if w.hasNonce || w.readNonce(ctx) {
			t := w.createTransfer(kindCensored, w.nonce)
			w.submitTransfers(ctx, w.pickNode(w.random, roleProducer), "", t)
			w.payThroughList(ctx, t)
		}
	}
}

// checkCensorship counts only the transfers for which a false refusal shows that a producer censored them.
func checkCensorship(a *analysis, p *promiseResult) {
	isRefused, hasHostReceipt := map[Hash]bool{}, map[Hash]bool{}
	for _, outcome := range a.Outcomes {
		if a.Transfers[outcome.ID].Kind != kindCensored {
			continue
		}
		if slices.Contains([]string{"nonce_used", "expired", "unknown_sender"}, outcome.RefusalCode) {
			isRefused[outcome.ID] = true
		} else if isSettled(outcome.State) && a.Nodes[outcome.Node].Role == roleChecker {
			hasHostReceipt[outcome.ID] = true
		}
	}
	for id, sent := range a.Transfers {
		p.require(sent.Kind != kindCensored || a.findSettlement(id).result == resultExecuted, "censored transfer %s, signed at %d ms, never executed", id, sent.FirstSentMS)
	}
	p.CheckedCount, a.notes["censored_receipts_from_hosts"] = len(isRefused), len(hasHostReceipt)
	p.require(len(hasHostReceipt) > 0, "no host served the receipt of a censored transfer")
}

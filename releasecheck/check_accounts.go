package main

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
)

// accountEntry is an executed or failed transfer of a tracked account. Its Balance is the account's after the transfer.
type accountEntry struct {
	ReportedTransfer
	transfer   transfer
	isOutgoing bool
}

// listEntries returns the replay's transfers of address in the blocks from firstNumber to lastNumber.
func (a *analysis) listEntries(address Hash, firstNumber, lastNumber uint64) (transfers []ReportedTransfer) {
	for _, entry := range a.entries[address] {
		if entry.Number >= firstNumber && entry.Number <= lastNumber {
			transfers = append(transfers, entry.ReportedTransfer)
		}
	}
	return transfers
}

// describeDifference returns "" for equal lists.
func describeDifference(actual, expected []ReportedTransfer) string {
	for index := range min(len(actual), len(expected)) {
		if actual[index] != expected[index] {
			return fmt.Sprintf("transfer %d is %+v, the chain has %+v", index, actual[index], expected[index])
		}
	}
	if len(actual) != len(expected) {
		return fmt.Sprintf("%d transfers, the chain has %d", len(actual), len(expected))
	}
	return ""
}

// checkSubscriptions compares the blocks that every page of a read covers.
func checkSubscriptions(a *analysis, p *promiseResult) {
	for _, read := range a.Histories {
		expected := a.listEntries(read.Address, max(read.After+1, read.FirstNumber), read.LastNumber)
		for index := range expected {
			expected[index].Balance = 0
		}
		slices.Reverse(expected)
		actual := slices.DeleteFunc(slices.Clone(read.Transfers), func(t ReportedTransfer) bool { return t.Number > read.After && t.Number < read.FirstNumber })
		difference := describeDifference(actual, expected)
		p.CheckedCount += len(expected)
		p.require(difference == "", "%s: account %s after number %d: %s", a.describeCall(read.Call), read.Address, read.After, difference)
		p.require(read.LastNumber >= read.After, "%s: last_number %d is below after=%d", a.describeCall(read.Call), read.LastNumber, read.After)
	}
}

// findWorkingEndpoint returns the name of one of the client's endpoints that had no outage during run, or "".
// Such a node is ready with every block at each poll, and leaves no request unanswered and none refused for its own state.
func (a *analysis) findWorkingEndpoint(run ClientRun) string {
	for node, identity := range a.Nodes {
		before, after := a.findSurroundingStatuses(Call{Node: node, StartMS: run.StartMS, EndMS: run.EndMS})
		isDuringRun := func(call Call) bool {
			return call.Node == node && call.EndMS >= before.StartMS && call.StartMS <= after.EndMS
		}
		isUnready := func(read StatusRead) bool {
			return isDuringRun(read.Call) && (!read.Body.Ready || read.Body.FirstNumber > 1)
		}
		isUnserved := func(call Call) bool { return isDuringRun(call) && (call.Status == 0 || isTemporaryStatus(call.Status)) }
		if identity.Role == a.Clients[run.Client].EndpointRole && before.Body.Ready && after.Body.Ready &&
			!slices.ContainsFunc(a.statusesByNode[node], isUnready) && !slices.ContainsFunc(a.Calls, isUnserved) {
			return identity.Name
		}
	}
	return ""
}

func checkStatements(a *analysis, p *promiseResult) {
	lastRuns := make([]ClientRun, len(a.Clients))
	for _, run := range a.ClientRuns {
		if run.Command != commandStatement {
			continue
		}
		if lastRuns[run.Client] = run; run.ExitCode == 0 {
			expected := a.listEntries(a.Clients[run.Client].Address, run.FromNumber, run.LastNumber)
			difference := describeDifference(run.Transfers, expected)
			p.CheckedCount += len(expected)
			p.require(difference == "", "%s: numbers %d to %d: %s", a.describeRun(run), run.FromNumber, run.LastNumber, difference)
		} else if run.ExitCode > 0 || run.EndMS-run.StartMS >= clientTimeout.Milliseconds() { // Others were killed when the observers stopped.
			name := a.findWorkingEndpoint(run)
			p.require(name == "", "%s: failed, although %s worked throughout: %s", a.describeRun(run), name, run.Error)
			a.notes["statements_failed_in_an_outage"]++
		}
	}
	for client, run := range lastRuns {
		p.require(run.ExitCode == 0 && run.LastNumber >= a.getNumberAt(a.LoadEndMS), "the last statement of %s ends at number %d, before the load did: %s",
			a.Clients[client].Name, run.LastNumber, run.Error)
	}
}

// checkWatches requires each process to print consecutive incoming payments, and to exit only when it is told to.
// Only the one after a killed process may repeat some.
func checkWatches(a *analysis, p *promiseResult) {
	for client, identity := range a.Clients {
		var incoming []ReportedTransfer
		for _, entry := range a.entries[identity.Address] {
			if !entry.isOutgoing && entry.Result == resultNames[resultExecuted] {
				incoming = append(incoming, entry.ReportedTransfer)
			}
		}
		// The stored position is an index of incoming from minIndex to maxIndex.
		minIndex, maxIndex, printedCount, lastError := 0, 0, 0, ""
		for _, run := range a.ClientRuns {
			if run.Client != client || run.Command != commandWatch {
				continue
			}
			p.require(run.isDocumentedWatchExit(), "%s: undocumented exit with status %d and signal %d, after it was sent signal %d: %s",
				a.describeRun(run), run.ExitCode, run.ExitSignal, run.SentSignal, run.Error)
			if lastError = run.Error; len(run.Transfers) == 0 {
				continue
			}
			first := max(slices.Index(incoming, run.Transfers[0]), 0)
			end := min(first+len(run.Transfers), len(incoming))
			difference := describeDifference(run.Transfers, incoming[first:end])
			p.CheckedCount += len(run.Transfers)
			p.require(difference == "", "%s: %s", a.describeRun(run), difference)
			p.require(first >= minIndex && first <= maxIndex, "%s: resumes at payment %d, expected %d to %d", a.describeRun(run), first, minIndex, maxIndex)
			a.notes["payments_repeated_after_a_kill"] += max(printedCount-first, 0)
			if minIndex, maxIndex, printedCount = end, end, max(printedCount, end); run.ExitCode < 0 {
				minIndex = first
			}
		}
		p.require(printedCount == len(incoming), "the watch of %s printed %d of %d payments: %s", identity.Name, printedCount, len(incoming), lastError)
	}
}

type orderKey struct {
	client int
	key    string
}

// indexPayments returns the executed transfers of each client by the text of their memos, which is the order's key.
func (a *analysis) indexPayments() map[orderKey][]accountEntry {
	payments := map[orderKey][]accountEntry{}
	for client, identity := range a.Clients {
		for _, entry := range a.entries[identity.Address] {
			if entry.isOutgoing && entry.Result == resultNames[resultExecuted] {
				text, _, _ := bytes.Cut(entry.transfer.memo, []byte{0xff})
				key := orderKey{client, string(text)}
				payments[key] = append(payments[key], entry)
			}
		}
	}
	return payments
}

func buildMemo(senderKey Hash, key string) []byte {
	digest := sha256.Sum256(slices.Concat([]byte("bucketchain/v1/reference\x00"), senderKey[:], []byte(key)))
	return slices.Concat([]byte(key), []byte{0xff, 0x01}, digest[:16])
}

// checkOrders covers the clients whose HasDevices equals hasDevices.
func checkOrders(a *analysis, p *promiseResult, hasDevices bool) {
	payments, isReportedFinal, lastRuns := a.indexPayments(), map[orderKey]bool{}, make([]ClientRun, len(a.Clients))
	for runIndex, run := range a.ClientRuns {
		if run.Command != commandBatch || a.Clients[run.Client].HasDevices != hasDevices {
			continue
		}
		lastRuns[run.Client] = run
		for _, reported := range run.Transfers {
			key := orderKey{run.Client, reported.Key}
			isPaid := slices.ContainsFunc(payments[key], func(entry accountEntry) bool { return entry.ID == reported.ID && entry.Number == reported.Number })
			if reported.State == "final" {
				isReportedFinal[key] = true
				p.require(isPaid, "%s: %s is final as %s at number %d, which the chain lacks", a.describeRun(run), reported.Key, reported.ID, reported.Number)
				continue
			}
			a.notes["orders_reported_"+reported.State]++
			p.require(run.ExitCode != 0, "%s: exit status 0, although %s is %s", a.describeRun(run), reported.Key, reported.State)
			if !reported.needsRetry() {
				continue
			}
			a.notes["retries_"+a.Clients[run.Client].Name]++
			// Such a state describes only one transfer. Another device may pay the order at any time, and this one in a later retry.
			isContradicted := slices.ContainsFunc(payments[key], func(entry accountEntry) bool {
				return entry.ID == reported.ID || !hasDevices && !slices.ContainsFunc(a.ClientRuns[runIndex+1:], func(later ClientRun) bool {
					return later.Client == run.Client && later.AllowsRetry && a.getNumberAt(later.StartMS) < entry.Number
				})
			})
			p.require(!isContradicted, "%s: %s is %s, and the chain pays it", a.describeRun(run), reported.Key, reported.State)
		}
	}
	for _, run := range lastRuns {
		p.require(run.ExitCode == 0, "%s: the last batch is unfinished: %s", a.describeRun(run), run.Error)
	}
	for _, order := range a.Orders {
		if a.Clients[order.Client].HasDevices != hasDevices {
			continue
		}
		key, name := orderKey{order.Client, order.Key}, a.Clients[order.Client].Name
		p.expect(len(payments[key]) == 1, "%s paid %s %d times", name, order.Key, len(payments[key]))
		p.require(isReportedFinal[key], "%s never reported %s as final", name, order.Key)
		for _, entry := range payments[key] {
			t := &entry.transfer
			p.require(t.recipient == order.Recipient && t.amount == order.Amount && bytes.Equal(t.memo, buildMemo(t.senderKey, order.Key)),
				"%s paid %d to %s with memo %x for %+v", name, t.amount, t.recipient, t.memo, order)
		}
	}
}

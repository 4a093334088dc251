package main

import (
	"cmp"
	"maps"
	"slices"
)

// listDeadlineDistance is the number of blocks from a list's anchor to its deadline.
const listDeadlineDistance = 4

func checkLists(a *analysis, p *promiseResult) {
	type verifiedList struct {
		inclusionList
		err error
	}
	lists := map[Hash]*verifiedList{}
	for _, read := range a.Lists {
		lists[read.Blob] = &verifiedList{}
	}
	digests := slices.Collect(maps.Keys(lists))
	forEachInParallel(len(digests), func(index int) {
		list := lists[digests[index]]
		list.inclusionList, list.err = a.verifyInclusionList(a.Blobs[digests[index]])
	})
	for _, read := range a.Lists {
		list := lists[read.Blob]
		p.require(list.err == nil, "%s: %v", a.describeCall(read.Call), list.err)
		p.require(read.Deadline == list.anchor+listDeadlineDistance, "%s: deadline %d for anchor %d", a.describeCall(read.Call), read.Deadline, list.anchor)
		if read.RequestedID != (Hash{}) {
			p.require(slices.ContainsFunc(list.transfers, func(t transfer) bool { return a.computeTransferID(&t) == read.RequestedID }),
				"%s: the list lacks transfer %s", a.describeCall(read.Call), read.RequestedID)
			p.require(list.anchor <= a.lastNumber, "%s: anchor %d never became final", a.describeCall(read.Call), list.anchor)
		}
	}
	prefixes := map[uint64]map[Hash]bool{}
	for _, list := range lists {
		deadline := list.anchor + listDeadlineDistance
		if list.err != nil || deadline > a.lastNumber {
			a.notes["listed_transfers_not_yet_due"] += len(list.transfers)
			continue
		}
		for _, t := range list.transfers {
			id, isIncluded := a.computeTransferID(&t), false
			for number := list.slot + listDeadlineDistance; number <= deadline && !isIncluded; number++ {
				if prefixes[number] == nil {
					prefixes[number] = a.readListedPrefix(number, p)
				}
				isIncluded = prefixes[number][id]
			}
			p.expect(isIncluded, "block %d does not begin with listed transfer %s, nor does an earlier one after slot %d", deadline, id, list.slot)
		}
	}
}

// readListedPrefix returns the IDs at the indexes of a final block that can hold listed transfers.
func (a *analysis) readListedPrefix(number uint64, p *promiseResult) map[Hash]bool {
	ids := map[Hash]bool{}
	b, err := a.decodeFinalBlock(number)
	if p.require(err == nil, "number %d: %v", number, err); err == nil {
		_, maxCount := a.getPool(number).computeListLimits(b.isVersion3)
		payoutCount, _ := a.countPayouts(b)
		for index := range min(len(b.transfers), payoutCount+maxCount) {
			ids[a.computeTransferID(&b.transfers[index])] = true
		}
	}
	return ids
}

func checkReceipts(a *analysis, p *promiseResult) {
	for _, outcome := range a.Outcomes {
		if !isSettled(outcome.State) && outcome.State != "skipped" && len(outcome.Proof) == 0 {
			continue
		}
		h := a.getValidHeader(outcome.Certificate)
		if h == nil {
			p.expect(false, "%s: %s is %s without a valid certificate", a.describeCall(outcome.Call), outcome.ID, outcome.State)
			continue
		}
		id, result, err := a.verifyTransactionProof(h, outcome.Proof)
		p.expect(err == nil && id == outcome.ID && resultNames[result] == outcome.State && slices.Contains(a.inclusions[id], inclusion{h.number, result}),
			"%s: %s is %s, its proof shows %s as %s at number %d with error %v, the chain has %v",
			a.describeCall(outcome.Call), outcome.ID, outcome.State, id, resultNames[result], h.number, err, a.inclusions[id])
	}
}

// checkReceiptsKept accepts not_found from a node that is not ready or lacks the block, but not from all producers at the end.
func checkReceiptsKept(a *analysis, p *promiseResult) {
	first, isServedAtEnd := map[Hash]Outcome{}, map[Hash]bool{}
	for _, outcome := range a.Outcomes {
		earlier, hasReceipt := first[outcome.ID]
		switch {
		case isSettled(outcome.State):
			if !hasReceipt {
				first[outcome.ID], earlier = outcome, outcome
			}
			p.require(outcome.State == earlier.State && outcome.Number == earlier.Number, "%s: %s is %s at number %d, and was %s at number %d",
				a.describeCall(outcome.Call), outcome.ID, outcome.State, outcome.Number, earlier.State, earlier.Number)
			isServedAtEnd[outcome.ID] = isServedAtEnd[outcome.ID] || outcome.StartMS >= a.SweepStartMS
		case a.Nodes[outcome.Node].hasLedger():
			a.checkMissingReceipt(outcome, p)
		}
		// This also holds for hosts, and for nodes that are behind: whoever proves the later entry must not present it as the result.
		if settled := a.findSettlement(outcome.ID); outcome.State == "skipped" && settled.result != 0 {
			p.require(outcome.Number <= settled.number, "%s: %s is skipped at number %d, although it is %s at number %d",
				a.describeCall(outcome.Call), outcome.ID, outcome.Number, resultNames[settled.result], settled.number)
		}
	}
	for id, outcome := range first {
		p.expect(isServedAtEnd[id], "no producer still serves the receipt of %s at number %d", id, outcome.Number)
	}
}

// checkMissingReceipt takes a producer's or gateway's answer without a receipt.
func (a *analysis) checkMissingReceipt(outcome Outcome, p *promiseResult) {
	settled := a.findSettlement(outcome.ID)
	before, after := a.findSurroundingStatuses(outcome.Call)
	if settled.result == 0 || !before.Body.Ready || !after.Body.Ready || before.Body.FinalNumber < settled.number {
		return
	}
	isDenied := outcome.Code == "not_found" || outcome.Code == "pruned" || outcome.RefusalCode == "pruned"
	hasBlock := max(before.Body.FirstNumber, after.Body.FirstNumber) <= settled.number
	p.require(outcome.State != "pending" && outcome.State != "skipped" && (!isDenied || !hasBlock),
		"%s: %s is %s, although the node had reported number %d and the receipt has number %d",
		a.describeCall(outcome.Call), outcome.ID, cmp.Or(outcome.RefusalCode, outcome.State, outcome.Code), before.Body.FinalNumber, settled.number)
}

func checkBadTransfers(a *analysis, p *promiseResult) {
	for id, sent := range a.Transfers {
		result := a.findSettlement(id).result
		switch sent.Kind {
		case kindInvalid:
			p.expect(len(a.inclusions[id]) == 0, "invalid transfer %s is in the chain: %v", id, a.inclusions[id])
		case kindOverdraft:
			p.expect(result != resultExecuted, "overdraft %s executed", id)
		case kindExpired, kindUnknownSender, kindUsedNonce:
			p.expect(result == 0, "%s transfer %s is %s", sent.Kind, id, resultNames[result])
		}
	}
	for _, outcome := range a.Outcomes {
		if a.Transfers[outcome.ID].Kind == kindInvalid {
			p.require(outcome.State == "refused", "%s: invalid transfer %s is %s", a.describeCall(outcome.Call), outcome.ID, outcome.State)
		}
	}
}

// checkRefusals compares each permanent refusal with the chain: a false one makes a user pay again.
func checkRefusals(a *analysis, p *promiseResult) {
	sentCounts := map[senderNonce]int{}
	for _, t := range a.sent {
		sentCounts[senderNonce{t.senderKey, t.nonce}]++
	}
	for _, outcome := range a.Outcomes {
		t, kind := a.sent[outcome.ID], a.Transfers[outcome.ID].Kind
		if outcome.State != "refused" || kind == kindCensored && a.Nodes[outcome.Node].Role == roleProducer {
			continue
		}
		a.notes["refused_"+outcome.RefusalCode]++
		key := senderNonce{t.senderKey, t.nonce}
		var isTrue bool
		switch outcome.RefusalCode {
		case "nonce_used":
			isTrue = len(a.nonceUsers[key]) > 0 && !slices.Contains(a.nonceUsers[key], outcome.ID)
		case "nonce_conflict": // A transfer of an earlier run shows only if it took the nonce.
			isTrue = sentCounts[key] > 1 || len(a.nonceUsers[key]) > 0 && a.nonceUsers[key][0] != outcome.ID
		case "expired":
			isTrue = t.expiry <= a.lastNumber && a.findSettlement(outcome.ID).result == 0
		case "invalid_transfer":
			isTrue = kind == kindInvalid
		case "unknown_sender":
			isTrue = kind == kindUnknownSender
		case "overloaded", "sender_limit", "not_ready", "request_timeout", "pruned":
			continue
		}
		p.expect(isTrue, "%s: %s transfer %s with nonce %d refused as %s; in the chain (number, result): %v",
			a.describeCall(outcome.Call), kind, outcome.ID, t.nonce, outcome.RefusalCode, a.inclusions[outcome.ID])
	}
}

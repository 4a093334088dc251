package simulation

import (
	"slices"
	"strings"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/serving/service"
	"github.com/sitarapay/bucketchain/protocol"
)

var receiptCounters = map[protocol.Result]Counter{
	protocol.ResultExecuted: counterExecutedReceipt, protocol.ResultFailed: counterFailedReceipt, protocol.ResultSkipped: counterSkippedReceipt,
}

// receiptChecker compares the nodes' answers with the observer's final chain.
type receiptChecker struct{ observer *observer }

// findFinalBlock returns the block of the final chain that n names, or nil after a violation.
func (c *receiptChecker) findFinalBlock(n *node, number uint64, hash protocol.Hash) *block {
	o := c.observer
	if number > o.getFinalNumber() || o.finalBlocks[number].hash != hash {
		o.reportViolation(PromiseSingleChain, "%s reports block %s as number %d, which is not in the final chain", n.name, hash, number)
		return nil
	}
	return o.finalBlocks[number]
}

func (c *receiptChecker) findCertifiedBlock(n *node, certificate *protocol.Certificate) *block {
	c.observer.checkAnnouncedCertificate(n, certificate)
	return c.findFinalBlock(n, certificate.Header.Number, certificate.Header.Hash())
}

// checkStatus: a node's head is in the final chain, a process never lowers it, and only a lost list raises an alarm.
func (c *receiptChecker) checkStatus(n *node) api.Status {
	o := c.observer
	status := n.process.GetStatus()
	if status.FinalNumber > o.getFinalNumber() {
		o.checkAnnouncedCertificate(n, n.process.records.GetLatestCertificate())
	}
	c.findFinalBlock(n, status.FinalNumber, status.FinalHash)
	if status.FinalNumber < n.process.finalNumber {
		o.reportViolation(PromiseSingleChain, "%s reverts from number %d to %d", n.name, n.process.finalNumber, status.FinalNumber)
	}
	if slices.ContainsFunc(o.certifiedLists, func(l *list) bool { return l.isLost && strings.Contains(status.Detail, l.hash.String()) }) {
		o.hasTrueAlarm = true
	} else if strings.Contains(status.Detail, "alarm") {
		o.reportViolation(PromiseNoProcessFault, "%s raises an alarm within the stake assumption: %s", n.name, status.Detail)
	}
	n.process.finalNumber = status.FinalNumber
	return status
}

// checkReceipt: a result comes with a proof that verifies and matches the final chain. It returns that result, or 0.
func (c *receiptChecker) checkReceipt(n *node, id protocol.Hash) protocol.Result {
	o := c.observer
	answer, err := n.process.GetTransaction(id)
	isResult := answer.Status == api.StatusExecuted || answer.Status == api.StatusFailed || answer.Status == api.StatusSkipped
	if err != nil || !isResult {
		return 0
	}
	final := c.findCertifiedBlock(n, answer.Certificate)
	if final == nil {
		return 0
	}
	provenID, err := o.chain.VerifyReceipt(&protocol.Receipt{Certificate: *answer.Certificate, Proof: *answer.Proof})
	result, results := answer.Proof.Result, o.listResults(final, id)
	if err != nil || provenID != id || !slices.Contains(results, result) || result.String() != string(answer.Status) {
		o.reportViolation(PromiseReceipts, "%s reports %s for transfer %s in number %d, which holds %v; verification gives ID %s and error %v",
			n.name, answer.Status, id, final.getHeader().Number, results, provenID, err)
		return 0
	}
	for _, earlier := range o.finalBlocks[1:final.getHeader().Number] {
		if result == protocol.ResultSkipped && slices.ContainsFunc(o.listResults(earlier, id), func(other protocol.Result) bool { return other != result }) {
			o.reportViolation(PromiseReceipts, "%s reports transfer %s as skipped in number %d, but it used its nonce in number %d",
				n.name, id, final.getHeader().Number, earlier.getHeader().Number)
		}
	}
	o.count(receiptCounters[result])
	o.countIf(!n.isProducer(), counterHostReceipt)
	return result
}

// checkAccount: an account proof verifies and matches the naive ledger, and a producer marks one of an old block as stale.
// It returns the answer, or nil if n gives none.
func (c *receiptChecker) checkAccount(n *node, address protocol.Address) *service.Account {
	o := c.observer
	answer, err := n.process.GetAccount(address)
	if err != nil && !service.IsStale(err) {
		return nil
	}
	age := n.process.loop.Now().Sub(time.UnixMilli(int64(answer.Certificate.Header.TimestampMS)))
	if err == nil && n.isProducer() && age > o.chain.GetGenesisEpoch().BlockInterval()+3*time.Second {
		o.reportViolation(PromiseReceipts, "%s serves number %d as current, although it is %s old", n.name, answer.Certificate.Header.Number, age)
	}
	final := c.findCertifiedBlock(n, answer.Certificate)
	if final == nil {
		return nil
	}
	slot, err := o.chain.VerifyAccountProof(final.getHeader(), &answer.Proof)
	expected, exists := final.accounts[address.TrieKey()]
	if err != nil || answer.Proof.Address != address || !answer.Proof.IsAfterBucket && (slot.Account != expected || slot.Exists != exists) {
		o.reportViolation(PromiseReceipts, "%s proves %+v for %s at number %d, expected %+v; error %v", n.name, slot, address, final.getHeader().Number, expected, err)
	}
	o.count(counterAccountProof)
	return &answer
}

// checkServedList: the list that a host gives a wallet verifies and holds the wallet's transfer.
func (c *receiptChecker) checkServedList(n *node, id protocol.Hash) {
	o := c.observer
	served := n.process.stateMachine.(service.Checker).GetInclusionList(id)
	if served == nil {
		return
	}
	isListed := false
	for _, transfer := range served.Proposal.Transfers {
		isListed = isListed || transfer.ComputeID(o.chain.ID) == id
	}
	if err := o.chain.VerifyInclusionList(served); err != nil || !isListed {
		o.reportViolation(PromiseReceipts, "%s serves an inclusion list for transfer %s that holds it: %t; error %v", n.name, id, isListed, err)
	}
}

package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

func mustCheckRecord(t *testing.T, record *Record, allowUnchecked ...string) *summary {
	t.Helper()
	result, err := checkRecord(record, allowUnchecked)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestHonestRecordPassesAfterSaving(t *testing.T) {
	f := newFixture(0)
	f.addCertificate(1000, f.headers[1], f.listSignersWithWeakBucket(), listIndexes(9)...)
	path := filepath.Join(t.TempDir(), "record.gob")
	if err := saveRecord(path, f.Record); err != nil {
		t.Fatal(err)
	}
	record, err := loadRecord(path)
	if err != nil {
		t.Fatal(err)
	}
	if result := mustCheckRecord(t, record); !result.Passed {
		t.Fatalf("%+v", result.Promises)
	}
}

func TestEveryPromiseFailsOnEmptyRecord(t *testing.T) {
	for _, promise := range mustCheckRecord(t, &Record{GenesisJSON: newFixture(0).GenesisJSON, HasCensors: true}).Promises {
		if promise.CheckedCount != 0 || promise.ViolationCount == 0 {
			t.Errorf("%+v", promise)
		}
	}
}

func TestAllowUncheckedExemptsOnlyAnEmptyCheck(t *testing.T) {
	f := newFixture(0)
	if f.Events = nil; !mustCheckRecord(t, f.Record, "events_resume_in_order").Passed {
		t.Error("an allowed empty check failed")
	}
	if f.Events = []EventRead{{}}; mustCheckRecord(t, f.Record, "events_resume_in_order").Passed {
		t.Error("a violation of an allowed check passed")
	}
}

// doctoredRecords names the promise that each edit breaks, and a part of the expected message.
var doctoredRecords = []struct {
	promise, message string
	edit             func(f *fixture)
}{
	{"every_quorum_signed", "pool: 16 of 24", func(f *fixture) { f.addCertificate(1000, f.headers[1], listIndexes(16)) }},
	{"every_quorum_signed", "bucket 0 has 8 of 12", func(f *fixture) { f.addCertificate(1000, f.headers[1], f.listSignersWithWeakBucket()) }},
	{"every_quorum_signed", "backup of bucket 0", func(f *fixture) {
		f.addCertificate(1000, f.headers[1], f.listSignersWithWeakBucket(), listIndexes(8)...)
	}},
	{"every_quorum_signed", "invalid aggregate", func(f *fixture) { f.addCertificate(1000, f.headers[1], append(listIndexes(24), 0)) }},
	{"every_quorum_signed", "invalid seal", func(f *fixture) { f.Blobs[f.certificates[3]][100] ^= 1 }},
	{"invalid_bucket_never_final", "differs from the replay", func(f *fixture) { mintMoney(f) }},
	{"invalid_bucket_never_final", "valid: false", func(f *fixture) { f.appendBlock(22_000, createForgery(f)) }},
	{"invalid_bucket_never_final", "no node served", func(f *fixture) {
		f.Blocks = slices.DeleteFunc(f.Blocks, func(read BlockRead) bool { return read.Number == 1 })
	}},
	{"voided_height_has_fraud_proof", "skips height 7", func(f *fixture) { f.appendClaimedBlock(22_000, 2, nil, nil) }},
	{"voided_height_has_fraud_proof", "against final number 2", func(f *fixture) { f.FraudProofs = []Accusation{{Encoded: f.headers[2]}} }},
	{"voided_height_has_fraud_proof", "no height is voided", func(f *fixture) { f.Faults = []Fault{{Kind: "invalid_bucket/forge", EndMS: 5500}} }},
	{"one_final_chain", "the chain has", func(f *fixture) { f.addCertificate(9000, f.createSibling(2), listIndexes(24)) }},
	{"one_final_chain", "does not extend", func(f *fixture) { f.addCertificate(0, f.createSibling(2), listIndexes(24)) }},
	{"one_final_chain", "no valid certificate has", func(f *fixture) { f.Statuses[0].Body.FinalNumber = 7 }},
	{"one_final_chain", "differs from the certified", func(f *fixture) { f.Blocks[0].Blob = f.Blocks[1].Blob }},
	{"final_never_reverts", "after it reported 6", func(f *fixture) { f.addStatus(1, 22_000, 5) }},
	{"final_never_reverts", "although the host kept its disk", func(f *fixture) { f.addHostRestart("spare") }},
	{"final_never_reverts", "proved number 3", func(f *fixture) {
		f.Certificates = append(f.Certificates, CertificateRead{createCall(0, "POST "+routeTransactions, 1500), 3, f.certificates[3]})
	}},
	{"final_never_reverts", "no node proves more than 6", func(f *fixture) { f.appendBlock(22_000) }},
	{"child_waits_for_final_parent", "number 7 names a certificate of number 4", func(f *fixture) {
		f.PipelineDepth = 3
		f.appendBlock(22_000)
	}},
	{"child_waits_for_final_parent", "never became final", func(f *fixture) {
		f.headers[6] = f.createSibling(6)
		f.appendBlock(22_000)
		f.addVote(f.headers[7], 3)
	}},
	{exitPromise, "the exits precede version 3", func(f *fixture) { f.ExitedBonds = []int{1} }},
	{"no_double_vote", "checker 3 signed 2 headers at height 1", func(f *fixture) { f.addVote(f.createSibling(1), 3) }},
	{"no_double_vote", "checker 5 signed 2 headers at height 4", func(f *fixture) { f.addVote(f.createSibling(4), 5) }},
	{"no_double_vote", "is not that of bucket", func(f *fixture) { f.Votes[0].Buckets = []VotedBucket{{Root: Hash{1}}} }},
	{"no_double_vote", "evidence of kind 2", func(f *fixture) { f.Evidence = []Accusation{{Encoded: []byte{2}}} }},
	{"listed_transfer_lands", "block 6 does not begin", func(f *fixture) { f.addList(2, 2, f.createTransfer(kindListed, 3, 1), listIndexes(24)) }},
	{"listed_transfer_lands", "below the quorum", func(f *fixture) { f.addList(1, 1, f.paid, listIndexes(16)) }},
	{"listed_transfer_lands", "lacks transfer", func(f *fixture) { f.Lists[0].RequestedID = Hash{1} }},
	{"listed_transfer_lands", "deadline 6 for anchor 1", func(f *fixture) { f.Lists[0].Deadline++ }},
	{"censored_transfer_executes", "never executed", func(f *fixture) { f.createTransfer(kindCensored, 3, 1) }},
	{"censored_transfer_executes", "no host served", func(f *fixture) { f.Outcomes[len(f.Outcomes)-2].Node = 0 }},
	{"censored_transfer_executes", "nothing to check", func(f *fixture) { f.Outcomes[len(f.Outcomes)-3].RefusalCode = "not_ready" }},
	{"dark_producers_halt_finality", "to 5 while no producer answered", func(f *fixture) {
		for offset := range max(f.PipelineDepth, 1) + 1 {
			f.Certificates[4-offset].EndMS = 10_000 - 500*int64(offset)
		}
	}},
	{"dark_producers_halt_finality", "since it was signed", func(f *fixture) {
		f.Transfers[f.Outcomes[0].ID], f.Outcomes[0].EndMS = SentTransfer{f.paid.encodeSigned(), kindDirect, 8000}, 9000
	}},
	{"halt_refuses_new_transfers", "is pending, although the producer is stalled", func(f *fixture) { f.Outcomes[len(f.Outcomes)-1].State = "pending" }},
	{"halt_refuses_new_transfers", "gateway POST /v1/transactions at 12100", func(f *fixture) { f.addGatewayAdmission(12_100) }},
	{"saved_only_once_final", "without a valid certificate", func(f *fixture) { f.Outcomes[0].Certificate = Hash{} }},
	{"saved_only_once_final", "invalid Merkle path", func(f *fixture) { f.Outcomes[0].Certificate = f.certificates[2] }},
	{"saved_only_once_final", "is failed, its proof shows", func(f *fixture) { f.Outcomes[0].State = "failed" }},
	{"receipt_never_lost", "no producer still serves", func(f *fixture) { f.Outcomes[1].State = "" }},
	{"receipt_never_lost", "and was executed at number 1", func(f *fixture) { f.Outcomes[1].Number = 2 }},
	{"receipt_never_lost", "is pending, although", func(f *fixture) {
		f.Outcomes = append(f.Outcomes, Outcome{Call: createCall(0, "receipt", 2500), ID: f.Outcomes[0].ID, State: "pending"})
	}},
	{"receipt_never_lost", "is not_found, although", func(f *fixture) { f.addMissingReceipt() }},
	{"receipt_never_lost", "is skipped at number 2, although", func(f *fixture) {
		f.Outcomes = slices.Insert(f.Outcomes, 0, Outcome{Call: createCall(1, "receipt", 2500), ID: f.Outcomes[0].ID, State: "skipped", Number: 2})
	}},
	{"no_double_payment", "uses nonce 0", func(f *fixture) { f.appendClaimedBlock(22_000, 1, []*transfer{f.paid}, []byte{resultExecuted}) }},
	{"bad_transfer_never_executes", "is in the chain", func(f *fixture) { f.appendBlock(22_000, createForgery(f)) }},
	{"bad_transfer_never_executes", "overdraft", func(f *fixture) { f.appendBlock(22_000, f.createTransfer(kindOverdraft, 3, 1)) }},
	{"bad_transfer_never_executes", "expired transfer", func(f *fixture) { f.appendBlock(22_000, f.createTransfer(kindExpired, 3, 1)) }},
	{"refusals_are_true", "refused as nonce_used", func(f *fixture) { f.addRefusal(f.paid, "nonce_used") }},
	{"refusals_are_true", "refused as nonce_conflict", func(f *fixture) { f.addRefusal(f.overdraft, "nonce_conflict") }},
	{"refusals_are_true", "refused as expired", func(f *fixture) { f.addRefusal(f.paid, "expired") }},
	{"refusals_are_true", "refused as unknown_sender", func(f *fixture) { f.addRefusal(f.paid, "unknown_sender") }},
	{"refusals_are_true", "refused as invalid_transfer", func(f *fixture) { f.addRefusal(f.paid, "invalid_transfer") }},
	{"refusals_are_true", "censored transfer", func(f *fixture) { f.Outcomes[len(f.Outcomes)-3].Node = 1 }},
	{"balances_match_replay", "and proves", func(f *fixture) { f.Accounts[0].Balance++ }},
	{"balances_match_replay", "expected the state root", func(f *fixture) { f.Accounts[0].Certificate = f.certificates[1] }},
	{"balances_match_replay", "the replay has", func(f *fixture) { mintMoney(f); f.addAccountRead(23_000) }},
	{"no_stale_read_as_current", "ready at number 2", func(f *fixture) { f.addStatus(1, 25_000, 2) }},
	{"no_stale_read_as_current", "balance of number 5", func(f *fixture) { f.Accounts[0].Number = 5 }},
	{"no_stale_read_as_current", "GET /readyz at 12100..12101 ms: ready at number 5", func(f *fixture) {
		f.addStatus(2, 12_000, 4)
		f.Statuses[len(f.Statuses)-1].Body.Ready = false
		f.addStatus(2, 12_100, 5)
		f.Statuses[len(f.Statuses)-1].Route = "GET /readyz"
	}},
	{"no_stale_read_as_current", "has had number 6 for 5001 ms", func(f *fixture) { f.addStatus(1, 26_002, 6) }},
	{"no_stale_read_as_current", "current balance of number 6, which was final 4001 ms earlier", func(f *fixture) {
		f.Accounts[0].Call = createCall(3, "account", 25_002)
	}},
	{"no_stale_read_as_current", "without allow_stale", func(f *fixture) { f.Accounts[0].IsStale = true }},
	{"errors_are_explicit", "Retry-After: false", func(f *fixture) { f.Calls[0].HasRetryAfter = false }},
	{"errors_are_explicit", "status 500", func(f *fixture) { f.Calls[0] = Call{Status: 500, Code: "internal"} }},
	{"errors_are_explicit", "status 202", func(f *fixture) { f.Calls[0] = Call{Status: 202, ExpectedCode: "invalid_transfer"} }},
	{"errors_are_explicit", "not JSON", func(f *fixture) { f.Calls[0].ParseError = "not JSON" }},
	{"errors_are_explicit", "status 200 with a pending transfer", func(f *fixture) { f.addGatewayAdmission(1500).Status = 200 }},
	{"events_resume_in_order", "serves number 3, which its stream up to number 5 skips", func(f *fixture) { f.addEventStream(1, 2, 4, 5) }},
	{"events_resume_in_order", "event 2 follows event 2", func(f *fixture) { f.Events[0].PreviousID = 2 }},
	{"subscription_misses_nothing", "1 transfers, the chain has 2", func(f *fixture) { f.Histories[0].Transfers = f.Histories[0].Transfers[:1] }},
	{"subscription_misses_nothing", "2 transfers, the chain has 1", func(f *fixture) { f.Histories[0].After = 2 }},
	{"subscription_misses_nothing", "transfer 0 is", func(f *fixture) { slices.Reverse(f.Histories[0].Transfers) }},
	{"subscription_misses_nothing", "below after=7", func(f *fixture) { f.Histories[0].After = 7 }},
	{"gateway_keeps_every_block", "does not serve block 6", func(f *fixture) { f.Blocks = f.Blocks[:len(f.Blocks)-1] }},
	{"order_paid_exactly_once", "paid order 2 times", func(f *fixture) {
		second := *f.paid
		second.nonce++
		f.signTransfer(&second, deriveAccountKey(0))
		f.appendBlock(22_000, &second)
	}},
	{"order_paid_exactly_once", "which the chain lacks", func(f *fixture) { f.ClientRuns[0].Transfers[0].Number = 2 }},
	{"order_paid_exactly_once", "is expired, and the chain pays it", func(f *fixture) { f.ClientRuns[0].Transfers[0].State = "expired" }},
	{"order_paid_exactly_once", "exit status 0, although", func(f *fixture) { f.ClientRuns[0].Transfers[0].State = "pending" }},
	{"order_paid_exactly_once", "never reported order as final", func(f *fixture) { f.ClientRuns[0].Transfers = nil }},
	{"order_paid_exactly_once", "paid unpaid 0 times", func(f *fixture) { f.Orders = append(f.Orders, Order{Key: "unpaid"}) }},
	{"order_paid_exactly_once", "is expired, and the chain pays it", func(f *fixture) { f.addRetry().AllowsRetry = false }},
	{"order_paid_exactly_once", "is expired, and the chain pays it", func(f *fixture) { f.addRetry().StartMS = fixtureSweepMS }},
	{"devices_pay_order_once", "the last batch is unfinished", func(f *fixture) { slices.Reverse(f.ClientRuns[5:7]) }},
	{"order_paid_exactly_once", "paid 250 to", func(f *fixture) { f.Orders[0].Amount++ }},
	{"devices_pay_order_once", "paid order 2 times", func(f *fixture) {
		second := f.createTransfer(kindDirect, 2, 7)
		second.nonce++
		f.signTransfer(second, deriveAccountKey(2))
		f.appendBlock(22_000, second)
	}},
	{"devices_pay_order_once", "is replaced, and the chain pays it", func(f *fixture) { f.ClientRuns[5].Transfers[0].ID = f.ClientRuns[6].Transfers[0].ID }},
	{"watch_resumes_exactly", "resumes at payment 0, expected 1 to 1", func(f *fixture) { f.ClientRuns[1].ExitCode = 0 }},
	{"watch_resumes_exactly", "resumes at payment 1, expected 0 to 0", func(f *fixture) { f.ClientRuns[1].Transfers = f.ClientRuns[2].Transfers[1:] }},
	{"watch_resumes_exactly", "transfer 1 is", func(f *fixture) { f.ClientRuns[2].Transfers[1] = f.ClientRuns[2].Transfers[0] }},
	{"watch_resumes_exactly", "undocumented exit with status 1", func(f *fixture) { f.ClientRuns[2].ExitCode, f.ClientRuns[2].SentSignal = 1, syscall.SIGINT }},
	{"watch_resumes_exactly", "undocumented exit with status 0", func(f *fixture) { f.ClientRuns[2].RunsUntilSignal = true }},
	{"watch_resumes_exactly", "signal 9, after it was sent signal 2", func(f *fixture) {
		f.ClientRuns[1].ExitSignal, f.ClientRuns[1].SentSignal = syscall.SIGKILL, syscall.SIGINT
	}},
	{"watch_resumes_exactly", "printed 1 of 2", func(f *fixture) { f.ClientRuns[2].Transfers = nil }},
	{"statement_matches_chain", "transfer 1 is", func(f *fixture) { f.ClientRuns[3].Transfers[1].Balance++ }},
	{"statement_matches_chain", "0 transfers, the chain has 1", func(f *fixture) { f.ClientRuns[4].FromNumber = 1 }},
	{"statement_matches_chain", "before the load did", func(f *fixture) { f.ClientRuns[4].LastNumber = 4 }},
	{"statement_matches_chain", "failed, although producer worked", func(f *fixture) { f.addFailedStatement(2500) }},
	{"errors_are_explicit", "unexpected EOF", func(f *fixture) { f.ClientRuns[0].ParseError = "unexpected EOF" }},
	{"quorum_keeps_finality", "no block became final at 21900..31900", func(f *fixture) {
		f.addStatus(1, fixtureSweepMS, 6)
		f.addOutage(2, 31_500, 32_000)
	}},
	{"quorum_keeps_finality", "no block became final at 21900..31900", func(f *fixture) {
		f.addStatus(1, fixtureSweepMS, 6)
		f.Faults = []Fault{{Kind: "partition/disconnect", Nodes: "gateway", StartMS: 21_900, EndMS: 32_000}}
	}},
	{"quorum_keeps_lists", "no new transfer got a list at 20900..30900", func(f *fixture) { f.Lists[1].EndMS = 31_000 }},
	{"ready_host_votes", "host was ready from number 1 to 6", func(f *fixture) { f.Votes = f.Votes[:1] }},
	{"network_recovers", "timeout", func(f *fixture) { f.Faults = []Fault{{Error: "timeout"}} }},
	{"network_recovers", "no block became final", func(f *fixture) { f.LoadEndMS = 25_000 }},
	{"network_recovers", "not ready at the end", func(f *fixture) { f.Statuses[len(f.Statuses)-1].Body.Ready = false }},
	{"network_recovers", "is unused", func(f *fixture) { f.createTransfer(kindDirect, 3, 1) }},
}

// Each of these edits differs from one of doctoredRecords only in what makes that a violation.
func TestDocumentedBehaviorPasses(t *testing.T) {
	for name, edit := range map[string]func(f *fixture){
		"a gateway admits a transfer just before a block is seen": func(f *fixture) { f.addGatewayAdmission(19_100) },
		"a wiped host reports a lower number":                     func(f *fixture) { f.addHostRestart("host") },
		"a stream has every certificate":                          func(f *fixture) { f.addEventStream(1, 2, 3, 4, 5) },
		"a statement fails while its endpoint is down":            func(f *fixture) { f.addFailedStatement(7000) },
		"a statement fails while its endpoint is overloaded": func(f *fixture) {
			f.addFailedStatement(2500)
			f.Calls = append(f.Calls, Call{StartMS: 2400, EndMS: 2400, Status: 429, Code: "overloaded", HasRetryAfter: true})
		},
		"a node lacks a receipt before its first_number": func(f *fixture) {
			f.addMissingReceipt()
			f.Statuses[2].Body.FirstNumber = 2
		},
		"a restarted host fetches its last block again": func(f *fixture) {
			f.addStatus(1, 26_002, 6)
			f.Faults = []Fault{{Kind: "minority/kill", Nodes: "host", StartMS: 21_100, EndMS: 21_200}}
		},
		"a partition leaves no quorum": func(f *fixture) {
			f.addStatus(1, fixtureSweepMS, 6)
			f.Faults = []Fault{{Kind: "partition/disconnect", Nodes: "host", StartMS: 31_000, EndMS: 32_000}}
			f.addOutage(2, 31_500, 32_000)
		},
	} {
		f := newFixture(2)
		edit(f)
		for _, promise := range mustCheckRecord(t, f.Record).Promises {
			// With injected faults, network_recovers reports the fixture's spare host, which stays down.
			if promise.ViolationCount > 0 && promise.Name != "network_recovers" {
				t.Errorf("%s: %+v", name, promise)
			}
		}
	}
}

// addGatewayAdmission returns the gateway's answer "pending" to a transfer that is signed at timeMS.
func (f *fixture) addGatewayAdmission(timeMS int64) *Outcome {
	t := f.createTransfer(kindUsedNonce, 0, 254)
	f.Transfers[f.computeTransferID(t)] = SentTransfer{t.encodeSigned(), kindUsedNonce, timeMS}
	f.Outcomes = append(f.Outcomes, Outcome{Call: createCall(3, "POST "+routeTransactions, timeMS), ID: f.computeTransferID(t), State: "pending"})
	f.Outcomes[len(f.Outcomes)-1].Status = 202
	return &f.Outcomes[len(f.Outcomes)-1]
}

// addHostRestart makes the host report a lower number, while it is not ready, after a fault that wiped one node.
func (f *fixture) addHostRestart(wipedName string) {
	f.addStatus(1, 22_000, 5)
	f.Statuses[len(f.Statuses)-1].Body.Ready = false
	f.Faults = []Fault{{Kind: "all/wipe", Nodes: "host,spare", WipedNodes: wipedName, StartMS: 21_500, EndMS: 21_600}}
}

func (f *fixture) addMissingReceipt() {
	f.Outcomes = append(f.Outcomes, Outcome{Call: Call{StartMS: 2500, EndMS: 2501, Status: 404, Code: "not_found"}, ID: f.Outcomes[0].ID})
}

// addEventStream adds the producer's events of numbers, and its answer with the certificate of number 3.
func (f *fixture) addEventStream(numbers ...uint64) {
	for index, number := range numbers {
		f.Events = append(f.Events, EventRead{createCall(0, "events", 1000*int64(number)), uint64(index), uint64(index + 1), number})
	}
	f.Certificates = append(f.Certificates, CertificateRead{createCall(0, "GET "+routeCertificates, 3500), 3, f.certificates[3]})
}

func (f *fixture) addFailedStatement(timeMS int64) {
	f.ClientRuns = slices.Insert(f.ClientRuns, 0, ClientRun{Command: commandStatement, ExitCode: 1, StartMS: timeMS, EndMS: timeMS + 100})
}

func mintMoney(f *fixture) {
	f.ledger.root = f.ledger.root.setAccount(computeTrieKey(deriveAddress(0)), account{true, 2 * genesisBalance, 1, 0}, 0)
	f.appendBlock(22_000)
}

func createForgery(f *fixture) *transfer {
	t := f.createTransfer(kindInvalid, 3, 1)
	t.signature[0] ^= 1
	return t
}

func TestEveryPromiseFailsOnDoctoredRecord(t *testing.T) {
	isCovered := map[string]bool{}
	for _, test := range doctoredRecords {
		isCovered[test.promise] = true
		for _, depth := range []uint32{0, 2} {
			t.Run(fmt.Sprintf("%s/%s/pipeline_depth=%d", test.promise, test.message, depth), func(t *testing.T) {
				f := newFixture(depth)
				test.edit(f)
				result := mustCheckRecord(t, f.Record)
				promise := result.Promises[slices.IndexFunc(result.Promises, func(p promiseResult) bool { return p.Name == test.promise })]
				if result.Passed || !strings.Contains(strings.Join(promise.Violations, "\n"), test.message) {
					t.Errorf("passed %t with %+v", result.Passed, promise)
				}
			})
		}
	}
	for _, promise := range promises {
		if !isCovered[promise.name] {
			t.Errorf("promise %s has no doctored record", promise.name)
		}
	}
}

// addRetry makes the first client report an expired transfer, and returns the later process that pays its order.
func (f *fixture) addRetry() *ClientRun {
	retry := f.ClientRuns[0]
	retry.AllowsRetry = true
	f.ClientRuns[0] = ClientRun{Command: commandBatch, ExitCode: 1, Transfers: []ReportedTransfer{{Key: "order", ID: Hash{1}, State: "expired"}}}
	f.ClientRuns = append(f.ClientRuns, retry)
	return &f.ClientRuns[len(f.ClientRuns)-1]
}

func TestRetryMayPayAnExpiredOrder(t *testing.T) {
	f := newFixture(0)
	f.addRetry()
	if result := mustCheckRecord(t, f.Record); !result.Passed {
		t.Errorf("expected no violation: %+v", result.Promises)
	}
}

func TestListOfVersion2MayBeResolvedFromItsSlotToItsAnchor(t *testing.T) {
	for _, test := range []struct {
		depth        uint32
		slot, anchor uint64
		isValid      bool
	}{{2, 1, 1, true}, {2, 0, 1, true}, {1, 1, 2, true}, {2, 0, 0, false}, {2, 2, 2, false}, {2, 2, 1, false}, {0, 1, 2, false}} {
		f := newFixture(test.depth)
		f.addList(test.slot, test.anchor, f.createTransfer(kindCensored, 2, 7), listIndexes(fixtureCheckerCount))
		if result := mustCheckRecord(t, f.Record); result.Passed != test.isValid {
			t.Errorf("%+v: passed is %t for a transfer in block 5", test, result.Passed)
		}
	}
}

func FuzzVerifiersNeverPanic(fuzzer *testing.F) {
	f := newFixture(0)
	for _, seed := range [][]byte{f.Blobs[f.certificates[1]], f.Blobs[f.Blocks[0].Blob], f.Blobs[f.Lists[0].Blob], f.Votes[0].Vote, f.Outcomes[0].Proof, f.Accounts[0].Proof} {
		fuzzer.Add(seed)
	}
	sealed := f.sealHeader(f.headers[1])
	fuzzer.Fuzz(func(t *testing.T, data []byte) {
		if _, signers, err := f.verifyCertificate(data); err == nil && signers != nil && len(signers) < computeQuorum(fixtureCheckerCount) {
			t.Errorf("a certificate with %d signers is valid", len(signers))
		}
		v, _ := decodeAll(data, readVote)
		f.verifyVote(sealed, &v)
		_, _ = decodeAll(data, readBlock)
		_, _ = f.verifyInclusionList(data)
		_, _, _ = f.verifyTransactionProof(&sealed.header, data)
		_, _, _ = f.verifyAccountProof(&sealed.header, f.Accounts[0].Address, data)
	})
}

// No votes are read for the blocks between a host's last poll and the sweep, so they form no series to check.
func TestReadyHostNeedsNoVoteForBlocksFirstReportedInTheSweep(t *testing.T) {
	f := newFixture(2)
	f.Votes = f.Votes[:1]
	f.Statuses = slices.DeleteFunc(f.Statuses, func(read StatusRead) bool { return read.Node == 1 && read.Body.FinalNumber > 1 })
	f.addStatus(1, fixtureSweepMS, 6)
	for _, promise := range mustCheckRecord(t, f.Record).Promises {
		if promise.Name == "ready_host_votes" && promise.CheckedCount > 0 {
			t.Errorf("%+v", promise)
		}
	}
}

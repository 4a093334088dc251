package main

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"

	blst "github.com/supranational/blst/bindings/go"
)

// The fixture has one producer (node 0), a host with 24 checkers (node 1), one with none (node 2), a gateway (node 3), 2 buckets and 4 accounts.
// Checker i has the secret key i + 1. Every transfer is in bucket 0.
const (
	fixtureCheckerCount = 24
	fixtureSealSecret   = 1000
	fixtureSweepMS      = 26_000
)

type fixture struct {
	*Record
	*network
	ledger *ledger
	// headers and certificates are indexed by number.
	headers      [][]byte
	certificates []Hash
	// proofs has the transaction proof of each transfer's first appearance.
	proofs          map[Hash][]byte
	paid, overdraft *transfer
}

func createSecretKey(scalar uint64) *blst.SecretKey {
	return new(blst.SecretKey).Deserialize(append(make([]byte, 24), encodeU64(scalar)...))
}

func encodePublicKey(scalar uint64) []byte {
	return new(blst.P1Affine).From(createSecretKey(scalar)).Serialize()
}

func signMessage(scalar uint64, message []byte) []byte {
	return new(blst.P2Affine).Sign(createSecretKey(scalar), message, ciphersuite).Compress()
}

func signAsCheckers(checkers []uint32, message []byte) []byte {
	var sum uint64
	for _, checker := range checkers {
		sum += uint64(checker) + 1
	}
	return signMessage(sum, message)
}

func encodeBitmap(indexes []uint32, indexCount int) []byte {
	bitmap := make([]byte, (indexCount+7)/8)
	for _, index := range indexes {
		bitmap[index/8] |= 1 << (index % 8)
	}
	return encodeBytes(bitmap)
}

func listIndexes(count int) (indexes []uint32) {
	for index := range uint32(count) {
		indexes = append(indexes, index)
	}
	return indexes
}

func decodeHeader(encoded []byte) header { return readHeader(&decoder{data: encoded}) }

func createCall(node int, route string, timeMS int64) Call {
	return Call{Node: node, Route: route, StartMS: timeMS, EndMS: timeMS + 1, Status: 200}
}

// newFixture returns a record that keeps every promise. Blocks 1 to 5 are final after 1 to 5 s,
// the producer is dark from 6 to 20 s and then stalled, block 6 is final after 21 s, and node 2 is down from 20.9 s on.
func newFixture(pipelineDepth uint32) *fixture {
	f := &fixture{ledger: createGenesisLedger(4), proofs: map[Hash][]byte{}}
	var keys []byte
	for checker := range uint64(fixtureCheckerCount) {
		keys = append(keys, encodePublicKey(checker+1)...)
	}
	genesisJSON, _ := json.Marshal(map[string]any{"checker_keys": keys, "hosts": []any{map[string]any{"name": "host", "checker_count": fixtureCheckerCount}}, "spec": map[string]any{
		"test_network": true, "account_count": 4, "state_root": f.ledger.root.computeHash().String(),
		"registry_hash": hashTagged(tagRegistry, keys).String(), "seal_key": fmt.Sprintf("%x", encodePublicKey(fixtureSealSecret)),
		"producers": []any{map[string]any{}},
		"parameters": Parameters{CheckerCount: fixtureCheckerCount, BucketCount: 2, MaxDraws: 2, BlockIntervalMS: 1000, ListAuthorCount: 2, MaxListTransactions: 2,
			MaxPayloadSize: 1 << 20, PipelineDepth: pipelineDepth},
	}})
	var err error
	if f.network, err = parseNetwork(genesisJSON); err != nil {
		panic(err)
	}
	f.Record = &Record{Version: recordVersion, GenesisJSON: genesisJSON, Blobs: map[Hash][]byte{}, Transfers: map[Hash]SentTransfer{},
		Nodes:      []Node{{Name: "producer", Role: roleProducer}, {Name: "host", Role: roleChecker}, {Name: "spare", Role: roleChecker}, {Name: "gateway", Role: roleGateway}},
		HasCensors: true, LoadEndMS: 20_500, SweepStartMS: fixtureSweepMS}
	f.headers, f.certificates = [][]byte{f.genesisCertificate}, []Hash{f.addBlob(f.genesisCertificate)}

	f.paid, f.overdraft = f.createTransfer(kindDirect, 0, 250), f.createTransfer(kindOverdraft, 1, 2*genesisBalance)
	listed := f.createTransfer(kindCensored, 2, 7)
	for index, transfers := range [][]*transfer{{f.paid}, {f.overdraft}, nil, nil, {listed}} {
		f.appendBlock(int64(index+1)*1000, transfers...)
	}
	f.addOutage(0, 6000, 20_000)
	haltRefusal := f.addStalledSubmission(20_300)
	f.addOutage(2, 20_900, 31_000)
	f.appendBlock(21_000)
	f.addList(1, 1, listed, listIndexes(fixtureCheckerCount))
	f.addVote(f.headers[1], 3)
	f.addVote(f.headers[2], 3)
	f.addListDuringOutage(22_000)
	for _, timeMS := range []int64{1500, fixtureSweepMS} {
		f.Outcomes = append(f.Outcomes, Outcome{Call: createCall(0, "receipt", timeMS), ID: f.computeTransferID(f.paid), State: "executed",
			Number: 1, Certificate: f.certificates[1], Proof: f.proofs[f.computeTransferID(f.paid)]})
	}
	f.addRefusal(f.createTransfer(kindUsedNonce, 0, 251), "nonce_used")
	f.addRefusal(listed, "expired")
	f.Outcomes = append(f.Outcomes, Outcome{Call: createCall(1, "receipt", fixtureSweepMS), ID: f.computeTransferID(listed), State: "executed",
		Number: 5, Certificate: f.certificates[5], Proof: f.proofs[f.computeTransferID(listed)]}, haltRefusal)
	f.addAccountRead(22_000)
	f.Certificates = append(f.Certificates, CertificateRead{createCall(0, "certificate", fixtureSweepMS), 6, f.certificates[6]})
	f.addClients(listed)
	for _, read := range slices.Clone(f.Blocks) {
		f.Blocks = append(f.Blocks, BlockRead{createCall(3, "block", fixtureSweepMS), read.Number, read.Blob})
	}
	f.addStatus(3, fixtureSweepMS, 6)
	f.addStatus(0, fixtureSweepMS, 6)
	f.Calls = []Call{{Status: 503, Code: "not_ready", HasRetryAfter: true}}
	f.Events = []EventRead{{PreviousID: 1, ID: 2}}
	return f
}

func (f *fixture) createTransfer(kind string, sender, amount uint64) *transfer {
	t := &transfer{recipient: deriveAddress(3), amount: amount, expiry: 100, memo: buildMemo(getPublicKey(deriveAccountKey(sender)), "order")}
	f.signTransfer(t, deriveAccountKey(sender))
	f.Transfers[f.computeTransferID(t)] = SentTransfer{t.encodeSigned(), kind, 0}
	return t
}

// addClients adds a client of account 0 that pays one order, and one of account 3 that watches. Account 3 also has a subscriber.
// Two devices of account 2 send one order, which the listed transfer pays.
func (f *fixture) addClients(listed *transfer) {
	entries := []ReportedTransfer{
		{ID: f.computeTransferID(f.paid), Result: "executed", Number: 1, Balance: genesisBalance + 250},
		{ID: f.computeTransferID(f.overdraft), Result: "failed", Number: 2, Balance: genesisBalance + 250},
		{ID: f.computeTransferID(listed), Result: "executed", Number: 5, Balance: genesisBalance + 257},
	}
	f.Clients = []Client{{"payer", deriveAddress(0), false, roleProducer}, {"merchant", deriveAddress(3), false, roleGateway}, {"devices", deriveAddress(2), true, roleProducer}}
	f.Orders = []Order{{0, "order", deriveAddress(3), 250}, {2, "order", deriveAddress(3), 7}}
	f.ClientRuns = []ClientRun{
		{Command: commandBatch, Transfers: []ReportedTransfer{{Key: "order", ID: entries[0].ID, State: "final", Number: 1}}},
		{Client: 1, Command: commandWatch, ExitCode: -1, Transfers: []ReportedTransfer{entries[0]}},
		{Client: 1, Command: commandWatch, Transfers: []ReportedTransfer{entries[0], entries[2]}},
		{Client: 1, Command: commandStatement, FromNumber: 2, LastNumber: 6, Transfers: entries[1:]},
		{Command: commandStatement, FromNumber: 2, LastNumber: 6},
		{Client: 2, Command: commandBatch, ExitCode: 1, Transfers: []ReportedTransfer{{Key: "order", ID: Hash{1}, State: "replaced"}}},
		{Client: 2, Command: commandBatch, Transfers: []ReportedTransfer{{Key: "order", ID: entries[2].ID, State: "final", Number: 5}}},
		{Client: 2, Command: commandStatement, FromNumber: 6, LastNumber: 6},
	}
	f.Histories = []HistoryRead{{Address: deriveAddress(3), After: 1, FirstNumber: 1, LastNumber: 6,
		Transfers: []ReportedTransfer{{ID: entries[2].ID, Result: "executed", Number: 5}, {ID: entries[1].ID, Result: "failed", Number: 2}}}}
}

func (f *fixture) addRefusal(t *transfer, code string) {
	f.Outcomes = append(f.Outcomes, Outcome{Call: createCall(0, "submit", 3000), ID: f.computeTransferID(t), State: "refused", RefusalCode: code})
}

func (f *fixture) addStatus(node int, timeMS int64, number uint64) {
	h := decodeHeader(f.headers[number])
	f.Statuses = append(f.Statuses, StatusRead{createCall(node, "GET "+routeStatus, timeMS), Status{FinalNumber: number, FinalHeight: h.height, FinalHash: h.hash, Ready: true}})
}

func (f *fixture) addOutage(node int, startMS, endMS int64) {
	for _, timeMS := range []int64{startMS, endMS} {
		f.Statuses = append(f.Statuses, StatusRead{Call: Call{Node: node, Route: "GET " + routeStatus, StartMS: timeMS, EndMS: timeMS}})
	}
}

// addStalledSubmission returns the refusal of a new transfer, and adds the polls around it that report a stall.
func (f *fixture) addStalledSubmission(timeMS int64) Outcome {
	for _, offsetMS := range []int64{-100, 100} {
		f.addStatus(0, timeMS+offsetMS, uint64(len(f.headers)-1))
		status := &f.Statuses[len(f.Statuses)-1].Body
		status.Ready, status.Stalled = false, true
	}
	t := f.createTransfer(kindUsedNonce, 0, 252)
	id := f.computeTransferID(t)
	f.Transfers[id] = SentTransfer{t.encodeSigned(), kindUsedNonce, timeMS}
	return Outcome{Call: createCall(0, "POST "+routeTransactions, timeMS), ID: id, State: "refused", RefusalCode: "not_ready"}
}

// appendBlock executes at most one transfer honestly.
func (f *fixture) appendBlock(timeMS int64, transfers ...*transfer) {
	var results []byte
	for _, t := range transfers {
		results = append(results, f.ledger.executeTransfer(t, uint64(len(f.headers))))
	}
	f.appendClaimedBlock(timeMS, 1, transfers, results)
}

// appendClaimedBlock certifies the results and the ledger's root as they are.
func (f *fixture) appendClaimedBlock(timeMS int64, heightStep uint64, transfers []*transfer, results []byte) {
	parent, root, count := decodeHeader(f.headers[len(f.headers)-1]), f.ledger.root.computeHash(), encodeU32(uint32(len(transfers)))
	var resultRoot Hash
	var body []byte
	for index, t := range transfers {
		id := f.computeTransferID(t)
		resultRoot, body = hashTagged(tagResultLeaf, id[:], results[index:]), t.encodeSigned()
	}
	first := slices.Concat(root[:], count, count, resultRoot[:], make([]byte, 36))
	second := slices.Concat(root[:], count, make([]byte, 4+32+36))
	secondLeaf := hashTagged(tagDescriptor, second)
	descriptorRoot := hashPair(hashTagged(tagDescriptor, first), secondLeaf)
	number := parent.number + 1
	named := hashTagged(tagCertificate, f.Blobs[f.certificates[number-min(number, uint64(max(f.PipelineDepth, 1)))]])
	listSetHash := hashTagged(tagListSet, encodeU32(0))
	encoded := slices.Concat([]byte{1}, f.chainID[:], encodeU64(parent.height+heightStep), encodeU64(number), encodeU64(number), parent.hash[:],
		named[:], f.Spec.RegistryHash[:], root[:], count, descriptorRoot[:], listSetHash[:])
	for _, t := range transfers {
		f.proofs[f.computeTransferID(t)] = slices.Concat(t.encodeUnsigned(), results, make([]byte, 4+4+4), first, encodeU32(1), secondLeaf[:])
	}
	f.headers = append(f.headers, encoded)
	f.certificates = append(f.certificates, f.addCertificate(timeMS, encoded, listIndexes(fixtureCheckerCount)))
	f.Blocks = append(f.Blocks, BlockRead{createCall(0, "block", timeMS), number, f.addBlob(slices.Concat(encoded, encodeU32(2), first, second, count, body, results))})
	f.addStatus(0, timeMS, number)
	f.addStatus(1, timeMS, number)
}

func (f *fixture) sealHeader(encoded []byte) *sealedHeader {
	h := decodeHeader(encoded)
	return &sealedHeader{h, signMessage(fixtureSealSecret, f.buildMessage("seal", h.hash[:]))}
}

// createSibling returns another header of the same height and number.
func (f *fixture) createSibling(number int) []byte {
	sibling := slices.Clone(f.headers[number])
	sibling[len(sibling)-1] ^= 1
	return sibling
}

// addCertificate adds a backup committee for bucket 0 if backupPositions is not empty.
func (f *fixture) addCertificate(timeMS int64, encodedHeader []byte, signers []uint32, backupPositions ...uint32) Hash {
	sealed, listSetHash := f.sealHeader(encodedHeader), hashTagged(tagListSet, encodeU32(0))
	backups, signature := encodeU32(0), signAsCheckers(signers, f.buildVoteMessage(sealed, listSetHash, 0))
	if len(backupPositions) > 0 {
		committee := f.genesisPool.drawCommittees(sealed.seal, 1)[0]
		var checkers []uint32
		for _, position := range backupPositions {
			checkers = append(checkers, committee[position])
		}
		backups = slices.Concat(encodeU32(1), encodeU32(0), encodeU32(1), encodeBitmap(backupPositions, len(committee)))
		var sum blst.P2Aggregate
		sum.AggregateCompressed([][]byte{signature, signAsCheckers(checkers, f.buildVoteMessage(sealed, listSetHash, 1))}, false)
		signature = sum.ToAffine().Compress()
	}
	digest := f.addBlob(slices.Concat(encodedHeader, sealed.seal, encodeU32(0), encodeBitmap(signers, fixtureCheckerCount), backups, signature))
	f.Certificates = append(f.Certificates, CertificateRead{createCall(0, "certificate", timeMS), sealed.number, digest})
	return digest
}

// listSignersWithWeakBucket returns a pool quorum in which bucket 0 of number 1 has 8 of 12 signers, one below its quorum.
func (f *fixture) listSignersWithWeakBucket() []uint32 {
	committees := f.genesisPool.drawCommittees(f.sealHeader(f.headers[1]).seal, 0)
	return slices.Concat(committees[0][:8], committees[1])
}

func (f *fixture) addVote(encodedHeader []byte, checker uint32) {
	sealed := f.sealHeader(encodedHeader)
	encoded := slices.Concat(sealed.hash[:], make([]byte, 32+4), encodeU32(1), encodeU32(checker), signAsCheckers([]uint32{checker}, f.buildVoteMessage(sealed, Hash{}, 0)))
	f.Votes = append(f.Votes, VoteRead{Call: createCall(1, "votes", 1000), Height: sealed.height, SealedHeader: slices.Concat(encodedHeader, sealed.seal), Vote: encoded})
}

func (f *fixture) addList(slot, anchor uint64, t *transfer, signers []uint32) {
	proposal := slices.Concat(encodeU64(slot), encodeU32(0), encodeU32(1), t.encodeSigned(), make([]byte, signatureSize))
	proposalHash := hashTagged(tagProposal, proposal)
	message := f.buildMessage("confirm", proposalHash[:])
	if f.PipelineDepth > 0 {
		message = append(message, encodeU64(anchor)...)
	}
	encoded := slices.Concat(proposal, encodeBitmap(signers, fixtureCheckerCount), signAsCheckers(signers, message))
	if anchor != slot {
		encoded = append(encoded, encodeU64(anchor)...)
	}
	f.Lists = append(f.Lists, ListRead{createCall(1, "list", 1500), f.computeTransferID(t), f.addBlob(encoded), anchor + listDeadlineDistance})
}

// addListDuringOutage adds a list that is not due yet, of a transfer that is signed at timeMS.
func (f *fixture) addListDuringOutage(timeMS int64) {
	t := f.createTransfer(kindUsedNonce, 0, 253)
	f.Transfers[f.computeTransferID(t)] = SentTransfer{t.encodeSigned(), kindUsedNonce, timeMS}
	f.addList(6, 6, t, listIndexes(fixtureCheckerCount))
	f.Lists[len(f.Lists)-1].Call = createCall(1, "list", timeMS)
}

// addAccountRead proves account 0 in the ledger under the last certificate.
func (f *fixture) addAccountRead(timeMS int64) {
	address := deriveAddress(0)
	key := computeTrieKey(address)
	var tags []byte
	var data []byte
	writeSibling := func(node *trieNode) {
		if tags = append(tags, 0); node != nil {
			sibling := node.computeHash()
			tags[len(tags)-1], data = 1, append(data, sibling[:]...)
		}
	}
	var writeSubtree func(node *trieNode, depth int)
	writeSubtree = func(node *trieNode, depth int) {
		if node.leaf != nil {
			tags, data = append(tags, 0, 1), binary.AppendUvarint(binary.AppendUvarint(data, node.leaf.value.balance), node.leaf.value.nonce)
			return
		}
		tags = append(tags, 1)
		for bit, child := range node.children {
			if byte(bit) == getKeyBit(&key, depth) {
				writeSubtree(child, depth+1)
			} else {
				writeSibling(child)
			}
		}
	}
	writeSubtree(f.ledger.root, 0)
	packed := make([]byte, (len(tags)+7)/8)
	for index, tag := range tags {
		packed[index/8] |= tag << (7 - index%8)
	}
	value, number := f.ledger.root.getAccount(key), len(f.headers)-1
	f.Accounts = append(f.Accounts, AccountRead{createCall(0, "account", timeMS), address, f.certificates[number], true, value.balance, value.nonce,
		uint64(number), slices.Concat(address[:], []byte{0}, encodeBytes(slices.Concat([]byte{byte(len(packed))}, packed, data))), false, false, false})
}

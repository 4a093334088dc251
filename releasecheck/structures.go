package main

import (
	"bytes"
	"slices"
)

// Results of a transfer in a block.
const (
	resultExecuted = 1
	resultFailed   = 2
	resultSkipped  = 3
	// resultFailedWithFee encodes resultFailed in version 3, before the paid fee.
	resultFailedWithFee = 4
)

// Kinds of transfer after the ordinary one.
const (
	formSponsored = 1
	formDeposit   = 2
	formPayout    = 3
)

var resultNames = map[byte]string{resultExecuted: "executed", resultFailed: "failed", resultSkipped: "skipped"}

type transfer struct {
	senderKey, recipient       Hash
	amount, fee, nonce, expiry uint64
	memo, signature            []byte
	// form is the kind of the specification. fields follow the memo, and sponsorSignature the signature.
	form                     byte
	fields, sponsorSignature []byte
}

func readUnsignedTransfer(d *decoder) transfer {
	t := transfer{senderKey: d.readHash(), recipient: d.readHash(), amount: d.readU64(), fee: d.readU64(), nonce: d.readU64(), expiry: d.readU64()}
	word := d.readU32()
	d.require(word>>24 <= formPayout && word%(1<<24) <= 256, "a kind up to 3 and a memo of up to 256 bytes")
	t.form, t.memo = byte(word>>24), d.readFixed(int(min(word%(1<<24), 256)))
	if size := map[byte]int{formSponsored: 32, formDeposit: 32 + 96 + 64 + 96}[t.form]; size > 0 {
		t.fields = d.readFixed(size)
	}
	return t
}

func readTransfer(d *decoder) transfer {
	value := readUnsignedTransfer(d)
	if value.signature = d.readFixed(64); value.form == formSponsored {
		value.sponsorSignature = d.readFixed(64)
	}
	return value
}

func (t *transfer) encodeUnsigned() []byte {
	return slices.Concat(t.senderKey[:], t.recipient[:], encodeU64(t.amount), encodeU64(t.fee), encodeU64(t.nonce),
		encodeU64(t.expiry), encodeU32(uint32(t.form)<<24|uint32(len(t.memo))), t.memo, t.fields)
}

func (t *transfer) encodeSigned() []byte {
	return slices.Concat(t.encodeUnsigned(), t.signature, t.sponsorSignature)
}

// readResult also returns the result's bytes, which its leaf covers.
func readResult(d *decoder) (result byte, encoded []byte) {
	start := d.offset
	result = d.readU8()
	if d.require(result >= resultExecuted && result <= resultFailedWithFee, "a result from 1 to 4"); result == resultFailedWithFee {
		result = resultFailed
		d.readU64()
	}
	return result, d.getBytesSince(start)
}

type header struct {
	hash, chainID, parentHash, registryHash, stateRoot, descriptorRoot Hash
	namedCertificateHash, resolvedListsHash                            Hash
	height, number, timestampMS                                        uint64
	transactionCount                                                   uint32
	isVersion3                                                         bool
	nextEpochHash                                                      Hash
}

func readHeader(d *decoder) (h header) {
	start := d.offset
	version := d.readU8()
	d.require(version == 1 || version == 3, "version 1 or 3")
	h.chainID, h.height, h.number, h.timestampMS, h.parentHash = d.readHash(), d.readU64(), d.readU64(), d.readU64(), d.readHash()
	h.namedCertificateHash = d.readHash()
	h.registryHash, h.stateRoot, h.transactionCount, h.descriptorRoot = d.readHash(), d.readHash(), d.readU32(), d.readHash()
	if h.resolvedListsHash, h.isVersion3 = d.readHash(), version == 3; h.isVersion3 {
		h.nextEpochHash = d.readHash()
	}
	h.hash = hashTagged(tagHeader, d.getBytesSince(start))
	return h
}

type sealedHeader struct {
	header
	seal []byte
}

func readSealedHeader(d *decoder) sealedHeader {
	return sealedHeader{readHeader(d), d.readFixed(signatureSize)}
}

type descriptor struct {
	leaf, stateRoot, resultRoot Hash
	endIndex, transactionCount  uint32
}

func readDescriptor(d *decoder) descriptor {
	start := d.offset
	value := descriptor{stateRoot: d.readHash(), endIndex: d.readU32(), transactionCount: d.readU32(), resultRoot: d.readHash()}
	d.readFixed(4 + 32) // payload_size and payload_hash
	value.leaf = hashTagged(tagDescriptor, d.getBytesSince(start))
	return value
}

func readPath(d *decoder) []Hash { return readList(d, 32, (*decoder).readHash) }

type block struct {
	header
	descriptors    []descriptor
	transfers      []transfer
	results        []byte
	encodedResults [][]byte
}

func readBlock(d *decoder) *block {
	value := &block{header: readHeader(d), descriptors: readList(d, 4096, readDescriptor), transfers: readList(d, 1<<20, readTransfer)}
	for range value.transfers {
		result, encoded := readResult(d)
		value.results, value.encodedResults = append(value.results, result), append(value.encodedResults, encoded)
	}
	return value
}

type backup struct {
	bucket, draw uint32
	signers      []byte
}

type certificate struct {
	sealedHeader
	listSet            []Hash
	listSetHash        Hash
	signers, signature []byte
	backups            []backup
}

func readCertificate(d *decoder) *certificate {
	value := &certificate{sealedHeader: readSealedHeader(d)}
	start := d.offset
	value.listSet = readList(d, 216, (*decoder).readHash)
	value.listSetHash = hashTagged(tagListSet, d.getBytesSince(start))
	value.signers = d.readBytes(maxBitmapBytes)
	value.backups = readList(d, 4096, func(d *decoder) backup { return backup{d.readU32(), d.readU32(), d.readBytes(maxBitmapBytes)} })
	value.signature = d.readFixed(signatureSize)
	return value
}

type vote struct {
	headerHash, listSetHash Hash
	draw                    uint32
	checkers                []uint32
	signature               []byte
}

func readVote(d *decoder) vote {
	return vote{d.readHash(), d.readHash(), d.readU32(), readList(d, 1<<20, (*decoder).readU32), d.readFixed(signatureSize)}
}

type transactionProof struct {
	transfer       transfer
	result         byte
	encodedResult  []byte
	bucket, index  uint32
	path           []Hash
	descriptor     descriptor
	descriptorPath []Hash
}

func readTransactionProof(d *decoder) transactionProof {
	t := readUnsignedTransfer(d)
	result, encoded := readResult(d)
	return transactionProof{t, result, encoded, d.readU32(), d.readU32(), readPath(d), readDescriptor(d), readPath(d)}
}

type accountProof struct {
	address        Hash
	isAfterBucket  bool
	bucket         uint32
	descriptor     descriptor
	descriptorPath []Hash
	trieProof      []byte
}

func readAccountProof(d *decoder) accountProof {
	proof := accountProof{address: d.readHash(), isAfterBucket: d.readBool()}
	if proof.isAfterBucket {
		proof.bucket, proof.descriptor, proof.descriptorPath = d.readU32(), readDescriptor(d), readPath(d)
	}
	proof.trieProof = d.readBytes(16384)
	return proof
}

type inclusionList struct {
	slot, anchor       uint64
	transfers          []transfer
	proposalHash       Hash
	signers, signature []byte
}

func readInclusionList(d *decoder) inclusionList {
	start := d.offset
	list := inclusionList{slot: d.readU64()}
	d.readU32() // author
	list.transfers = readList(d, 64, readTransfer)
	d.readFixed(signatureSize)
	list.proposalHash = hashTagged(tagProposal, d.getBytesSince(start))
	list.signers, list.signature = d.readBytes(maxBitmapBytes), d.readFixed(signatureSize)
	if list.anchor = list.slot; d.offset < len(d.data) {
		list.anchor = d.readU64()
		d.require(list.anchor > list.slot, "an anchor above the slot")
	}
	return list
}

func compareHashes(left, right Hash) int { return bytes.Compare(left[:], right[:]) }

package main

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	blst "github.com/supranational/blst/bindings/go"
)

var ciphersuite = []byte("BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_")

func computeQuorum(memberCount int) int { return 2*memberCount/3 + 1 }

func (n *network) buildMessage(purpose string, fields ...[]byte) []byte {
	return slices.Concat([]byte("bucketchain/v1/"+purpose+"\x00"), n.chainID[:], slices.Concat(fields...))
}

func (n *network) buildVoteMessage(sealed *sealedHeader, listSetHash Hash, draw uint32) []byte {
	seed := hashTagged(tagSeed, sealed.seal)
	return n.buildMessage("vote", sealed.hash[:], seed[:], listSetHash[:], encodeU32(draw))
}

func (n *network) computeTransferID(t *transfer) Hash {
	return hashTagged(tagTransferID, n.chainID[:], t.encodeUnsigned())
}

func (n *network) signTransfer(t *transfer, key ed25519.PrivateKey) {
	t.senderKey = getPublicKey(key)
	id := n.computeTransferID(t)
	t.signature = ed25519.Sign(key, n.buildMessage("transfer", id[:]))
}

// passesStatelessChecks uses the standard library's Ed25519, which agrees with ZIP-215 on every honestly made signature.
func (n *network) passesStatelessChecks(t *transfer) bool {
	id := n.computeTransferID(t)
	if sponsorship := hashTagged(tagSponsorship, id[:]); t.form == formPayout ||
		t.form == formSponsored && (Hash(t.fields) == t.senderKey || !ed25519.Verify(t.fields, n.buildMessage("transfer", sponsorship[:]), t.sponsorSignature)) {
		return false
	}
	return t.amount >= 1 && t.fee >= n.MinFee && t.amount+t.fee >= t.amount &&
		ed25519.Verify(t.senderKey[:], n.buildMessage("transfer", id[:]), t.signature)
}

func verifyAggregate(signature []byte, keys []*blst.P1Affine, messages [][]byte) bool {
	point := new(blst.P2Affine).Uncompress(signature)
	return point != nil && point.SigValidate(true) && point.AggregateVerify(false, keys, true, messages, ciphersuite)
}

// sumKeys requires at least one checker, and pool indexes only.
func (p *pool) sumKeys(checkers []uint32) *blst.P1Affine {
	keys := make([]*blst.P1Affine, len(checkers))
	for index, checker := range checkers {
		keys[index] = p.members[checker].key
	}
	return blst.P1AffinesAdd(keys).ToAffine()
}

func (n *network) verifySeal(sealed *sealedHeader) bool {
	return sealed.chainID == n.chainID &&
		verifyAggregate(sealed.seal, []*blst.P1Affine{n.sealKey}, [][]byte{n.buildMessage("seal", sealed.hash[:])})
}

// drawCommittees returns the committee of each bucket in one draw.
func (p *pool) drawCommittees(seal []byte, draw uint32) [][]uint32 {
	seed := hashTagged(tagSeed, seal)
	key := hashTagged(tagDrawKey, seed[:], encodeU32(draw))
	order := make([]uint32, p.CheckerCount)
	for index := range order {
		order[index] = uint32(index)
	}
	var words []byte
	var counter uint32
	for last := uint64(len(order) - 1); last >= 1; {
		if len(words) == 0 {
			generated := hashTagged(tagGenerator, key[:], encodeU32(counter))
			words, counter = generated[:], counter+1
		}
		word, bound := uint64(binary.BigEndian.Uint32(words)), last+1
		words = words[4:]
		if word < 1<<32-(1<<32)%bound {
			order[last], order[word%bound] = order[word%bound], order[last]
			last--
		}
	}
	committees := make([][]uint32, p.BucketCount)
	for bucket := range committees {
		committees[bucket] = order[bucket*len(order)/len(committees) : (bucket+1)*len(order)/len(committees)]
	}
	return committees
}

func listQuorumSigners(bitmap []byte, memberCount int) ([]uint32, error) {
	signers, err := listBitmapIndexes(bitmap, memberCount)
	if err == nil && len(signers) < computeQuorum(memberCount) {
		err = fmt.Errorf("%d of %d signers are below the quorum", len(signers), memberCount)
	}
	return signers, err
}

// verifyCertificate returns the certificate and every checker that signed it in any draw.
func (n *network) verifyCertificate(encoded []byte) (*certificate, []uint32, error) {
	c, err := decodeAll(encoded, readCertificate)
	if err != nil || bytes.Equal(encoded, n.genesisCertificate) {
		return c, nil, err
	}
	if !n.verifySeal(&c.sealedHeader) {
		return c, nil, errors.New("invalid seal")
	}
	p := n.getPool(c.number)
	maxListCount, _ := p.computeListLimits(c.isVersion3)
	for index := 1; index < len(c.listSet); index++ {
		if compareHashes(c.listSet[index-1], c.listSet[index]) >= 0 || index >= maxListCount {
			return c, nil, fmt.Errorf("list set is not ascending or exceeds %d hashes", maxListCount)
		}
	}
	signers, err := listQuorumSigners(c.signers, int(p.CheckerCount))
	if err != nil {
		return c, nil, fmt.Errorf("pool: %w", err)
	}
	signersByDraw, hasBackup := map[uint32][]uint32{0: signers}, map[int]bool{}
	for index, b := range c.backups {
		if b.bucket >= p.BucketCount || b.draw < 1 || b.draw >= n.MaxDraws || index > 0 && b.bucket <= c.backups[index-1].bucket {
			return c, nil, fmt.Errorf("backup %d has bucket %d and draw %d", index, b.bucket, b.draw)
		}
		committee := p.drawCommittees(c.seal, b.draw)[b.bucket]
		positions, err := listQuorumSigners(b.signers, len(committee))
		if err != nil {
			return c, nil, fmt.Errorf("backup of bucket %d: %w", b.bucket, err)
		}
		for _, position := range positions {
			signersByDraw[b.draw] = append(signersByDraw[b.draw], committee[position])
		}
		hasBackup[int(b.bucket)] = true
	}
	for bucket, committee := range p.drawCommittees(c.seal, 0) {
		signerCount := 0
		for _, checker := range committee {
			signerCount += int(c.signers[checker/8] >> (checker % 8) & 1)
		}
		if !hasBackup[bucket] && signerCount < computeQuorum(len(committee)) {
			return c, nil, fmt.Errorf("bucket %d has %d of %d signers", bucket, signerCount, len(committee))
		}
	}
	var keys []*blst.P1Affine
	var messages [][]byte
	var allSigners []uint32
	for draw, checkers := range signersByDraw {
		keys, messages = append(keys, p.sumKeys(checkers)), append(messages, n.buildVoteMessage(&c.sealedHeader, c.listSetHash, draw))
		allSigners = append(allSigners, checkers...)
	}
	if !verifyAggregate(c.signature, keys, messages) {
		return c, nil, errors.New("invalid aggregate signature")
	}
	return c, allSigners, nil
}

func (n *network) verifyVote(sealed *sealedHeader, v *vote) bool {
	p := n.getPool(sealed.number)
	for index, checker := range v.checkers {
		if checker >= p.CheckerCount || index > 0 && checker <= v.checkers[index-1] {
			return false
		}
	}
	return len(v.checkers) > 0 && v.headerHash == sealed.hash && v.draw < n.MaxDraws &&
		verifyAggregate(v.signature, []*blst.P1Affine{p.sumKeys(v.checkers)}, [][]byte{n.buildVoteMessage(sealed, v.listSetHash, v.draw)})
}

func (n *network) verifyInclusionList(encoded []byte) (inclusionList, error) {
	list, err := decodeAll(encoded, readInclusionList)
	if err != nil {
		return list, err
	}
	message := n.buildMessage("confirm", list.proposalHash[:])
	if n.PipelineDepth > 0 || n.findEpoch(list.slot) != nil {
		message = append(message, encodeU64(list.anchor)...)
		if e := n.findEpoch(list.slot + 1); e != nil && e.index > 1 {
			message = append(message, e.hash[:]...)
		}
	} else if list.anchor != list.slot {
		return list, fmt.Errorf("anchor %d is not slot %d in version 1", list.anchor, list.slot)
	}
	p := n.getPool(list.slot + 1)
	signers, err := listQuorumSigners(list.signers, int(p.CheckerCount))
	if err == nil && !verifyAggregate(list.signature, []*blst.P1Affine{p.sumKeys(signers)}, [][]byte{message}) {
		err = errors.New("invalid quorum signature")
	}
	return list, err
}

// verifyTransactionProof returns the transfer ID and the result that the proof shows under h.
func (n *network) verifyTransactionProof(h *header, encoded []byte) (Hash, byte, error) {
	proof, err := decodeAll(encoded, readTransactionProof)
	id := n.computeTransferID(&proof.transfer)
	leaf := hashTagged(tagResultLeaf, id[:], proof.encodedResult)
	if err == nil && (!verifyMerklePath(h.descriptorRoot, proof.descriptor.leaf, proof.bucket, n.getPool(h.number).BucketCount, proof.descriptorPath) ||
		!verifyMerklePath(proof.descriptor.resultRoot, leaf, proof.index, proof.descriptor.transactionCount, proof.path)) {
		err = errors.New("invalid Merkle path")
	}
	return id, proof.result, err
}

// verifyAccountProof returns the account and the bucket after which it has that state.
func (n *network) verifyAccountProof(h *header, address Hash, encoded []byte) (account, uint32, error) {
	proof, err := decodeAll(encoded, readAccountProof)
	if err != nil {
		return account{}, 0, err
	}
	p := n.getPool(h.number)
	root, bucket := h.stateRoot, p.BucketCount-1
	if proof.isAfterBucket {
		root, bucket = proof.descriptor.stateRoot, proof.bucket
		if !verifyMerklePath(h.descriptorRoot, proof.descriptor.leaf, bucket, p.BucketCount, proof.descriptorPath) {
			return account{}, 0, errors.New("invalid descriptor path")
		}
	}
	if proof.address != address {
		return account{}, 0, fmt.Errorf("proof is for address %s", proof.address)
	}
	value, err := verifyTrieProof(root, computeTrieKey(address), proof.trieProof)
	return value, bucket, err
}

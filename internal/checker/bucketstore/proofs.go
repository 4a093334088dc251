package bucketstore

import (
	"fmt"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// maxProvenBucketCount bounds the work of one ProveTransactions call.
const maxProvenBucketCount = 128

// ProveTransactions returns the proofs of the transactions with ids or those nonce IDs in recent final buckets, one answer per block.
// getCertificate returns the certificate of a number, or nil.
func (s *Store) ProveTransactions(ids []protocol.Hash, getCertificate func(uint64) (*protocol.Certificate, error)) ([]*wire.ReceiptAnswer, error) {
	s.mutex.Lock()
	index := s.index
	s.mutex.Unlock()
	isRequested := make(map[protocol.Hash]bool, len(ids))
	for _, id := range ids {
		isRequested[id] = true
	}
	var answers []*wire.ReceiptAnswer
	for _, entry := range index.findCandidates(ids, maxProvenBucketCount) {
		certificate, err := getCertificate(entry.number)
		if err != nil {
			return nil, err
		}
		if certificate == nil || certificate.Header.Hash() != entry.key.HeaderHash {
			continue
		}
		data, err := s.Get(entry.key)
		if err != nil {
			return nil, err
		}
		if data == nil {
			continue
		}
		if len(answers) == 0 || answers[len(answers)-1].Certificate.Header.Number != entry.number {
			answers = append(answers, &wire.ReceiptAnswer{Certificate: *certificate})
		}
		if err := s.appendProofs(answers[len(answers)-1], entry, data, isRequested); err != nil {
			return nil, fmt.Errorf("stored bucket %d of number %d: %w", data.Bucket, entry.number, err)
		}
	}
	return answers, nil
}

func (s *Store) appendProofs(answer *wire.ReceiptAnswer, entry *indexEntry, data *protocol.BucketData, isRequested map[protocol.Hash]bool) error {
	var payload protocol.Payload
	if err := protocol.Decode(data.Payload, &payload); err != nil {
		return err
	}
	ids := protocol.ComputeTransferIDs(s.chain.ID, payload.Transfers)
	results := protocol.NewResultTreeWithFees(ids, payload.Results, payload.PaidFees)
	var indexes []int
	for index, id := range ids {
		if isRequested[id] || payload.Results[index] != protocol.ResultSkipped && isRequested[ComputeNonceID(&payload.Transfers[index])] {
			indexes = append(indexes, index)
			proof := protocol.NewTransactionProof(data.Bucket, data.Current, results, index, payload.Transfers[index], payload.Results[index])
			answer.Transactions = append(answer.Transactions, proof.WithPaidFee(payload.PaidFees, index))
		}
	}
	if len(payload.Multiproof) == 0 {
		return nil
	}
	state, touched, err := replayPayload(s.chain.GetEpoch(entry.number), entry, data, &payload)
	if err != nil {
		return err
	}
	isProven := map[int32]bool{}
	addAccount := func(address protocol.Address, keyIndex int32) {
		if !isProven[keyIndex] {
			isProven[keyIndex] = true
			answer.Accounts = append(answer.Accounts, protocol.AccountProof{
				Address: address, IsAfterBucket: true, Bucket: data.Bucket, Descriptor: data.Current, Path: state.ProveKey(int(keyIndex)),
			})
		}
	}
	for _, index := range indexes {
		addAccount(payload.Transfers[index].Sender.Address(), touched.SenderIndexes[index])
		addAccount(payload.Transfers[index].Recipient, touched.RecipientIndexes[index])
	}
	return nil
}

// replayPayload returns the touched accounts after a verified bucket.
func replayPayload(epoch *protocol.Epoch, entry *indexEntry, data *protocol.BucketData, payload *protocol.Payload) (*trie.Partial, *protocol.ExecutionPlan, error) {
	root := entry.parentRoot
	if data.Bucket > 0 {
		root = data.Previous.Descriptor.StateRoot
	}
	touched := epoch.NewExecutionPlan(payload.Transfers)
	state, err := trie.OpenMultiproof(root, touched.Keys, payload.Multiproof)
	if err != nil {
		return nil, touched, err
	}
	touched.Execute(state.Slots, entry.number)
	state.ComputeRoot()
	return state, touched, nil
}

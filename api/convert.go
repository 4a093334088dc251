package api

import "github.com/sitarapay/bucketchain/protocol"

// NewBlock returns the JSON form of a block of the chain chainID.
func NewBlock(chainID protocol.Hash, block *protocol.Block) Block {
	converted := Block{
		Hash:         block.Header.Hash(),
		Header:       Header(block.Header),
		Descriptors:  make([]Descriptor, len(block.Descriptors)),
		Transactions: make([]BlockTransaction, len(block.Transfers)),
	}
	for index, descriptor := range block.Descriptors {
		converted.Descriptors[index] = Descriptor(descriptor)
	}
	for index := range block.Transfers {
		transfer := &block.Transfers[index]
		memoText, reference := protocol.SplitMemo(transfer.Memo)
		converted.Transactions[index] = BlockTransaction{
			ID:        transfer.ComputeID(chainID),
			SenderKey: transfer.Sender,
			Sender:    transfer.Sender.Address(),
			Recipient: transfer.Recipient,
			Amount:    transfer.Amount,
			Fee:       transfer.Fee,
			Nonce:     transfer.Nonce,
			Expiry:    transfer.Expiry,
			Memo:      []byte(transfer.Memo),
			MemoText:  []byte(memoText),
			Reference: reference,
			Signature: transfer.Signature[:],
			Result:    TransactionStatus(block.Results[index].String()),
			Kind:      transfer.Kind().String(),
		}
		if sponsor, isSponsored := transfer.GetSponsor(); isSponsored {
			converted.Transactions[index].Sponsor = new(sponsor.Address())
		}
		if block.PaidFees != nil && block.Results[index] == protocol.ResultFailed {
			converted.Transactions[index].PaidFee = &block.PaidFees[index]
		}
	}
	return converted
}

// NewVote returns the JSON form of a vote that passed Chain.CheckVoteFields. roots is indexed by bucket.
func NewVote(vote *protocol.Vote, committees *protocol.Committees, roots []protocol.Hash) Vote {
	converted := Vote{Draw: vote.Draw, Vote: protocol.Encode(vote)}
	indexesByBucket := map[uint32]int{}
	for _, checker := range vote.Checkers {
		bucket, _ := committees.Draw(vote.Draw).Locate(checker)
		index, exists := indexesByBucket[bucket]
		if !exists {
			index = len(converted.Buckets)
			indexesByBucket[bucket] = index
			converted.Buckets = append(converted.Buckets, VotedBucket{Bucket: bucket, Root: roots[bucket]})
		}
		converted.Buckets[index].Checkers = append(converted.Buckets[index].Checkers, checker)
	}
	return converted
}

// NewFraudProof returns the JSON form of proof, which demonstrates fraud.
func NewFraudProof(proof *protocol.FraudProof, fraud *protocol.FraudError) FraudProof {
	header := &proof.Header
	return FraudProof{
		Height: header.Height, Number: header.Number, HeaderHash: header.Hash(), Bucket: proof.Data.Bucket,
		Sealed: proof.IsSealed, Kind: fraud.Kind, Detail: fraud.Detail, Proof: protocol.Encode(proof),
	}
}

// NewEvidence returns the JSON form of evidence.
func NewEvidence(evidence *protocol.Evidence) Evidence {
	height := evidence.Headers[0].Header.Height
	if evidence.Kind == protocol.EvidenceDoubleList {
		height = evidence.Lists[0].Slot
	}
	return Evidence{Kind: evidence.Kind.String(), Height: height, Checkers: evidence.GuiltyCheckers(), Evidence: protocol.Encode(evidence)}
}

// NewInclusionList returns the JSON form of a list of the chain chainID.
func NewInclusionList(chainID protocol.Hash, list *protocol.InclusionList) InclusionList {
	proposal := &list.Proposal
	return InclusionList{
		Hash: proposal.Hash(), Slot: proposal.Slot, Anchor: list.Anchor, Deadline: list.Deadline(), Author: proposal.Author,
		TransactionIDs: protocol.ComputeTransferIDs(chainID, proposal.Transfers), List: protocol.Encode(list),
	}
}

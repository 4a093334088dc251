package protocol

import (
	"crypto/sha256"
	"math"

	"github.com/sitarapay/bucketchain/protocol/internal/multihash"
)

// Transfer sizes in bytes.
const (
	MaxMemoSize     = 256
	MinTransferSize = 32 + 32 + 4*8 + 4 + 64
	MaxTransferSize = MinTransferSize + MaxMemoSize
)

// Transfer moves Amount from the sender's account to Recipient. Versions 1 and 2 burn Fee, and version 3 pays it to
// the treasury. Values are comparable with ==.
// The chain ID is part of its ID and its signed message, and is not encoded.
type Transfer struct {
	Sender    PublicKey
	Recipient Address
	Amount    uint64
	Fee       uint64
	// Nonce is the count of the sender's earlier executed and failed transfers.
	Nonce uint64
	// Expiry is the last block number that may execute the transfer.
	Expiry uint64
	// Memo is up to MaxMemoSize arbitrary bytes.
	Memo      string
	Signature Ed25519Signature
	// extension is empty in an ordinary transfer. Otherwise it holds the kind, the kind's fields and its additional
	// signatures. One string keeps the value small and comparable.
	extension string
}

func (t *Transfer) transcodeUnsigned(c *codec) {
	c.codeFixed(t.Sender[:])
	c.codeFixed(t.Recipient[:])
	c.codeUint64(&t.Amount)
	c.codeUint64(&t.Fee)
	c.codeUint64(&t.Nonce)
	c.codeUint64(&t.Expiry)
	if t.extension != "" || c.isDecoding && len(c.data) > 0 && c.data[0] != byte(KindOrdinary) {
		t.transcodeKind(c)
	} else {
		c.codeString(&t.Memo, MaxMemoSize)
	}
}

func (t *Transfer) transcode(c *codec) {
	t.transcodeUnsigned(c)
	c.codeFixed(t.Signature[:])
	if t.extension != "" {
		t.transcodeAdditionalSignatures(c)
	}
}

// Size returns the size of the canonical encoding.
func (t *Transfer) Size() int { return MinTransferSize + len(t.Memo) + max(len(t.extension)-1, 0) }

// ComputeID returns the hash of chainID and every field but the signatures.
func (t *Transfer) ComputeID(chainID Hash) Hash {
	e := getEncoder()
	defer e.release()
	return sha256.Sum256(t.encodeIDPreimage(e, &chainID))
}

// encodeIDPreimage replaces the contents of e.
func (t *Transfer) encodeIDPreimage(e *encoder, chainID *Hash) []byte {
	e.data = append(append(e.data[:0], byte(tagTransfer)), chainID[:]...)
	t.transcodeUnsigned(&e.codec)
	return e.data
}

// Sign sets Sender and Signature, and returns the transfer's ID.
func (t *Transfer) Sign(chainID Hash, key PrivateKey) Hash {
	t.Sender = key.PublicKey()
	id := t.ComputeID(chainID)
	t.Signature = key.Sign(buildTransferMessage(chainID, id))
	return id
}

// BuildSenderMessage returns what Signature signs.
func (t *Transfer) BuildSenderMessage(chainID Hash) []byte {
	return buildTransferMessage(chainID, t.ComputeID(chainID))
}

// ComputeTransferIDs returns the ID of each transfer.
func ComputeTransferIDs(chainID Hash, transfers []Transfer) []Hash {
	return computeIDs(chainID, len(transfers), func(index int) *Transfer { return &transfers[index] })
}

func computeIDs(chainID Hash, count int, getTransfer func(index int) *Transfer) []Hash {
	ids, e, queue := make([]Hash, count), getEncoder(), multihash.NewQueue()
	defer e.release()
	for index := range ids {
		queue.Add((*[32]byte)(&ids[index]), getTransfer(index).encodeIDPreimage(e, &chainID))
	}
	queue.Finish()
	return ids
}

// CheckTransferFields makes the stateless checks other than the signatures'.
func (e *Epoch) CheckTransferFields(transfer *Transfer) error {
	switch {
	case len(transfer.Memo) > MaxMemoSize:
		return newInvalidError("memo has %d bytes, maximum is %d", len(transfer.Memo), MaxMemoSize)
	case transfer.Amount == 0:
		return newInvalidError("amount is 0, minimum is 1")
	case transfer.Fee < e.MinFee:
		return newInvalidError("fee %d is below min_fee %d", transfer.Fee, e.MinFee)
	case transfer.Amount > math.MaxUint64-transfer.Fee:
		return newInvalidError("amount %d plus fee %d overflows 64 bits", transfer.Amount, transfer.Fee)
	case transfer.extension != "":
		return e.checkKind(transfer)
	}
	return nil
}

// VerifyTransfers makes all stateless checks in one batch, on one core. It returns each transfer's ID and error.
func (e *Epoch) VerifyTransfers(transfers []Transfer) ([]Hash, []error) {
	return e.verifyTransfers(appendPointers(make([]*Transfer, 0, len(transfers)), transfers))
}

func (e *Epoch) verifyTransfers(transfers []*Transfer) ([]Hash, []error) {
	ids := computeIDs(e.chain.ID, len(transfers), func(index int) *Transfer { return transfers[index] })
	errs := make([]error, len(transfers))
	for index, isSigned := range verifyTransferSignatures(e.chain.ID, transfers, ids) {
		errs[index] = e.CheckTransferFields(transfers[index])
		if errs[index] == nil && !isSigned {
			errs[index] = newInvalidError("signature is not the sender's for chain %s", e.chain.ID)
		}
	}
	if e.isVersion3 {
		verifySponsors(e.chain.ID, transfers, ids, errs)
	}
	return ids, errs
}

func appendPointers(pointers []*Transfer, transfers []Transfer) []*Transfer {
	for index := range transfers {
		pointers = append(pointers, &transfers[index])
	}
	return pointers
}

// VerifyCommittedTransfers is VerifyTransfers for transfers whose IDs a sealed or final header commits to.
// It accepts a payout with a zero signature, because the header's checkers compare it with the epoch's.
func (e *Epoch) VerifyCommittedTransfers(transfers []Transfer) ([]Hash, []error) {
	ids, errs := e.VerifyTransfers(transfers)
	for index := range transfers {
		if transfer := &transfers[index]; e.isVersion3 && transfer.Kind() == KindPayout && transfer.Signature == (Ed25519Signature{}) {
			errs[index] = nil
		}
	}
	return ids, errs
}

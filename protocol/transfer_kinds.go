package protocol

import (
	"bytes"
	"cmp"
	"strings"

	"github.com/sitarapay/bucketchain/protocol/bls"
)

// TransferKind selects the fields and signatures of a transfer. It is the top byte of the encoded memo length,
// so an ordinary transfer has one encoding, ID and signature in every version. Other kinds need version 3.
type TransferKind uint8

const (
	// KindOrdinary pays its own fee.
	KindOrdinary TransferKind = iota
	// KindSponsored names a sponsor, which also signs and pays the fee.
	KindSponsored
	// KindDeposit pays the stake of a new bond to the treasury.
	KindDeposit
	// KindPayout pays from the treasury. It has no signature, and is valid only as one of an epoch's payouts.
	KindPayout
)

var kindNames = [...]string{KindOrdinary: "ordinary", KindSponsored: "sponsored", KindDeposit: "deposit", KindPayout: "payout"}

// String returns the name that the API and exports give k, which must be a defined kind.
func (k TransferKind) String() string { return kindNames[k] }

const (
	depositSize = len(PublicKey{}) + len(BLSKey{}) + len(Ed25519Signature{}) + len(Signature{})
	// MaxVersion3TransferSize is the size of a deposit with the longest memo.
	MaxVersion3TransferSize = MaxTransferSize + depositSize
)

// kindLayouts holds the bytes that each kind adds after the memo, which the ID covers, and after the sender's signature.
var kindLayouts = [...]struct{ fieldSize, signatureSize int }{
	KindSponsored: {len(PublicKey{}), len(Ed25519Signature{})},
	KindDeposit:   {depositSize, 0},
	KindPayout:    {},
}

// Kind returns the transfer's kind.
func (t *Transfer) Kind() TransferKind {
	if t.extension == "" {
		return KindOrdinary
	}
	return TransferKind(t.extension[0])
}

// setKind sets the kind and its fields, with zero bytes for its additional signatures.
func (t *Transfer) setKind(kind TransferKind, fields []byte) {
	if t.extension = ""; kind != KindOrdinary {
		t.extension = string(rune(kind)) + string(fields) + string(make([]byte, kindLayouts[kind].signatureSize))
	}
}

// getSignatureOffset returns the index in extension of the additional signatures.
func (t *Transfer) getSignatureOffset() int {
	return len(t.extension) - kindLayouts[t.Kind()].signatureSize
}

// transcodeKind transcodes the kind, the memo and the kind's fields.
func (t *Transfer) transcodeKind(c *codec) {
	word := uint32(t.Kind())<<24 | uint32(len(t.Memo))
	c.codeUint32(&word)
	if !c.isDecoding {
		c.data = append(append(c.data, t.Memo...), t.extension[1:t.getSignatureOffset()]...)
		return
	}
	kind, memoSize := TransferKind(word>>24), int(word&(1<<24-1))
	if int(kind) >= len(kindLayouts) || memoSize > MaxMemoSize {
		c.fail("transfer has kind %d and a memo of %d bytes, expected at most %d and %d", kind, memoSize, len(kindLayouts)-1, MaxMemoSize)
		return
	}
	t.Memo = string(c.consume(memoSize))
	if fields := c.consume(kindLayouts[kind].fieldSize); c.err == nil {
		t.setKind(kind, fields)
	}
}

func (t *Transfer) transcodeAdditionalSignatures(c *codec) {
	offset := t.getSignatureOffset()
	if !c.isDecoding {
		c.data = append(c.data, t.extension[offset:]...)
	} else if signatures := c.consume(len(t.extension) - offset); c.err == nil {
		t.extension = t.extension[:offset] + string(signatures)
	}
}

// RemoveSignatures sets every signature that the ID does not cover to zero.
func (t *Transfer) RemoveSignatures() {
	if t.Signature = (Ed25519Signature{}); t.extension != "" {
		t.setKind(t.Kind(), []byte(t.extension[1:t.getSignatureOffset()]))
	}
}

// SetSponsor makes the transfer a sponsored one. It changes the ID, so it precedes Sign and SignAsSponsor.
func (t *Transfer) SetSponsor(sponsor PublicKey) { t.setKind(KindSponsored, sponsor[:]) }

// GetSponsor returns the sponsor's key, or false for another kind.
func (t *Transfer) GetSponsor() (sponsor PublicKey, isSponsored bool) {
	if t.Kind() != KindSponsored {
		return PublicKey{}, false
	}
	copy(sponsor[:], t.extension[1:])
	return sponsor, true
}

// GetPayer returns the key of the account that pays the fee: the sponsor, or else the sender.
func (t *Transfer) GetPayer() PublicKey {
	if sponsor, isSponsored := t.GetSponsor(); isSponsored {
		return sponsor
	}
	return t.Sender
}

// InvolvesAccount reports whether address is the sender, the recipient or the sponsor.
func (t *Transfer) InvolvesAccount(address Address) bool {
	return t.Recipient == address || t.Sender.Address() == address || t.Kind() == KindSponsored && t.GetPayer().Address() == address
}

// GetSponsorSignature returns the sponsor's signature, or zero bytes for another kind.
func (t *Transfer) GetSponsorSignature() (signature Ed25519Signature) {
	if t.Kind() == KindSponsored {
		copy(signature[:], t.extension[t.getSignatureOffset():])
	}
	return signature
}

// SignAsSponsor adds the sponsor's signature. It covers the ID, so Sender must be set.
func (t *Transfer) SignAsSponsor(chainID Hash, key PrivateKey) error {
	if sponsor, isSponsored := t.GetSponsor(); !isSponsored || sponsor != key.PublicKey() {
		return newInvalidError("the transfer does not name key %x as its sponsor", key.PublicKey())
	}
	t.SetSponsorSignature(key.Sign(t.BuildSponsorMessage(chainID)))
	return nil
}

// SetSponsorSignature requires a sponsored transfer.
func (t *Transfer) SetSponsorSignature(signature Ed25519Signature) {
	t.extension = t.extension[:t.getSignatureOffset()] + string(signature[:])
}

// BuildSponsorMessage returns what the sponsor signs.
func (t *Transfer) BuildSponsorMessage(chainID Hash) []byte {
	return buildTransferMessage(chainID, hashSponsorship(t.ComputeID(chainID)))
}

// verifySponsors sets the error of each transfer that has none yet and whose sponsor's signature is invalid.
// ids and errs are parallel to transfers.
func verifySponsors(chainID Hash, transfers []*Transfer, ids []Hash, errs []error) {
	var signers []*Transfer
	var signedHashes []Hash
	var indexes []int
	for index, transfer := range transfers {
		if transfer.Kind() == KindSponsored && errs[index] == nil {
			sponsor, _ := transfer.GetSponsor()
			signer := &Transfer{Sender: sponsor, Signature: transfer.GetSponsorSignature()}
			signers, signedHashes, indexes = append(signers, signer), append(signedHashes, hashSponsorship(ids[index])), append(indexes, index)
		}
	}
	if len(signers) == 0 {
		return
	}
	for position, isSigned := range verifyTransferSignatures(chainID, signers, signedHashes) {
		if !isSigned {
			errs[indexes[position]] = newInvalidError("second signature is not the sponsor's for chain %s", chainID)
		}
	}
}

// Deposit holds the keys of a new bond. Each signs the owner's key and both of them, so that nobody else can bond either.
type Deposit struct {
	NodeKey          PublicKey
	CheckerKey       BLSKey
	NodeSignature    Ed25519Signature
	CheckerSignature Signature
}

// NewDeposit returns the keys' consent to a bond of owner.
func NewDeposit(chainID Hash, owner PublicKey, nodeKey PrivateKey, checkerKey *bls.SecretKey) Deposit {
	deposit := Deposit{NodeKey: nodeKey.PublicKey(), CheckerKey: checkerKey.PublicKey().Bytes()}
	message := buildDepositMessage(chainID, owner, &deposit)
	deposit.NodeSignature, deposit.CheckerSignature = nodeKey.Sign(message), checkerKey.Sign(message)
	return deposit
}

func (d *Deposit) transcode(c *codec) {
	c.codeFixed(d.NodeKey[:])
	c.codeFixed(d.CheckerKey[:])
	c.codeFixed(d.NodeSignature[:])
	c.codeFixed(d.CheckerSignature[:])
}

// Verify reports whether the checker key is a valid point in its only encoding, and both keys signed for owner.
// The checker's signature is its proof of possession, because the message holds the key.
func (d *Deposit) Verify(chainID Hash, owner PublicKey) bool {
	message := buildDepositMessage(chainID, owner, d)
	key, err := bls.ParsePublicKey(d.CheckerKey[:])
	return err == nil && key.Bytes() == d.CheckerKey && d.NodeKey.Verify(message, d.NodeSignature) && key.Validate() && key.Verify(message, d.CheckerSignature)
}

// SetDeposit makes the transfer a deposit. It changes the ID, so it precedes Sign.
func (t *Transfer) SetDeposit(deposit Deposit) { t.setKind(KindDeposit, Encode(&deposit)) }

// GetDeposit returns the bond's keys, or false for another kind.
func (t *Transfer) GetDeposit() (deposit Deposit, isDeposit bool) {
	if t.Kind() != KindDeposit {
		return Deposit{}, false
	}
	deposit.transcode(&codec{data: []byte(t.extension[1:]), isDecoding: true})
	return deposit, true
}

// checkKind makes the stateless checks of a transfer's kind, other than the signatures'.
func (e *Epoch) checkKind(transfer *Transfer) error {
	if err := e.checkKindExists(transfer); err != nil {
		return err
	}
	if transfer.Kind() == KindPayout {
		return newInvalidError("a payout is valid only among the payouts that start an epoch")
	}
	if sponsor, isSponsored := transfer.GetSponsor(); isSponsored && sponsor == transfer.Sender {
		return newInvalidError("the sponsor is the sender")
	}
	return nil
}

func (e *Epoch) checkKindExists(transfer *Transfer) error {
	if transfer.extension != "" && !e.isVersion3 {
		return newInvalidError("transfer kind %d needs protocol version 3, the chain has version %d", transfer.Kind(), e.GetVersion())
	}
	return nil
}

// checkKindsExist checks that the epoch's version has the kind of each transfer. Decode accepts those of every version.
func (e *Epoch) checkKindsExist(transfers []Transfer) error {
	for index := range transfers {
		if err := e.checkKindExists(&transfers[index]); err != nil {
			return err
		}
	}
	return nil
}

// compareSignatures orders transfers that have one ID.
func compareSignatures(a, b *Transfer) int {
	return cmp.Or(bytes.Compare(a.Signature[:], b.Signature[:]), strings.Compare(a.extension, b.extension))
}

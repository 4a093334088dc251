package protocol

// MaxPayoutCount bounds the payouts of one epoch.
const MaxPayoutCount = MaxListedCount

var (
	// treasuryKey is a hash, so nobody knows its secret key. Under ZIP-215, anyone could sign for a key of zero bytes.
	treasuryKey     = PublicKey(hashTagged(tagTreasury))
	treasuryTrieKey = GetTreasuryAddress().TrieKey()
)

// GetTreasuryAddress returns the account that holds the fees and stakes of version 3. Its nonce counts the deposits.
func GetTreasuryAddress() Address { return treasuryKey.Address() }

// GetDepositMarker returns the account whose nonce is the position, from 1, of the executed deposit with id.
// No key has this address, so only that deposit can change the nonce.
func GetDepositMarker(id Hash) Address { return Address(hashTagged(tagDepositMarker, id[:])) }

// Payout is one payment from the treasury.
type Payout struct {
	Recipient Address
	Amount    uint64
}

// Payouts are the payments with which an epoch's first block starts.
type Payouts []Payout

func (p *Payouts) transcode(c *codec) {
	codeList(c, (*[]Payout)(p), MaxPayoutCount, 40, func(payout *Payout, c *codec) {
		c.codeFixed(payout.Recipient[:])
		c.codeUint64(&payout.Amount)
	})
}

// Hash returns EpochRecord.PayoutsHash.
func (p Payouts) Hash() Hash { return hashEncoded(tagPayouts, &p) }

// ListTransfers returns the payouts as the transactions of the block with number. Nonce and Expiry make each ID unique.
func (p Payouts) ListTransfers(number uint64) []Transfer {
	transfers := make([]Transfer, len(p))
	for index, payout := range p {
		transfers[index] = Transfer{Sender: treasuryKey, Recipient: payout.Recipient, Amount: payout.Amount, Nonce: uint64(index), Expiry: number}
		transfers[index].setKind(KindPayout, nil)
	}
	return transfers
}

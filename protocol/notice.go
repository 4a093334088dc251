package protocol

import "slices"

// NoticeKind names the change that a notice asks of the next update.
type NoticeKind uint8

const (
	// NoticeExit is an owner's request to leave. It backs a bit of Update.Exiting.
	NoticeExit NoticeKind = iota + 1
	// NoticeHeartbeat is a suspected bond's proof of life. It backs a bit of Update.Alive.
	NoticeHeartbeat
	// NoticeDoubleVote is votes for two sealed headers at one height. It backs bits of Update.Guilty.
	NoticeDoubleVote
	// NoticeInvalidVote is a vote for a bucket with a fraud proof. It backs bits of Update.Guilty.
	NoticeInvalidVote
	// NoticeConfiguration backs Update.Configuration.
	NoticeConfiguration
)

// Notice is a change that hosts require of the next update. Only the fields of its kind are encoded.
type Notice struct {
	Kind NoticeKind
	// BondID and Signature are set for an exit and a heartbeat.
	BondID    uint64
	Signature Ed25519Signature
	// Headers is set for a double vote.
	Headers [2]SealedHeader
	// Votes is parallel to Headers. An invalid vote is Votes[0].
	Votes         [2]Vote
	Fraud         FraudProof
	Configuration SignedConfiguration
}

func (n *Notice) transcode(c *codec) {
	c.codeUint8((*uint8)(&n.Kind))
	switch n.Kind {
	case NoticeExit, NoticeHeartbeat:
		c.codeUint64(&n.BondID)
		c.codeFixed(n.Signature[:])
	case NoticeDoubleVote:
		for side := range 2 {
			n.Headers[side].transcode(c)
			n.Votes[side].transcode(c)
		}
	case NoticeInvalidVote:
		n.Fraud.transcode(c)
		n.Votes[0].transcode(c)
	case NoticeConfiguration:
		n.Configuration.transcode(c)
	default:
		c.fail("notice kind is %d, expected 1 to 5", n.Kind)
	}
}

// MaxNoticeListCount bounds a NoticeList.
const MaxNoticeListCount = 1024

// NoticeList is a list of notices that encodes as one value: a count, then each notice.
type NoticeList []Notice

func (l *NoticeList) transcode(c *codec) {
	codeList(c, (*[]Notice)(l), MaxNoticeListCount, 1+8+len(Ed25519Signature{}), (*Notice).transcode)
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (l *NoticeList) MarshalBinary() ([]byte, error) { return Encode(l), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (l *NoticeList) UnmarshalBinary(data []byte) error { return Decode(data, l) }

// NewExitNotice returns the owner's exit of the bond with bondID.
func NewExitNotice(chainID Hash, bondID uint64, ownerKey PrivateKey) *Notice {
	return &Notice{Kind: NoticeExit, BondID: bondID, Signature: ownerKey.Sign(buildExitMessage(chainID, bondID))}
}

// NewHeartbeatNotice returns the answer to the bond's current suspicion. It answers no later one.
func NewHeartbeatNotice(chainID Hash, bond *Bond, nodeKey PrivateKey) *Notice {
	return &Notice{Kind: NoticeHeartbeat, BondID: bond.ID, Signature: nodeKey.Sign(buildHeartbeatMessage(chainID, bond))}
}

// VerifyNotice returns the indexes into table of the bonds that notice changes, and an error if it changes nothing.
// A configuration has no indexes. table is that of the chain's latest epoch.
func VerifyNotice(chain *Chain, table *BondTable, notice *Notice) ([]uint32, error) {
	if !chain.GetLatestEpoch().isVersion3 {
		return nil, newInvalidError("a notice needs protocol version 3, the chain has version %d", chain.GetLatestEpoch().GetVersion())
	}
	var guiltyKeys map[BLSKey]bool
	var err error
	switch notice.Kind {
	case NoticeExit, NoticeHeartbeat:
		return verifyBondNotice(chain.ID, table, notice)
	case NoticeConfiguration:
		return nil, chain.GetLatestEpoch().VerifyConfiguration(table, &notice.Configuration)
	case NoticeDoubleVote:
		guiltyKeys, err = verifyDoubleVote(chain, notice)
	case NoticeInvalidVote:
		guiltyKeys, err = verifyInvalidVote(chain, &notice.Fraud, &notice.Votes[0])
	default:
		err = newInvalidError("notice kind %d is unknown", notice.Kind)
	}
	if err != nil {
		return nil, err
	}
	var indexes []uint32
	for index := range table.Bonds {
		if bond := &table.Bonds[index]; guiltyKeys[bond.CheckerKey] && bond.CanForfeit() {
			indexes = append(indexes, uint32(index))
		}
	}
	if len(indexes) == 0 {
		return nil, newInvalidError("the evidence convicts no bond that can forfeit its stake")
	}
	return indexes, nil
}

func verifyBondNotice(chainID Hash, table *BondTable, notice *Notice) ([]uint32, error) {
	for index := range table.Bonds {
		if bond := &table.Bonds[index]; bond.ID == notice.BondID {
			if err := bond.VerifyNotice(chainID, notice); err != nil {
				return nil, err
			}
			return []uint32{uint32(index)}, nil
		}
	}
	return nil, newInvalidError("the table has no bond %d", notice.BondID)
}

// VerifyNotice checks that an exit or a heartbeat with the bond's ID changes the bond.
func (b *Bond) VerifyNotice(chainID Hash, notice *Notice) error {
	isApplicable, key, message := b.CanExit(), b.OwnerKey, buildExitMessage(chainID, b.ID)
	if notice.Kind == NoticeHeartbeat {
		isApplicable, key, message = b.IsSuspected(), b.NodeKey, buildHeartbeatMessage(chainID, b)
	}
	if !isApplicable {
		return newInvalidError("the notice does not change bond %d", b.ID)
	} else if !key.Verify(message, notice.Signature) {
		return newInvalidError("the notice for bond %d is not signed by key %x", b.ID, key)
	}
	return nil
}

// verifyDoubleVote returns the keys that signed both votes. The votes' epochs may give one index to different keys.
func verifyDoubleVote(chain *Chain, notice *Notice) (map[BLSKey]bool, error) {
	// A host that voted above the last number of version 2 votes at those heights again after the migration.
	if !notice.Headers[0].Header.IsVersion3 || !notice.Headers[1].Header.IsVersion3 {
		return nil, newInvalidError("only votes of protocol version 3 forfeit a stake")
	}
	if err := chain.verifyDoubleSeal(&notice.Headers[0], &notice.Headers[1]); err != nil {
		return nil, err
	}
	var sharedKeys map[BLSKey]bool
	for side := range 2 {
		epoch, keys := chain.GetEpoch(notice.Headers[side].Header.Number), map[BLSKey]bool{}
		if err := epoch.VerifyVote(&notice.Headers[side], &notice.Votes[side]); err != nil {
			return nil, err
		}
		for _, checker := range notice.Votes[side].Checkers {
			if key := epoch.pool.getKey(checker); side == 0 || sharedKeys[key] {
				keys[key] = true
			}
		}
		sharedKeys = keys
	}
	return sharedKeys, nil
}

// verifyInvalidVote returns the keys of the vote's signers whose bucket is the invalid one.
func verifyInvalidVote(chain *Chain, proof *FraudProof, vote *Vote) (map[BLSKey]bool, error) {
	if !proof.IsSealed || !proof.Header.IsVersion3 {
		return nil, newInvalidError("only votes for a sealed header of protocol version 3 forfeit a stake")
	}
	epoch, sealed := chain.GetFraudEpoch(proof), &SealedHeader{Header: proof.Header, Seal: proof.Seal}
	// The proof comes first, because the vote may load an old epoch's pool.
	if _, err := chain.VerifyFraudProof(proof); err != nil {
		return nil, err
	}
	if err := epoch.VerifyVote(sealed, vote); err != nil {
		return nil, err
	}
	keys := map[BLSKey]bool{}
	for _, checker := range epoch.NewCommittees(sealed.Seed()).Draw(vote.Draw).Committee(proof.Data.Bucket) {
		if _, hasVoted := slices.BinarySearch(vote.Checkers, checker); hasVoted {
			keys[epoch.pool.getKey(checker)] = true
		}
	}
	return keys, nil
}

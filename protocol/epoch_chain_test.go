package protocol_test

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/bls"
)

// newChangedNetwork returns a network in its third epoch of version 3. That epoch replaces checker 0 and a producer,
// so every other checker's index falls by 1.
func newChangedNetwork(t testing.TB) *migratedNetwork {
	n := newMigratedNetwork(t, newVersion3Options(12, 3, 2))
	n.addBlock(n.newDeposit(0, testBondAmount, n.newKeys(0, getNodeKey(0), 0)))
	n.startEpoch(n.newUpdate())
	n.addBlock(n.newTransfer(1, testchain.GetAddress(2), 1, 100, nil))
	update, configuration := n.newUpdate(), n.newConfiguration()
	shares := n.replaceProducer(&configuration)
	update.Configuration = n.signConfiguration(configuration, shares)
	update.Exiting.Set(0)
	update.Alive.Set(12)
	n.announceEpoch(update, shares)
	n.payPayouts()
	return n
}

func TestLightClientVerifiesEachReceiptUnderItsEpoch(t *testing.T) {
	t.Parallel()
	n := newChangedNetwork(t)
	receipt := n.buildReceipt(n.addBlock(n.newTransfer(3, testchain.GetAddress(4), math.MaxUint64-9, 9, nil)), 0)
	for count := range len(n.proofs) {
		_, err := n.openLightChain(n.proofs[:count]...).VerifyReceipt(receipt)
		requireError(t, err, protocol.ErrUnknownEpoch)
	}
	light := n.openLightChain(n.proofs...)
	for _, receipt := range []*protocol.Receipt{receipt, n.lastOldBlock.BuildReceipt(0), n.lastOldBlock.BuildReceipt(1)} {
		_, err := light.VerifyReceipt(copyValue(receipt))
		requireNoError(t, err)
	}

	// Once the client knows a boundary, the previous epoch certifies nothing beyond it.
	stale := *n
	stale.chain = n.openLightChain(n.proofs[:2]...)
	header := n.head
	header.RegistryHash = n.proofs[1].Record.Hash()
	requireNoError(t, stale.chain.VerifyCertificate(stale.certify(header)))
	requireError(t, light.VerifyCertificate(stale.certify(header)), protocol.ErrInvalid)
	requireError(t, light.VerifyCertificate(n.certify(header)), protocol.ErrInvalid)
	header = n.proofs[2].Certificate.Header
	header.RegistryHash[0] ^= 1
	if err := light.VerifyCertificate(n.certify(header)); err == nil || errors.Is(err, protocol.ErrUnknownEpoch) {
		t.Errorf("a past epoch's certificate with another epoch_hash gives %v, expected a final refusal", err)
	}
}

func TestForgedEpochProofsAreRefused(t *testing.T) {
	t.Parallel()
	n := newChangedNetwork(t)
	// announce lets the rightful signers name the edited record.
	announce := func(index int, edit func(*protocol.EpochRecord, *protocol.Header)) *protocol.EpochProof {
		proof := copyValue(n.proofs[index])
		header := &proof.Certificate.Header
		if edit(&proof.Record, header); index == 0 {
			header.RegistryHash = proof.Record.Hash()
		} else {
			header.NextEpochHash = proof.Record.Hash()
		}
		proof.Certificate = *n.certify(*header)
		return proof
	}
	editRecord := func(index int, edit func(*protocol.EpochRecord)) *protocol.EpochProof {
		return announce(index, func(record *protocol.EpochRecord, _ *protocol.Header) { edit(record) })
	}
	unannounced, unsigned := copyValue(n.proofs[2]), copyValue(n.proofs[2])
	unnamed := copyValue(n.proofs[0])
	unnamed.Record.TimestampMS++
	unannounced.Record.TimestampMS++
	unsigned.Certificate.Signature = n.proofs[1].Certificate.Signature
	selfSigned := *n.proofs[2]
	header := n.head
	header.NextEpochHash = selfSigned.Record.Hash()
	selfSigned.Certificate = *n.certify(header)
	// Anyone can seal under a key of their own choice, and the pool's votes alone must not suffice.
	configuration, resealed := n.newFirstConfiguration(), *n
	resealed.sealShares = [][]*bls.SecretKey{nil, n.replaceProducer(&configuration)}
	otherSealKey := editRecord(0, func(record *protocol.EpochRecord) { record.Configuration.SealKey = configuration.SealKey })
	otherSealKey.Certificate = *resealed.certify(otherSealKey.Certificate.Header)
	for name, test := range map[string]struct {
		knownCount int
		proof      *protocol.EpochProof
	}{
		"unannounced record":      {2, unannounced},
		"unsigned announcement":   {2, unsigned},
		"signed by its own pool":  {2, &selfSigned},
		"skipped epoch":           {1, n.proofs[2]},
		"repeated epoch":          {3, n.proofs[2]},
		"announced by older pool": {2, announce(2, func(_ *protocol.EpochRecord, header *protocol.Header) { *header = n.proofs[0].Certificate.Header })},
		"wrong link":              {2, editRecord(2, func(r *protocol.EpochRecord) { r.PreviousHash[0] ^= 1 })},
		"removal out of range":    {2, editRecord(2, func(r *protocol.EpochRecord) { r.Removed[0] = 12 })},
		"repeated removal":        {2, editRecord(2, func(r *protocol.EpochRecord) { r.Removed, r.Added = []uint32{1, 1}, nil })},
		"addition out of range":   {2, editRecord(2, func(r *protocol.EpochRecord) { r.Added[0].Index = 12 })},
		"key off the curve":       {2, editRecord(2, func(r *protocol.EpochRecord) { r.Added[0].Key[9] ^= 1 })},
		"empty pool":              {2, editRecord(2, func(r *protocol.EpochRecord) { r.Removed, r.Added = listIndexes(12), nil })},
		"first: no configuration": {0, editRecord(0, func(r *protocol.EpochRecord) { r.Configuration = nil })},
		"first: other parameter":  {0, editRecord(0, func(r *protocol.EpochRecord) { r.Configuration.Parameters.MinFee++ })},
		"first: other producer":   {0, editRecord(0, func(r *protocol.EpochRecord) { r.Configuration.Producers[0].NodeKey[0] ^= 1 })},
		"first: other pool": {0, editRecord(0, func(r *protocol.EpochRecord) {
			r.Removed, r.Added = []uint32{0}, []protocol.AddedChecker{{Key: protocol.BLSKey(n.genesis.Genesis.CheckerKeys)}}
		})},
		"first: unnamed record":  {0, unnamed},
		"first: other seal key":  {0, otherSealKey},
		"first: old certificate": {0, &protocol.EpochProof{Certificate: *n.lastOldBlock.Certificate, Record: n.proofs[0].Record}},
	} {
		if _, err := protocol.ApplyEpochProof(n.openLightChain(n.proofs[:test.knownCount]...), test.proof); !errors.Is(err, protocol.ErrInvalid) || errors.Is(err, protocol.ErrUnknownEpoch) {
			t.Errorf("%s: error is %v, expected a final refusal", name, err)
		}
	}
}

func TestApprovalNeedsAMajority(t *testing.T) {
	n := newMigratedNetwork(t, newVersion3Options(12, 3, 2))
	epoch, hash := n.chain.GetLatestEpoch(), protocol.Hash{1}
	half, majority := n.signQuorum(epoch, protocol.BuildApprovalMessage(n.chain.ID, hash), 6), n.signQuorum(epoch, protocol.BuildApprovalMessage(n.chain.ID, hash), 7)
	requireNoError(t, epoch.VerifyApproval(hash, &majority))
	requireError(t, epoch.VerifyApproval(hash, &half), protocol.ErrInvalid)
	requireError(t, epoch.VerifyApproval(protocol.Hash{2}, &majority), protocol.ErrInvalid)
}

func TestMigrationKeepsListsAndVoidsNoNewHeight(t *testing.T) {
	t.Parallel()
	for depth := range uint32(3) {
		n := newMigratedNetwork(t, newVersion3Options(12, 3, depth))
		old, epoch := n.genesis, n.chain.GetLatestEpoch()
		if !slices.Equal(epoch.Hosts, old.Genesis.Hosts) || epoch.GetVersion() != 3 {
			t.Errorf("the first epoch has version %d and hosts %v, expected 3 and %v", epoch.GetVersion(), epoch.Hosts, old.Genesis.Hosts)
		}
		for slot := range uint64(2) {
			requireNoError(t, n.chain.VerifyInclusionList(old.ConfirmList(old.ProposeList(slot, 0, old.NewTransfer(0, 1, 1, 0)))))
		}
		if err := n.chain.CheckAnchor(1, 2); (err != nil) != (depth == 0) {
			t.Errorf("at depth %d a later anchor for the last old slot gives %v, expected an error only in version 1", depth, err)
		}
		proposal := old.ProposeList(2, 0, n.newSponsored(0, testchain.GetAddress(1), 2, 1, 1))
		list := &protocol.InclusionList{Proposal: proposal, Anchor: 3, Quorum: n.signQuorum(epoch, n.chain.BuildConfirmationMessage(proposal.Hash(), 3), 9)}
		requireNoError(t, errors.Join(n.chain.VerifyListProposal(&proposal), n.chain.VerifyInclusionList(list)))
		list.Anchor = 2
		requireError(t, n.chain.VerifyInclusionList(list), protocol.ErrInvalid)

		// The old release may have sealed, and even voided, a child of the last block.
		abandoned := old.BuildBlock(n.lastOldBlock)
		void := old.Void(&abandoned.Header)
		requireError(t, epoch.VerifySeal(abandoned.Sealed), protocol.ErrInvalid)
		requireError(t, n.chain.VerifyCertificate(abandoned.Certificate), protocol.ErrInvalid)
		requireError(t, epoch.VerifyVoidCertificate(void), protocol.ErrInvalid)
		requireNoError(t, n.chain.GetGenesisEpoch().VerifyVoidCertificate(void))
		void.Quorum = n.signQuorum(epoch, n.chain.BuildVoidMessage(void.Height, void.HeaderHash, void.ParentHash), 9)
		requireNoError(t, epoch.VerifyVoidCertificate(void))
		if instance := (protocol.InstanceID{Height: 2}); slices.Equal(n.chain.BuildOrderingVoteMessage(instance, 0, 2, protocol.Hash{}), old.Chain.BuildOrderingVoteMessage(instance, 0, 2, protocol.Hash{})) {
			t.Error("an ordering vote from before the migration counts after it")
		}
	}
}

func TestMigrationNeedsASignedUnchangedConfiguration(t *testing.T) {
	n := newMigratedNetwork(t, newVersion3Options(12, 3, 2))
	n.chain = n.genesis.Chain
	redirected, changed := n.signConfiguration(n.newFirstConfiguration(), n.genesis.SealKeys), n.newFirstConfiguration()
	redirected.Configuration.Producers[0].PayoutAddress[0] ^= 1
	changed.Parameters.BlockIntervalMS /= 2
	for _, signed := range []*protocol.SignedConfiguration{redirected, n.signConfiguration(changed, n.genesis.SealKeys)} {
		_, err := protocol.ComputeFirstEpoch(n.chain, n.lastOldBlock.Certificate, signed)
		requireError(t, err, protocol.ErrInvalid)
	}
}

// The pools of these epochs are equal. A later pool may be so much larger that a quorum of an earlier one binds nobody.
func TestLightClientAcceptsNoListOfAnUnknownEpoch(t *testing.T) {
	t.Parallel()
	n := newMigratedNetwork(t, newVersion3Options(12, 3, 2))
	for range 2 {
		n.startEpoch(n.newUpdate())
	}
	for _, slot := range []uint64{n.head.Number - 1, n.head.Number} {
		proposal := n.genesis.ProposeList(slot, 0, n.genesis.NewTransfer(0, 1, 1, 0))
		quorum := n.signQuorum(n.chain.GetLatestEpoch(), n.chain.BuildConfirmationMessage(proposal.Hash(), slot), 9)
		for count := range len(n.proofs) + 1 {
			err := n.openLightChain(n.proofs[:count]...).VerifyInclusionList(&protocol.InclusionList{Proposal: proposal, Anchor: slot, Quorum: quorum})
			if (err == nil) != (count == len(n.proofs)) {
				t.Errorf("with %d of %d epochs the list of slot %d gives %v, expected acceptance only with all", count, len(n.proofs), slot, err)
			}
		}
	}
}

func TestLastSlotOfVersion1KeepsItsListRules(t *testing.T) {
	t.Parallel()
	n := newMigratedNetwork(t, newVersion3Options(12, 3, 0))
	slot := n.lastOldBlock.Header.Number
	if window, nextWindow := n.chain.GetListEpoch(slot).GetListWindow(), n.chain.GetListEpoch(slot+1).GetListWindow(); window != 1 || nextWindow == 1 {
		t.Errorf("the last old slot has window %d and the next %d, expected 1 and more", window, nextWindow)
	}
	proposal := n.genesis.ProposeList(slot, 0, n.newSponsored(0, testchain.GetAddress(1), 2, 1, 1))
	requireError(t, n.chain.VerifyListProposal(&proposal), protocol.ErrInvalid)
}

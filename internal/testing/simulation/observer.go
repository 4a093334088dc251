package simulation

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/sitarapay/bucketchain/internal/ledger/state"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/producer/proposal"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/bls"
)

// observer sees every message and every use of an honest key. A block counts as final, and a list as binding, as soon
// as those signatures and the dishonest keys allow a proof of it, whether or not any node has built that proof.
type observer struct {
	*simulation
	// dishonestCheckers have signed every message. They and signers are sets of key indexes.
	dishonestCheckers protocol.Bitmap
	// signers holds the checkers that signed each message, the dishonest ones included.
	signers map[string]protocol.Bitmap

	// These maps are keyed by the hash that a header or a vote holds. bodies is keyed by descriptor root.
	blocks       map[protocol.Hash]*block
	bodies       map[protocol.Hash]*body
	certificates map[protocol.Hash]*protocol.Certificate
	listSets     map[protocol.Hash]protocol.ListSet
	lists        map[protocol.Hash]*list

	// finalBlocks is indexed by number. sealedBlocks and certifiedLists are in order of creation.
	finalBlocks    []*block
	sealedBlocks   []*block
	certifiedLists []*list
	voids          map[uint64]*protocol.VoidCertificate

	// epochState is that of the latest announced epoch, and nil before version 3. nextStates holds the results of its valid updates, by epoch hash.
	epochState *protocol.EpochState
	nextStates map[protocol.Hash]*protocol.EpochState
	// updates has the keys of nextStates.
	updates map[protocol.Hash]*protocol.Update

	// notices holds every notice that an owner or a node has sent.
	notices       []*protocol.Notice
	isNoticeKnown map[string]bool

	checkedCertificates map[protocol.Hash]bool
	signing             signingChecker
	receipts            receiptChecker
	// allowedReceivers has a bit for each peer. It is empty without leaves.
	allowedReceivers map[sentMessage]uint64
}

// block is what the observer knows of one header.
type block struct {
	// sealed has the header's unique seal, which exists for the nodes only once isSealed is set.
	sealed     *protocol.SealedHeader
	hash       protocol.Hash
	committees *protocol.Committees
	isSealed   bool
	// shareSigners, and precommitSigners by round, are sets of positions.
	shareSigners     uint64
	precommitSigners map[int32]uint64
	// firstPrevoteSigners has a bit for each producer that prevoted the header in round 0.
	firstPrevoteSigners uint64
	isFromLaterRound    bool

	// certificates holds one certificate for each list set that allows one.
	certificates []*protocol.Certificate
	// votedSets holds the list set hashes that have honest votes, and voters the hosts that cast them.
	votedSets []protocol.Hash
	voters    uint64
	// votedDrawCount is above every draw that has an honest vote.
	votedDrawCount             uint32
	hasVoidVote, hasFraudProof bool

	// fault and accounts are the naive ledger's verdict and the state after a valid block. Both are nil before it.
	fault    error
	accounts testchain.Accounts
}

// body is the content of a block.
type body struct {
	transfers []protocol.Transfer
	*state.Execution
}

// list is what the observer knows of one proposal.
type list struct {
	proposal *protocol.ListProposal
	hash     protocol.Hash
	// certified is nil until a pool quorum acknowledged the proposal. isBinding reports a pool quorum of confirmations.
	certified                 *protocol.CertifiedList
	isAcknowledged, isBinding bool
	// anchor is the lowest one with that quorum. confirmers has a bit for each peer that confirmed any anchor.
	anchor, confirmers uint64
	// isLost reports that the chain omitted the list outside the stake assumption.
	isLost bool
}

func newObserver(s *simulation) *observer {
	o := &observer{
		simulation: s, dishonestCheckers: protocol.NewBitmap(len(s.scheme.checkerKeys)), signers: map[string]protocol.Bitmap{},
		blocks: map[protocol.Hash]*block{}, bodies: map[protocol.Hash]*body{}, certificates: map[protocol.Hash]*protocol.Certificate{},
		listSets: map[protocol.Hash]protocol.ListSet{}, lists: map[protocol.Hash]*list{}, voids: map[uint64]*protocol.VoidCertificate{},
		epochState: s.chain.GetFirstEpochState(), nextStates: map[protocol.Hash]*protocol.EpochState{}, updates: map[protocol.Hash]*protocol.Update{},
		checkedCertificates: map[protocol.Hash]bool{},
		isNoticeKnown:       map[string]bool{}, allowedReceivers: map[sentMessage]uint64{},
	}
	o.signing = signingChecker{
		observer: o, signedHeaders: map[signerHeight]*block{}, orderingRecords: map[orderingPosition]protocol.Hash{}, participations: map[signerInstance]*participation{},
	}
	o.receipts.observer = o
	for checker := range s.chain.GetGenesisEpoch().CheckerCount {
		if s.IsHostDishonest[s.chain.GetGenesisEpoch().FindHost(checker)] {
			o.dishonestCheckers.Set(checker)
		}
	}
	certificate := s.chain.GenesisCertificate()
	genesis := o.addHeader(&certificate.Header)
	genesis.accounts, genesis.certificates = newGenesisAccounts(), []*protocol.Certificate{certificate}
	o.finalBlocks, o.certificates[certificate.Hash()] = []*block{genesis}, certificate
	return o
}

func (o *observer) getFinalNumber() uint64 { return uint64(len(o.finalBlocks) - 1) }

func (o *observer) getHead() *block { return o.finalBlocks[len(o.finalBlocks)-1] }

func (b *block) getHeader() *protocol.Header { return &b.sealed.Header }

func (o *observer) addHeader(header *protocol.Header) *block {
	hash := header.Hash()
	if o.blocks[hash] == nil {
		b := &block{sealed: &protocol.SealedHeader{Header: *header}, hash: hash, precommitSigners: map[int32]uint64{}}
		b.sealed.Seal, o.blocks[hash] = o.getEpoch(b).Scheme.(*linearScheme).signSeal(o.chain.BuildSealMessage(hash)), b
	}
	return o.blocks[hash]
}

// getEpoch returns the epoch whose pool signs b.
func (o *observer) getEpoch(b *block) *protocol.Epoch {
	if parent := o.blocks[b.getHeader().ParentHash]; parent != nil {
		return o.chain.GetChildEpoch(parent.getHeader())
	}
	return o.chain.GetEpoch(b.getHeader().Number)
}

func (o *observer) getCommittees(b *block) *protocol.Committees {
	if b.committees == nil {
		b.committees = o.getEpoch(b).NewCommittees(b.sealed.Seed())
	}
	return b.committees
}

func (o *observer) addBody(transfers []protocol.Transfer, execution *state.Execution) {
	o.bodies[protocol.NewDescriptorTree(execution.Descriptors).Root()] = &body{transfers, execution}
}

func (o *observer) addList(proposal *protocol.ListProposal) *list {
	hash := proposal.Hash()
	if o.lists[hash] == nil {
		o.lists[hash] = &list{proposal: proposal, hash: hash}
	}
	return o.lists[hash]
}

// observeMessage records the preimages of the hashes that signatures cover. sender is nil if it is dishonest.
func (o *observer) observeMessage(sender *node, message wire.Message) {
	switch m := message.(type) {
	case *wire.ProposalBody:
		if o.addHeader(&m.Header); sender != nil {
			o.checkOpenedInstance(sender, &m.Header)
		}
		if m.Named != nil {
			o.certificates[m.Named.Hash()] = m.Named
		}
	case *wire.Ordering:
		o.signing.observeOrdering(sender, m)
	case *wire.SealShare:
		if sender != nil {
			o.signing.observeSealShare(sender, o.blocks[m.HeaderHash])
		}
	case *wire.SealQuery:
		if sender != nil {
			o.signing.getParticipation(sender, m.Instance).hasQueried = true
		}
	case *wire.SealedBlock:
		o.listSets[m.ListSet.Hash()] = m.ListSet
	case *wire.BackupRequest:
		o.listSets[m.ListSet.Hash()] = m.ListSet
	case *wire.Vote:
		if sender != nil {
			o.checkDurableVote(sender, &m.Vote)
		}
	case *wire.ListProposal:
		o.addList(&m.Proposal)
	case *wire.Final:
		if sender != nil {
			o.checkAnnouncedCertificate(sender, &m.Certificate)
		}
	case *wire.Announcement:
		if sender != nil {
			o.checkAnnouncedCertificate(sender, &m.Certificate)
		}
	case *wire.GossipRecord:
		o.observeFraudProof(sender, m.Key)
	case *wire.GossipNotice:
		for _, offer := range m.Offers {
			o.observeFraudProof(sender, offer.Key)
		}
	case *wire.SnapshotChunkRequest:
		if sender != nil && sender.process != nil {
			sender.process.snapshotNumber = max(sender.process.snapshotNumber, m.Number)
		}
	case *wire.UpdateProposal:
		o.observeUpdate(&m.Update)
	case *wire.Notices:
		o.observeNotices(m.Notices)
	case *wire.EpochStatePart:
		o.countIf(len(m.Data) > 0, counterStateDownload)
	case *wire.EpochProofs:
		o.countIf(len(m.Proofs) > 1, counterSkippedEpochs)
	case *wire.SnapshotChunk:
		o.count(counterSnapshotChunk)
	case *wire.StoredBuckets:
		o.count(counterStoredBucket)
	}
}

// splitMessage inverts protocol.BuildMessage.
func splitMessage(message []byte) (purpose string, fields []byte) {
	prefix, rest, _ := bytes.Cut(message, []byte{0})
	return string(prefix[bytes.LastIndexByte(prefix, '/')+1:]), rest[len(protocol.Hash{}):]
}

// observedKeys are the checker keys of one honest host, by key index.
type observedKeys struct{ node *node }

func (k observedKeys) Sign(message []byte, checkers []uint32) protocol.Signature {
	o := k.node.simulation.observer
	signers := bytes.Clone(o.getSigningKeys(message))
	for _, checker := range checkers {
		if !slices.Contains(o.listOwnKeyIndexes(k.node.peer), checker) {
			o.reportViolation(PromiseNoProcessFault, "%s signs for checker %d of another host", k.node.name, checker)
		}
		protocol.Bitmap(signers).Set(checker)
	}
	o.signers[string(message)] = signers
	switch purpose, fields := splitMessage(message); purpose {
	case "vote":
		o.observeVote(k.node, o.blocks[protocol.Hash(fields)], protocol.Hash(fields[64:]), binary.BigEndian.Uint32(fields[96:]), checkers)
	case "void", "void v3":
		o.observeVoidVote(k.node, o.blocks[protocol.Hash(fields[8:])])
	case "approve":
		o.checkApproval(k.node, protocol.Hash(fields))
	case "acknowledge":
		o.observeAcknowledgement(protocol.Hash(fields))
	case "confirm":
		o.observeConfirmation(k.node, fields)
	}
	return encodeScalar(o.scheme.signGroups(protocol.SignerGroup{Message: message, Checkers: checkers}))
}

// observedSealKey is the seal share key that one production producer has in epoch.
type observedSealKey struct {
	node  *node
	epoch *protocol.Epoch
}

func (k observedSealKey) Sign(message []byte) [bls.SignatureSize]byte {
	o := k.node.simulation.observer
	_, fields := splitMessage(message)
	o.signing.checkShareQuorum(k.node, o.blocks[protocol.Hash(fields)])
	o.countIf(k.epoch.Index > 1 && !slices.Contains(o.listProducerPositions(o.chain.GetEpoch(k.epoch.FirstNumber-1)), k.node.peer), counterProducerReturned)
	return k.epoch.Scheme.(*linearScheme).signShare(slices.Index(o.listProducerPositions(k.epoch), k.node.peer), message)
}

// observedPolicy gives the observer the content of each block that a production producer executes.
type observedPolicy struct {
	proposal.Policy
	observer *observer
}

func (p observedPolicy) ExecuteBlock(input proposal.BlockInput) (*state.Execution, error) {
	execution, err := p.Policy.ExecuteBlock(input)
	if err == nil && input.IsOwn {
		p.observer.addBody(input.Transfers, execution)
	}
	return execution, err
}

package producer

import (
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/consensus/aggregator"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// A vote request is repeated after twice the previous block's voting time, within these bounds, then with backoff.
	minRepeatInterval = 300 * time.Millisecond
	maxRepeatInterval = time.Second
	// listSetInterval is the least time between vote requests with different list sets.
	listSetInterval = 100 * time.Millisecond
	// maxListSets bounds the sets that are tallied for one block. Honest sets only grow, by at least one list.
	maxListSets = protocol.MaxListAuthorCount + 2
	// maxSealsPerHeight bounds the sealed headers whose votes are kept. More than one means a dishonest quorum.
	maxSealsPerHeight = 4
	// keptHeightCount is the count of finished heights whose late votes are recorded.
	keptHeightCount = 2
)

// sealedBlock is a verified sealed header of a recent height, with the votes for it.
type sealedBlock struct {
	sealed     *protocol.SealedHeader
	hash       protocol.Hash
	committees *protocol.Committees
	// uptime and sealTime tell when this producer learned the seal.
	uptime   time.Duration
	sealTime time.Time
	// parent is the certificate that the header names, and void that of the previous height. Either may be nil.
	parent *protocol.Certificate
	void   *protocol.VoidCertificate
	// buckets is nil until this producer has executed the block, and after its height.
	buckets []protocol.BucketData

	// aggregator is nil if the height was finished when the seal arrived.
	aggregator *aggregator.Aggregator
	voidVotes  *aggregator.Collector
	// listSets holds the tallied sets. The last is the one that is requested.
	listSets []protocol.ListSet
	// backups holds every requested backup committee, for a block that is executed after the request.
	backups                                 []wire.Committee
	repeatInterval, nextRepeat, nextListSet time.Duration
	votes                                   voteRecord
}

// stop ends the aggregation. Late votes are still recorded.
func (b *sealedBlock) stop() {
	if b.aggregator != nil {
		b.aggregator.Stop()
	}
	if b.voidVotes != nil {
		b.voidVotes.Close()
	}
	b.buckets = nil
}

func (b *sealedBlock) getListSet() protocol.ListSet {
	if len(b.listSets) == 0 {
		return nil
	}
	return b.listSets[len(b.listSets)-1]
}

func (p *Producer) findSealedBlock(hash protocol.Hash) *sealedBlock {
	for _, block := range p.sealedBlocks {
		if block.hash == hash {
			return block
		}
	}
	return nil
}

// isSealStorable reports whether sealed is new, and of a recent height that has room for it.
func (p *Producer) isSealStorable(header *protocol.Header) bool {
	count := 0
	for _, block := range p.sealedBlocks {
		if block.sealed.Header == *header {
			return false
		} else if block.sealed.Header.Height == header.Height {
			count++
		}
	}
	return count < maxSealsPerHeight && header.Height <= p.height.index && header.Height+keptHeightCount >= p.height.index
}

// handleSealedBlock learns a seal from a peer, and the outcome of the previous height from its attachments.
func (p *Producer) handleSealedBlock(sender wire.Peer, message *wire.SealedBlock) {
	sealed := &message.Sealed
	if message.Parent != nil && sealed.Header.Height > p.height.index {
		p.handleCertificate(sender, message.Parent)
	}
	if message.Void != nil {
		p.handleVoid(sender, message.Void)
	}
	if sealed.Header.Height > p.height.index {
		if sender.IsProducer(p.chain) {
			p.bufferEarly(sender, sealed.Header.Height, &wire.SealedBlock{Sealed: *sealed})
		}
		return
	}
	attachParent := func() {
		block := p.findSealedBlock(sealed.Header.Hash())
		if block != nil && block.parent == nil && message.Parent != nil && message.Parent.Hash() == sealed.Header.ParentCertificateHash {
			block.parent = message.Parent
		}
	}
	attachParent()
	p.verify(sender, func() bool { return p.isSealStorable(&sealed.Header) }, func() error { return p.chain.VerifySeal(sealed) }, func() {
		p.acceptSeal(sealed)
		attachParent()
	})
}

// acceptSeal starts to collect the votes for a verified seal. The first seal of the open height is also sent to hosts.
func (p *Producer) acceptSeal(sealed *protocol.SealedHeader) {
	if !p.isSealStorable(&sealed.Header) {
		return
	}
	h := p.height
	block := &sealedBlock{
		sealed: sealed, hash: sealed.Header.Hash(), committees: p.chain.NewCommittees(sealed.Seed()), uptime: p.uptime, sealTime: p.loop.Now(),
	}
	p.sealedBlocks = append(p.sealedBlocks, block)
	p.gossip.ObserveSealedHeader(sealed)
	if sealed.Header.Height == h.index && h.isOpen() {
		p.startAggregation(block)
	}
	p.replayEarly(p.hosts)
}

func (p *Producer) startAggregation(block *sealedBlock) {
	h := p.height
	if block.void = h.void; h.parent.Hash() == block.sealed.Header.ParentCertificateHash {
		block.parent = h.parent
	}
	block.aggregator = aggregator.New(aggregator.Config{
		Verifier: p.verifier, Responsiveness: p.responsiveness, Sealed: block.sealed, Committees: block.committees,
		DisablePrediction: p.settings.DisableBackupPrediction,
		OnCertificate: func(certificate *protocol.Certificate) {
			p.finality.votingTime = p.loop.Now().Sub(block.sealTime)
			p.metrics.slowestBucket.Set(p.finality.votingTime.Seconds())
			p.acceptCertificate(certificate, true)
		},
		RequestBackups: func(listSet protocol.ListSet, requests []wire.Committee) {
			p.requestBackups(block, listSet, requests)
		},
	})
	if h.sealed != nil {
		p.logger.Error("producers sealed two headers at one height", "height", h.index, "first", h.sealed.hash, "second", block.hash)
		block.listSets = []protocol.ListSet{p.getListSet(h.getNumber())}
		block.aggregator.AddListSet(block.getListSet())
		return
	}
	h.sealed = block
	p.markStage(api.StageSeal)
	for _, earlier := range p.sealedBlocks {
		if earlier.sealed.Header.Height < h.index && earlier.aggregator != nil {
			earlier.aggregator.Close()
		}
	}
	p.distributor.Release(h.index - 1)
	c := p.requireDecidedCandidate(block.hash)
	c.header = &block.sealed.Header
	p.requestVotes(block, p.getListSet(h.getNumber()))
	p.attachBlock(c)
}

func (p *Producer) newSealedBlockMessage(block *sealedBlock, withParent bool) *wire.SealedBlock {
	message := &wire.SealedBlock{Sealed: *block.sealed, ListSet: block.getListSet(), Void: block.void}
	if withParent {
		message.Parent = block.parent
	}
	return message
}

// requestVotes asks hosts to vote over listSet, and the backups that are predicted to be needed.
func (p *Producer) requestVotes(block *sealedBlock, listSet protocol.ListSet) {
	block.listSets = append(slices.DeleteFunc(block.listSets, func(old protocol.ListSet) bool { return slices.Equal(old, listSet) }), listSet)
	if len(block.listSets) > maxListSets {
		block.aggregator.RemoveListSet(block.listSets[0])
		block.listSets = block.listSets[1:]
	}
	block.repeatInterval = clampDuration(2*p.finality.votingTime, minRepeatInterval, maxRepeatInterval)
	block.nextRepeat, block.nextListSet = p.uptime+block.repeatInterval, p.uptime+listSetInterval
	// Hosts send each vote to every producer, so for the usual, empty set one honest producer's request is enough.
	isShared, producerCount := len(listSet) == 0, len(p.peers)
	p.network.Send(p.newSealedBlockMessage(block, false), p.filterHosts(func(host int) bool {
		return !isShared || (host+producerCount-p.options.Index)%producerCount <= p.getFaultLimit()
	})...)
	p.requestBackups(block, listSet, block.aggregator.PredictBackups(listSet))
}

// attachBlock relays the buckets once the open height's block is both sealed and executed.
func (p *Producer) attachBlock(c *candidate) {
	block := p.height.sealed
	if block == nil || block.hash != c.hash || block.buckets != nil || c.phase != phaseValid {
		return
	}
	block.buckets = c.block.buckets
	if block.parent == nil {
		block.parent = c.block.body.Parent
	}
	block.votes.setRoots(c.block.body.Descriptors)
	block.aggregator.SetDescriptors(c.block.body.Descriptors)
	p.distributor.Distribute(c.header, block.committees, block.buckets)
	if len(block.backups) > 0 {
		p.distributor.Distribute(c.header, block.committees, block.buckets, block.backups...)
	}
}

func (p *Producer) requestBackups(block *sealedBlock, listSet protocol.ListSet, requests []wire.Committee) {
	// An honest producer never spreads a second header of a height, or asks for more votes on a proven fraud.
	if len(requests) == 0 || block != p.height.sealed || p.records.FindSealedFraudProof(block.hash) != nil {
		return
	}
	message := &wire.BackupRequest{Height: block.sealed.Header.Height, HeaderHash: block.hash, ListSet: listSet, Committees: requests}
	isMember := make([]bool, len(p.hosts))
	for _, committee := range requests {
		if !slices.Contains(block.backups, committee) {
			block.backups = append(block.backups, committee)
		}
		for _, checker := range block.committees.Draw(committee.Draw).Committee(committee.Bucket) {
			isMember[p.chain.FindHost(checker)] = true
		}
	}
	p.metrics.backupRequests.Add(float64(len(requests)))
	p.network.Send(message, p.filterHosts(func(host int) bool { return isMember[host] })...)
	if block.buckets != nil {
		p.distributor.Distribute(&block.sealed.Header, block.committees, block.buckets, message.Committees...)
	}
}

func (p *Producer) filterHosts(isIncluded func(host int) bool) []wire.Peer {
	return slices.DeleteFunc(slices.Clone(p.hosts), func(peer wire.Peer) bool { return !isIncluded(peer.HostIndex(p.chain)) })
}

// repeatVoteRequestIfDue asks again with a new list set, or asks the hosts whose vote or void vote is missing.
func (p *Producer) repeatVoteRequestIfDue() {
	h := p.height
	block := h.sealed
	if block == nil || p.finality.next != nil {
		return
	}
	if listSet := p.getListSet(h.getNumber()); p.uptime >= block.nextListSet && !slices.Equal(listSet, block.getListSet()) {
		p.requestVotes(block, listSet)
	}
	if p.uptime < block.nextRepeat {
		return
	}
	block.repeatInterval = min(2*block.repeatInterval, maxRepeatInterval)
	block.nextRepeat = p.uptime + block.repeatInterval
	isFraud := p.records.FindSealedFraudProof(block.hash) != nil
	p.network.Send(p.newSealedBlockMessage(block, true), p.filterHosts(func(host int) bool {
		if isFraud {
			return block.voidVotes == nil || !block.voidVotes.HasSignatureOf(host)
		}
		return !block.aggregator.HasCompleteVote(block.getListSet(), host)
	})...)
}

// releaseSealedBlocks forgets the sealed blocks of old heights.
func (p *Producer) releaseSealedBlocks() {
	p.sealedBlocks = slices.DeleteFunc(p.sealedBlocks, func(block *sealedBlock) bool {
		isOld := block.sealed.Header.Height+keptHeightCount < p.height.index
		if isOld {
			p.writeVotes(block)
			if block.aggregator != nil {
				block.aggregator.Close()
			}
		}
		return isOld
	})
	p.distributor.Release(p.height.index - 1)
}

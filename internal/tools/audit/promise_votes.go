package audit

import (
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/protocol"
)

// A checker never signs two roots for one bucket and height. A header fixes every bucket's root, so it suffices
// that no checker signs two headers at one height, in a vote, a certificate or a void certificate.

// maxUndecidedHeights bounds how far above the final height a node's claim can extend the search for votes.
const maxUndecidedHeights = 64

// statement is the claim that checkers signed a header.
type statement struct {
	checkers []uint32
	// verify is nil for a statement that has been verified.
	verify func() error
}

// signedHeader identifies a header. At pipeline depth 2, honest producers may seal a height once for each parent.
type signedHeader struct {
	hash     protocol.Hash
	instance protocol.InstanceID
}

func (a *auditor) identifyHeader(header *protocol.Header) signedHeader {
	return signedHeader{header.Hash(), a.Chain.GetInstanceID(header)}
}

// heightStatements holds the distinct statements at one height. It is safe for concurrent use.
type heightStatements struct {
	mutex    sync.Mutex
	byHeader map[signedHeader][]statement
	// isKnown has the served encodings as keys.
	isKnown map[string]bool
}

func (h *heightStatements) add(header signedHeader, encoding string, added statement) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if encoding == "" || !h.isKnown[encoding] {
		h.isKnown[encoding], h.byHeader[header] = true, append(h.byHeader[header], added)
	}
}

func (a *auditor) checkVotes(ctx context.Context) error {
	finalHeight := a.final[a.getFinalNumber()].Header.Height
	lastHeight := finalHeight + 1
	for _, node := range a.nodes {
		lastHeight = max(lastHeight, min(node.status.Height, finalHeight+maxUndecidedHeights))
	}
	certificates, evidence := map[uint64][]*protocol.Certificate{}, a.collectEvidence(ctx)
	for _, certificate := range a.certificates.values {
		certificates[certificate.Header.Height] = append(certificates[certificate.Header.Height], certificate)
	}
	heights := slices.Collect(maps.Keys(evidence))
	for height := uint64(1); height <= min(lastHeight, a.getFinalNumber()+uint64(len(a.report.VoidedHeights))+maxUndecidedHeights); height++ {
		heights = append(heights, height)
	}
	slices.Sort(heights)
	heights = slices.Compact(heights)
	parallel.Run(runtime.GOMAXPROCS(0), len(heights), func(index int) {
		height := heights[index]
		statements := &heightStatements{byHeader: map[signedHeader][]statement{}, isKnown: map[string]bool{}}
		for _, certificate := range certificates[height] {
			statements.add(a.identifyHeader(&certificate.Header), "", statement{checkers: a.listSigners(certificate)})
		}
		for _, item := range evidence[height] {
			for side := range item.Headers {
				statements.add(a.identifyHeader(&item.Headers[side].Header), "", statement{checkers: item.Votes[side].Checkers})
			}
		}
		sample, others := a.splitByBudget(index, len(heights))
		isServed := a.fetchVotes(ctx, sample, height, statements)
		if len(statements.byHeader) > 1 || len(certificates[height]) == 0 {
			isServed = a.fetchVotes(ctx, others, height, statements) || isServed
		}
		a.compareStatements(height, statements.byHeader)
		if isServed {
			a.report.update(func() { a.report.VoteHeightCount++ })
		}
	})
	slices.Sort(a.report.DoubleSealHeights)
	if a.report.VoteHeightCount == 0 {
		return fmt.Errorf("%w: no node serves a vote for any of %d heights", ErrUnavailable, len(heights))
	}
	return nil
}

// listSigners returns the checkers of a verified certificate, possibly with repeats.
func (a *auditor) listSigners(certificate *protocol.Certificate) []uint32 {
	signers, committees := certificate.Signers.Indexes(), a.Chain.GetEpoch(certificate.Header.Number).NewCommittees(certificate.SealedHeader().Seed())
	for _, backup := range certificate.Backups {
		committee := committees.Draw(backup.Draw).Committee(backup.Bucket)
		for _, position := range backup.Signers.Indexes() {
			signers = append(signers, committee[position])
		}
	}
	return signers
}

// collectEvidence returns the verified double seals and double votes by height.
func (a *auditor) collectEvidence(ctx context.Context) map[uint64][]*protocol.Evidence {
	var verified verifiedSet[protocol.Evidence, *protocol.Evidence]
	sample, _ := a.splitSample()
	visitPages(ctx, a, sample, (*client.Endpoint).ListEvidence, func(node *node, page *api.EvidencePage) string {
		for _, served := range page.Evidence {
			_, err := verified.add(served.Evidence, withEpochs(a, node, a.Chain.VerifyEvidence))
			a.checkServedData(node, "evidence", err)
		}
		return page.NextCursor
	})
	byHeight := map[uint64][]*protocol.Evidence{}
	for _, evidence := range verified.values {
		if height := evidence.Headers[0].Header.Height; evidence.Kind != protocol.EvidenceDoubleList {
			byHeight[height] = append(byHeight[height], evidence)
		}
	}
	return byHeight
}

// getHeightEpoch returns the epoch that signs at height: that of the child of the last final block below it.
func (a *auditor) getHeightEpoch(height uint64) *protocol.Epoch {
	return a.Chain.GetEpoch(uint64(sort.Search(len(a.final), func(number int) bool { return a.final[number].Header.Height >= height })))
}

// isSuperseded is Chain.IsSuperseded, also for a genesis file from before the migration. There, epoch 1 gives the last number
// of the earlier version, and the audited chain gives its height. parent is nil if it is unknown.
func (a *auditor) isSuperseded(header, parent *protocol.Header) bool {
	if header.IsVersion3 || a.Chain.Epochs != nil {
		return false
	}
	return a.Chain.IsSuperseded(header, parent) || a.getHeightEpoch(header.Height).Index > 0 || a.Chain.GetEpoch(protocol.GetClaimedNumber(header, parent)).Index > 0
}

// fetchVotes adds what nodes serve for height to statements, and reports whether that includes a vote.
func (a *auditor) fetchVotes(ctx context.Context, nodes []*node, height uint64, statements *heightStatements) bool {
	var isServed atomic.Bool
	parallel.Run(maxRequestCount/4, len(nodes), func(index int) {
		served, err := request(ctx, a, nodes[index], func(ctx context.Context) (*api.Votes, error) { return nodes[index].GetVotes(ctx, height) })
		if err != nil {
			return
		}
		var void protocol.VoidCertificate
		if protocol.Decode(served.VoidCertificate, &void) == nil && void.Height == height {
			statements.add(signedHeader{void.HeaderHash, a.Chain.NewInstanceID(height, void.ParentHash)}, string(served.VoidCertificate),
				statement{void.Quorum.Signers.Indexes(), func() error { return a.getHeightEpoch(height).VerifyVoidCertificate(&void) }})
		}
		for _, block := range served.Blocks {
			var sealed protocol.SealedHeader
			if protocol.Decode(block.SealedHeader, &sealed) != nil || sealed.Header.Height != height || a.isSuperseded(&sealed.Header, nil) {
				continue
			}
			header := a.identifyHeader(&sealed.Header)
			for _, encoded := range block.Votes {
				var vote protocol.Vote
				if protocol.Decode(encoded.Vote, &vote) == nil {
					isServed.Store(true)
					// The key includes the header and seal, so that a node cannot hide a vote by serving it under wrong ones first.
					statements.add(header, string(block.SealedHeader)+string(encoded.Vote),
						statement{vote.Checkers, func() error { return a.getHeightEpoch(height).VerifyVote(&sealed, &vote) }})
				}
			}
		}
	})
	return isServed.Load()
}

// compareStatements counts each checker that signed at height. Signatures matter only if there are two headers,
// and are verified only then. Producers serve votes as received, so an invalid one is no violation.
func (a *auditor) compareStatements(height uint64, byHeader map[signedHeader][]statement) {
	epoch := a.getHeightEpoch(height)
	// signedIndexes holds 1 plus the index of a header that the checker signed, or 0.
	signedIndexes, isDouble := make([]int, epoch.CheckerCount), protocol.NewBitmap(int(epoch.CheckerCount))
	signerCount, hasDoubleSeal, isSealed := 0, false, map[protocol.InstanceID]bool{}
	for headerIndex, header := range slices.Collect(maps.Keys(byHeader)) {
		statements := byHeader[header]
		isValid := make([]bool, len(statements))
		parallel.Run(runtime.GOMAXPROCS(0), len(statements), func(index int) {
			isValid[index] = len(byHeader) == 1 || statements[index].verify == nil || statements[index].verify() == nil
		})
		if slices.Contains(isValid, true) {
			hasDoubleSeal, isSealed[header.instance] = hasDoubleSeal || isSealed[header.instance], true
		}
		for index, statement := range statements {
			for _, checker := range statement.checkers {
				switch {
				case !isValid[index] || checker >= epoch.CheckerCount:
				case signedIndexes[checker] == 0:
					signedIndexes[checker], signerCount = headerIndex+1, signerCount+1
				case signedIndexes[checker] != headerIndex+1:
					isDouble.Set(checker)
				}
			}
		}
	}
	a.report.addChecks(PromiseNoDoubleVote, signerCount)
	if hasDoubleSeal {
		a.report.update(func() { a.report.DoubleSealHeights = append(a.report.DoubleSealHeights, height) })
	}
	for _, checker := range isDouble.Indexes() {
		if key := epoch.GetCheckerKey(checker); slices.Contains(a.DishonestHosts, findFounder(a.Chain, key)) {
			a.report.update(func() { a.report.DishonestDoubleVoteCount++ })
		} else {
			a.report.addViolation(PromiseNoDoubleVote, "checker %d of host %q signed two headers at height %d", checker, nameCulprit(a.Chain, key), height)
		}
	}
}

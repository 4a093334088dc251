package inclusion

import (
	"cmp"
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// The classes of candidates, in order of preference.
const (
	classFunded = iota
	classUnfunded
	classCount
)

// candidate is a verified transfer that competes for list space. It has a funds proof only if that covers it.
type candidate struct {
	wire.ListCandidate
	id protocol.Hash
	// source is the client that submitted the transfer, or the host that forwarded it.
	source string
}

func getClass(candidate *wire.ListCandidate) int {
	if candidate.FundsProof != nil {
		return classFunded
	}
	return classUnfunded
}

// rankCandidates returns the indexes of candidates in order of preference: funded ones first, within a class one
// per sender and source at a time, and then the lower index. A sender's transfers stay in nonce order.
func rankCandidates(candidates []*candidate) []int {
	type senderKey struct {
		class  int
		sender protocol.PublicKey
	}
	type sourceKey struct {
		class  int
		source string
	}
	classes, rounds, order := make([]int, len(candidates)), make([]int, len(candidates)), make([]int, len(candidates))
	for index := range candidates {
		classes[index], order[index] = getClass(&candidates[index].ListCandidate), index
	}
	sortByRound := func() {
		slices.SortFunc(order, func(a, b int) int {
			return cmp.Or(cmp.Compare(classes[a], classes[b]), cmp.Compare(rounds[a], rounds[b]), cmp.Compare(a, b))
		})
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(candidates[a].Transfer.Nonce, candidates[b].Transfer.Nonce) })
	senderRounds := map[senderKey]int{}
	for _, index := range order {
		key := senderKey{classes[index], candidates[index].Transfer.Sender}
		rounds[index] = senderRounds[key]
		senderRounds[key]++
	}
	sortByRound()
	clear(senderRounds)
	sourceRounds := map[sourceKey]int{}
	for _, index := range order {
		sender, source := senderKey{classes[index], candidates[index].Transfer.Sender}, sourceKey{classes[index], candidates[index].source}
		rounds[index] = max(senderRounds[sender], sourceRounds[source])
		senderRounds[sender] = rounds[index] + 1
		sourceRounds[source]++
	}
	sortByRound()
	return order
}

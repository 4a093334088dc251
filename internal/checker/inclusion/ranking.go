package inclusion

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// maxFundedNonceGap is how far a funded transfer's nonce may be above the proven one.
const maxFundedNonceGap = 1 << 16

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

// rankCandidates returns the indexes of candidates, which are in order of arrival, in order of preference: funded
// ones first, and within a class one per sender and source at a time. A sender's transfers stay in nonce order.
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

// verifyFunds checks the candidate's funds proof, if it has one, and removes a valid one that does not cover the
// transfer. It is safe for concurrent use and may block.
func (m *Manager) verifyFunds(candidate *wire.ListCandidate) error {
	certificate, proof, transfer := candidate.FundsCertificate, candidate.FundsProof, &candidate.Transfer
	candidate.FundsCertificate, candidate.FundsProof = nil, nil
	if proof == nil {
		return nil
	}
	if certificate == nil {
		return errors.New("the funds proof has no certificate")
	}
	if proof.Address != transfer.Sender.Address() {
		return fmt.Errorf("the funds proof is of account %s, the sender is %s", proof.Address, transfer.Sender.Address())
	}
	account, err := m.Chain.VerifyAccountProof(&certificate.Header, proof)
	if err != nil {
		return err
	}
	if certificate, err = m.resolveCertificate(certificate); err != nil {
		return err
	}
	if account.Balance >= transfer.Amount+transfer.Fee && transfer.Nonce >= account.Nonce && transfer.Nonce-account.Nonce <= maxFundedNonceGap {
		candidate.FundsCertificate, candidate.FundsProof = certificate, proof
	}
	return nil
}

package recovery

import (
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// namedRequestHostCount hosts are asked for a named certificate that the producers have not sent.
const namedRequestHostCount = 3

// enableListsIfHeadIsFresh lets a host without a record or a quorum of answers sign lists, once the head's header is
// provably newer than the start. Everything that the host forgot then precedes the head. Votes still need that quorum,
// which alone shows that the host has signed no stop statement (journal/bugs/withheld-recovery-answers.md).
func (g *Guard) enableListsIfHeadIsFresh() {
	head := &g.Finality.GetHead().Header
	if g.Signer.IsSigningOnlyLists() || head.Number <= g.examinedNumber {
		return
	}
	named := g.Finality.FindCertificate(head.ParentCertificateHash)
	if named == nil {
		if head.Number > g.requestedNumber {
			g.requestedNumber = head.Number
			g.Network.Send(&wire.SealedBlockRequest{HeaderHash: head.Hash()}, g.SampleHosts(namedRequestHostCount)...)
		}
		return
	}
	// Dishonest stake is less than the intersection of two pool quorums.
	if g.examinedNumber = head.Number; g.countLaterSigners(named) >= 2*g.epoch.PoolQuorum()-int(g.epoch.CheckerCount) {
		g.Signer.EnableLists(head.Number + 1)
		g.Logger.Warn("too few hosts answer, so this host signs inclusion lists but no votes", "final_number", head.Number)
	}
}

// countLaterSigners returns the count of the certificate's signers whose hosts answered that they had not signed at its height.
func (g *Guard) countLaterSigners(certificate *protocol.Certificate) (count int) {
	if g.Directory.GetEpoch(certificate.Header.Number).Base != g.epoch {
		return 0
	}
	for host := range g.epoch.Hosts {
		answer := g.answers.GetAnswer(host)
		if answer == nil || !g.isEligible(answer) || answer.SignedHeight >= certificate.Header.Height {
			continue
		}
		for checker, end := g.epoch.CheckerRange(host); checker < end; checker++ {
			if certificate.Signers.Has(checker) {
				count++
			}
		}
	}
	return count
}

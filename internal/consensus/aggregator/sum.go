package aggregator

import "github.com/sitarapay/bucketchain/protocol"

// HostSignature is an unverified signature by all checkers of Host, which must be its authenticated sender.
type HostSignature struct {
	Host      int
	Signature protocol.Signature
	// Hint is the sender's untrusted protocol.Scheme.ComputeHint, or nil.
	Hint []byte
	// Signers, if not nil, makes it a partial sum of those hosts, which are ascending, in the round with index Round.
	Signers []int
	Round   int
}

// SumSignatures aggregates the valid ones of distinct hosts' signatures of message, whatever their stake. It does not
// wait for those of suspects. onSum runs once, possibly before the return, and with no hosts if none is valid.
func SumSignatures(verifier *Verifier, message []byte, signatures []HostSignature, onSum func(hosts []int, sum protocol.Signature)) {
	g, scheme := newGroup(verifier, message, nil, nil), verifier.epoch.Scheme
	g.onChange = func() {
		if g.flush(); g.verified.total < g.claimed.total {
			return
		}
		g.isClosed = true
		verifier.dropClosedGroups()
		var hosts []int
		var points []protocol.Point
		for _, batch := range g.batches {
			points = append(points, batch.sum)
			for _, vote := range batch.votes {
				if hosts = append(hosts, vote.slot.members...); !vote.slot.isAggregate {
					hosts = append(hosts, vote.slot.host)
				}
			}
		}
		var sum protocol.Signature
		if len(points) > 0 {
			sum = scheme.EncodeSignature(scheme.Aggregate(points))
		}
		onSum(hosts, sum)
	}
	for _, signed := range signatures {
		if signed.Signers != nil {
			g.addPartialSum(signed)
		} else {
			g.addVote(signed.Host, verifier.epoch.AppendCheckers(nil, signed.Host), signed.Signature, signed.Hint)
		}
	}
	g.onChange()
}

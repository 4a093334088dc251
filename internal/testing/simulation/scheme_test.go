package simulation

import (
	"math/rand/v2"
	"testing"

	"github.com/sitarapay/bucketchain/protocol"
)

func TestLinearSchemeAcceptsOnlyTheExactSigners(t *testing.T) {
	scheme := newLinearScheme(rand.New(rand.NewPCG(1, 2)), 10, 4)
	newGroup := func(message string, checkers ...uint32) protocol.SignerGroup {
		return protocol.SignerGroup{Message: []byte(message), Checkers: checkers}
	}
	aggregate := scheme.Aggregate([]protocol.Point{
		scheme.signGroups(newGroup("a", 1)), scheme.signGroups(newGroup("a", 2)), scheme.signGroups(newGroup("b", 3)),
	})
	if !scheme.VerifyCheckers(aggregate, newGroup("a", 1, 2), newGroup("b", 3)) {
		t.Error("the aggregate of three signatures does not verify")
	}
	for name, groups := range map[string][]protocol.SignerGroup{
		"a missing signer": {newGroup("a", 1), newGroup("b", 3)},
		"an extra signer":  {newGroup("a", 1, 2, 4), newGroup("b", 3)},
		"swapped signers":  {newGroup("a", 1, 3), newGroup("b", 2)},
		"another message":  {newGroup("a", 1, 2), newGroup("c", 3)},
	} {
		if scheme.VerifyCheckers(aggregate, groups...) {
			t.Errorf("the aggregate verifies with %s", name)
		}
	}
}

func TestSealNeedsAQuorumOfValidShares(t *testing.T) {
	const producerCount = 8
	scheme, message := newLinearScheme(rand.New(rand.NewPCG(1, 2)), 1, producerCount), []byte("header")
	for subset := 1; subset < 1<<producerCount; subset++ {
		var shares []protocol.SealShare
		for producer := range producerCount {
			if subset>>producer&1 == 1 {
				shares = append(shares, protocol.SealShare{Producer: producer, Signature: scheme.signShare(producer, message)})
			}
		}
		seal, err := scheme.CombineSealShares(shares)
		requireSuccess(t, err)
		if isValid := scheme.VerifySeal(message, seal); isValid != (len(shares) >= protocol.Quorum(producerCount)) {
			t.Errorf("the shares of producers %08b give a valid seal: %t", subset, isValid)
		}
	}
	if scheme.VerifySealShare(message, protocol.SealShare{Producer: 1, Signature: scheme.signShare(0, message)}) {
		t.Error("the share of producer 0 verifies for producer 1")
	}
}

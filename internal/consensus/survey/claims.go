// Package survey answers many hosts' recovery queries with one query to the pool. A Coordinator commits to the
// requesters' nonces with a Merkle root, every host signs that root with its claims, and equal claims are aggregated.
// The coordinator is trusted only for liveness. journal/host-recovery.md has the argument.
package survey

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/protocol"
)

// ExtractClaims returns a copy of answer without its nonce, certificates and signing limits.
func ExtractClaims(answer *wire.RecoveryAnswer) *wire.RecoveryAnswer {
	claims := *answer
	claims.Nonce, claims.Final, claims.Void = 0, nil, nil
	claims.SenderLimit, claims.ReceiverLimit, claims.PeerLimits = nil, nil, nil
	return &claims
}

// IsWithinLimits reports whether answer respects the element limits of its type.
func IsWithinLimits(answer *wire.RecoveryAnswer) bool {
	return len(answer.Headers) <= wire.MaxAnswerHeaderCount && len(answer.Confirmed) <= wire.MaxAnswerListCount && len(answer.PeerLimits) <= wire.MaxAnswerLimitCount
}

// NormalizeAnswer sorts the elements of answer and removes sharedLists, so that hosts in one state have equal claims.
func NormalizeAnswer(answer *wire.RecoveryAnswer, sharedLists []wire.ListReference) {
	slices.SortFunc(answer.Headers, func(left, right protocol.SealedHeader) int { return bytes.Compare(left.Seal[:], right.Seal[:]) })
	answer.Confirmed = slices.DeleteFunc(answer.Confirmed, func(list wire.ListReference) bool { return slices.Contains(sharedLists, list) })
	slices.SortFunc(answer.Confirmed, compareLists)
}

func compareLists(left, right wire.ListReference) int {
	return cmp.Or(cmp.Compare(left.Slot, right.Slot), bytes.Compare(left.Hash[:], right.Hash[:]))
}

// ExpandClaims returns the claims that the sender of answer signs: its own, with sharedLists as confirmed.
func ExpandClaims(answer *wire.RecoveryAnswer, sharedLists []wire.ListReference) *wire.RecoveryAnswer {
	claims := ExtractClaims(answer)
	// Concat returns nil for no elements, and an empty slice has another encoding than nil.
	claims.Headers, claims.Confirmed = slices.Concat(answer.Headers), slices.Concat(sharedLists, answer.Confirmed)
	return claims
}

// HashClaims returns the hash of ExpandClaims.
func HashClaims(answer *wire.RecoveryAnswer, sharedLists []wire.ListReference) protocol.Hash {
	return protocol.HashSurveyClaims(wire.Encode(ExpandClaims(answer, sharedLists)))
}

// HasBoundedSize reports whether result respects the limits on its groups and shared lists.
func HasBoundedSize(result *wire.SurveyResult) bool {
	return len(result.Groups) <= wire.MaxSurveyGroupCount && len(result.SharedLists) <= protocol.MaxListSetSize
}

// VerifyResult checks that the groups of result are disjoint, and that their hosts signed their claims for a root
// that commits to the nonce of the host with index requester in epoch, which is -1 outside the pool.
// It verifies the sum of the groups' signatures. With proofs of possession, that proves each group's claims.
func VerifyResult(chain *protocol.Chain, epoch *protocol.Epoch, requester int, nonce uint64, result *wire.SurveyResult) error {
	hostCount := len(epoch.Hosts)
	if !HasBoundedSize(result) {
		return fmt.Errorf("%w: survey has %d groups and %d shared lists, maxima are %d and %d",
			protocol.ErrInvalid, len(result.Groups), len(result.SharedLists), wire.MaxSurveyGroupCount, protocol.MaxListSetSize)
	}
	root, isWellFormed := protocol.ComputeMerkleRoot(protocol.HashSurveyNonce(uint32(requester), nonce), result.NonceIndex, result.NonceCount, result.Path)
	if !isWellFormed || result.NonceCount > uint32(hostCount+countOutsideRequesters(epoch)) {
		return fmt.Errorf("%w: path of %d hashes does not fit nonce %d of %d from %d hosts", protocol.ErrInvalid, len(result.Path), result.NonceIndex, result.NonceCount, hostCount)
	}
	signers := protocol.NewBitmap(hostCount)
	var signerGroups []protocol.SignerGroup
	var points []protocol.Point
	for index, group := range result.Groups {
		if len(group.Hosts) != len(signers) || !IsWithinLimits(&group.Claims) {
			return fmt.Errorf("%w: survey group %d has oversized claims, or its bitmap is not for %d hosts", protocol.ErrInvalid, index, hostCount)
		}
		var checkers []uint32
		for _, host := range group.Hosts.Indexes() {
			if int(host) >= hostCount || signers.Has(host) {
				return fmt.Errorf("%w: host %d of survey group %d is out of range or in an earlier group", protocol.ErrInvalid, host, index)
			}
			signers.Set(host)
			checkers = epoch.AppendCheckers(checkers, int(host))
		}
		if len(checkers) == 0 {
			return fmt.Errorf("%w: survey group %d has no host", protocol.ErrInvalid, index)
		}
		point, err := epoch.Scheme.DecodeSignature(group.Signature)
		if err != nil {
			return fmt.Errorf("survey group %d: %w", index, err)
		}
		message := chain.BuildSurveyMessage(root, HashClaims(&group.Claims, result.SharedLists))
		points, signerGroups = append(points, point), append(signerGroups, protocol.SignerGroup{Message: message, Checkers: checkers})
	}
	if len(points) > 0 && !epoch.Scheme.VerifyCheckers(epoch.Scheme.Aggregate(points), signerGroups...) {
		return fmt.Errorf("%w: the signatures of the %d survey groups are not those of their hosts", protocol.ErrInvalid, len(points))
	}
	return nil
}

// countOutsideRequesters bounds the requesters of one round that are outside the pool, as a waiting bond's host is.
func countOutsideRequesters(epoch *protocol.Epoch) int {
	if epoch.Record == nil {
		return 0
	}
	return protocol.MaxPoolSize
}

package recovery

import (
	"slices"

	"github.com/sitarapay/bucketchain/internal/consensus/survey"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
)

// maxWaitingResultCount bounds the unverified results of one coordinator.
const maxWaitingResultCount = 2 * survey.MaxResultCount

type waitingResult struct {
	coordinator wire.Peer
	*wire.SurveyResult
}

func (s *Surveyor) handleResult(coordinator wire.Peer, result *wire.SurveyResult) {
	survey.HandleCertificates(s.guard.Finality, coordinator, result.Final, result.Void)
	waitingCount := 0
	for _, waiting := range s.waitingResults {
		if waiting.coordinator == coordinator {
			waitingCount++
		}
	}
	if waitingCount < maxWaitingResultCount {
		s.waitingResults = append(s.waitingResults, waitingResult{coordinator, result})
		s.verifyNextResult()
	}
}

// verifyNextResult verifies one result at a time, and of that only the groups that the earlier results have left useful.
// Omitting a group is message loss, which a coordinator can cause anyway.
func (s *Surveyor) verifyNextResult() {
	g := s.guard
	for !s.isVerifying && len(s.waitingResults) > 0 {
		coordinator, result, epoch := s.waitingResults[0].coordinator, *s.waitingResults[0].SurveyResult, g.epoch
		s.waitingResults = slices.Delete(s.waitingResults, 0, 1)
		if g.phase == phaseRecovered || result.PoolNumber != epoch.PoolNumber || !epoch.HasKnownHosts() || g.Verifications.IsBanned(coordinator) {
			continue
		}
		if survey.HasBoundedSize(&result) { // Otherwise the verification fails.
			result.Groups = slices.DeleteFunc(slices.Clone(result.Groups), func(group wire.SurveyGroup) bool {
				return !g.isGroupUseful(group.Hosts.Indexes(), survey.ExpandClaims(&group.Claims, result.SharedLists))
			})
		}
		if len(result.Groups) == 0 {
			continue
		}
		s.isVerifying = true
		requester := epoch.GetHostIndex(g.Self)
		g.Loop.Go(func() func() {
			err := survey.VerifyResult(g.Chain, epoch.Epoch, requester, g.nonce, &result)
			return func() {
				if err != nil {
					g.ReportInvalidMessage(coordinator, err)
					g.Verifications.Ban(coordinator, err)
				} else if g.epoch == epoch {
					s.applyResult(coordinator, &result)
				}
				s.isVerifying = false
				s.verifyNextResult()
			}
		})
	}
}

func (s *Surveyor) applyResult(coordinator wire.Peer, result *wire.SurveyResult) {
	for _, group := range result.Groups {
		var signers []int
		for _, host := range group.Hosts.Indexes() {
			signers = append(signers, int(host))
		}
		s.guard.handleGroup(coordinator, signers, survey.ExpandClaims(&group.Claims, result.SharedLists))
	}
	s.onAnswers()
}

// isGroupUseful reports whether the unverified claims could improve the answer of one of hosts. It also holds if a
// host is out of range, so that the verification fails.
func (g *Guard) isGroupUseful(hosts []uint32, claims *wire.RecoveryAnswer) bool {
	newRank, isExamined := g.rankAnswer(claims), map[*wire.RecoveryAnswer]bool{}
	for _, host := range hosts {
		if int(host) >= len(g.epoch.HostPeers) {
			return true
		}
		previous := g.answers.GetAnswer(int(host))
		if g.epoch.HostPeers[host] == g.Self || isExamined[previous] {
			continue
		}
		isExamined[previous] = true
		rank := g.rankAnswer(previous)
		// Two such answers count alike, except in a shortcut of isStalled. They are the usual ones after every host has restarted.
		isStillRecovering := rank == rankProven|rankListsKnown && previous.IsRecovering && claims.IsRecovering
		if rank != rankComplete && rank <= newRank && !isStillRecovering {
			return true
		}
	}
	return false
}

package chaos

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/internal/testing/positions"
	"github.com/sitarapay/bucketchain/protocol"
)

// getSlashingNumbers returns the numbers of the two attacks. They follow the first rewards, which give the founders a stake.
func getSlashingNumbers(chain *protocol.Chain, fromNumber uint64) (equivocated, forged uint64) {
	genesis := chain.GetGenesisEpoch()
	return fromNumber + genesis.CountBlocks(4*time.Second), fromNumber + genesis.CountBlocks(5*time.Second)
}

func init() {
	registerScenario(&Scenario{
		Name: "slashing", Summary: "five hosts vote for two blocks at a height, and two vote for an invalid bucket; exactly the guilty checkers forfeit",
		EditDefaults: func(settings *Settings) {
			useShortEpochs(settings)
			settings.Size.HostCount, settings.Size.CheckerCount, settings.Size.BucketCount = 20, 200, 4
		},
		AssignBehaviors: func(chain *protocol.Chain, peer wire.Peer, fromNumber uint64) []byzantine.Instruction {
			equivocated, forged := getSlashingNumbers(chain, fromNumber)
			runAt := func(name string, number uint64) byzantine.Instruction {
				return byzantine.Instruction{Name: name, FromNumber: number, UntilNumber: number + 1}
			}
			// The last dishonest host votes for only one block. The original keeps 80% of the stake whichever that is.
			switch dishonest := byzantine.GetDishonestHosts(chain, byzantine.DishonestPercent); {
			case positions.IsProducer(chain, peer):
				return []byzantine.Instruction{runAt(byzantine.EquivocateUnevenly, equivocated), runAt(byzantine.InvalidBucket, forged)}
			case peer == dishonest.End-1:
				return []byzantine.Instruction{runAt(byzantine.SignAnything, forged)}
			case peer == dishonest.End-2:
				return []byzantine.Instruction{runAt(byzantine.SignAnything, equivocated), runAt(byzantine.SignAnything, forged)}
			case dishonest.Contains(peer):
				return []byzantine.Instruction{runAt(byzantine.SignAnything, equivocated)}
			}
			return nil
		},
		Execute: executeSlashing,
		Evaluate: func(r *Run, result *Result) {
			r.ExpectAtLeast("audit.forfeited_bond_count", float64(len(result.Audit.ForfeitedBondIDs)), 1)
			r.expectAllReceipts(result)
		},
	})
}

func executeSlashing(ctx context.Context, r *Run) error {
	reader, err := r.openClient(ctx, r.Endpoints...)
	if err != nil {
		return err
	} else if r.Chain.GetLatestEpoch().Record == nil {
		return errors.New("the scenario needs protocol version 3")
	}
	equivocated, forged := getSlashingNumbers(r.Chain, r.FromNumber)
	if _, err := r.Observer.WaitForNumber(ctx, forged+r.Chain.GetGenesisEpoch().CountBlocks(time.Second)); err != nil {
		return err
	}
	doubleVoters, blindVoters := map[protocol.BLSKey]bool{}, map[protocol.BLSKey]bool{}
	signed, err := r.fetchSignedBuckets(ctx, r.Observer.ListBlocks(equivocated)[0].Header.Height)
	headers := map[protocol.BLSKey]protocol.Hash{}
	for _, vote := range signed {
		if other, exists := headers[vote.key]; exists && other != vote.headerHash {
			doubleVoters[vote.key] = true
		}
		headers[vote.key] = vote.headerHash
	}
	for _, proof := range r.Observer.ListFraudProofs() {
		signed, votesErr := r.fetchSignedBuckets(ctx, proof.Header.Height)
		for _, vote := range signed {
			if proof.IsSealed && vote.headerHash == proof.Header.Hash() && vote.bucket == proof.Data.Bucket {
				blindVoters[vote.key] = true
			}
		}
		err = errors.Join(err, votesErr)
	}
	r.ExpectAtLeast("double_voter_count", float64(len(doubleVoters)), 1)
	r.ExpectAtLeast("invalid_bucket_voter_count", float64(len(blindVoters)), 1)
	isGuilty := maps.Clone(doubleVoters)
	maps.Copy(isGuilty, blindVoters)
	// An update that was approved or announced before the notices were overdue may lack them, and the next may not.
	lastIndex := r.Observer.getFinalEpoch().Index + 3
	bonds, waitErr := r.Observer.waitForBonds(ctx, reader, "the forfeits", func(bonds *client.Bonds) bool {
		return bonds.Epoch.Index >= lastIndex || !slices.ContainsFunc(bonds.Table.Bonds, func(bond protocol.Bond) bool { return isGuilty[bond.CheckerKey] && !bond.IsForfeited })
	})
	if err := errors.Join(err, waitErr); err != nil {
		return err
	}
	countAll := func(isMatch func(bond protocol.Bond) bool) int { return countMatches(bonds.Table.Bonds, isMatch) }
	r.ExpectCount("guilty_bonds_without_a_forfeit", countAll(func(bond protocol.Bond) bool { return isGuilty[bond.CheckerKey] && !bond.IsForfeited }), 0)
	r.ExpectCount("forfeits_without_a_guilty_vote", countAll(func(bond protocol.Bond) bool { return !isGuilty[bond.CheckerKey] && bond.IsForfeited }), 0)
	r.ExpectCount("honest_bonds_that_are_not_active", countAll(func(bond protocol.Bond) bool {
		return !r.isDishonestKey(bond.CheckerKey) && bond.Status != protocol.BondActive
	}), 0)
	r.ExpectCount("forfeited_amount", int(bonds.Table.ForfeitedTotal), len(isGuilty)*int(bonds.Epoch.Configuration.BondAmount))
	r.ExpectAtLeast("removed_checker_count", float64(len(r.Observer.listRemovedKeys())), 1)
	// The smaller pool must go on.
	_, err = r.Observer.WaitForBlocks(ctx, 1)
	return err
}

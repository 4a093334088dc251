package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
	"github.com/sitarapay/bucketchain/protocol"
)

func init() {
	registerEpisodeScenario(&Scenario{
		Name: "partition", Summary: "an even split, one-way losses, producers cut off from hosts, and an isolated list author",
		Execute: func(ctx context.Context, r *Run) error {
			if err := executeWithVictims(listPartitions)(ctx, r); err != nil {
				return err
			}
			return isolateListAuthor(ctx, r)
		},
	})
	registerEpisodeScenario(&Scenario{
		Name: "slow-hosts", Summary: "30% of the stake is 2 s away, then all hosts are 200 ms away and lose 2% of their messages",
		Execute: executeWithVictims(func(r *Run, v *victims) []episode {
			return []episode{
				{
					name: "minority", faults: []fault{r.newLinkFault(byzantine.LinkFault{Delay: 2 * time.Second}, v.toleratedHosts...)},
					maxGap: maxBlockGap, whileFaulty: r.Observer.awaitBlock("a certificate without the slow hosts", r.lacksSigners(v.toleratedHosts)),
				},
				{name: "blocking", faults: []fault{r.newLinkFault(byzantine.LinkFault{Delay: 500 * time.Millisecond}, v.blockingHosts...)}},
				{name: "all", faults: []fault{r.newLinkFault(byzantine.LinkFault{Peers: r.listAllNodes(), Delay: 200 * time.Millisecond, LossRate: 0.02}, r.ListHonestHosts()...)}},
			}
		}),
	})
}

func listPartitions(r *Run, v *victims) []episode {
	producers, hosts := r.ListProducers(), r.ListHonestHosts()
	half := slices.Concat(producers[:len(producers)/2], hosts[:len(hosts)/2])
	disconnect := byzantine.LinkFault{Disconnect: true}
	dropInbound, dropOutbound := byzantine.LinkFault{Direction: byzantine.Inbound, LossRate: 1}, byzantine.LinkFault{Direction: byzantine.Outbound, LossRate: 1}
	return []episode{
		{name: "minority_inbound", faults: []fault{r.newLinkFault(dropInbound, v.listTolerated()...)}},
		{name: "producers_outbound", faults: []fault{r.newLinkFault(dropOutbound, v.blockingProducers...)}, haltsFinality: true},
		{name: "even", haltsFinality: true, faults: []fault{
			r.newLinkFault(disconnect, half...), r.newLinkFault(disconnect, excludePeers(r.listAllNodes(), half...)...),
		}},
		{name: "producers_from_hosts", faults: []fault{r.newLinkFault(byzantine.LinkFault{LossRate: 1}, producers...)}, haltsFinality: true},
	}
}

// isolateListAuthor cuts off the author of a list as soon as the list exists. Its transfer must still meet the
// deadline, and a second transfer must get a list from another author.
func isolateListAuthor(ctx context.Context, r *Run) error {
	first, err := r.listPayment(ctx, r.ListHonestHosts()[0], 1)
	if err != nil {
		return err
	}
	author := byzantine.GetCheckerPeer(r.Chain, first.list.Proposal.Author)
	return r.runEpisodes(ctx, episode{
		name: "list_author", faults: []fault{r.newLinkFault(byzantine.LinkFault{LossRate: 1}, author)},
		whileFaulty: func(ctx context.Context, _ checkpoint) error {
			second, err := r.listPayment(ctx, excludePeers(r.ListHonestHosts(), author)[0], 2)
			if err != nil {
				return fmt.Errorf("with %s isolated: %w", r.GetName(author), err)
			}
			producer := r.ListProducers()[0]
			return errors.Join(r.expectListedResult(ctx, "list_author.earlier_list", producer, first, protocol.ResultExecuted),
				r.expectListedResult(ctx, "list_author.later_list", producer, second, protocol.ResultExecuted))
		},
	})
}

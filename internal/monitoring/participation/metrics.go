package participation

import (
	"cmp"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sitarapay/bucketchain/api"
)

const (
	// MaxExportedHostCount and maxHostCountOnHost bound the hosts in one node's metrics, so that scraping every node
	// stays linear in the size of the network.
	MaxExportedHostCount, maxHostCountOnHost = 64, 4
	// Only a host beyond one of these limits is late and has series. Ranking healthy hosts would replace the series at every
	// scrape. The extra delay is relative to the hosts' lower quartile, because large blocks delay every host.
	minHealthyVotedRatio, maxHealthyExtraDelayMS = 0.75, 500
)

var (
	lateHostsDescription       = prometheus.NewDesc("bucketchain_participation_claimed_late_hosts", "Producers' claim: count of absent or late hosts, with or without their own series.", nil, nil)
	responsiveStakeDescription = prometheus.NewDesc("bucketchain_participation_claimed_responsive_stake_ratio", "Producers' claim: share of the stake that is neither disconnected nor overdue. Finality needs more than 2/3.", nil, nil)
)

// NewCollector returns the metrics of every producer, and of up to maxHostCount hosts that producers claim to be absent or late.
func NewCollector(getView func() api.Participation, maxHostCount int) prometheus.Collector {
	return uncheckedCollector(func(output chan<- prometheus.Metric) {
		addGauge := func(role, member, name, help string, value *float64, scale float64) {
			if value != nil {
				description := prometheus.NewDesc("bucketchain_participation_"+role+"_"+name, help, []string{role}, nil)
				output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, *value*scale, member)
			}
		}
		view, flagValues := getView(), map[bool]*float64{false: new(0.0), true: new(1.0)}
		hosts := listLateHosts(view.Hosts)
		// Without a producer's report, a count of 0 would pass for a healthy network.
		if ratio := computeResponsiveStakeRatio(view.Hosts); ratio != nil {
			output <- prometheus.MustNewConstMetric(lateHostsDescription, prometheus.GaugeValue, float64(len(hosts)))
			output <- prometheus.MustNewConstMetric(responsiveStakeDescription, prometheus.GaugeValue, *ratio)
		}
		for _, host := range hosts[:min(len(hosts), maxHostCount)] {
			addGauge("host", host.Name, "signed_ratio", "Share of the host's first-draw votes that are in recent certificates.", host.SignedRatio, 1)
			addGauge("host", host.Name, "claimed_voted_ratio", "Producers' claim: share of recent sealed blocks on which the host voted.", host.Claim.VotedRatio, 1)
			addGauge("host", host.Name, "claimed_vote_delay_seconds", "Producers' claim: mean time to the host's first vote on a sealed block with a final parent.", host.Claim.VoteDelayMS, 0.001)
			addGauge("host", host.Name, "claimed_unresponsive", "Producers' claim: 1 while the host is disconnected or overdue.", flagValues[host.Claim.IsUnresponsive], 1)
		}
		for _, producer := range view.Producers {
			if claim := producer.Claim; claim != nil {
				addGauge("producer", producer.Name, "claimed_missed_ratio", "Other producers' claim: share of recent turns without a block.", divideCounts(claim.MissedTurnCount, claim.TurnCount), 1)
				addGauge("producer", producer.Name, "claimed_late_ratio", "Other producers' claim: share of recent turns with a late proposal.", divideCounts(claim.LateTurnCount, claim.TurnCount), 1)
				addGauge("producer", producer.Name, "claimed_suspected", "Other producers' claim: 1 while its turns are skipped.", flagValues[claim.IsSuspected], 1)
			}
		}
	})
}

// computeResponsiveStakeRatio returns nil if no host has a claim.
func computeResponsiveStakeRatio(hosts []api.HostParticipation) *float64 {
	var responsiveCount, claimedCount uint64
	for _, host := range hosts {
		if host.Claim == nil {
			continue
		}
		if claimedCount += uint64(host.CheckerCount); !host.Claim.IsUnresponsive {
			responsiveCount += uint64(host.CheckerCount)
		}
	}
	return divideCounts(responsiveCount, claimedCount)
}

// listLateHosts returns the hosts that producers claim to be absent or late, the worst first.
func listLateHosts(hosts []api.HostParticipation) []api.HostParticipation {
	var delaysMS []float64
	for _, host := range hosts {
		if host.Claim != nil && host.Claim.VoteDelayMS != nil {
			delaysMS = append(delaysMS, *host.Claim.VoteDelayMS)
		}
	}
	var usualDelayMS float64
	slices.Sort(delaysMS)
	if len(delaysMS) > 0 {
		usualDelayMS = delaysMS[(len(delaysMS)-1)/4]
	}
	hosts = slices.DeleteFunc(slices.Clone(hosts), func(host api.HostParticipation) bool { return scoreFaults(host.Claim, usualDelayMS) == 0 })
	slices.SortStableFunc(hosts, func(a, b api.HostParticipation) int {
		return cmp.Compare(scoreFaults(b.Claim, usualDelayMS), scoreFaults(a.Claim, usualDelayMS))
	})
	return hosts
}

// scoreFaults is 0 for a healthy host, and weighs missing every vote like a delay of 1 s. It ignores signed_ratio,
// because a certificate is built at the first quorum and so omits many timely votes.
func scoreFaults(claim *api.HostClaim, usualDelayMS float64) float64 {
	if claim == nil {
		return 0
	}
	votedRatio, delayMS := *cmp.Or(claim.VotedRatio, new(1.0)), *cmp.Or(claim.VoteDelayMS, new(0.0))
	switch score := 1 - votedRatio + delayMS/1000; {
	case claim.IsUnresponsive:
		return score + 1
	case votedRatio < minHealthyVotedRatio || delayMS > usualDelayMS+maxHealthyExtraDelayMS:
		return score
	}
	return 0
}

// uncheckedCollector has no descriptors, because its set of series changes between scrapes.
type uncheckedCollector func(chan<- prometheus.Metric)

func (uncheckedCollector) Describe(chan<- *prometheus.Desc)          {}
func (c uncheckedCollector) Collect(output chan<- prometheus.Metric) { c(output) }

package participation

import (
	"cmp"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sitarapay/bucketchain/api"
)

// maxHostCount bounds the hosts in one node's metrics, so that scraping every node stays linear in the size of the network.
const maxHostCount = 64

// NewCollector returns the metrics of every producer, and of the hosts that miss the most votes or are the slowest.
func NewCollector(getView func() api.Participation) prometheus.Collector {
	return uncheckedCollector(func(output chan<- prometheus.Metric) {
		addGauge := func(role, member, name, help string, value *float64, scale float64) {
			if value != nil {
				description := prometheus.NewDesc("bucketchain_participation_"+role+"_"+name, help, []string{role}, nil)
				output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, *value*scale, member)
			}
		}
		view, flagValues := getView(), map[bool]*float64{false: new(0.0), true: new(1.0)}
		hosts := slices.SortedStableFunc(slices.Values(view.Hosts), func(a, b api.HostParticipation) int { return cmp.Compare(scoreFaults(b), scoreFaults(a)) })
		for _, host := range hosts[:min(len(hosts), maxHostCount)] {
			addGauge("host", host.Name, "signed_ratio", "Share of the host's first-draw votes that are in recent certificates.", host.SignedRatio, 1)
			if claim := host.Claim; claim != nil {
				addGauge("host", host.Name, "claimed_voted_ratio", "Producers' claim: share of recent sealed blocks on which the host voted.", claim.VotedRatio, 1)
				addGauge("host", host.Name, "claimed_vote_delay_seconds", "Producers' claim: mean time from a seal to the host's first vote.", claim.VoteDelayMS, 0.001)
				addGauge("host", host.Name, "claimed_unresponsive", "Producers' claim: 1 while the host is disconnected or overdue.", flagValues[claim.IsUnresponsive], 1)
			}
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

// scoreFaults weighs missing every vote like a delay of 1 s.
func scoreFaults(host api.HostParticipation) float64 {
	score := 1 - *cmp.Or(host.SignedRatio, new(1.0))
	if claim := host.Claim; claim != nil {
		if score += *cmp.Or(claim.VoteDelayMS, new(0.0)) / 1000; claim.IsUnresponsive {
			score++
		}
	}
	return score
}

// uncheckedCollector describes nothing, because its metrics come and go.
type uncheckedCollector func(chan<- prometheus.Metric)

func (uncheckedCollector) Describe(chan<- *prometheus.Desc)          {}
func (c uncheckedCollector) Collect(output chan<- prometheus.Metric) { c(output) }

package participation

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sitarapay/bucketchain/api"
)

// newHealthyView returns hosts that all take over 1 s for large blocks, and of which certificates omit many votes.
func newHealthyView() api.Participation {
	var view api.Participation
	for index := range 992 {
		view.Hosts = append(view.Hosts, api.HostParticipation{
			Name: fmt.Sprint("host-", index), CheckerCount: 1, SignedRatio: new(float64(index%8) / 10),
			Claim: &api.HostClaim{VotedRatio: new(0.95), VoteDelayMS: new(float64(1000 + index%300))},
		})
	}
	return view
}

// listSeries returns each series as its name without the prefix, its label's value and its value.
func listSeries(t *testing.T, view api.Participation, maxHostCount int) (series []string) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(NewCollector(func() api.Participation { return view }, maxHostCount))
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			name := strings.TrimPrefix(family.GetName(), "bucketchain_participation_")
			for _, label := range metric.GetLabel() {
				name += " " + label.GetValue()
			}
			series = append(series, fmt.Sprint(name, " ", metric.GetGauge().GetValue()))
		}
	}
	return series
}

func TestHealthyHostsHaveNoSeries(t *testing.T) {
	if series := listSeries(t, newHealthyView(), MaxExportedHostCount); !slices.Equal(series, []string{"claimed_late_hosts 0", "claimed_responsive_stake_ratio 1"}) {
		t.Errorf("the series are %q, expected only the two totals", series)
	}
}

func TestTotalsWeighTheStakeAndNeedAReport(t *testing.T) {
	view := api.Participation{Hosts: []api.HostParticipation{{Name: "a", CheckerCount: 1}, {Name: "b", CheckerCount: 3}}}
	if series := listSeries(t, view, 0); len(series) != 0 {
		t.Errorf("the series are %q without a report, expected none", series)
	}
	view.Hosts[0].Claim, view.Hosts[1].Claim = &api.HostClaim{}, &api.HostClaim{IsUnresponsive: true}
	if series := listSeries(t, view, 0); !slices.Equal(series, []string{"claimed_late_hosts 1", "claimed_responsive_stake_ratio 0.25"}) {
		t.Errorf("the series are %q, expected one late host with three quarters of the stake", series)
	}
}

func TestOnlyTheWorstHostsHaveSeries(t *testing.T) {
	view := newHealthyView()
	for index := range 300 {
		view.Hosts[index].Claim.VoteDelayMS = new(1700.0)
	}
	view.Hosts[400].Claim.VoteDelayMS, view.Hosts[600].Claim.VotedRatio, view.Hosts[900].Claim.IsUnresponsive = new(4000.0), new(0.1), true
	series := listSeries(t, view, 3)
	for _, expected := range []string{
		"claimed_late_hosts 303", "host_claimed_vote_delay_seconds host-400 4", "host_claimed_voted_ratio host-600 0.1", "host_claimed_unresponsive host-900 1",
	} {
		if !slices.Contains(series, expected) || len(series) != 2+3*4 {
			t.Errorf("the series are %q, expected four for each of three hosts and %q", series, expected)
		}
	}
}

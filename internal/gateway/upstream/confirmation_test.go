package upstream

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
)

// statusTransport answers every request with status after roundTrip, without a socket.
type statusTransport struct {
	status       api.Status
	roundTrip    time.Duration
	requestCount atomic.Int32
}

func (s *statusTransport) RoundTrip(*http.Request) (*http.Response, error) {
	s.requestCount.Add(1)
	time.Sleep(s.roundTrip)
	recorder := httptest.NewRecorder()
	recorder.Header().Set("Content-Type", "application/json")
	err := json.NewEncoder(recorder).Encode(s.status)
	return recorder.Result(), err
}

func TestPollRateFollowsTheRoleAndTheNeedForHosts(t *testing.T) {
	const head, duration, tickInterval = 7, 20 * time.Second, 20 * time.Millisecond
	for name, test := range map[string]struct {
		producerNumber   uint64
		hostCount        int
		hasJustArrived   bool
		expectedInterval time.Duration
	}{
		"the producer confirms the head": {head, 1, false, hostPollInterval},
		"only the hosts confirm it":      {head - 1, len(network.Chain.Hosts), false, sourcePollInterval},
		"one host confirms a new head":   {head + 100, 1, true, sourcePollInterval},
	} {
		synctest.Test(t, func(t *testing.T) {
			transports := []*statusTransport{{status: api.Status{Role: api.RoleProducer, FinalNumber: test.producerNumber}}}
			for _, member := range network.Chain.Hosts[:test.hostCount] {
				transports = append(transports, &statusTransport{status: api.Status{Name: member.Name, Role: api.RoleChecker, FinalNumber: head}})
			}
			set := NewSet(Options{Chain: network.Chain, URLs: slices.Repeat([]string{"http://upstream.invalid"}, len(transports)), Logger: slog.New(slog.DiscardHandler)})
			producer, host := transports[0], transports[1]
			for index, transport := range transports {
				transport.status.ChainID, transport.status.Ready, transport.roundTrip = network.Chain.ID, true, 410*time.Millisecond
				set.nodes[index].Endpoint = client.NewEndpoint(set.URLs[index], &http.Client{Transport: transport})
				go set.pollStatus(t.Context(), set.nodes[index])
			}
			// The end lies between two polls.
			for startTime := time.Now(); time.Since(startTime) < duration-2*tickInterval; time.Sleep(tickInterval) {
				if time.Since(startTime) <= host.roundTrip {
					continue
				}
				if _, isConfirmed := set.ConfirmHead(head, test.hasJustArrived); !isConfirmed {
					t.Fatalf("%s: the head has no confirmation after %s", name, time.Since(startTime))
				}
			}
			producerCount, hostCount := producer.requestCount.Load(), host.requestCount.Load()
			if producerCount != int32(duration/sourcePollInterval) || hostCount != int32(duration/test.expectedInterval) {
				t.Errorf("%s: the producer had %d polls and the host %d in %s, expected one every %s and %s", name, producerCount, hostCount, duration, sourcePollInterval, test.expectedInterval)
			}
		})
	}
}

func TestConfirmationAgeIncludesTheAnswersAndTheUpstreams(t *testing.T) {
	const head, answerAge = 7, 300 * time.Millisecond
	host := api.Status{Role: api.RoleChecker, FinalNumber: head}
	for name, test := range map[string]struct {
		statuses []api.Status
		relayAge time.Duration
	}{
		"a producer":      {[]api.Status{{Role: api.RoleProducer, FinalNumber: head, Ready: true}}, 0},
		"a gateway":       {[]api.Status{{Role: api.RoleGateway, FinalNumber: head, ConfirmationAgeMS: new(uint32(700))}}, 700 * time.Millisecond},
		"hosts in a halt": {slices.Repeat([]api.Status{host}, len(network.Chain.Hosts)), 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			set := NewSet(Options{Chain: network.Chain, URLs: slices.Repeat([]string{"http://upstream.invalid"}, len(test.statuses))})
			for index, status := range test.statuses {
				status.Name = network.Chain.Hosts[index].Name
				set.nodes[index].storeStatus(t.Context(), &status, 0)
			}
			time.Sleep(answerAge)
			if age, isConfirmed := set.ConfirmHead(head, false); !isConfirmed || age != answerAge+test.relayAge {
				t.Errorf("%s: ConfirmHead gives %s and %t, expected %s and true", name, age, isConfirmed, answerAge+test.relayAge)
			}
			time.Sleep(1500*time.Millisecond - answerAge - test.relayAge)
			if _, isConfirmed := set.ConfirmHead(head, false); isConfirmed {
				t.Errorf("%s: a confirmation lasts over 1.5 s", name)
			}
		})
	}
}

func TestHostsWithLessThanAThirdOfTheStakeConfirmNoHead(t *testing.T) {
	options := testchain.NewOptions()
	options.HostCount, options.CheckerCount = 10, 120
	chain := testchain.New(options).Chain
	for hostCount, expected := range map[int]bool{3: false, 4: true} {
		set := NewSet(Options{Chain: chain, URLs: slices.Repeat([]string{"http://host.invalid"}, hostCount)})
		for index, node := range set.nodes {
			node.storeStatus(t.Context(), &api.Status{Name: chain.Hosts[index].Name, Role: api.RoleChecker, FinalNumber: 7}, 0)
		}
		if _, isConfirmed := set.ConfirmHead(7, false); isConfirmed != expected {
			t.Errorf("with %d of 10 hosts, ConfirmHead is %t", hostCount, isConfirmed)
		}
	}
}

func TestGatewaysConfirmationAgesInTransit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set := NewSet(Options{Chain: network.Chain, URLs: []string{"http://gateway.invalid"}, Logger: slog.New(slog.DiscardHandler)})
		status := api.Status{ChainID: network.Chain.ID, Role: api.RoleGateway, FinalNumber: 7, ConfirmationAgeMS: new(uint32(700))}
		set.nodes[0].Endpoint = client.NewEndpoint(set.URLs[0], &http.Client{Transport: &statusTransport{status: status, roundTrip: 300 * time.Millisecond}})
		go set.pollStatus(t.Context(), set.nodes[0])
		time.Sleep(400 * time.Millisecond)
		if age, isConfirmed := set.ConfirmHead(7, false); !isConfirmed || age != 1100*time.Millisecond {
			t.Errorf("ConfirmHead gives %s and %t, expected 1.1s and true", age, isConfirmed)
		}
	})
}

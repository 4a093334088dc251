package gateway

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/consensus/finality"
	"github.com/sitarapay/bucketchain/internal/gateway/upstream"
	"github.com/sitarapay/bucketchain/protocol"
)

// receiveAlarm makes the first upstream answer with a status that has an alarm with certificates.
func (f *fixture) receiveAlarm(certificates ...*protocol.Certificate) {
	status := api.Status{ChainID: network.Chain.ID, Role: api.RoleChecker, Alarm: &api.Alarm{Reason: "claimed"}}
	for _, certificate := range certificates {
		status.Alarm.Certificates = append(status.Alarm.Certificates, protocol.Encode(certificate))
	}
	f.receiveStatus(status)
}

// receiveStatus replaces the upstreams with one that answers with status.
func (f *fixture) receiveStatus(status api.Status) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(writer).Encode(status) }))
	defer server.Close()
	upstreams := upstream.NewSet(upstream.Options{Chain: network.Chain, URLs: []string{server.URL}, Logger: f.options.Logger})
	ctx, cancel := context.WithCancel(f.t.Context())
	var task sync.WaitGroup
	defer task.Wait()
	defer cancel()
	task.Go(func() { _ = upstreams.Run(ctx, nil) })
	for !upstreams.IsConnected(upstreams.ListPeers()[0]) {
		time.Sleep(time.Millisecond)
	}
	f.options.Upstreams = upstreams
	f.scheduler.RunFor(2 * pollInterval)
}

func TestConflictInAnUpstreamsAlarmStopsTheGateway(t *testing.T) {
	f := newFixture(t)
	served, other := network.BuildBlock(f.head), network.BuildBlock(f.head, network.NewTransfer(0, 1, 5, 0))
	f.deliver(f.first, newBody(served), newFinal(served))
	f.receiveAlarm(served.Certificate, other.Certificate)
	if err := f.checkCurrent(); err == nil || !strings.Contains(err.Error(), "not in one chain") {
		t.Errorf("a read gives the error %v, expected the alarm", err)
	}
	if alarm, err := finality.ReadAlarm(f.options.Database); err != nil || alarm == nil || len(alarm.Certificates) != 2 {
		t.Errorf("the stored alarm is %v with error %v, expected both certificates", alarm, err)
	}
}

func TestForgedAlarmOfAnUpstreamHasNoEffect(t *testing.T) {
	f := newFixture(t)
	served, forged := network.BuildBlock(f.head), *network.BuildBlock(f.head, network.NewTransfer(0, 1, 5, 0)).Certificate
	forged.Signature = served.Certificate.Signature
	f.deliver(f.first, newBody(served), newFinal(served))
	if f.receiveAlarm(served.Certificate, &forged); f.tracker.GetAlarm() != "" {
		t.Errorf("the gateway has the alarm %q", f.tracker.GetAlarm())
	}
}

func TestMissedDeadlineInAnUpstreamsAlarmStopsTheGateway(t *testing.T) {
	f, list := newFixture(t), network.ConfirmList(network.ProposeList(0, 0, network.NewTransfer(0, 1, 5, 0)))
	last := network.GenesisBlock
	for last.Header.Number < list.Deadline() {
		last = network.BuildBlock(last)
	}
	f.receiveStatus(api.Status{ChainID: network.Chain.ID, Role: api.RoleChecker, Alarm: &api.Alarm{Reason: "claimed", MissedDeadline: &api.MissedDeadline{
		InclusionList: protocol.Encode(list), Certificate: protocol.Encode(last.Certificate), ListSets: [][]byte{protocol.Encode(&protocol.ListSet{})},
	}}})
	if err := f.checkCurrent(); err == nil || !strings.Contains(err.Error(), list.Proposal.Hash().String()) {
		t.Errorf("a read gives the error %v, expected the alarm", err)
	}
}

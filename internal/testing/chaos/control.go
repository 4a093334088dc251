package chaos

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/internal/p2p/wire"
	"github.com/sitarapay/bucketchain/internal/testing/byzantine"
)

// A node's control interface has PUT /faults, which takes byzantine.Faults, and GET /report, which returns
// byzantine.Report. PUT /refusal starts an apiRefusal. It has no authentication, so it listens on loopback only.

const (
	faultsFileName     = "faults.json"
	maxControlBodySize = 1 << 20
	controlTimeout     = 10 * time.Second
)

func checkControlAddress(address string) error {
	if parsed, err := netip.ParseAddrPort(address); err != nil || !parsed.Addr().IsLoopback() {
		return fmt.Errorf("--control-address is %q, expected a loopback IP address and a port", address)
	}
	return nil
}

// serveControl returns when listener is closed. The injector must be attached.
func serveControl(listener net.Listener, injector *byzantine.Injector, refusal *apiRefusal) {
	routes := http.NewServeMux()
	routes.HandleFunc("PUT /refusal", func(http.ResponseWriter, *http.Request) { refusal.start() })
	routes.HandleFunc("PUT /faults", func(writer http.ResponseWriter, request *http.Request) {
		faults, err := decodeFaults(http.MaxBytesReader(writer, request.Body, maxControlBodySize))
		if err == nil {
			applied := make(chan error, 1)
			injector.Post(func() { applied <- injector.SetFaults(faults) })
			err = <-applied
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
		}
	})
	routes.HandleFunc("GET /report", func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(injector.GetReport()) // fails only if the client has gone
	})
	_ = (&http.Server{Handler: routes, ReadTimeout: controlTimeout}).Serve(listener) // always returns an error
}

func decodeFaults(input io.Reader) (faults byzantine.Faults, err error) {
	decoder := json.NewDecoder(input)
	decoder.DisallowUnknownFields()
	err = decoder.Decode(&faults)
	return faults, err
}

func (n *nodeSet) getFaultsPath(name string) string {
	return filepath.Join(n.directory, name, faultsFileName)
}

// SetFaults replaces the faults of each peer, also for its later starts. A running peer must not be paused.
func (n *nodeSet) SetFaults(ctx context.Context, faults byzantine.Faults, peers ...wire.Peer) error {
	body, err := json.Marshal(faults)
	if err != nil {
		return err
	}
	return runForEach(peers, func(peer wire.Peer) error {
		if err := os.WriteFile(n.getFaultsPath(n.GetName(peer)), body, 0o644); err != nil {
			return err
		}
		_, err := n.callControl(ctx, peer, http.MethodPut, "/faults", body)
		return err
	})
}

// CollectReports returns the sum of the reports of those peers that are running. A report starts empty at each start.
func (n *nodeSet) CollectReports(ctx context.Context, peers ...wire.Peer) (byzantine.Report, error) {
	var mutex sync.Mutex
	total := byzantine.Report{Counts: map[string]uint64{}}
	err := runForEach(peers, func(peer wire.Peer) error {
		body, err := n.callControl(ctx, peer, http.MethodGet, "/report", nil)
		var report byzantine.Report
		if err == nil && body != nil {
			err = json.Unmarshal(body, &report)
		}
		mutex.Lock()
		defer mutex.Unlock()
		total.Events = append(total.Events, report.Events...)
		for name, count := range report.Counts {
			total.Counts[name] += count
		}
		return err
	})
	return total, err
}

// ExpectBehaviorCounts expects that the dishonest nodes have counted each name. It does nothing on a remote network.
func (r *Run) ExpectBehaviorCounts(ctx context.Context, names ...string) error {
	if r.Network == nil {
		return nil
	}
	report, err := r.CollectReports(ctx, r.ListDishonestNodes()...)
	for _, name := range names {
		r.ExpectAtLeast("acts."+name, float64(report.Counts[name]), 1)
	}
	return err
}

// callControl retries while the node starts. It returns nil and no error if the node is not running.
func (n *nodeSet) callControl(ctx context.Context, peer wire.Peer, method, path string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	for n.Network.IsRunning(int(peer)) {
		request, err := http.NewRequestWithContext(ctx, method, n.controlURLs[peer]+path, bytes.NewReader(body))
		if err != nil {
			return nil, err
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			if Sleep(ctx, pollInterval) != nil {
				return nil, fmt.Errorf("control interface of %s: %w", n.GetName(peer), err)
			}
			continue
		}
		answer, err := io.ReadAll(response.Body)
		if response.StatusCode != http.StatusOK {
			err = fmt.Errorf("control interface of %s: %s: %s", n.GetName(peer), response.Status, answer)
		}
		return answer, errors.Join(err, response.Body.Close())
	}
	return nil, nil
}

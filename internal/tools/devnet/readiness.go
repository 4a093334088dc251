package devnet

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
)

const (
	// pollIntervalPerNode limits a large devnet to 500 status requests a second, which share the cores with its start.
	minPollInterval, pollIntervalPerNode = 100 * time.Millisecond, 2 * time.Millisecond

	statusTimeout    = 2 * time.Second
	progressInterval = 5 * time.Second
	// stragglerTimeout is the wait for the last nodes to be ready, once a new block is final.
	stragglerTimeout = 10 * time.Second
	// gatewayTimeout replaces it for a gateway, whose first start begins only once other nodes serve the genesis and a snapshot.
	gatewayTimeout = 2 * time.Minute
)

// waitForFinality returns once a block became final after the start, and every node is ready and has it or
// its role's timeout has passed. It fails if a node exits.
func (n *Network) waitForFinality(ctx context.Context, httpClient *http.Client, isNew bool) error {
	nodes := n.GetManifest().Nodes
	var startNumber uint64
	var finalTime time.Time
	isStartNumberKnown, reportTime := isNew, time.Now()
	for {
		statuses := fetchStatuses(ctx, httpClient, nodes)
		var highestNumber uint64
		var pending []string
		timeout := stragglerTimeout
		for index, status := range statuses {
			if err := n.checkRunning(index); err != nil && ctx.Err() == nil {
				return err
			}
			highestNumber = max(highestNumber, status.FinalNumber)
			if !status.Ready || status.FinalNumber <= startNumber {
				pending = append(pending, fmt.Sprintf("%s (number %d) %s", nodes[index].Name, status.FinalNumber, status.Detail))
				if nodes[index].Role == api.RoleGateway {
					timeout = gatewayTimeout
				}
			}
		}
		if !isStartNumberKnown {
			startNumber, isStartNumberKnown = highestNumber, countReady(statuses[:len(n.Chain.GetGenesisEpoch().Producers)]) >= n.Chain.GetGenesisEpoch().ProducerQuorum()
		} else if highestNumber > startNumber && finalTime.IsZero() {
			finalTime = time.Now()
		}
		if !finalTime.IsZero() && len(pending) == 0 {
			return nil
		}
		summary := strings.Join(pending[:min(len(pending), 3)], "; ")
		if !finalTime.IsZero() && time.Since(finalTime) > timeout {
			n.options.ReportProgress("blocks are final, but %d nodes are not ready: %s", len(pending), summary)
			return nil
		}
		if time.Since(reportTime) > progressInterval {
			reportTime = time.Now()
			n.options.ReportProgress("waiting for a final block on %d nodes: %s", len(pending), summary)
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("waiting for a final block on %d nodes (%s): %w", len(pending), summary, context.Cause(ctx))
		case <-time.After(max(minPollInterval, time.Duration(len(nodes))*pollIntervalPerNode)):
		}
	}
}

func countReady(statuses []api.Status) (count int) {
	for _, status := range statuses {
		if status.Ready {
			count++
		}
	}
	return count
}

func fetchStatuses(ctx context.Context, httpClient *http.Client, nodes []Node) []api.Status {
	statuses := make([]api.Status, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() {
			statuses[index].Detail = "does not answer yet"
			if status, err := client.NewEndpoint(node.APIURL, httpClient).GetStatus(ctx); err == nil {
				statuses[index] = *status
			}
		})
	}
	group.Wait()
	return statuses
}

// checkRunning returns an error with the end of the node's log if it has exited.
func (n *Network) checkRunning(index int) error {
	started := n.getChild(index)
	if !started.hasExited() {
		return nil
	}
	node := n.GetManifest().Nodes[index]
	return fmt.Errorf("%s exited during the start (%s); the end of %s:\n%s", node.Name, describeExit(started.exitError), node.LogFile, readLogTail(node.LogFile))
}

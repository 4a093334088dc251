package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
)

const (
	// maxSampledHosts bounds the hosts whose timings and metrics are read.
	maxSampledHosts = 24
	// collectionInterval is short because a node loses its timings and counters when it is killed.
	collectionInterval = 3 * time.Second
	collectionTimeout  = 2 * time.Second
)

// NodeMeasurements are the figures that come from the nodes. They are claims, which nothing verifies.
type NodeMeasurements struct {
	FinalityMS Summary `json:"finality_ms"`
	// BlockCount is the count of blocks that became final during the run, and TimedBlockCount of those in FinalityMS.
	BlockCount      uint64 `json:"block_count"`
	TimedBlockCount int    `json:"timed_block_count"`
	// Stages is in the order of a transfer's path.
	Stages    []Stage                    `json:"stages"`
	Resources map[api.Role]RoleResources `json:"resources"`
}

// collector polls the timings and metrics of every producer and of a sample of hosts.
type collector struct {
	nodes       *nodeSet
	firstNumber uint64
	cancel      context.CancelFunc
	done        chan struct{}

	// observers belongs to the polling goroutine until done is closed.
	observers map[*node]*nodeObserver
	hostCount int
	timings   timingTable
}

// nodeObserver is the polling state of one node.
type nodeObserver struct {
	nextNumber uint64
	usage      usageMeter
}

func startCollector(ctx context.Context, nodes *nodeSet, firstNumber uint64) *collector {
	ctx, cancel := context.WithCancel(ctx)
	c := &collector{nodes: nodes, firstNumber: firstNumber, cancel: cancel, done: make(chan struct{}), observers: map[*node]*nodeObserver{}}
	go func() {
		defer close(c.done)
		for ; ctx.Err() == nil; timing.Sleep(ctx, collectionInterval) {
			c.pollNodes(ctx)
		}
	}()
	return c
}

// listSampledNodes returns the producers, the gateways and evenly spaced hosts. The hosts that the first call sees are the only candidates.
func (c *collector) listSampledNodes() []*node {
	sampled, hosts := slices.Concat(c.nodes.listNodes(api.RoleProducer), c.nodes.listNodes(api.RoleGateway)), c.nodes.listNodes(api.RoleChecker)
	if c.hostCount == 0 {
		c.hostCount = len(hosts)
	}
	return append(sampled, SampleEvenly(hosts[:c.hostCount], maxSampledHosts)...)
}

// SampleEvenly returns up to count items, evenly spaced.
func SampleEvenly[T any](items []T, count int) []T {
	sample := make([]T, min(count, len(items)))
	for index := range sample {
		sample[index] = items[index*len(items)/len(sample)]
	}
	return sample
}

func (c *collector) pollNodes(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, collectionTimeout)
	defer cancel()
	var polls sync.WaitGroup
	for _, sampled := range c.listSampledNodes() {
		observer := c.observers[sampled]
		if observer == nil {
			observer = &nodeObserver{nextNumber: c.firstNumber}
			c.observers[sampled] = observer
		}
		polls.Go(func() {
			if metrics, err := ReadMetrics(ctx, sampled.endpoint); err == nil {
				observer.usage.addSample(metrics, time.Now())
			}
			c.readTimings(ctx, sampled, observer)
		})
	}
	polls.Wait()
}

// readTimings reads pages until one holds no new final block.
func (c *collector) readTimings(ctx context.Context, sampled *node, observer *nodeObserver) {
	for firstNumber := uint64(0); firstNumber != observer.nextNumber; {
		firstNumber = observer.nextNumber
		page, err := sampled.endpoint.ListTimings(ctx, firstNumber)
		if err != nil {
			return
		}
		for _, timings := range page.Timings {
			if _, isFinal := timings.StagesMS[api.StageCertificate]; isFinal && timings.Number >= observer.nextNumber {
				c.timings.addTimings(sampled.role, &timings)
				observer.nextNumber = timings.Number + 1
			}
		}
	}
}

// finishCollection polls once more and summarizes the blocks up to lastNumber.
func (c *collector) finishCollection(ctx context.Context, lastNumber uint64) NodeMeasurements {
	c.cancel()
	<-c.done
	// The last block's leader may publish its timings after another producer has served the last receipt.
	timing.Sleep(ctx, statusInterval)
	c.pollNodes(context.WithoutCancel(ctx))
	measurements := c.timings.summarizeTimings(lastNumber)
	measurements.BlockCount = lastNumber + 1 - c.firstNumber
	meters := map[api.Role][]*usageMeter{}
	for sampled, observer := range c.observers {
		meters[sampled.role] = append(meters[sampled.role], &observer.usage)
	}
	measurements.Resources = map[api.Role]RoleResources{}
	for role, roleMeters := range meters {
		measurements.Resources[role] = summarizeUsage(roleMeters, len(c.nodes.listNodes(role)))
	}
	return measurements
}

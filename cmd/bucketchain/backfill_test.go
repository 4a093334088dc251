package main

import (
	"fmt"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/tools/devnet"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
)

func TestGatewaysFetchEveryOldBlockThatTheyShouldKeep(t *testing.T) {
	directory := t.TempDir()
	_, manifest := startDevnet(t, directory, slices.Concat(smallSizeFlags, strings.Fields("--producers 1 --hosts 1 --block-interval 50ms"))...)
	_, chain, err := genesis.Load(manifest.Genesis)
	requireSuccess(t, err)
	producerURL, firstPort := manifest.Nodes[0].APIURL, reserveConsecutivePorts(t, 3)
	getURL := func(index int) string { return "http://" + devnet.FormatLoopbackAddress(firstPort+index) }
	startGateway := func(index int, upstreamURL string, flags ...string) *process {
		p := startBinary(t, append([]string{
			"gateway", "--genesis-hash", chain.ID.String(), "--upstreams", upstreamURL, "--data-dir", filepath.Join(directory, fmt.Sprint(index)),
			"--api-address", devnet.FormatLoopbackAddress(firstPort + index), "--set", "gateway.snapshot_sync_distance=5",
		}, flags...)...)
		waitForNumber(t, getURL(index), 0)
		return p
	}
	getFirstNumber := func(index int) uint64 {
		status, err := client.NewEndpoint(getURL(index), nil).GetStatus(t.Context())
		requireSuccess(t, err)
		return status.FirstNumber
	}
	// The producer's restart closes the snapshot that it shares among gateways, so that the next one gets a new snapshot.
	var producer *process
	waitForOutage := func() {
		if producer == nil {
			killNode(t, manifest.Nodes[0])
		} else {
			producer.terminate(t)
		}
		producer = startBinary(t, manifest.Nodes[0].Command[1:]...)
		waitForNumber(t, producerURL, waitForNumber(t, producerURL, 0)+20)
	}

	first := startGateway(0, producerURL, "--from-snapshot")
	firstNumber := getFirstNumber(0)
	waitForNumber(t, getURL(0), firstNumber)
	first.terminate(t)
	waitForOutage()
	first = startGateway(0, producerURL, "--from-snapshot")
	waitUntil(t, "the gateway has the blocks that it missed", func() bool { return getFirstNumber(0) == firstNumber })
	if firstNumber <= 1 || !strings.Contains(readFile(t, first.stderrPath), "installed a snapshot") {
		t.Errorf("first_number is %d, expected the number after the first of two snapshots", firstNumber)
	}

	// The only upstream of the restarted gateway starts after its outage, so it cannot fill the gap.
	first.terminate(t)
	waitForOutage()
	startGateway(1, producerURL, "--from-snapshot")
	startGateway(0, getURL(1), "--from-snapshot")
	if startGateway(2, getURL(0)); getFirstNumber(0) == firstNumber {
		t.Error("the upstream of the new archive has no gap")
	}
	waitUntil(t, "a new archive has the first block below its upstream's gap", func() bool {
		return fetchStoredAnswer(http.DefaultClient, fmt.Sprint(getURL(2), "/v1/blocks/", firstNumber)).status == http.StatusOK
	})
}

func TestGatewayAheadOfTheSharedSnapshotFetchesBlocks(t *testing.T) {
	directory := t.TempDir()
	_, manifest := startDevnet(t, directory, slices.Concat(smallSizeFlags, strings.Fields("--producers 1 --hosts 1 --block-interval 50ms"))...)
	_, chain, err := genesis.Load(manifest.Genesis)
	requireSuccess(t, err)
	producerURL, address := manifest.Nodes[0].APIURL, devnet.FormatLoopbackAddress(reserveConsecutivePorts(t, 1))
	// The producer still offers the snapshot of the first start at the second.
	for range 2 {
		number := waitForNumber(t, producerURL, waitForNumber(t, producerURL, 0)+20)
		gateway := startBinary(t, "gateway", "--genesis-hash", chain.ID.String(), "--upstreams", producerURL, "--data-dir", filepath.Join(directory, "gateway"),
			"--api-address", address, "--set", "gateway.snapshot_sync_distance=5")
		waitForNumber(t, "http://"+address, number)
		gateway.terminate(t)
		// A stall of 5 blocks causes another request, but only at a later head.
		log := readFile(t, gateway.stderrPath)
		heads := regexp.MustCompile(`downloading a snapshot.* final_number=(\d+)`).FindAllStringSubmatch(log, -1)
		if len(heads) != strings.Count(log, "downloading a snapshot") {
			t.Fatalf("a request for a snapshot has no final_number:\n%s", log)
		}
		if maxCount := 3 + int(waitForNumber(t, producerURL, 0)-number)/5; len(heads) > maxCount {
			t.Fatalf("the gateway asked for %d snapshots, expected at most 3 and one for each 5 later blocks, which is %d", len(heads), maxCount)
		}
		for index := 3; index < len(heads); index++ {
			if heads[index][1] == heads[index-3][1] {
				t.Fatalf("the gateway kept asking for a snapshot that is below its head, %s", heads[index][1])
			}
		}
	}
}

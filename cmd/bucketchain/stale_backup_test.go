package main

import (
	"slices"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/client"
)

func TestBackupOfAnIsolatedProducerFails(t *testing.T) {
	t.Chdir(t.TempDir())
	network, manifest := startDevnet(t, "network", slices.Concat(smallSizeFlags, strings.Fields("--producers 4 --hosts 1"))...)
	producer := manifest.Nodes[0]
	waitForNumber(t, producer.APIURL, 1)
	stopDevnet(t, network, manifest)
	startBinary(t, producer.Command[1:]...)
	waitUntil(t, "the producer answers", func() bool { return client.NewEndpoint(producer.APIURL, nil).CheckHealth(t.Context()) == nil })
	requireRefusal(t, "may be out of date", append([]string{"producer", "backup", "--dir", "backup"}, producer.Command[2:]...)...)
	readFile(t, "backup/certificate.bin")
}

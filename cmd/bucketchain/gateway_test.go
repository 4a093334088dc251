package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/tools/devnet"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestGatewayBehindAGatewayPaysRestartsAndExportsAnOldState(t *testing.T) {
	// Before version 3, fees leave the supply.
	for flag, burnedTotal := range map[string]uint64{"--pipeline-depth=1": 0, "--pipeline-depth=2": 0, "--version-2": 3} {
		t.Run(flag, func(t *testing.T) {
			directory := t.TempDir()
			_, manifest := startDevnet(t, directory, slices.Concat(smallSizeFlags, []string{"--gateways", "1", "--block-interval", "50ms", flag})...)
			_, chain, err := genesis.Load(manifest.Genesis)
			requireSuccess(t, err)
			upstream, address := manifest.Nodes[len(manifest.Nodes)-1], devnet.FormatLoopbackAddress(reserveConsecutivePorts(t, 1))
			url, dataDirectory := "http://"+address, filepath.Join(directory, "downstream")
			sendPayment := func(url string, fee string) (payment struct {
				ID     protocol.Hash
				Number uint64
			}) {
				runJSON(t, &payment, "wallet", "send", "--genesis", manifest.Genesis, "--endpoints", url, "--state-dir", filepath.Join(directory, "wallet"),
					"--test-account", "0", "--to-test-account", "1", "--amount", "250", "--fee", fee, "--memo", "=1+1")
				return payment
			}
			early := sendPayment(upstream.APIURL, "1")

			command := []string{"gateway", "--upstreams", " " + upstream.APIURL + "/,", "--data-dir", dataDirectory, "--api-address", address, "--genesis-hash"}
			requireRefusal(t, "genesis hash is "+chain.ID.String(), append(command, protocol.Hash{1}.String())...)
			gateway := startBinary(t, append(command, chain.ID.String())...)
			waitForNumber(t, url, early.Number)
			first := sendPayment(url, "2")
			waitUntil(t, "the archive has the receipt from before its snapshot", func() bool {
				transaction, err := client.NewEndpoint(url, nil).GetTransaction(t.Context(), early.ID, 0)
				return err == nil && transaction.Status == api.StatusExecuted
			})
			requireSuccess(t, gateway.Process.Kill())
			waitUntil(t, "the gateway exits", gateway.hasExited)
			requireRefusal(t, "holds chain "+chain.ID.String(), append(command, protocol.Hash{1}.String())...)
			gateway = startBinary(t, append(command, chain.ID.String())...)
			waitForNumber(t, url, first.Number)
			sendPayment(url, "4")

			checkExport := func() {
				var result struct {
					Number        uint64
					TotalBalance  uint64 `json:"total_balance,string"`
					TransferCount int    `json:"transfer_count"`
				}
				path := filepath.Join(t.TempDir(), "transfers.csv")
				runJSON(t, &result, "gateway", "export", "--data-dir", dataDirectory, "--number", fmt.Sprint(first.Number), "--dir", t.TempDir(), "--transfers", path)
				rows := readFile(t, path)
				if result.Number != first.Number || result.TotalBalance != chain.TotalSupply-burnedTotal || result.TransferCount != 2 || !strings.Contains(rows, first.ID.String()) || strings.Contains(rows, ",=") {
					t.Errorf("the export is %+v with the rows %q, expected the state and the escaped transfers up to number %d", result, rows, first.Number)
				}
				requireRefusal(t, "not final", "gateway", "export", "--data-dir", dataDirectory, "--number", "1000000", "--dir", t.TempDir())
			}
			checkExport()
			gateway.terminate(t)
			checkExport()
		})
	}
}

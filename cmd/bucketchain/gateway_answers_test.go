package main

import (
	"context"
	"encoding/csv"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/tools/devnet"
	"github.com/sitarapay/bucketchain/internal/tools/genesis"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestGatewaysThatListEachOtherGiveTheProducersAnswersAndAnExportThatAddsUp(t *testing.T) {
	directory := t.TempDir()
	_, manifest := startDevnet(t, directory, slices.Concat(smallSizeFlags, strings.Fields("--version-2 --producers 1 --hosts 1"))...)
	_, chain, err := genesis.Load(manifest.Genesis)
	requireSuccess(t, err)
	firstPort := reserveConsecutivePorts(t, 2)
	getURL := func(index int) string { return "http://" + devnet.FormatLoopbackAddress(firstPort+index) }
	for index := range 2 {
		startBinary(t, "gateway", "--genesis-hash", chain.ID.String(), "--upstreams", manifest.Nodes[0].APIURL+","+getURL(1-index),
			"--data-dir", filepath.Join(directory, fmt.Sprint(index)), "--api-address", devnet.FormatLoopbackAddress(firstPort+index))
		waitForNumber(t, getURL(index), 0)
	}
	waitForNumber(t, getURL(0), waitForNumber(t, getURL(0), 0)+5) // The first gateway has polled the second by then.
	gateway := client.NewEndpoint(getURL(0), nil)
	encodeTransfer := func(sender, nonce, amount, fee uint64) []byte {
		transfer := protocol.Transfer{Amount: amount, Fee: fee, Nonce: nonce, Expiry: math.MaxUint64}
		transfer.Sign(chain.ID, protocol.DeriveTestAccountKey(sender))
		return protocol.Encode(&transfer)
	}
	submit := func(endpoint *client.Endpoint, timeout time.Duration, transfers ...[]byte) (list *api.TransactionList) {
		waitUntil(t, "a submission has no retryable refusal", func() bool {
			list, err = endpoint.SubmitTransactions(t.Context(), transfers, timeout)
			return err == nil && !slices.ContainsFunc(list.Results, func(result api.TransactionResult) bool {
				return result.Error != nil && result.Error.Code == api.CodeNotReady
			})
		})
		return list
	}

	// The nonce gap keeps these two pending.
	submit(client.NewEndpoint(manifest.Nodes[0].APIURL, nil), 0, encodeTransfer(1, 1, 1, chain.GetGenesisEpoch().MinFee), encodeTransfer(2, 1, 1, chain.GetGenesisEpoch().MinFee))
	final := encodeTransfer(0, 0, protocol.TestAccountBalance-3-chain.GetGenesisEpoch().MinFee, chain.GetGenesisEpoch().MinFee)
	waitUntil(t, "the payment is final", func() bool { return submit(gateway, time.Second, final).Results[0].Status == api.StatusExecuted })
	for _, result := range submit(gateway, 0, final, encodeTransfer(1, 1, 2, chain.GetGenesisEpoch().MinFee), encodeTransfer(2, 1, 2, chain.GetGenesisEpoch().MinFee)).Results[1:] {
		if result.Error == nil || result.Error.Code != api.CodeNonceConflict {
			t.Errorf("a conflicting transfer has the status %s and the error %v, expected nonce_conflict", result.Status, result.Error)
		}
	}

	// No wallet signs a fee above the balance and no producer selects it, but a host lists it.
	lightClient, err := client.Open(t.Context(), client.Config{GenesisHash: chain.ID, Endpoints: manifest.ListPublicURLs(), Store: &client.MemoryStore{}})
	requireSuccess(t, err)
	var overdraft protocol.Transfer
	requireSuccess(t, protocol.Decode(encodeTransfer(0, 1, 250, 5), &overdraft))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	receipt, err := lightClient.Deliver(ctx, &overdraft, client.DeliveryOptions{})
	if requireSuccess(t, err); receipt.Proof.Result != protocol.ResultFailed {
		t.Fatalf("the overdraft has the result %v, expected a failure", receipt.Proof.Result)
	}
	waitForNumber(t, getURL(0), waitForNumber(t, manifest.Nodes[0].APIURL, 0))
	waitUntil(t, "the gateway has every block", func() bool {
		status, err := gateway.GetStatus(t.Context())
		return err == nil && status.FirstNumber == 1
	})
	var summary struct {
		TotalBalance uint64 `json:"total_balance,string"`
	}
	path := filepath.Join(directory, "transfers.csv")
	runJSON(t, &summary, "gateway", "export", "--data-dir", filepath.Join(directory, "0"), "--dir", t.TempDir(), "--transfers", path)
	rows, err := csv.NewReader(strings.NewReader(readFile(t, path))).ReadAll()
	requireSuccess(t, err)
	paidTotal := uint64(0)
	for _, row := range rows[1:] {
		paidFee, err := strconv.ParseUint(row[slices.Index(rows[0], "paid_fee")], 10, 64)
		requireSuccess(t, err)
		paidTotal += paidFee
	}
	if paidTotal != chain.GetGenesisEpoch().MinFee+3 || paidTotal != chain.TotalSupply-summary.TotalBalance {
		t.Errorf("the rows %q have paid %d, and the supply fell by %d, expected %d", rows, paidTotal, chain.TotalSupply-summary.TotalBalance, chain.GetGenesisEpoch().MinFee+3)
	}
}

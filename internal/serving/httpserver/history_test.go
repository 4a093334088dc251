package httpserver

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func (f *fixture) subscribe(account uint64, parameters string) (page api.TransactionList) {
	requireSuccess(json.Unmarshal([]byte(f.send(fmt.Sprintf("GET /v1/accounts/%s/transactions?%s", testchain.GetAddress(account), parameters), "").body), &page))
	return page
}

func (f *fixture) waitForSubscriptions(count int64) {
	for f.server.subscriptions.getUsed() != count {
		time.Sleep(time.Millisecond)
	}
}

func TestSubscriptionEndsWithAProvedPayment(t *testing.T) {
	f := newFixture(t, api.RoleProducer)
	var pages []<-chan api.TransactionList
	for _, account := range []uint64{0, 1, 1} {
		pages = append(pages, runAsync(func() api.TransactionList { return f.subscribe(account, "after=0&wait=final&timeout=30s") }))
	}
	unchanged := f.openConnection(formatSubscription(2, 0))
	f.waitForSubscriptions(4)
	f.extendChain(1)
	block := network.BuildBlock(f.node.GetLatestBlock(), payment)
	f.node.Finalize(block)
	for index, expected := range []uint64{protocol.TestAccountBalance - 5, protocol.TestAccountBalance + 5, protocol.TestAccountBalance + 5} {
		page, proof := <-pages[index], &protocol.AccountProof{}
		requireSuccess(protocol.Decode(page.AccountProof, proof))
		account := requireValue(network.Chain.VerifyAccountProof(&block.Header, proof))
		if len(page.Results) != 1 || page.Results[0].ID != paymentID || page.LastNumber != 2 || len(page.Certificates) != 1 || account.Balance != expected {
			t.Errorf("page %d is %+v with balance %d, expected the payment and balance %d", index, page, account.Balance, expected)
		}
	}
	f.waitForSubscriptions(1)
	requireSuccess(unchanged.Close())
	f.waitForSubscriptions(0)
	if page := f.subscribe(2, "after=0&wait=final&timeout=20ms"); len(page.Results) != 0 || page.LastNumber != 2 || len(page.Certificates) != 1 {
		t.Errorf("the page of an unchanged account is %+v, expected only its proof at number 2", page)
	}
}

func TestSubscriptionOnALaggingNodeRepeatsNoPayment(t *testing.T) {
	f := newFixture(t, api.RoleProducer)
	path := fmt.Sprintf("GET /v1/accounts/%s/transactions?", testchain.GetAddress(1))
	f.requireFailure(f.send(path+"after=1&wait=final&timeout=1ms", ""), api.CodeNotReady)
	f.requireFailure(f.send(path+"wait=final", ""), api.CodeBadRequest)
	f.requireFailure(f.send(path+"after=-1", ""), api.CodeBadRequest)
	result := runAsync(func() api.TransactionList { return f.subscribe(1, "after=1&wait=final&timeout=30s") })
	f.waitForSubscriptions(1)
	f.node.Finalize(network.BuildBlock(network.GenesisBlock, payment))
	var transfers []protocol.Transfer
	for nonce := range uint64(smallPageLimit + 1) {
		transfers = append(transfers, network.NewTransfer(0, 1, 5, 1+nonce))
	}
	f.node.Finalize(network.BuildBlock(f.node.GetLatestBlock(), transfers...))
	if page := <-result; len(page.Results) != len(transfers) || page.NextCursor != "" || page.LastNumber != 2 {
		t.Errorf("the page has %d results up to number %d, expected the %d of number 2", len(page.Results), page.LastNumber, len(transfers))
	}
}

func formatSubscription(account, after uint64) string {
	return fmt.Sprintf("GET /v1/accounts/%s/transactions?after=%d&wait=final&timeout=30s HTTP/1.1\r\nHost: node\r\nOrigin: https://wallet.example\r\n\r\n", testchain.GetAddress(account), after)
}

func TestParkedConnectionKeepsItsHeadersAndPipelinedRequests(t *testing.T) {
	f := newFixture(t, api.RoleProducer, func(options *Options) { options.Settings.CORSOrigins = []string{"*"} })
	reader := bufio.NewReader(f.openConnection(formatSubscription(1, 0) + formatSubscription(1, 1) + formatSubscription(1, 2)))
	for nonce := range uint64(2) {
		f.waitForSubscriptions(1)
		f.node.Finalize(network.BuildBlock(f.node.GetLatestBlock(), network.NewTransfer(0, 1, 5, nonce)))
		response, err := http.ReadResponse(reader, nil)
		requireSuccess(err)
		if answer := readAnswer(response); !strings.Contains(answer.body, fmt.Sprintf(`"last_number":%d`, nonce+1)) || answer.header.Get("Access-Control-Allow-Origin") != "*" {
			t.Errorf("answer %d is %+v", nonce, answer)
		}
		response.Body.Close()
	}
	f.waitForSubscriptions(1)
	requireSuccess(f.stop())
	response, err := http.ReadResponse(reader, nil)
	requireSuccess(err)
	defer response.Body.Close()
	if f.requireFailure(readAnswer(response), api.CodeNotReady); response.Header.Get("Access-Control-Allow-Origin") != "*" {
		t.Errorf("the answer at the shutdown has the headers %v, expected one for CORS", response.Header)
	}
	if _, err := reader.ReadByte(); !errors.Is(err, io.EOF) {
		t.Errorf("a read after the shutdown gave the error %v, expected the end of the connection", err)
	}
}

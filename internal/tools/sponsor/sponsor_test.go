package sponsor

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/platform/storage"
	"github.com/sitarapay/bucketchain/internal/testing/testapi"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

const sponsorIndex = 9

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type fixture struct {
	*testapi.Network
	t       testing.TB
	options Options
	// sponsor is the client of the running service, and stop ends that.
	sponsor client.Sponsor
	service *Service
	stop    func()
}

// newFixture lists the test accounts 0 to 3. Its period outlasts any test.
func newFixture(t testing.TB, accountLimit, totalLimit uint64) *fixture {
	chainOptions := testapi.NewOptions()
	chainOptions.EpochDuration, chainOptions.MinFee = time.Hour, 1
	f := &fixture{Network: testapi.Start(t, testchain.New(chainOptions)), t: t}
	lightClient, err := client.Open(t.Context(), client.Config{GenesisHash: f.Chain.ID, Endpoints: f.ListURLs(), Store: &client.MemoryStore{}, HaltTimeout: time.Minute})
	requireSuccess(t, err)
	f.options = Options{
		Client: lightClient, Key: protocol.DeriveTestAccountKey(sponsorIndex), AccountsPath: filepath.Join(t.TempDir(), "accounts"), StateDirectory: t.TempDir(),
		Limits: Limits{accountLimit, totalLimit, math.MaxInt64}, OnError: func(error) {}, nonceReadTimeout: time.Minute,
	}
	f.writeAccounts(0, 1, 2, 3)
	f.startService()
	return f
}

func (f *fixture) writeAccounts(indexes ...uint64) {
	var content []byte
	for _, index := range indexes {
		content = fmt.Appendln(content, testchain.GetAddress(index))
	}
	requireSuccess(f.t, os.WriteFile(f.options.AccountsPath, content, 0o600))
}

func (f *fixture) startService() {
	service, err := Open(f.t.Context(), f.options)
	requireSuccess(f.t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(f.t, err)
	ctx, cancel := context.WithCancel(f.t.Context())
	var server sync.WaitGroup
	server.Go(func() { _ = service.Serve(ctx, listener) })
	f.service, f.sponsor = service, f.options.Client.NewHTTPSponsor("http://"+listener.Addr().String())
	f.stop = sync.OnceFunc(func() {
		cancel()
		server.Wait()
		_ = service.Close()
	})
	f.t.Cleanup(f.stop)
}

func (f *fixture) newRequest(sender, nonce, fee uint64, edits ...func(*protocol.Transfer)) client.SponsorshipRequest {
	key := protocol.DeriveTestAccountKey(sender)
	transfer := protocol.Transfer{Sender: key.PublicKey(), Amount: 1, Fee: fee, Nonce: nonce, Expiry: 1000}
	transfer.SetSponsor(f.options.Key.PublicKey())
	for _, edit := range edits {
		edit(&transfer)
	}
	return client.SponsorshipRequest{Transfer: transfer, Signature: key.Sign(transfer.BuildSponsorshipRequestMessage(f.Chain.ID))}
}

// requireAnswer expects signatures if problem is empty.
func (f *fixture) requireAnswer(problem string, requests ...client.SponsorshipRequest) {
	f.t.Helper()
	if _, err := f.sponsor.SignSponsorships(f.t.Context(), requests); (err == nil) != (problem == "") || !strings.Contains(fmt.Sprint(err), problem) {
		f.t.Fatalf("error is %v, expected %q", err, problem)
	}
}

func TestFailingTransfersCountAgainstTheLimitAcrossARestart(t *testing.T) {
	f := newFixture(t, 3, 100)
	for nonce := range uint64(3) {
		request := f.newRequest(0, nonce, 1, func(transfer *protocol.Transfer) { transfer.Amount = 2 * protocol.TestAccountBalance })
		f.requireAnswer("", request)
		f.stop()
		f.startService()
	}
	sender, err := f.options.Client.OpenSender(t.Context(), protocol.DeriveTestAccountKey(0), client.SenderOptions{Sponsor: f.sponsor})
	requireSuccess(t, err)
	defer sender.Close()
	// The three nonces are charged, so only the fourth payment is refused.
	for index, expected := range []error{nil, nil, nil, client.ErrSponsorRefused} {
		if _, err := sender.Send(t.Context(), client.PaymentRequest{IdempotencyKey: fmt.Sprint(index), Recipient: testchain.GetAddress(1), Amount: 5, ExpiryBlocks: 1 << 20}); !errors.Is(err, expected) {
			t.Fatalf("payment %d has error %v, expected %v", index, err, expected)
		}
	}
	if paid := protocol.TestAccountBalance - f.GetLatestBlock().Accounts[testchain.GetAddress(sponsorIndex).TrieKey()].Balance; paid != 3 {
		t.Errorf("the sponsor paid %d, expected 3", paid)
	}
}

func TestConcurrentRequestsExceedNoLimit(t *testing.T) {
	f := newFixture(t, 10, 25)
	var granted [4]atomic.Uint64
	var requesters sync.WaitGroup
	for index := range uint64(80) {
		requesters.Go(func() {
			if _, err := f.sponsor.SignSponsorships(t.Context(), []client.SponsorshipRequest{f.newRequest(index%4, index, 1)}); err == nil {
				granted[index%4].Add(1)
			} else if !errors.Is(err, client.ErrSponsorRefused) {
				t.Error(err)
			}
		})
	}
	requesters.Wait()
	total := uint64(0)
	for index := range granted {
		if total += granted[index].Load(); granted[index].Load() > 10 {
			t.Errorf("account %d got %d, expected at most 10", index, granted[index].Load())
		}
	}
	if total != 25 {
		t.Errorf("the total is %d, expected 25", total)
	}
}

func TestRefusedRequestsUseNoLimit(t *testing.T) {
	f := newFixture(t, 10, 10)
	forged := f.newRequest(4, 0, 1, func(transfer *protocol.Transfer) { transfer.Sender = protocol.DeriveTestAccountKey(0).PublicKey() })
	f.requireAnswer("not the sender's", forged)
	f.requireAnswer("does not qualify", f.newRequest(0, 0, 1), f.newRequest(4, 0, 1))
	f.requireAnswer("maximum of 10", f.newRequest(0, 0, 11))
	f.requireAnswer("min_fee", f.newRequest(0, 0, 0))
	f.requireAnswer("expiry", f.newRequest(0, 0, 1, func(transfer *protocol.Transfer) { transfer.Expiry = math.MaxUint64 }))
	f.requireAnswer("as its sponsor", f.newRequest(0, 0, 1, func(transfer *protocol.Transfer) { transfer.SetSponsor(protocol.PublicKey{1}) }))
	f.requireAnswer("its limit of 10", f.newRequest(0, 0, 6), f.newRequest(0, 1, 6))
	f.requireAnswer("expected 1 to")
	// A higher fee for one nonce costs the difference.
	f.requireAnswer("", f.newRequest(0, 0, 6), f.newRequest(0, 0, 10), f.newRequest(0, 0, 2))
	f.requireAnswer("total limit", f.newRequest(1, 0, 1))
}

func TestChangesOfTheAccountsFileApplyAtOnce(t *testing.T) {
	f := newFixture(t, 10, 100)
	f.writeAccounts(1, 4)
	f.requireAnswer("", f.newRequest(4, 0, 1))
	f.requireAnswer("does not qualify", f.newRequest(0, 0, 1))
	// A malformed row hides no other row, and keeps no removed account.
	requireSuccess(t, os.WriteFile(f.options.AccountsPath, fmt.Appendln([]byte("bkt1\n"), testchain.GetAddress(4)), 0o600))
	f.requireAnswer("", f.newRequest(4, 1, 1))
	f.requireAnswer("is invalid", f.newRequest(1, 0, 1))
	requireSuccess(t, os.Remove(f.options.AccountsPath))
	f.requireAnswer("is invalid", f.newRequest(4, 2, 1))
	f.writeAccounts()
	f.requireAnswer("does not qualify", f.newRequest(4, 2, 1))
}

func TestSecondProcessCannotDoubleTheLimits(t *testing.T) {
	f := newFixture(t, 10, 100)
	if _, err := Open(t.Context(), f.options); !errors.Is(err, storage.ErrLocked) {
		t.Fatalf("error is %v, expected ErrLocked", err)
	}
}

func TestEmptySponsorRefuses(t *testing.T) {
	f := newFixture(t, 10, 100)
	f.stop()
	f.options.Key = protocol.NewPrivateKey([32]byte{1})
	f.startService()
	// A slow read of the balance refuses nothing.
	for ctx := t.Context(); ctx.Err() == nil; {
		if _, err := f.sponsor.SignSponsorships(ctx, []client.SponsorshipRequest{f.newRequest(0, 0, 1)}); errors.Is(err, client.ErrSponsorRefused) {
			return
		} else if err != nil {
			t.Fatal(err)
		}
	}
}

func TestEmptiedSponsorRefusesAndChargesNothing(t *testing.T) {
	f := newFixture(t, 10, 100)
	request := f.newRequest(0, 0, 1)
	f.requireAnswer("", request)
	f.AddBlock(f.NewTransfer(sponsorIndex, 1, protocol.TestAccountBalance-1, 0))
	// The balance is read again after a second, and a slow read refuses nothing.
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		if _, err := f.sponsor.SignSponsorships(t.Context(), []client.SponsorshipRequest{request}); errors.Is(err, client.ErrSponsorRefused) {
			break
		} else if err != nil || time.Now().After(deadline) {
			t.Fatalf("error is %v, expected a refusal", err)
		}
	}
	f.requireAnswer("balance does not cover", f.newRequest(1, 0, 5))
	if total := f.service.GetUsedTotal(); total != 1 {
		t.Errorf("the used total is %d, expected 1", total)
	}
}

func TestDeadTransfersAreSignedWithoutACharge(t *testing.T) {
	f := newFixture(t, 10, 100)
	f.AddBlock(f.NewTransfer(0, 1, 1, 0))
	_, err := f.options.Client.GetAccount(t.Context(), testchain.GetAddress(0))
	requireSuccess(t, err)
	f.requireAnswer("", f.newRequest(0, 0, 10), f.newRequest(1, 0, 10, func(transfer *protocol.Transfer) { transfer.Expiry = 1 }), f.newRequest(0, 1, 3))
	if total := f.service.GetUsedTotal(); total != 3 {
		t.Errorf("the used total is %d, expected 3", total)
	}
}

func TestLostStateRaisesNoLimit(t *testing.T) {
	f := newFixture(t, 10, 100)
	sender, err := f.options.Client.OpenSender(t.Context(), protocol.DeriveTestAccountKey(0), client.SenderOptions{Sponsor: f.sponsor})
	requireSuccess(t, err)
	defer sender.Close()
	_, err = sender.Send(t.Context(), client.PaymentRequest{IdempotencyKey: "order", Recipient: testchain.GetAddress(1), Amount: 5})
	requireSuccess(t, err)
	f.options.StateDirectory = t.TempDir()
	for nonce, step := range []struct {
		ignoresLostState bool
		problem          string
	}{{false, "total limit"}, {false, "total limit"}, {true, ""}, {true, "its limit of 10"}} {
		f.stop()
		f.options.IgnoresLostState = step.ignoresLostState
		f.startService()
		f.requireAnswer(step.problem, f.newRequest(1, uint64(nonce), 10))
	}
}

func TestLimitsStartAgainOnlyInALaterPeriod(t *testing.T) {
	fileSystem, limits := storage.NewFileSystem(t.TempDir()), Limits{AccountLimit: 5, TotalLimit: math.MaxUint64, Period: time.Second}
	for nonce, step := range []struct {
		timestampMS, fee uint64
		isGranted        bool
	}{{1500, 5, true}, {1999, 1, false}, {2000, math.MaxUint64, false}, {2000, 5, true}, {1500, 1, false}, {2999, 1, false}, {9000, 1, true}} {
		opened, err := openLedger(fileSystem, limits, 0, func() (bool, error) { return false, nil })
		requireSuccess(t, err)
		if err := opened.addCharges([]charge{{accountNonce{Nonce: uint64(nonce)}, step.fee}}, step.timestampMS); (err == nil) != step.isGranted {
			t.Errorf("step %d has error %v", nonce, err)
		}
		requireSuccess(t, opened.log.Close())
	}
}

func TestFailedWriteReleasesNoSignature(t *testing.T) {
	f := newFixture(t, 10, 100)
	requireSuccess(t, f.service.ledger.log.Close())
	if signatures, err := f.sponsor.SignSponsorships(t.Context(), []client.SponsorshipRequest{f.newRequest(0, 0, 1)}); err == nil {
		t.Fatalf("the service returned %d signatures", len(signatures))
	}
}

func FuzzRequestBody(fuzzer *testing.F) {
	f := newFixture(fuzzer, 10, 100)
	request := f.newRequest(0, 0, 1)
	body, _ := json.Marshal(api.SponsorshipBatch{Requests: []api.SponsorshipRequest{{Transfer: protocol.Encode(&request.Transfer), Signature: request.Signature[:]}}})
	fuzzer.Add(string(body))
	fuzzer.Add(`{"requests":[{}]}`)
	handler := f.service.newHandler(func(error) {})
	fuzzer.Fuzz(func(t *testing.T, body string) {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, api.SponsorshipsPath, strings.NewReader(body)))
		if recorder.Code >= 500 || f.service.GetUsedTotal() > 1 {
			t.Errorf("the status is %d with %d used, expected at most the one signed fee", recorder.Code, f.service.GetUsedTotal())
		}
	})
}

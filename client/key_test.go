package client_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/internal/testing/virtualnet"
	"github.com/sitarapay/bucketchain/protocol"
)

// executeTransfer adds a block in which test account 0 pays test account 1 with memo, as another wallet would.
func (f *fixture) executeTransfer(amount uint64, memo string) protocol.Hash {
	transfer := f.NewTransfer(0, 1, amount, f.GetLatestBlock().Accounts[testchain.GetAddress(0).TrieKey()].Nonce)
	transfer.Memo = memo
	id := transfer.Sign(f.Chain.ID, protocol.DeriveTestAccountKey(0))
	f.AddBlock(transfer)
	return id
}

func TestFormsOfOneKeyPayOnceAndVerify(t *testing.T) {
	for _, forms := range [][]string{{"Jose\u0301", "Jos\u00e9", " Jos\u00e9\t"}, {"\u095b", "\u091c\u093c"}, {"may-1 a", "\ufeffmay\u20111\u00a0a", "ma\u00ady-1 a \u200e\U000e0041"}} {
		for _, first := range forms {
			virtualnet.RunSubtest(t, fmt.Sprintf("%+q", first), func(t *testing.T) {
				f := newFixture(t)
				payer := f.openDevice()
				for _, form := range append([]string{first}, forms...) {
					request := newRequest(form, 5)
					request.Memo = form
					for _, sender := range []*client.Sender{payer, f.openDevice()} {
						payment, err := sender.Send(f.ctx, request)
						if f.requireSuccess(err); payment.IdempotencyKey != form {
							t.Fatalf("the payment has the key %+q, expected %+q", payment.IdempotencyKey, form)
						}
						expected := client.Expectation{Recipient: request.Recipient, Amount: 5, IdempotencyKey: form, Memo: &form}
						f.requireSuccess(expected.Check(payment.Receipt))
					}
				}
				f.requireReceived(5)
			})
		}
	}
}

// executeVersion2Transfer pays as version 0.2 did from another store, with the reference of the bytes of key.
func (f *fixture) executeVersion2Transfer(key, memo string) protocol.Hash {
	return f.executeTransfer(5, protocol.JoinMemo(memo, protocol.DeriveReference(protocol.DeriveTestAccountKey(0).PublicKey(), key)))
}

func TestKeyThatWasPaidWithoutNormalizationIsFound(t *testing.T) {
	const mixed = "  e\u0301\u00e9  "
	for _, test := range []struct{ paidKey, key, memo string }{
		{"Jose\u0301", "Jose\u0301", ""}, {"Jose\u0301", "Jos\u00e9", ""}, {"   a", "   a", ""}, {"\u095b", "\u095b", ""},
		{"\U00011938", "\U00011935\U00011930", ""}, {"\U00011935\U00011930", "\U00011938", ""}, {"x\u1df9\u0301", "x\u0301\u1df9", ""},
		{"order-1\r\n", "order-1", ""}, {"order-1 ", "order-1\n", "rent"}, {" a", "a", ""},
		{"\ufeffa", "a", ""}, {"a\u200b", "a", ""}, {"a\u200db", " a\u200db", ""}, {"a\u200db ", "a\u200db", ""}, {mixed, "\u00e9\u00e9", mixed},
	} {
		for _, isNonceCached := range []bool{false, true} {
			virtualnet.RunSubtest(t, fmt.Sprintf("%+q cached nonce %t", test, isNonceCached), func(t *testing.T) {
				f, request := newFixture(t), newRequest(test.key, 5)
				sender := f.openSender(client.SenderOptions{})
				if f.sendPayment(sender, "initial", 100); !isNonceCached {
					sender.Close()
					f.config.Store = &client.MemoryStore{}
					sender = f.openSender(client.SenderOptions{})
				}
				id := f.executeVersion2Transfer(test.paidKey, test.memo)
				request.Memo = test.memo
				for range 2 {
					payment, err := sender.Send(f.ctx, request)
					f.requireSuccess(err)
					if f.requireReceived(105); payment.ID != id {
						t.Fatalf("the payment is transfer %s, expected %s", payment.ID, id)
					}
					expected := client.Expectation{Recipient: testchain.GetAddress(1), Amount: 5, IdempotencyKey: test.key, AllowAnyOrder: test.memo == "rent"}
					f.requireSuccess(expected.Check(payment.Receipt))
					sender.Close()
					sender = f.openSender(client.SenderOptions{})
				}
			})
		}
	}
}

// Release 0.3.0 compared memos, and indexed the keys of 0.2.0, in the NFC of its runtime. U+1DF9 is of Unicode 10.
func TestTextsThatAnEarlierReleaseEquatedStayEqual(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		const paidForm = "x\u0301\u1df9"
		f, request := newFixture(t), newRequest("x\u1df9\u0301", 5)
		id := f.executeVersion2Transfer(paidForm, paidForm)
		request.Memo = request.IdempotencyKey
		payment, err := f.openSender(client.SenderOptions{}).Send(f.ctx, request)
		f.requireSuccess(err)
		if f.requireReceived(5); payment.ID != id {
			t.Fatalf("the payment is transfer %s, expected %s", payment.ID, id)
		}
		expected := client.Expectation{Recipient: testchain.GetAddress(1), Amount: 5, IdempotencyKey: request.IdempotencyKey, Memo: &request.Memo}
		f.requireSuccess(expected.Check(payment.Receipt))
	})
}

func TestBinaryAndBlankKeysStayDistinct(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		sender := f.openDevice()
		for _, key := range []string{"\x00\x09", "\x00\x0a", "\xff ", "\xff", " ", "\t"} {
			f.sendPayment(sender, key, 1)
		}
		f.requireReceived(6)
	})
}

func TestReservedAndRepeatedKeysAreRefused(t *testing.T) {
	virtualnet.Run(t, func(t *testing.T) {
		f := newFixture(t)
		sender := f.openDevice()
		for _, keys := range [][]string{{client.GapKeyPrefix + "7"}, {" " + client.GapKeyPrefix}, {"x" + strings.Repeat("\u0301", 31)}, {"Jose\u0301", "Jos\u00e9"}} {
			var requests []client.PaymentRequest
			for _, key := range keys {
				requests = append(requests, newRequest(key, 1))
			}
			if _, err := sender.SendBatch(f.ctx, requests, nil); err == nil || f.hasUpdate(matchState(client.StatePending)) {
				t.Fatalf("%+q gave %v, expected a refusal", keys, err)
			}
		}
	})
}

func TestReceiptProvesAtMostOneOrder(t *testing.T) {
	for _, memo := range []string{"", "order-1", "order-2"} {
		virtualnet.RunSubtest(t, "memo "+memo, func(t *testing.T) {
			f, request := newFixture(t), newRequest("order-1", 5)
			request.Memo = memo
			payment, err := f.openDevice().Send(f.ctx, request)
			f.requireSuccess(err)
			for expected, isAccepted := range map[client.Expectation]bool{
				{IdempotencyKey: "order-1"}: memo != "order-2", {Memo: new("order-2")}: memo == "order-2",
				{IdempotencyKey: "order-1", Memo: &memo}: true, {IdempotencyKey: "order-1", AllowAnyOrder: true}: true,
			} {
				expected.Recipient, expected.Amount = request.Recipient, request.Amount
				if err := expected.Check(payment.Receipt); (err == nil) != isAccepted {
					t.Errorf("%+v gave %v, expected acceptance %t", expected, err, isAccepted)
				}
			}
		})
	}
}

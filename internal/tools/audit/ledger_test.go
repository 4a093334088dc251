package audit

import (
	"math"
	"testing"

	"pgregory.net/rapid"

	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

func TestLedgerAgreesWithTheNodesExecution(t *testing.T) {
	amounts := rapid.SampledFrom([]uint64{0, 1, 2, 5, math.MaxUint64 / 2, math.MaxUint64 - 1, math.MaxUint64})
	nonces := rapid.SampledFrom([]uint64{0, 0, 0, 1, math.MaxUint64})
	rapid.Check(t, func(t *rapid.T) {
		l, slots := newLedger(), make([]trie.Slot, 3)
		for index := range 2 {
			slots[index] = trie.Slot{Exists: true, Account: trie.Account{Balance: amounts.Draw(t, "balance"), Nonce: nonces.Draw(t, "nonce")}}
			l.setAccount(trie.Key{byte(index)}, slots[index].Account)
		}
		for range 6 {
			transfer := protocol.Transfer{Amount: amounts.Draw(t, "amount"), Fee: amounts.Draw(t, "fee"), Nonce: nonces.Draw(t, "nonce"), Expiry: amounts.Draw(t, "expiry")}
			if network.Chain.GetGenesisEpoch().CheckTransferFields(&transfer) != nil {
				continue
			}
			sender, recipient := rapid.ByteMax(2).Draw(t, "sender"), rapid.ByteMax(2).Draw(t, "recipient")
			expected := protocol.ApplyTransfer(&transfer, 1, &slots[sender], &slots[recipient])
			if result, _ := l.execute(nil, &transfer, accountKeys{sender: trie.Key{sender}, recipient: trie.Key{recipient}}, 1); result != expected {
				t.Fatalf("result is %s, expected %s", result, expected)
			}
			for index, slot := range slots {
				if account, exists := l.getAccount(trie.Key{byte(index)}); account != slot.Account || exists != slot.Exists {
					t.Fatalf("account %d is %v, expected %v", index, account, slot)
				}
			}
		}
	})
}

func TestCachedRootEqualsTheRootOfAllAccounts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l, accounts := newLedger(), testchain.Accounts{}
		for range 12 {
			for _, prefix := range rapid.SliceOfN(rapid.Uint16(), 0, 200).Draw(t, "keys") {
				key := trie.Key{byte(prefix), byte(prefix >> 8)}
				accounts[key] = trie.Account{Balance: rapid.Uint64().Draw(t, "balance")}
				l.setAccount(key, accounts[key])
			}
			if root, expected := l.computeRoot(), accounts.ComputeRoot(); root != expected {
				t.Fatalf("root is %s, expected %s", root, expected)
			}
		}
	})
}

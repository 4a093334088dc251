package genesis

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/protocol"
)

func FuzzAccountsTableHasItsStatedSupply(f *testing.F) {
	f.Add(fmt.Sprintf("Address;Balance\r\n%s;1.234.567\r\n'%064x;18446744073708317048\r\n", deriveTestAddress(0), 1))
	f.Fuzz(func(t *testing.T, table string) {
		accounts, err := ReadAccountsCSV(strings.NewReader(table), protocol.Unit{})
		if err != nil {
			return
		}
		path := filepath.Join(t.TempDir(), AccountsFileName)
		requireSuccess(t, accounts.Create(path))
		_, root := accounts.State.GetHead()
		requireSuccess(t, VerifyAccounts(&protocol.Spec{StateRoot: root, AccountCount: uint64(accounts.State.GetAccountCount()), TotalSupply: accounts.TotalSupply}, path))
	})
}

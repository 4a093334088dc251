package addressfile

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/protocol"
)

func TestAddressFilesAsPeopleSaveThem(t *testing.T) {
	first, second := protocol.Address{1}.String(), protocol.Address{2}.String()
	for content, problem := range map[string]string{
		first + "\n" + second: "",
		"\ufeff" + first + " \r\n\r\n" + strings.ToUpper(second) + "\r\n" + first: "",
		`"` + first + "\";\r" + second + ";\r":                                    "",
		"Customers\nName;Address\nAsha;" + first + "\nRavi;" + second + "\n":      "",
		first + "\n" + second[:len(second)-1] + "x":                               "line 2: ",
		first + "\n" + protocol.Address{2}.Hex():                                  "line 2: ",
		first + ",Asha\n":                                                         "line 1: ",
		"name,wallet\nAsha,x\n":                                                   "address",
	} {
		set := &Set{Path: filepath.Join(t.TempDir(), "addresses")}
		if err := os.WriteFile(set.Path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := set.Reload(); problem == "" && (err != nil || len(set.addresses) != 2) || problem != "" && !strings.Contains(fmt.Sprint(err), problem) {
			t.Errorf("%q gives %d addresses and the error %v", content, len(set.addresses), err)
		}
	}
}

func FuzzAddressFile(f *testing.F) {
	f.Add([]byte("address\n" + protocol.Address{1}.String()))
	f.Add([]byte(protocol.Address{1}.String() + "\r\n"))
	f.Fuzz(func(t *testing.T, content []byte) {
		set := &Set{}
		_ = set.addAddresses(content)
		if len(set.addresses)*len(protocol.Address{}.String()) > len(content) {
			t.Errorf("%d bytes give %d addresses", len(content), len(set.addresses))
		}
	})
}

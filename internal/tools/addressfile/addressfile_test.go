package addressfile

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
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
		"bakery," + first + "\nshop,address\ntailor," + second + "\n":             "line 1: a data row precedes",
		"\ufeffaddress\n" + first + "\n\ufeffaddress\n" + second + "\n":           "",
		"\ufeff" + first + "\n\ufeff" + second + "\n":                             "",
		first + second + "\n":                                                     "line 1: ",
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

// Each step appends to the file, truncates it or rewrites it, at any byte.
func TestFollowedFileEqualsAFreshRead(t *testing.T) {
	path := filepath.Join(t.TempDir(), "addresses")
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 1))
		header := []string{"", "Customers\nname,address\n"}[seed%2]
		set, content := &Set{Path: path}, header
		for step := range 30 {
			row := protocol.Address{byte(random.IntN(40))}.String() + []string{"\n", "\r\n", "\n\n"}[random.IntN(3)]
			if header != "" {
				row = "Asha," + row
			}
			switch random.IntN(12) {
			case 0:
				content = content[:random.IntN(len(content)+1)]
			case 1:
				content = header + row
			case 2:
				content += []string{"bkt1\n", "a,b,c\n", "\"", row[:20]}[random.IntN(4)]
			default:
				content += row
			}
			if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
				t.Fatal(err)
			}
			set.version = nil
			fresh := &Set{Path: path}
			actual, expected := fmt.Sprint(set.Reload()), fmt.Sprint(fresh.Reload())
			if actual != expected || !maps.EqualFunc(set.addresses, fresh.addresses, func(int, int) bool { return true }) {
				t.Fatalf("seed %d, step %d: %q gives %d addresses and %s, expected %d and %s", seed, step, content, set.Len(), actual, fresh.Len(), expected)
			}
		}
	}
}

func TestAppendedRowsAreParsedWithoutTheEarlierOnes(t *testing.T) {
	for _, content := range []string{"", "address\n", "address"} {
		isBreakFirst := content == "address"
		set := &Set{Path: filepath.Join(t.TempDir(), "addresses")}
		for index := range byte(5) {
			if isBreakFirst {
				content += "\n" + protocol.Address{index}.String()
			} else {
				content += protocol.Address{index}.String() + "\n"
			}
			if err := errors.Join(os.WriteFile(set.Path, []byte(content), 0o600), set.Reload()); err != nil {
				t.Fatal(err)
			}
		}
		if set.Len() != 5 || set.parseCount != 1 {
			t.Errorf("%d parses from the start gave %d addresses, expected 1 and 5", set.parseCount, set.Len())
		}
	}
}

func FuzzAddressFile(f *testing.F) {
	f.Add([]byte("address\n" + protocol.Address{1}.String()))
	f.Add([]byte(protocol.Address{1}.String() + "\r\n"))
	f.Fuzz(func(t *testing.T, content []byte) {
		set := &Set{}
		set.replaceText(content)
		if len(set.addresses)*len(protocol.Address{}.String()) > len(content) {
			t.Errorf("%d bytes give %d addresses", len(content), len(set.addresses))
		}
	})
}

func TestMalformedRowHidesNoOtherRow(t *testing.T) {
	first, second := protocol.Address{1}.String(), protocol.Address{2}.String()
	for _, content := range []string{
		"address,name\n" + first + ",Asha\n" + protocol.Address{3}.String() + ",Rao, Ravi\n" + second + ",Mira\n",
		"address,name\n" + first + ",Asha\nx,Ravi \"Rao\"\n" + second + ",Mira\n",
		"# users\n" + first + "\n" + second + "\n",
	} {
		set := &Set{}
		if set.replaceText([]byte(content)); set.parsed.err == nil || set.Len() != 2 {
			t.Errorf("%q gives %d addresses and the error %v, expected 2 and an error", content, set.Len(), set.parsed.err)
		}
	}
}

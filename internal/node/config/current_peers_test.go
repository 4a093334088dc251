package config

import (
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/testing/testchain"
	"github.com/sitarapay/bucketchain/protocol"
)

func TestServedBookOmitsAFounderThatHasLeft(t *testing.T) {
	options := testchain.NewOptions()
	options.EpochDuration = time.Hour
	changes := testchain.NewPoolChanges(options)
	directory, hosts := membership.NewChainDirectory(changes.Live), changes.Live.GetGenesisEpoch().Hosts
	book := &AddressBook{Pinned: []string{hosts[0].Name}, Peers: map[string]string{hosts[0].Name: "a:1", hosts[1].Name: "b:1"}}
	remaining, getAddress := changes.CopyBonds()[hosts[0].CheckerCount:], func(protocol.PublicKey) string { return "" }
	for range 3 {
		if served := book.ForCurrentMembers(directory, getAddress); !reflect.DeepEqual(served, book) {
			t.Fatalf("the served book is %v while the founder is admitted, expected %v", served, book)
		}
		changes.AddEpoch(remaining)
	}
	if served := book.ForCurrentMembers(directory, getAddress); len(served.Pinned) > 0 || served.Peers[hosts[0].Name] != "" || served.Peers[hosts[1].Name] != "b:1" {
		t.Errorf("the served book is %v, expected only the address of %s", served, hosts[1].Name)
	}
}

func TestLaterProducersSurviveSavingAndLoading(t *testing.T) {
	chain, path := testchain.New(testchain.NewOptions()).Chain, filepath.Join(t.TempDir(), PeersFileName)
	book := &AddressBook{Peers: map[string]string{}, LaterProducers: map[protocol.PublicKey]string{{1}: "a:1"}}
	for _, producer := range chain.GetGenesisEpoch().Producers {
		book.Peers[producer.Name] = ""
	}
	if err := book.Save(path); err != nil {
		t.Fatal(err)
	}
	if loaded, err := LoadAddressBook(path, chain); err != nil || !reflect.DeepEqual(loaded, book) {
		t.Errorf("loaded %v with error %v, expected %v", loaded, err, book)
	}
}

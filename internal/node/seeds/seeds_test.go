package seeds

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/protocol"
)

// Response bodies. A seed with silentBody never answers.
const (
	currentBody = `{"pinned": ["h"], "peers": {"p": "p:1", "h": "h:2"}}`
	oldBody     = `{"pinned": [], "peers": {"p": "p:1", "h": "h:1"}}`
	falseBody   = `{"pinned": ["other"], "peers": {"p": "x:1", "other": "x:2"}}`
	meshBody    = `{"peers": {"p": "p:1", "self": "x:1"}}`
	invalidBody = `{"peers": {"unknown": "x:1"}}`
	silentBody  = ""
	// Its producer has the node key 0.
	laterBody = `{"peers": {"p": ""}, "later_producers": {"0000000000000000000000000000000000000000000000000000000000000000": "q:1"}}`
)

var (
	currentBook = &config.AddressBook{Pinned: []string{"h"}, Peers: map[string]string{"p": "p:1", "h": "h:2"}}
	laterBook   = &config.AddressBook{Peers: map[string]string{"p": ""}, LaterProducers: map[protocol.PublicKey]string{{}: "q:1"}}
	oldBook     = &config.AddressBook{Peers: map[string]string{"p": "p:1", "h": "h:1"}}
)

// startSeed returns the URL of a server that answers with each of bodies in turn, and then repeats the last.
func startSeed(t *testing.T, bodies ...string) string {
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body := bodies[min(int(requestCount.Add(1)), len(bodies))-1]
		if body == silentBody {
			<-request.Context().Done()
		}
		_, _ = io.WriteString(writer, body)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func createOptions(stored *config.AddressBook, urls ...string) Options {
	return Options{URLs: urls, LeafName: "self", Stored: stored, Logger: slog.New(slog.DiscardHandler), Members: []membership.Member{
		{Name: "p", Role: membership.RoleProducer}, {Name: "h", Role: membership.RoleHost},
		{Name: "other", Role: membership.RoleHost}, {Name: "self", Role: membership.RoleHost},
	}}
}

func TestEachEntryFollowsTheMostSeeds(t *testing.T) {
	for name, test := range map[string]struct {
		stored, expected *config.AddressBook
		bodies           []string
	}{
		"one seed updates the book":             {oldBook, currentBook, []string{currentBody}},
		"a later producer is adopted":           {oldBook, laterBook, []string{oldBody, laterBody, laterBody}},
		"a false later producer is outvoted":    {nil, oldBook, []string{laterBody, oldBody, oldBody}},
		"a false book is outvoted":              {nil, currentBook, []string{falseBody, currentBody, currentBody}},
		"a majority needs no other answer":      {oldBook, currentBook, []string{silentBody, currentBody, currentBody}},
		"a tie goes to the stored book":         {currentBook, currentBook, []string{falseBody, oldBody, currentBody}},
		"a first tie goes to the first seed":    {nil, currentBook, []string{currentBody, falseBody}},
		"failed seeds vote for the stored book": {oldBook, oldBook, []string{falseBody, invalidBody, "<html>"}},
		"no seed answers":                       {oldBook, oldBook, []string{silentBody}},
		"no seed gives the leaf an address":     {oldBook, oldBook, []string{meshBody}},
		"an oversized book is ignored":          {oldBook, oldBook, []string{strings.Repeat(" ", maxBookSize) + currentBody}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := createOptions(test.stored)
			for _, body := range test.bodies {
				options.URLs = append(options.URLs, startSeed(t, body))
			}
			if book, err := FetchAddressBook(t.Context(), options); err != nil || !reflect.DeepEqual(book, test.expected) {
				t.Fatalf("got %+v and the error %v, expected %+v", book, err, test.expected)
			}
		})
	}
}

func TestFirstStartRetriesUntilASeedAnswers(t *testing.T) {
	options := createOptions(nil, startSeed(t, meshBody), startSeed(t, invalidBody, currentBody))
	if book, err := FetchAddressBook(t.Context(), options); err != nil || !reflect.DeepEqual(book, currentBook) {
		t.Fatalf("got %+v and the error %v", book, err)
	}
}

func TestMeshHostCannotStartFromSeeds(t *testing.T) {
	if _, err := FetchAddressBook(t.Context(), createOptions(nil, startSeed(t, meshBody))); !errors.Is(err, errNotLeaf) {
		t.Fatalf("the error is %v, expected errNotLeaf", err)
	}
}

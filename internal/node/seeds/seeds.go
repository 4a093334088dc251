// Package seeds obtains a leaf's address book from the HTTP APIs of other nodes, none of which it trusts alone.
package seeds

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"reflect"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/consensus/membership"
	"github.com/sitarapay/bucketchain/internal/node/config"
	"github.com/sitarapay/bucketchain/internal/platform/timing"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	maxBookSize    = 4 << 20
	requestTimeout = 5 * time.Second
	retryInterval  = time.Second
	logInterval    = 10 * time.Second
)

var errNotLeaf = errors.New("the address book has an address for this host, and only a leaf uses seeds; give a mesh host a peers_file")

// Options configure FetchAddressBook.
type Options struct {
	URLs    []string
	Members []membership.Member
	// LeafName is the name of the calling host.
	LeafName string
	// Stored is the previous address book, or nil.
	Stored *config.AddressBook
	Logger *slog.Logger
}

// FetchAddressBook returns the merged address books of the seeds. Without options.Stored, it retries until a seed
// answers, and fails if every seed has an address for options.LeafName.
func FetchAddressBook(ctx context.Context, options Options) (*config.AddressBook, error) {
	for warnings := (&rate.Sometimes{Interval: logInterval}); ; timing.Sleep(ctx, retryInterval) {
		books, errs := options.requestBooks(ctx)
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		if len(errs) > 0 {
			warnings.Do(func() { options.Logger.Warn("some seeds supplied no address book", "error", errors.Join(errs...)) })
		}
		if len(errs) < len(books) || options.Stored != nil {
			return options.mergeBooks(books), nil
		}
		if !slices.ContainsFunc(errs, func(err error) bool { return !errors.Is(err, errNotLeaf) }) {
			return nil, errs[0]
		}
	}
}

// requestBooks returns each seed's book, or nil. It returns early once over half of the seeds have sent equal books,
// which the others cannot outvote.
func (o *Options) requestBooks(ctx context.Context) (books []*config.AddressBook, errs []error) {
	httpClient := client.NewHTTPClient()
	defer httpClient.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	type result struct {
		index int
		book  *config.AddressBook
		err   error
	}
	books, results := make([]*config.AddressBook, len(o.URLs)), make(chan result, len(o.URLs))
	for index, url := range o.URLs {
		go func() {
			book, err := o.requestBook(ctx, client.NewEndpoint(url, httpClient))
			results <- result{index, book, err}
		}()
	}
	for range o.URLs {
		received := <-results
		if books[received.index] = received.book; received.err != nil {
			errs = append(errs, received.err)
			continue
		}
		equalBooks := slices.DeleteFunc(slices.Clone(books), func(book *config.AddressBook) bool { return !reflect.DeepEqual(book, received.book) })
		if 2*len(equalBooks) > len(books) {
			break
		}
	}
	return books, errs
}

func (o *Options) requestBook(ctx context.Context, endpoint *client.Endpoint) (*config.AddressBook, error) {
	body, err := endpoint.OpenRoute(ctx, http.MethodGet, "/v1/peers", nil)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	book := &config.AddressBook{}
	if err = json.NewDecoder(io.LimitReader(body, maxBookSize)).Decode((*api.AddressBook)(book)); err == nil {
		err = book.Validate(o.Members)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %.300s", endpoint.URL, err.Error())
	}
	if book.Peers[o.LeafName] != "" {
		return nil, fmt.Errorf("%s: %w", endpoint.URL, errNotLeaf)
	}
	return book, nil
}

// entry is what an address book states about one node.
type entry struct {
	address  string
	isPinned bool
}

// indexedBook is an address book with the entry of each name.
type indexedBook struct {
	*config.AddressBook
	entries map[string]entry
}

func indexBook(book *config.AddressBook) indexedBook {
	entries := map[string]entry{}
	for name, address := range book.Peers {
		entries[name] = entry{address: address}
	}
	for _, name := range book.Pinned {
		entries[name] = entry{address: book.Peers[name], isPinned: true}
	}
	return indexedBook{book, entries}
}

// electValue returns the result of getValue with the most votes, and whether the voters differ. A tie goes to the earliest candidate.
func electValue[B any, V comparable](voters, candidates []B, getValue func(B) V) (elected V, isDisputed bool) {
	voteCounts := map[V]int{}
	for _, voter := range voters {
		voteCounts[getValue(voter)]++
	}
	return getValue(slices.MaxFunc(candidates, func(a, b B) int { return voteCounts[getValue(a)] - voteCounts[getValue(b)] })), len(voteCounts) > 1
}

// mergeBooks gives each node the entry with the most votes. A seed whose book is nil votes for o.Stored.
// A tie goes to o.Stored, and then to the earliest seed.
func (o *Options) mergeBooks(books []*config.AddressBook) *config.AddressBook {
	var voters []indexedBook
	for _, book := range books {
		if book = cmp.Or(book, o.Stored); book != nil {
			voters = append(voters, indexBook(book))
		}
	}
	candidates := voters
	if o.Stored != nil {
		candidates = append([]indexedBook{indexBook(o.Stored)}, voters...)
	}
	merged, disputedCount := &config.AddressBook{Peers: map[string]string{}}, 0
	for _, member := range o.Members {
		selected, isDisputed := electValue(voters, candidates, func(book indexedBook) entry { return book.entries[member.Name] })
		if isDisputed {
			disputedCount++
		}
		if selected.address != "" || member.Role == membership.RoleProducer {
			merged.Peers[member.Name] = selected.address
		}
		if selected.isPinned {
			merged.Pinned = append(merged.Pinned, member.Name)
		}
	}
	laterProducers := map[protocol.PublicKey]string{}
	for _, voter := range voters {
		for key := range voter.LaterProducers {
			address, _ := electValue(voters, candidates, func(book indexedBook) string { return book.LaterProducers[key] })
			if address != "" && len(laterProducers) < protocol.MaxProducerCount {
				laterProducers[key], merged.LaterProducers = address, laterProducers
			}
		}
	}
	if disputedCount > 0 {
		o.Logger.Warn("the address books differ; using each node's most frequent entry", "node_count", disputedCount)
	}
	return merged
}

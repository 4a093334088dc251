package upstream

import (
	"context"
	"iter"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"sync"
	"time"

	"github.com/sitarapay/bucketchain/client"
)

// genesisHeaderDelay is the time without a response header after which the next upstream is asked too.
// A pause within a body starts no other download, because the node's own link may be the cause.
const genesisHeaderDelay = time.Second

// progressWriter calls itself for each write, and discards the data.
type progressWriter func()

func (onProgress progressWriter) Write(data []byte) (int, error) {
	onProgress()
	return len(data), nil
}

type genesisDownload struct {
	url  string
	data []byte
	err  error
}

// downloadGeneses yields one result for each of urls, which it requests in random order. A request starts once an
// earlier one has ended or the latest has been silent for genesisHeaderDelay, so that slow downloads do not share the link.
// The downloads call onProgress concurrently, whenever bytes arrive.
func downloadGeneses(ctx context.Context, urls []string, httpClient *http.Client, onProgress func()) iter.Seq[genesisDownload] {
	return func(yield func(genesisDownload) bool) {
		var requests sync.WaitGroup
		defer requests.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		results, order := make(chan genesisDownload, len(urls)), rand.Perm(len(urls))
		for resultCount := 0; resultCount < len(urls); {
			var silence <-chan time.Time
			if len(order) > 0 {
				endpoint, timer := client.NewEndpoint(urls[order[0]], httpClient), time.NewTimer(genesisHeaderDelay)
				order, silence = order[1:], timer.C
				traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotFirstResponseByte: func() { timer.Stop() }})
				requests.Go(func() {
					traced, cancel := context.WithTimeout(traced, requestTimeout)
					defer cancel()
					data, err := readRoute(traced, endpoint, http.MethodGet, "/v1/genesis?format=json", nil, maxGenesisSize, progressWriter(onProgress))
					results <- genesisDownload{endpoint.URL, data, err}
				})
			}
			select {
			case <-silence:
			case result := <-results:
				if resultCount++; !yield(result) {
					return
				}
			}
		}
	}
}

package seeds

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/sitarapay/bucketchain/client"
	"github.com/sitarapay/bucketchain/internal/node/config"
)

// fixedTransport answers every request with its bytes.
type fixedTransport string

func (body fixedTransport) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(string(body)))}, nil
}

func FuzzMergedBookIsValid(f *testing.F) {
	f.Add(currentBody, falseBody)
	f.Add(meshBody, invalidBody)
	f.Fuzz(func(t *testing.T, firstBody, secondBody string) {
		options := createOptions(oldBook)
		var books []*config.AddressBook
		for _, body := range []string{firstBody, secondBody} {
			book, _ := options.requestBook(t.Context(), client.NewEndpoint("http://127.0.0.1", &http.Client{Transport: fixedTransport(body)}))
			books = append(books, book)
		}
		merged := options.mergeBooks(books)
		if err := merged.Validate(options.Members); err != nil || merged.Peers[options.LeafName] != "" {
			t.Fatalf("the merged book is %+v, error %v", merged, err)
		}
	})
}

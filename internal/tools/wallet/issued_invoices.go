package wallet

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/sitarapay/bucketchain/client"
)

// IssuedInvoices holds the URIs that 'wallet request' has printed for one chain, recipient and reference. A URI is not
// signed, so they are the only means to tell the merchant's terms from a customer's.
type IssuedInvoices struct {
	// URIs is in the order of issue.
	URIs  []string
	store *client.FileStore
	key   string
}

// LoadIssuedInvoices returns those of stateDirectory with the chain, recipient and reference of invoice.
func LoadIssuedInvoices(stateDirectory string, invoice *client.Invoice) (*IssuedInvoices, error) {
	store, err := client.OpenFileStore(filepath.Join(stateDirectory, "requests"))
	if err != nil {
		return nil, err
	}
	key := fmt.Sprintf("request-%x", sha256.Sum256(fmt.Appendln(nil, invoice.ChainID, invoice.Recipient, invoice.Reference)))
	content, err := store.Load(key)
	return &IssuedInvoices{strings.Fields(string(content)), store, key}, err
}

// SaveURI durably adds uri as the latest one.
func (i *IssuedInvoices) SaveURI(uri string) error {
	i.URIs = append(i.URIs, uri)
	return i.store.Save(i.key, []byte(strings.Join(i.URIs, "\n")+"\n"))
}

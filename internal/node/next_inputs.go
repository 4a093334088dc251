package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/sitarapay/bucketchain/internal/ledger"
	"github.com/sitarapay/bucketchain/internal/ledger/blockstore"
	"github.com/sitarapay/bucketchain/internal/ledger/records"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	nextInputsFileName = "next-inputs.json"
	nextInputsFormat   = "bucketchain/next-inputs/v1"
)

// nextInputs holds what the blocks after an exported state need besides its certificate, in canonical encodings.
// Hosts have the same, unless they have lost their disks too.
type nextInputs struct {
	Format string `json:"format"`
	// ParentCertificate is that of the previous number, which the next block names at pipeline depth 2.
	ParentCertificate []byte `json:"parent_certificate,omitempty"`
	// Lists holds the certified lists of both certificates.
	Lists [][]byte `json:"lists,omitempty"`
	// MissingListCount is the count of those lists that the node lacked. It deletes a list a few blocks later.
	MissingListCount int `json:"missing_list_count,omitempty"`
}

// readNextInputs returns those inputs of the blocks after number that the node stores.
func readNextInputs(store *blockstore.Store, certificates *records.Store, number uint64) (*nextInputs, error) {
	inputs := &nextInputs{Format: nextInputsFormat}
	var hashes protocol.ListSet
	named, err := certificates.ListNamedCertificates(number)
	if err != nil {
		return nil, err
	}
	for _, certificate := range named {
		if hashes = append(hashes, certificate.ListSet...); certificate.Header.Number < number {
			inputs.ParentCertificate = protocol.Encode(certificate)
		}
	}
	lists, err := store.FindLists(hashes)
	if err != nil {
		return nil, err
	}
	for _, list := range lists {
		inputs.Lists = append(inputs.Lists, protocol.Encode(&list))
		hashes = slices.DeleteFunc(hashes, func(hash protocol.Hash) bool { return hash == list.Proposal.Hash() })
	}
	inputs.MissingListCount = len(hashes)
	return inputs, nil
}

// requestNextInputs is readNextInputs on a running node.
func requestNextInputs(ctx context.Context, dataDirectory string, number uint64) (*nextInputs, error) {
	inputs := &nextInputs{}
	return inputs, requestBackupJSON(ctx, dataDirectory, fmt.Sprint("/inputs/", number), inputs)
}

// writeNextInputs adds the result of readInputs to the exported state in directory, which stays there after an error.
func writeNextInputs(directory string, readInputs func() (*nextInputs, error)) error {
	inputs, err := readInputs()
	if err == nil {
		err = durablefile.Replace(filepath.Join(directory, nextInputsFileName), durablefile.Public, durablefile.JSON{Value: inputs})
	}
	if err != nil {
		return fmt.Errorf("%s has the state and its certificate, but no %s: %w", directory, nextInputsFileName, err)
	}
	if inputs.MissingListCount > 0 {
		slog.Warn("the node lacks inclusion lists that the next blocks need, so a restore needs them from the hosts; a later state may have them",
			"directory", directory, "missing_list_count", inputs.MissingListCount)
	}
	return nil
}

// restoreNextInputs verifies the inputs in directory, which holds the state after number, and stores them without a sync.
// An export of version 0.2 has none.
func restoreNextInputs(directory string, chain *protocol.Chain, number uint64, stored *ledger.Ledger) error {
	path, inputs := filepath.Join(directory, nextInputsFileName), &nextInputs{}
	if err := durablefile.ReadJSON(path, nextInputsFormat, inputs); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	parent, lists, err := inputs.verify(chain, number)
	if err != nil {
		return fmt.Errorf("%s is invalid (%w); without that file, the producer asks the hosts for its content", path, err)
	}
	for _, list := range lists {
		if err := stored.Store.PutList(list); err != nil {
			return err
		}
	}
	if parent == nil {
		return nil
	}
	return stored.Records.PutCertificate(parent)
}

func (n *nextInputs) verify(chain *protocol.Chain, number uint64) (parent *protocol.Certificate, lists []*protocol.CertifiedList, _ error) {
	for _, encoded := range n.Lists {
		list := &protocol.CertifiedList{}
		if err := protocol.Decode(encoded, list); err != nil {
			return nil, nil, err
		}
		if err := chain.VerifyCertifiedList(list); err != nil {
			return nil, nil, err
		}
		lists = append(lists, list)
	}
	if n.ParentCertificate == nil {
		return nil, lists, nil
	}
	parent = &protocol.Certificate{}
	if err := protocol.Decode(n.ParentCertificate, parent); err != nil {
		return nil, nil, err
	}
	if parent.Header.Number+1 != number {
		return nil, nil, fmt.Errorf("parent_certificate has number %d, expected %d", parent.Header.Number, number-1)
	}
	return parent, lists, chain.VerifyCertificate(parent)
}

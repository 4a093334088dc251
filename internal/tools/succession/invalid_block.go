package succession

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	// InvalidBlockFileName is the file beside a successor's genesis that holds the InvalidBlock which it reverts.
	InvalidBlockFileName = "invalid-block.json"
	invalidBlockFormat   = "bucketchain/invalid-block/v1"
)

// InvalidBlock proves that a final block is invalid, so it may come from anyone.
type InvalidBlock struct {
	Certificate *protocol.Certificate
	Proof       *protocol.FraudProof
}

type invalidBlockFile struct {
	Format      string   `json:"format"`
	Certificate []byte   `json:"certificate"`
	Proof       []byte   `json:"fraud_proof"`
	Headers     [][]byte `json:"headers"`
}

// Verify checks the certificate, and that the proof demonstrates fraud in its block.
func (b *InvalidBlock) Verify(chain *protocol.Chain) error {
	if b.Proof.Header != b.Certificate.Header {
		return fmt.Errorf("the fraud proof is against block %s, expected %s", b.Proof.Header.Hash(), b.Certificate.Header.Hash())
	}
	_, err := chain.VerifyFraudProof(b.Proof)
	return cmp.Or(err, chain.VerifyCertificate(b.Certificate))
}

// Save writes InvalidBlockFileName in directory, with headers as Evidence.Headers.
func (b *InvalidBlock) Save(directory string, headers []*protocol.Header) error {
	file := invalidBlockFile{invalidBlockFormat, protocol.Encode(b.Certificate), protocol.Encode(b.Proof), encodeHeaders(headers)}
	return durablefile.Replace(filepath.Join(directory, InvalidBlockFileName), durablefile.Public, durablefile.JSON{Value: file})
}

// LoadInvalidBlock verifies InvalidBlockFileName in directory, and adds it to e. It ignores a missing file, and one that
// an earlier succession has left.
func (e *Evidence) LoadInvalidBlock(directory string) error {
	path := filepath.Join(directory, InvalidBlockFileName)
	var file invalidBlockFile
	if err := durablefile.ReadJSON(path, invalidBlockFormat, &file); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	block := InvalidBlock{&protocol.Certificate{}, &protocol.FraudProof{}}
	err := protocol.Decode(file.Certificate, block.Certificate)
	if err == nil && block.Certificate.Header.ChainID != e.Chain.ID {
		return nil
	}
	headers, headersErr := decodeHeaders(file.Headers)
	if err = cmp.Or(err, headersErr, protocol.Decode(file.Proof, block.Proof)); err == nil {
		err = block.Verify(e.Chain)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	e.SuppliedInvalid, e.Headers = &block.Certificate.Header, append(e.Headers, headers...)
	return nil
}

func encodeHeaders(headers []*protocol.Header) (encodings [][]byte) {
	for _, header := range headers {
		encodings = append(encodings, protocol.Encode(header))
	}
	return encodings
}

func decodeHeaders(encodings [][]byte) (headers []*protocol.Header, _ error) {
	for _, encoded := range encodings {
		header := &protocol.Header{}
		if err := protocol.Decode(encoded, header); err != nil {
			return nil, err
		}
		headers = append(headers, header)
	}
	return headers, nil
}

package protocol_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/sitarapay/bucketchain/protocol"
)

// newEncodables returns a zero value of every top-level type, by its name in the test vectors.
func newEncodables() map[string]protocol.Encodable {
	return map[string]protocol.Encodable{
		"transfer": &protocol.Transfer{}, "certificate": &protocol.Certificate{}, "receipt": &protocol.Receipt{},
		"account_proof": &protocol.AccountProof{}, "inclusion_list": &protocol.InclusionList{}, "evidence": &protocol.Evidence{},
		"void_certificate": &protocol.VoidCertificate{}, "fraud_proof": &protocol.FraudProof{}, "successor_genesis": &protocol.LightGenesis{},
		"block": &protocol.Block{}, "payload": &protocol.Payload{}, "certified_list": &protocol.CertifiedList{},
	}
}

// forEachFlippedByte calls visit with one bit of each byte flipped in turn.
func forEachFlippedByte(original []byte, visit func(offset int, data []byte)) {
	for offset := range original {
		data := slices.Clone(original)
		data[offset] ^= 1 << (offset % 8)
		visit(offset, data)
	}
}

func TestFlippingAnyByteFailsVerification(t *testing.T) {
	file, chain := readVectorFile(t, vectorChains[0].path)
	names := []string{"from test account 0", "with backups", "with lists", "executed with a memo", "after a bucket", "confirmed", "double vote", "minted money"}
	for _, name := range names {
		test := file.Cases[slices.IndexFunc(file.Cases, func(test vector) bool { return test.Name == name && test.IsValid })]
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			forEachFlippedByte(test.Data, func(offset int, data []byte) {
				if _, err := verifyVector(chain, vector{Type: test.Type, Data: data, Certificate: test.Certificate}); err == nil {
					t.Errorf("%s is still valid after flipping byte %d", test.Type, offset)
				}
			})
		})
	}
}

func TestTruncatedEncodingsAreMalformed(t *testing.T) {
	encoded := protocol.Encode(getFixture().blocks[4].BuildFraudProof(1))
	for size := range encoded {
		requireError(t, protocol.Decode(encoded[:size], &protocol.FraudProof{}), protocol.ErrMalformed)
	}
}

// FuzzDecode checks that every accepted encoding is canonical and that verifying it never panics.
func FuzzDecode(f *testing.F) {
	file, chain := readVectorFile(f, vectorChains[0].path)
	for _, test := range file.Cases {
		f.Add(test.Data)
	}
	block := getFixture().blocks[4]
	f.Add(protocol.Encode(&block.Block))
	f.Add(block.Buckets[1].Payload)
	f.Fuzz(func(t *testing.T, data []byte) {
		for typeName, value := range newEncodables() {
			if protocol.Decode(data, value) != nil {
				continue
			}
			if !bytes.Equal(protocol.Encode(value), data) {
				t.Fatalf("%s has two encodings", typeName)
			}
			switch value := value.(type) {
			case *protocol.Block:
				_, _ = chain.CheckBlockCommitment(value)
			case *protocol.CertifiedList:
				_ = chain.VerifyListProposal(&value.Proposal)
			case *protocol.Payload:
			default:
				_, _ = verifyVector(chain, vector{Type: typeName, Data: data})
			}
		}
	})
}

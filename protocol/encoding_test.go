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
	checkFlippedBytes(t, vectorChains[0].path, "from test account 0", "with backups", "with lists", "executed with a memo", "after a bucket", "confirmed", "double vote", "minted money")
	checkFlippedBytes(t, vectorChains[2].path, "confirmed for a later anchor", "names its parent's certificate", "proposal")
}

func checkFlippedBytes(t *testing.T, path string, names ...string) {
	file, chain := readVectorFile(t, path)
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
	for _, f := range []*fixture{getFixture(), newFixture(2, 1000)} {
		encoded := protocol.Encode(f.blocks[4].BuildFraudProof(1))
		for size := range encoded {
			requireError(t, protocol.Decode(encoded[:size], &protocol.FraudProof{}), protocol.ErrMalformed)
		}
	}
}

func TestSpecHasOneEncodingForEachPipelineDepth(t *testing.T) {
	spec, encodings := getFixture().Chain.Spec, map[string]bool{}
	for spec.PipelineDepth = range uint32(protocol.MaxPipelineDepth + 1) {
		var decoded protocol.Spec
		encoded := protocol.Encode(&spec)
		if err := protocol.Decode(encoded, &decoded); err != nil || decoded.Parameters != spec.Parameters || encoded[0] != spec.GetVersion() || encodings[string(encoded)] {
			t.Errorf("pipeline_depth %d decodes to %+v with version %d: %v", spec.PipelineDepth, decoded.Parameters, encoded[0], err)
		}
		encodings[string(encoded)] = true
	}
	spec.PipelineDepth = 0x7a7a7a7a
	requireError(t, spec.Validate(), protocol.ErrInvalid)
	withDepth0 := bytes.Replace(protocol.Encode(&spec), []byte("zzzz"), make([]byte, 4), 1)
	requireError(t, protocol.Decode(withDepth0, &protocol.Spec{}), protocol.ErrMalformed)
}

// FuzzDecode checks that every accepted encoding is canonical and that verifying it never panics.
func FuzzDecode(f *testing.F) {
	var chains []*protocol.Chain
	for index, source := range vectorChains {
		file, chain := readVectorFile(f, source.path)
		chains = append(chains, chain)
		for _, test := range file.Cases {
			f.Add(uint8(index), test.Data)
		}
	}
	block := getFixture().blocks[4]
	f.Add(uint8(0), protocol.Encode(&block.Block))
	f.Add(uint8(0), block.Buckets[1].Payload)
	f.Fuzz(func(t *testing.T, chainIndex uint8, data []byte) {
		chain := chains[int(chainIndex)%len(chains)]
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

package verifier

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/sitarapay/bucketchain/protocol"
)

type vectorFile struct {
	ChainID      protocol.Hash `json:"chain_id"`
	LightGenesis string        `json:"light_genesis"`
	EpochProofs  [][]byte      `json:"epoch_proofs"`
	Cases        []struct {
		Type, Name, Value string
		Data              []byte
		Valid             bool
	} `json:"cases"`
}

func readVectors(t testing.TB, name string) *vectorFile {
	t.Helper()
	var file vectorFile
	data, err := os.ReadFile("../../../protocol/testdata/" + name)
	if err := errors.Join(err, json.Unmarshal(data, &file)); err != nil {
		t.Fatal(err)
	}
	return &file
}

// openVectorChain returns the key of the file's latest epoch.
func openVectorChain(t testing.TB, verifier *Verifier, file *vectorFile) []byte {
	key := file.ChainID[:]
	if _, err := verifier.OpenChain(key, file.LightGenesis); err != nil {
		t.Error(err)
	}
	for _, proof := range file.EpochProofs {
		summary, err := verifier.ApplyEpochProof(key, proof)
		if err != nil {
			t.Error(err)
			break
		}
		key = summary[:32]
	}
	return key
}

func requireCode(t *testing.T, code string) func([]byte, error) {
	return func(result []byte, err error) {
		t.Helper()
		if result != nil || err == nil || !strings.HasPrefix(err.Error(), code+": ") {
			t.Errorf("result is %x and error is %v, expected code %s", result, err, code)
		}
	}
}

func TestConcurrentCallersGetTheVerdictsOfTheVectors(t *testing.T) {
	verifier := NewVerifier()
	methods := map[string]func(key, input []byte) ([]byte, error){
		"certificate": verifier.VerifyCertificate, "receipt": verifier.VerifyReceipt, "epoch_proof": verifier.ApplyEpochProof,
	}
	var group sync.WaitGroup
	for _, name := range []string{"vectors.json", "vectors_depth_1.json", "vectors_depth_2.json", "version_3_vectors.json", "version_3_vectors.json"} {
		file := readVectors(t, name)
		group.Go(func() {
			key := openVectorChain(t, verifier, file)
			for _, test := range file.Cases {
				if methods[test.Type] == nil {
					continue
				}
				result, err := methods[test.Type](key, test.Data)
				if (err == nil) != test.Valid || err != nil && !strings.HasPrefix(err.Error(), "invalid_") {
					t.Errorf("%s: %s %q has error %v, expected valid=%t", name, test.Type, test.Name, err, test.Valid)
				} else if err == nil && test.Type != "certificate" {
					hash, outcome, hasOutcome := strings.Cut(test.Value, " ")
					if hex.EncodeToString(result[:32]) != hash || hasOutcome && protocol.Result(result[32]).String() != outcome {
						t.Errorf("%s: %s %q has result %x, expected %s", name, test.Type, test.Name, result, test.Value)
					}
				}
			}
		})
	}
	group.Wait()
}

func TestErrorsHaveTheirCodes(t *testing.T) {
	file, verifier := readVectors(t, "version_3_vectors.json"), NewVerifier()
	genesisKey, latestKey := file.ChainID[:], openVectorChain(t, verifier, file)
	var proof protocol.EpochProof
	if err := protocol.Decode(file.EpochProofs[2], &proof); err != nil {
		t.Fatal(err)
	}
	certificate := protocol.Encode(&proof.Certificate)
	requireCode(t, "unknown_epoch")(verifier.VerifyCertificate(genesisKey, certificate))
	requireCode(t, "invalid_encoding")(verifier.VerifyCertificate(latestKey, nil))
	requireCode(t, "invalid_argument")(verifier.VerifyCertificate(latestKey[:31], certificate))
	requireCode(t, "wrong_chain")(verifier.OpenChain(latestKey, file.LightGenesis))
	requireCode(t, "invalid_encoding")(verifier.OpenChain(genesisKey, "?"))
	requireCode(t, "invalid_proof")(verifier.RestoreEpoch(genesisKey, base64.StdEncoding.EncodeToString(protocol.Encode(&proof.Record))))
	requireCode(t, "invalid_encoding")(nil, verifier.VerifyCheckerSignature(genesisKey, make([]byte, 97)))
	for _, bitmap := range [][]byte{{0, 0}, {0, 0x10}} {
		requireCode(t, "invalid_proof")(nil, verifier.VerifyCheckerSignature(genesisKey, bytes.Join([][]byte{proof.Certificate.Seal[:], bitmap}, nil)))
	}
	requireCode(t, "internal")(verifier.runWithChain(latestKey, func(*protocol.Chain) ([]byte, error) { panic("broken invariant") }))

	if _, err := verifier.VerifyCertificate(latestKey, certificate); err != nil {
		t.Errorf("after the failed calls: %v", err)
	}
	if err := verifier.CloseChain(genesisKey); err != nil || len(verifier.chains) > 0 {
		t.Errorf("CloseChain has error %v and leaves %d chains", err, len(verifier.chains))
	}
	requireCode(t, "invalid_argument")(verifier.VerifyCertificate(latestKey, certificate))
}

// FuzzMethods checks that no input causes a panic, which runGuarded would report as internal.
func FuzzMethods(f *testing.F) {
	file, verifier := readVectors(f, "version_3_vectors.json"), NewVerifier()
	key := openVectorChain(f, verifier, file)
	for _, test := range file.Cases {
		f.Add(test.Data)
		var proof protocol.EpochProof
		if protocol.Decode(test.Data, &proof) == nil {
			f.Add(protocol.Encode(&proof.Certificate))
			f.Add(protocol.Encode(&proof.Record))
		}
	}
	acceptBytes := func(method func([]byte, string) ([]byte, error)) func(key, input []byte) ([]byte, error) {
		return func(key, input []byte) ([]byte, error) { return method(key, base64.StdEncoding.EncodeToString(input)) }
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for index, method := range []func(key, input []byte) ([]byte, error){
			acceptBytes(verifier.OpenChain), acceptBytes(verifier.RestoreEpoch), verifier.ApplyEpochProof,
			verifier.VerifyCertificate, verifier.VerifyReceipt,
			func(key, claim []byte) ([]byte, error) { return nil, verifier.VerifyCheckerSignature(key, claim) },
		} {
			if _, err := method(key, data); err != nil && strings.HasPrefix(err.Error(), "internal") {
				t.Errorf("method %d: %v", index, err)
			}
		}
	})
}

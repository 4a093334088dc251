package wallet

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/protocol"
)

// isCanonical tells a protocol encoding, which starts with its version byte, from JSON.
func isCanonical(content []byte) bool {
	return len(content) > 0 && (content[0] == protocol.Version || content[0] == protocol.Version3)
}

// trimLineEnding removes a line ending that follows the encoding of value, which may itself end with those bytes.
func trimLineEnding(content []byte, value protocol.Encodable) []byte {
	for _, ending := range []string{"\n", "\r\n"} {
		if trimmed, hasEnding := bytes.CutSuffix(content, []byte(ending)); hasEnding && protocol.Decode(trimmed, value) == nil {
			return trimmed
		}
	}
	return content
}

// ParseReceiptFile returns the encoded receipt in content: canonical bytes, their base64 text, or a JSON object with a "receipt" field,
// as the API and 'wallet send --json' give. It ignores the object's other fields, which prove nothing.
func ParseReceiptFile(content []byte) ([]byte, error) {
	if isCanonical(content) {
		return trimLineEnding(content, &protocol.Receipt{}), nil
	}
	if encoded, err := base64.StdEncoding.DecodeString(string(bytes.Join(bytes.Fields(durablefile.DecodeText(content)), nil))); err == nil && isCanonical(encoded) {
		return encoded, nil
	}
	var object struct {
		Receipt []byte `json:"receipt"`
	}
	if err := json.Unmarshal(durablefile.DecodeText(content), &object); err != nil {
		return nil, fmt.Errorf("neither an encoded receipt nor JSON with a receipt field: %w", err)
	}
	if len(object.Receipt) == 0 {
		return nil, errors.New("the JSON has no receipt field")
	}
	return object.Receipt, nil
}

// ParseFraudProofFile returns the encoded proofs in content: canonical bytes, an api.FraudProof or an api.FraudProofPage.
func ParseFraudProofFile(content []byte) (proofs [][]byte, err error) {
	if isCanonical(content) {
		return [][]byte{trimLineEnding(content, &protocol.FraudProof{})}, nil
	}
	var object struct {
		api.FraudProofRequest
		FraudProofs []api.FraudProofRequest `json:"fraud_proofs"`
	}
	if err := json.Unmarshal(durablefile.DecodeText(content), &object); err != nil {
		return nil, fmt.Errorf("neither an encoded fraud proof nor JSON with a proof or fraud_proofs field: %w", err)
	}
	if len(object.Proof) > 0 {
		proofs = append(proofs, object.Proof)
	}
	for _, element := range object.FraudProofs {
		proofs = append(proofs, element.Proof)
	}
	if len(proofs) == 0 {
		return nil, errors.New("the JSON holds no fraud proof")
	}
	return proofs, nil
}

// CheckReceiptPath returns an error if path holds anything but a receipt, so that a mistyped path destroys no key.
func CheckReceiptPath(path string) error {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil && len(content) > 0 && protocol.Decode(trimLineEnding(content, &protocol.Receipt{}), &protocol.Receipt{}) != nil {
		return fmt.Errorf("%s exists and is not a receipt; pass another --receipt", path)
	}
	return err
}

// SaveReceipt writes an encoded receipt to path.
func SaveReceipt(path string, encoded []byte) error {
	if err := CheckReceiptPath(path); err != nil {
		return err
	}
	return durablefile.Replace(path, durablefile.Private, bytes.NewReader(encoded))
}

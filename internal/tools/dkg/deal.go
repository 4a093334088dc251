package dkg

import (
	"fmt"

	pedersen "github.com/drand/kyber/share/dkg"

	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/internal/tools/keys"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	dealKind   = "deal"
	dealFormat = "bucketchain/ceremony-deal/v1"
)

type dealFile struct {
	Format  string        `json:"format"`
	Session protocol.Hash `json:"session"`
	// Commitments holds the compressed commitments to the polynomial's coefficients, lowest degree first.
	Commitments [][]byte `json:"commitments"`
	// EncryptedShares holds one share for each other producer, in genesis order.
	EncryptedShares [][]byte `json:"encrypted_shares"`
	Signature       []byte   `json:"signature"`
}

// Deal writes the producer's deal to the ceremony's directory and returns its path.
func (c *Ceremony) Deal(private *keys.Private) (string, error) {
	own, err := c.newDealer(private)
	if err != nil {
		return "", err
	}
	file, err := encodeDeal(own.bundle)
	if err != nil {
		return "", err
	}
	path := c.getPath(own.index, dealKind)
	return path, durablefile.Replace(path, durablefile.Public, durablefile.JSON{Value: file})
}

func encodeDeal(bundle *pedersen.DealBundle) (*dealFile, error) {
	file := &dealFile{Format: dealFormat, Session: protocol.Hash(bundle.SessionID), Signature: bundle.Signature}
	for _, commitment := range bundle.Public {
		encoded, err := commitment.MarshalBinary()
		if err != nil {
			return nil, err
		}
		file.Commitments = append(file.Commitments, encoded)
	}
	for _, deal := range bundle.Deals {
		file.EncryptedShares = append(file.EncryptedShares, deal.EncryptedShare)
	}
	return file, nil
}

// loadDeal returns the deal of the producer with the given index, after checking its session, shape and signature.
func (c *Ceremony) loadDeal(index int) (*pedersen.DealBundle, error) {
	var file dealFile
	path, config := c.getPath(index, dealKind), c.newConfig()
	if err := durablefile.ReadJSON(path, dealFormat, &file); err != nil {
		return nil, fmt.Errorf("deal of producer %q: %w", c.Producers[index].Name, err)
	}
	if err := c.checkSession(path, file.Session); err != nil {
		return nil, err
	}
	if len(file.Commitments) != config.Threshold || len(file.EncryptedShares) != len(c.nodes)-1 {
		return nil, fmt.Errorf("%s has %d commitments and %d shares, expected %d and %d", path, len(file.Commitments), len(file.EncryptedShares), config.Threshold, len(c.nodes)-1)
	}
	bundle := &pedersen.DealBundle{DealerIndex: uint32(index), SessionID: c.Session[:], Signature: file.Signature}
	for degree, encoded := range file.Commitments {
		commitment := c.suite.Point()
		if len(encoded) != c.suite.PointLen() || encoded[0]&compressedFlag == 0 || commitment.UnmarshalBinary(encoded) != nil {
			return nil, fmt.Errorf("%s: commitment %d is not a compressed point of G1", path, degree)
		}
		bundle.Public = append(bundle.Public, commitment)
	}
	for recipient, share := range file.EncryptedShares {
		if len(share) < c.suite.PointLen() || share[0]&compressedFlag == 0 {
			return nil, fmt.Errorf("%s: encrypted share %d does not start with a compressed point", path, recipient)
		}
		if recipient >= index {
			recipient++
		}
		bundle.Deals = append(bundle.Deals, pedersen.Deal{ShareIndex: uint32(recipient), EncryptedShare: share})
	}
	if err := pedersen.VerifyPacketSignature(config, bundle); err != nil {
		return nil, fmt.Errorf("%s is not signed by producer %q: %w", path, c.Producers[index].Name, err)
	}
	return bundle, nil
}

// compressedFlag is the bit of a point's first byte that marks the compressed encoding.
const compressedFlag = 0x80

func (c *Ceremony) checkSession(path string, session protocol.Hash) error {
	if session != c.Session {
		return fmt.Errorf("%s belongs to session %s, expected %s: its author had other producer identity files", path, session, c.Session)
	}
	return nil
}

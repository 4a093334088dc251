// Package dkg generates the producers' seal key without anybody learning it, with the Pedersen distributed key
// generation of drand/kyber over files.
//
// Each producer first publishes a deal, then checks all deals and publishes a confirmation. Every file is public
// and signed. The ceremony needs every producer: a missing or invalid file stops it and names its author.
// journal/genesis-and-keys.md has the argument.
package dkg

import (
	"crypto/cipher"
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/drand/kyber"
	bls12381 "github.com/drand/kyber/pairing/circl_bls12381"
	pedersen "github.com/drand/kyber/share/dkg"
	"github.com/drand/kyber/sign/schnorr"
	"github.com/drand/kyber/util/random"

	"github.com/sitarapay/bucketchain/internal/tools/keys"
	"github.com/sitarapay/bucketchain/protocol"
)

// suite is kyber's view of G1, the group of public keys.
type suite struct {
	kyber.Group
	kyber.HashFactory
	kyber.XOFFactory
	stream cipher.Stream
}

func newSuite(stream cipher.Stream) *suite {
	pairing := bls12381.NewSuite()
	return &suite{Group: pairing.G1(), HashFactory: pairing, XOFFactory: pairing, stream: stream}
}

// RandomStream implements kyber.Random.
func (s *suite) RandomStream() cipher.Stream { return s.stream }

// Ceremony is one key generation among the producers whose identities are in one directory.
type Ceremony struct {
	// Session is the hash of the producers' names and keys. Every file of the ceremony is bound to it.
	Session protocol.Hash
	// Producers is in genesis order.
	Producers []*keys.Identity
	// KeepsShares lets Finish add a share to keys that have one of another ceremony.
	KeepsShares bool

	directory string
	nodes     []pedersen.Node
	suite     *suite
}

// Open returns the ceremony whose files are in directory.
func Open(directory string) (*Ceremony, error) {
	producers, _, err := keys.LoadIdentities(directory)
	if err != nil {
		return nil, err
	}
	if len(producers) == 0 || len(producers) > protocol.MaxProducerCount {
		return nil, fmt.Errorf("%s has %d producer identity files, expected 1 to %d", directory, len(producers), protocol.MaxProducerCount)
	}
	ceremony := &Ceremony{Producers: producers, directory: directory, suite: newSuite(random.New())}
	var fields [][]byte
	for index, producer := range producers {
		key := ceremony.suite.Point()
		if err := key.UnmarshalBinary(producer.CeremonyKey[:]); err != nil || key.Equal(ceremony.suite.Point().Null()) {
			return nil, fmt.Errorf("ceremony_key of producer %q is not a BLS12-381 public key", producer.Name)
		}
		if other := slices.IndexFunc(ceremony.nodes, func(node pedersen.Node) bool { return node.Public.Equal(key) }); other >= 0 {
			return nil, fmt.Errorf("producers %q and %q have the same ceremony_key", producers[other].Name, producer.Name)
		}
		ceremony.nodes = append(ceremony.nodes, pedersen.Node{Index: uint32(index), Public: key})
		nameHash := sha256.Sum256([]byte(producer.Name))
		fields = append(fields, nameHash[:], producer.NodeKey[:], producer.CeremonyKey[:])
	}
	ceremony.Session = sha256.Sum256(protocol.BuildMessage("ceremony-session", protocol.Hash{}, fields...))
	return ceremony, nil
}

func (c *Ceremony) getPath(index int, kind string) string {
	return filepath.Join(c.directory, c.Producers[index].Name+"."+kind+".json")
}

// newConfig returns the configuration that all producers share.
func (c *Ceremony) newConfig() *pedersen.Config {
	return &pedersen.Config{
		Suite: c.suite, NewNodes: c.nodes, Threshold: protocol.Quorum(len(c.nodes)), Nonce: c.Session[:], Auth: schnorr.NewScheme(c.suite),
	}
}

// dealer is one producer's side of the ceremony, after it has dealt.
type dealer struct {
	index     int
	generator *pedersen.DistKeyGenerator
	bundle    *pedersen.DealBundle
}

// newDealer derives the producer's polynomial from its node key and the session, so both rounds compute the same
// one and no secret is stored between them. Encryption and signature nonces stay random.
func (c *Ceremony) newDealer(private *keys.Private) (*dealer, error) {
	ceremonyKey := private.DeriveCeremonyKey()
	index := slices.IndexFunc(c.Producers, func(producer *keys.Identity) bool {
		return producer.Name == private.Name && producer.NodeKey == private.NodeKey.PublicKey() && producer.CeremonyKey == ceremonyKey.PublicKey().Bytes()
	})
	if index < 0 {
		return nil, fmt.Errorf("%s has no producer identity with the name and keys of %q", c.directory, private.Name)
	}
	seed := private.DeriveSecret("ceremony-polynomial", c.Session)
	coefficients := c.suite.XOF(seed[:])
	config := c.newConfig()
	config.Suite, config.Reader, config.UserReaderOnly = newSuite(coefficients), coefficients, true
	config.Longterm = c.suite.Scalar().SetBytes(ceremonyKey.Bytes())
	generator, err := pedersen.NewDistKeyHandler(config)
	if err != nil {
		return nil, err
	}
	bundle, err := generator.Deals()
	return &dealer{index: index, generator: generator, bundle: bundle}, err
}

// Package keys generates a node's keys, and stores them as a private file and a public identity file.
package keys

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/bls"
)

const privateFormat = "bucketchain/private-keys/v1"

// Private holds one node's secret keys.
type Private struct {
	Role    api.Role
	Name    string
	NodeKey protocol.PrivateKey
	// SealShare is a producer's share of the seal key. It is nil until a key generation ceremony has finished.
	SealShare *bls.SecretKey
	// LaterSealShares holds the shares for later producer sets, by the session of their ceremony.
	LaterSealShares map[protocol.Hash]*bls.SecretKey
	// CheckerKeys holds a host's keys in pool order.
	CheckerKeys []*bls.SecretKey
}

type privateFile struct {
	Format          string                   `json:"format"`
	Role            api.Role                 `json:"role"`
	Name            string                   `json:"name"`
	NodeSeed        []byte                   `json:"node_seed"`
	SealShare       []byte                   `json:"seal_share,omitempty"`
	LaterSealShares map[protocol.Hash][]byte `json:"later_seal_shares,omitempty"`
	CheckerKeys     [][]byte                 `json:"checker_keys,omitempty"`
}

// GenerateEntropy returns 32 bytes from the operating system's random number generator.
func GenerateEntropy() (entropy [32]byte) {
	_, _ = rand.Read(entropy[:]) // never fails
	return entropy
}

// GenerateProducer returns a new node key without a seal share.
func GenerateProducer(name string) *Private {
	return &Private{Role: api.RoleProducer, Name: name, NodeKey: protocol.NewPrivateKey(GenerateEntropy())}
}

// GenerateHost returns a new node key and checkerCount independent checker keys.
func GenerateHost(name string, checkerCount int) *Private {
	private := &Private{Role: api.RoleChecker, Name: name, NodeKey: protocol.NewPrivateKey(GenerateEntropy())}
	for range checkerCount {
		private.CheckerKeys = append(private.CheckerKeys, bls.DeriveSecretKey(GenerateEntropy()))
	}
	return private
}

// DeriveSecret returns a secret that is fixed by the node key, purpose and scope, and reveals none of the node key.
func (p *Private) DeriveSecret(purpose string, scope protocol.Hash) [32]byte {
	seed := p.NodeKey.Seed()
	return sha256.Sum256(protocol.BuildMessage(purpose, scope, seed[:]))
}

// DeriveCeremonyKey returns the secret key of Identity.CeremonyKey.
func (p *Private) DeriveCeremonyKey() *bls.SecretKey {
	return bls.DeriveSecretKey(p.DeriveSecret("ceremony-key", protocol.Hash{}))
}

// LoadPrivate reads a private key file. It refuses a file that other users can access.
func LoadPrivate(path string) (*Private, error) {
	if err := durablefile.CheckPrivate(path); err != nil {
		return nil, err
	}
	var file privateFile
	if err := durablefile.ReadJSON(path, privateFormat, &file); err != nil {
		return nil, err
	}
	private, err := file.parse()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return private, nil
}

func (f *privateFile) parse() (private *Private, err error) {
	if err := checkRole(f.Role, len(f.CheckerKeys)); err != nil {
		return nil, err
	}
	if len(f.NodeSeed) != 32 {
		return nil, fmt.Errorf("node_seed has %d bytes, expected 32", len(f.NodeSeed))
	}
	private = &Private{Role: f.Role, Name: f.Name, NodeKey: protocol.NewPrivateKey([32]byte(f.NodeSeed))}
	if f.SealShare != nil {
		if private.SealShare, err = bls.ParseSecretKey(f.SealShare); err != nil {
			return nil, fmt.Errorf("seal_share: %w", err)
		}
	}
	for session, encoded := range f.LaterSealShares {
		share, err := bls.ParseSecretKey(encoded)
		if err != nil {
			return nil, fmt.Errorf("later_seal_shares[%s]: %w", session, err)
		}
		private.putLaterSealShare(session, share)
	}
	for index, encoded := range f.CheckerKeys {
		key, err := bls.ParseSecretKey(encoded)
		if err != nil {
			return nil, fmt.Errorf("checker_keys[%d]: %w", index, err)
		}
		private.CheckerKeys = append(private.CheckerKeys, key)
	}
	return private, nil
}

func checkRole(role api.Role, checkerCount int) error {
	if role == api.RoleProducer && checkerCount == 0 || role == api.RoleChecker && checkerCount > 0 {
		return nil
	}
	return fmt.Errorf("role %q has %d checker keys, expected a producer with none or a checker with at least one", role, checkerCount)
}

func (p *Private) encode() durablefile.JSON {
	seed := p.NodeKey.Seed()
	file := privateFile{Format: privateFormat, Role: p.Role, Name: p.Name, NodeSeed: seed[:], LaterSealShares: map[protocol.Hash][]byte{}}
	for session, share := range p.LaterSealShares {
		file.LaterSealShares[session] = share.Bytes()
	}
	if p.SealShare != nil {
		file.SealShare = p.SealShare.Bytes()
	}
	for _, key := range p.CheckerKeys {
		file.CheckerKeys = append(file.CheckerKeys, key.Bytes())
	}
	return durablefile.JSON{Value: file}
}

// Create writes a new private key file with mode 0600. It never overwrites a file.
func (p *Private) Create(path string) error {
	return durablefile.Create(path, durablefile.Private, p.encode())
}

// AddSealShare stores share in the producer key file at path. It never replaces another share.
func AddSealShare(path string, share *bls.SecretKey) error {
	private, err := LoadPrivate(path)
	if err != nil {
		return err
	}
	if private.SealShare != nil && private.SealShare.PublicKey().Bytes() != share.PublicKey().Bytes() {
		return fmt.Errorf("%s already has another seal share; make new keys to repeat a ceremony, or pass --keep-shares if this one changes a running chain's producers", path)
	}
	private.SealShare = share
	return durablefile.Replace(path, durablefile.Private, private.encode())
}

// AddLaterSealShare is AddSealShare for a producer that keeps its shares of other ceremonies. It stores one share for each session.
func AddLaterSealShare(path string, session protocol.Hash, share *bls.SecretKey) error {
	private, err := LoadPrivate(path)
	if err != nil {
		return err
	}
	if private.SealShare == nil {
		return AddSealShare(path, share)
	}
	if stored := private.LaterSealShares[session]; stored != nil && stored.PublicKey().Bytes() != share.PublicKey().Bytes() {
		return fmt.Errorf("%s already has another seal share of session %s, so a deal file has changed", path, session)
	}
	private.putLaterSealShare(session, share)
	return durablefile.Replace(path, durablefile.Private, private.encode())
}

func (p *Private) putLaterSealShare(session protocol.Hash, share *bls.SecretKey) {
	if p.LaterSealShares == nil {
		p.LaterSealShares = map[protocol.Hash]*bls.SecretKey{}
	}
	p.LaterSealShares[session] = share
}

// FindSealShare returns the share with the public key shareKey, or nil.
func (p *Private) FindSealShare(shareKey protocol.BLSKey) *bls.SecretKey {
	for _, share := range append(slices.Collect(maps.Values(p.LaterSealShares)), p.SealShare) {
		if share != nil && share.PublicKey().Bytes() == shareKey {
			return share
		}
	}
	return nil
}

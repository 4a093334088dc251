package keys

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/internal/platform/parallel"
	"github.com/sitarapay/bucketchain/protocol"
)

const (
	identityFormat = "bucketchain/identity/v1"
	identitySuffix = ".identity.json"
)

var namePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,63}$`)

// Identity is the public part of a node's keys, which its operator hands to whoever assembles the genesis.
type Identity struct {
	Format  string             `json:"format"`
	Role    api.Role           `json:"role"`
	Name    string             `json:"name"`
	NodeKey protocol.PublicKey `json:"node_key"`
	// MeshAddress is the host:port that peers dial. It goes into the address book, not into the genesis.
	MeshAddress string `json:"mesh_address"`
	// CeremonyKey is a producer's key for the distributed key generation, to which its shares are encrypted.
	CeremonyKey protocol.BLSKey `json:"ceremony_key,omitzero"`
	Checkers    []Checker       `json:"checkers,omitempty"`
}

// Checker is one checker's public key with its proof of possession.
type Checker struct {
	Key             protocol.BLSKey    `json:"key"`
	PossessionProof protocol.Signature `json:"possession_proof"`
}

// DeriveIdentity returns the public keys and proofs of possession. It uses every core.
func (p *Private) DeriveIdentity(meshAddress string) *Identity {
	identity := &Identity{
		Format: identityFormat, Role: p.Role, Name: p.Name, NodeKey: p.NodeKey.PublicKey(), MeshAddress: meshAddress,
		Checkers: make([]Checker, len(p.CheckerKeys)),
	}
	if p.Role == api.RoleProducer {
		identity.CeremonyKey = p.DeriveCeremonyKey().PublicKey().Bytes()
	}
	parallel.RunEach(len(p.CheckerKeys), 1, func(index int) {
		key := p.CheckerKeys[index]
		identity.Checkers[index] = Checker{Key: key.PublicKey().Bytes(), PossessionProof: key.ProvePossession()}
	})
	return identity
}

// CheckName returns an error unless name is safe in file names, logs and metric labels.
func CheckName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("node name is %q, expected 1 to 64 lower-case letters, digits and hyphens that start with a letter or digit", name)
	}
	return nil
}

// Create writes a new identity file in directory and returns its path.
func (i *Identity) Create(directory string) (string, error) {
	path := filepath.Join(directory, i.Name+identitySuffix)
	return path, durablefile.Create(path, durablefile.Public, durablefile.JSON{Value: i})
}

// LoadIdentities reads every NAME.identity.json in directory, and returns each role's identities in the order
// of the file names. protocol.Genesis.Verify checks their proofs of possession.
func LoadIdentities(directory string) (producers, hosts []*Identity, err error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, nil, err
	}
	for _, entry := range entries {
		name, isIdentity := strings.CutSuffix(entry.Name(), identitySuffix)
		if !isIdentity {
			continue
		}
		path, identity := filepath.Join(directory, entry.Name()), &Identity{}
		if err := durablefile.ReadJSON(path, identityFormat, identity); err != nil {
			return nil, nil, err
		}
		if err := errors.Join(CheckName(identity.Name), checkRole(identity.Role, len(identity.Checkers))); err != nil {
			return nil, nil, fmt.Errorf("%s: %w", path, err)
		}
		if identity.Name != name {
			return nil, nil, fmt.Errorf("%s holds the identity of %q; rename it to %[2]s%s", path, identity.Name, identitySuffix)
		}
		if identity.Role == api.RoleProducer {
			producers = append(producers, identity)
		} else {
			hosts = append(hosts, identity)
		}
	}
	return producers, hosts, nil
}

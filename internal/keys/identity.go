package keys

import (
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/internal/durablefile"
	"github.com/sitarapay/bucketchain/protocol"
)

const identityFormat = "bucketchain/identity/v1"

// Identity is the public part of a node's keys, which its operator hands to whoever assembles the genesis.
type Identity struct {
	Format  string             `json:"format"`
	Role    api.Role           `json:"role"`
	Name    string             `json:"name"`
	NodeKey protocol.PublicKey `json:"node_key"`
	// MeshAddress is the host:port that peers dial. It goes into the address book, not into the genesis.
	MeshAddress string    `json:"mesh_address"`
	Checkers    []Checker `json:"checkers,omitempty"`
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
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, key := range p.CheckerKeys {
		group.Go(func() error {
			identity.Checkers[index] = Checker{Key: key.PublicKey().Bytes(), PossessionProof: key.ProvePossession()}
			return nil
		})
	}
	_ = group.Wait() // no task fails
	return identity
}

// LoadIdentity reads an identity file. protocol.Genesis.Verify checks its proofs of possession.
func LoadIdentity(path string) (*Identity, error) {
	var identity Identity
	if err := durablefile.ReadJSON(path, identityFormat, &identity); err != nil {
		return nil, err
	}
	if err := checkRole(identity.Role, len(identity.Checkers)); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &identity, nil
}

// Create writes a new identity file.
func (i *Identity) Create(path string) error {
	return durablefile.Create(path, durablefile.Public, durablefile.JSON{Value: i})
}

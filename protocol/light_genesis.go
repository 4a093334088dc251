package protocol

import "github.com/sitarapay/bucketchain/protocol/bls"

// LightGenesis is what a light client downloads once and checks against its pinned genesis hash.
type LightGenesis struct {
	Spec        Spec
	CheckerKeys []byte
	// PredecessorCertificate is empty unless this is a successor genesis. The predecessor chain verifies it.
	PredecessorCertificate []byte
}

func (g *LightGenesis) transcode(c *codec) {
	g.Spec.transcode(c)
	c.codeBytes(&g.CheckerKeys, MaxCheckerCount*bls.PublicKeySize)
	c.codeBytes(&g.PredecessorCertificate, 1<<20)
}

// Open returns the chain if the genesis hash is pinnedHash.
func (g *LightGenesis) Open(pinnedHash Hash) (*Chain, error) {
	if hash := g.Spec.Hash(); hash != pinnedHash {
		return nil, newInvalidError("genesis hash is %s, expected %s", hash, pinnedHash)
	}
	return g.open(nil)
}

func (g *LightGenesis) open(hosts []Host) (*Chain, error) {
	if err := g.Spec.Validate(); err != nil {
		return nil, err
	}
	if len(g.CheckerKeys) != int(g.Spec.CheckerCount)*bls.PublicKeySize || HashRegistry(g.CheckerKeys) != g.Spec.RegistryHash {
		return nil, newInvalidError("%d bytes of checker keys do not match registry_hash or checker_count %d", len(g.CheckerKeys), g.Spec.CheckerCount)
	}
	scheme, err := newBLSScheme(&g.Spec, g.CheckerKeys)
	if err != nil {
		return nil, err
	}
	chain := NewChain(g.Spec, hosts, scheme)
	chain.GetGenesisEpoch().pool = newGenesisPool(g.CheckerKeys)
	return chain, nil
}

// VerifySuccession checks that g starts from the state of a final block of predecessor that is not older than
// latest, the newest header that the caller has seen final there. latest may be nil.
func (g *LightGenesis) VerifySuccession(predecessor *Chain, latest *Header) error {
	named := g.Spec.Predecessor
	if named.ChainID != predecessor.ID {
		return newInvalidError("genesis succeeds chain %s, expected %s", named.ChainID, predecessor.ID)
	}
	certificate, err := g.decodePredecessorCertificate()
	if err != nil {
		return err
	}
	header := &certificate.Header
	if latest != nil && (latest.Number > header.Number || latest.Number == header.Number && *latest != *header) {
		return newInvalidError("genesis starts from number %d and so reverts the final number %d", header.Number, latest.Number)
	}
	return predecessor.VerifyCertificate(certificate)
}

// CheckPredecessorCertificate makes the checks of PredecessorCertificate that need no predecessor chain: a successor
// has one of the header that Spec names, and a first genesis has none. The genesis hash does not cover that field.
func (g *LightGenesis) CheckPredecessorCertificate() error {
	if g.Spec.Predecessor != (Predecessor{}) {
		_, err := g.decodePredecessorCertificate()
		return err
	} else if len(g.PredecessorCertificate) > 0 {
		return newInvalidError("genesis has a predecessor certificate but no predecessor")
	}
	return nil
}

func (g *LightGenesis) decodePredecessorCertificate() (*Certificate, error) {
	var certificate Certificate
	if err := Decode(g.PredecessorCertificate, &certificate); err != nil {
		return nil, err
	}
	named, header := g.Spec.Predecessor, &certificate.Header
	if header.Hash() != named.HeaderHash || header.Number != named.Number || header.StateRoot != g.Spec.StateRoot {
		return nil, newInvalidError("genesis does not start from the state of its predecessor's number %d", named.Number)
	}
	return &certificate, nil
}

package dkg

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cloudflare/circl/ecc/bls12381"
	"github.com/drand/kyber"
	"github.com/drand/kyber/share"
	pedersen "github.com/drand/kyber/share/dkg"

	"github.com/sitarapay/bucketchain/internal/platform/durablefile"
	"github.com/sitarapay/bucketchain/internal/tools/keys"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/bls"
)

const (
	confirmationKind   = "confirmation"
	confirmationFormat = "bucketchain/ceremony-confirmation/v1"
)

// Result is the public outcome of a ceremony.
type Result struct {
	SealKey protocol.BLSKey `json:"seal_key"`
	// ShareKeys is parallel to Ceremony.Producers.
	ShareKeys []protocol.BLSKey `json:"share_keys"`
}

type confirmationFile struct {
	Format  string        `json:"format"`
	Session protocol.Hash `json:"session"`
	Result
	// ShareProof proves that the author knows its share. Without it, three of eight dealers could choose
	// commitments that cancel the others' and learn the seal key.
	ShareProof protocol.Signature `json:"share_proof"`
	// Signature is the author's node key signature of the session and the result.
	Signature []byte `json:"signature"`
}

func (c *Ceremony) buildConfirmationMessage(result *Result) []byte {
	fields := [][]byte{result.SealKey[:]}
	for index := range result.ShareKeys {
		fields = append(fields, result.ShareKeys[index][:])
	}
	return protocol.BuildMessage("ceremony-confirmation", c.Session, fields...)
}

// Finish checks every deal, adds the seal share to the key file at keysPath, and then writes the producer's
// confirmation to the ceremony's directory. It returns that file's path. Repeating it changes nothing.
func (c *Ceremony) Finish(keysPath string) (*Result, string, error) {
	private, err := keys.LoadPrivate(keysPath)
	if err != nil {
		return nil, "", err
	}
	own, err := c.newDealer(private)
	if err != nil {
		return nil, "", err
	}
	keyShare, err := c.combineDeals(own)
	if err != nil {
		return nil, "", err
	}
	sealShare, result, err := c.convertKeyShare(keyShare)
	if err != nil {
		return nil, "", err
	}
	if c.KeepsShares {
		err = keys.AddLaterSealShare(keysPath, c.Session, sealShare)
	} else {
		err = keys.AddSealShare(keysPath, sealShare)
	}
	if err != nil {
		return nil, "", err
	}
	signature := private.NodeKey.Sign(c.buildConfirmationMessage(result))
	file := confirmationFile{Format: confirmationFormat, Session: c.Session, Result: *result, ShareProof: sealShare.ProvePossession(), Signature: signature[:]}
	path := c.getPath(own.index, confirmationKind)
	return result, path, durablefile.Replace(path, durablefile.Public, durablefile.JSON{Value: file})
}

func (c *Ceremony) combineDeals(own *dealer) (*pedersen.DistKeyShare, error) {
	bundles, faults := make([]*pedersen.DealBundle, len(c.nodes)), make([]error, len(c.nodes))
	for index := range bundles {
		bundles[index], faults[index] = c.loadDeal(index)
	}
	if err := errors.Join(faults...); err != nil {
		return nil, err
	}
	if !slices.EqualFunc(bundles[own.index].Public, own.bundle.Public, kyber.Point.Equal) {
		return nil, fmt.Errorf("%s is not the deal that this build derives; run both rounds with one build", c.getPath(own.index, dealKind))
	}
	complaints, err := own.generator.ProcessDeals(bundles)
	if err != nil {
		return nil, err
	}
	if complaints != nil {
		var names []string
		for _, complaint := range complaints.Responses {
			names = append(names, c.Producers[complaint.DealerIndex].Name)
		}
		return nil, fmt.Errorf("producers %q dealt an invalid share to %q; repeat the ceremony with new keys, or without them", names, c.Producers[own.index].Name)
	}
	outcome, _, err := own.generator.ProcessResponses(nil)
	if err != nil {
		return nil, err
	}
	if outcome == nil || len(outcome.QUAL) != len(c.nodes) {
		return nil, fmt.Errorf("key generation did not accept the deals of all %d producers", len(c.nodes))
	}
	return outcome.Key, nil
}

// convertKeyShare re-encodes kyber's result. In both kyber and package bls, share i is the polynomial at i+1.
func (c *Ceremony) convertKeyShare(keyShare *pedersen.DistKeyShare) (*bls.SecretKey, *Result, error) {
	scalar, err := keyShare.Share.V.MarshalBinary()
	if err != nil {
		return nil, nil, err
	}
	sealShare, err := bls.ParseSecretKey(scalar)
	if err != nil {
		return nil, nil, err
	}
	result := &Result{SealKey: decompressKey(keyShare.Public())}
	polynomial := share.NewPubPoly(c.suite, nil, keyShare.Commits)
	for index := range c.nodes {
		result.ShareKeys = append(result.ShareKeys, decompressKey(polynomial.Eval(index).V))
	}
	return sealShare, result, nil
}

func decompressKey(point kyber.Point) protocol.BLSKey {
	var key bls12381.G1
	compressed, err := point.MarshalBinary()
	if err = errors.Join(err, key.SetBytes(compressed)); err != nil {
		panic(fmt.Sprintf("dkg: a computed point does not decode: %v", err))
	}
	return protocol.BLSKey(key.Bytes())
}

// LoadResult returns the result that every producer has confirmed. It needs no secret.
func (c *Ceremony) LoadResult() (*Result, error) {
	results, faults := make([]*Result, len(c.nodes)), make([]error, len(c.nodes))
	for index := range results {
		results[index], faults[index] = c.loadConfirmation(index)
	}
	if err := errors.Join(faults...); err != nil {
		return nil, err
	}
	for index, result := range results {
		if result.SealKey != results[0].SealKey || !slices.Equal(result.ShareKeys, results[0].ShareKeys) {
			return nil, fmt.Errorf("producers %q and %q confirmed different keys, so they had different deal files; repeat the ceremony with new keys",
				c.Producers[0].Name, c.Producers[index].Name)
		}
	}
	return results[0], nil
}

func (c *Ceremony) loadConfirmation(index int) (*Result, error) {
	var file confirmationFile
	path, author := c.getPath(index, confirmationKind), c.Producers[index]
	if err := durablefile.ReadJSON(path, confirmationFormat, &file); err != nil {
		return nil, fmt.Errorf("confirmation of producer %q: %w", author.Name, err)
	}
	if err := c.checkSession(path, file.Session); err != nil {
		return nil, err
	}
	if len(file.ShareKeys) != len(c.nodes) || len(file.Signature) != len(protocol.Ed25519Signature{}) ||
		!author.NodeKey.Verify(c.buildConfirmationMessage(&file.Result), protocol.Ed25519Signature(file.Signature)) {
		return nil, fmt.Errorf("%s is not a result for %d producers that is signed by %q", path, len(c.nodes), author.Name)
	}
	if key, err := bls.ParsePublicKey(file.ShareKeys[index][:]); err != nil || !key.VerifyPossession(file.ShareProof) {
		return nil, fmt.Errorf("%s does not prove that producer %q has its seal share", path, author.Name)
	}
	return &file.Result, nil
}

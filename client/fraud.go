package client

import (
	"context"
	"fmt"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
)

// VerifyFraudProof returns the description of an encoded proof, or an error if it demonstrates no fraud.
func VerifyFraudProof(chain *protocol.Chain, encoded []byte) (api.FraudProof, error) {
	var proof protocol.FraudProof
	if err := protocol.Decode(encoded, &proof); err != nil {
		return api.FraudProof{}, err
	}
	fraud, err := chain.VerifyFraudProof(&proof)
	if err != nil {
		return api.FraudProof{}, err
	}
	return api.NewFraudProof(&proof, fraud), nil
}

// ReadFraudProofs verifies each proof that endpoint serves and passes it to visit. It stops at the first false one.
// The endpoint decides how many pages there are, so ctx must have a deadline.
func ReadFraudProofs(ctx context.Context, chain *protocol.Chain, endpoint *Endpoint, visit func(api.FraudProof)) error {
	epochs := newEpochSet(chain, nil)
	for cursor := ""; ; {
		page, err := endpoint.ListFraudProofs(ctx, cursor)
		if err != nil {
			return err
		}
		for _, served := range page.FraudProofs {
			var proof api.FraudProof
			err := epochs.verifyWithEpochs(ctx, endpoint, func() (err error) {
				proof, err = VerifyFraudProof(epochs.chain, served.Proof)
				return err
			})
			if err != nil {
				return fmt.Errorf("%s serves a false fraud proof: %w", endpoint.URL, err)
			}
			visit(proof)
		}
		if cursor = page.NextCursor; cursor == "" || len(page.FraudProofs) == 0 {
			return nil
		}
	}
}

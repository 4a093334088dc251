package client

import (
	"context"

	"github.com/sitarapay/bucketchain/api"
	"github.com/sitarapay/bucketchain/protocol"
	"github.com/sitarapay/bucketchain/protocol/trie"
)

// ProveGenesisAccount returns the trie proof of address at number 0 of chain, and the state that it proves.
func (e *Endpoint) ProveGenesisAccount(ctx context.Context, chain *protocol.Chain, address protocol.Address) (path []byte, _ trie.Slot, _ error) {
	answer, err := requestJSON[api.Account](ctx, e, "/v1/genesis/accounts/"+address.Hex(), nil, maxItemSize)
	if err != nil {
		return nil, trie.Slot{}, err
	}
	var proof protocol.AccountProof
	if err := protocol.Decode(answer.Proof, &proof); err != nil {
		return nil, trie.Slot{}, e.wrapError(err)
	}
	slot, err := chain.VerifyAccountProof(&chain.GenesisCertificate().Header, &protocol.AccountProof{Address: address, Path: proof.Path})
	return proof.Path, slot, e.wrapError(err)
}

// requestGenesisCheckpoint returns the proved state of address at number 0, which a successor has from its predecessor.
// With an error it returns an empty account. That is a safe guess, since a replay from a wrong state fails.
func (k *checkpointStore) requestGenesisCheckpoint(ctx context.Context, address protocol.Address) (Checkpoint, error) {
	c := k.client
	slot, err := hedgeRequests(ctx, c, c.endpoints.listEndpoints(api.RoleProducer), c.pageTimer.GetDelay(), requestTimeout,
		func(ctx context.Context, endpoint *Endpoint) (trie.Slot, error) {
			for retries := newWatchBackoff(); ; { // a gateway forwards only a few of these requests at a time
				_, slot, err := endpoint.ProveGenesisAccount(ctx, c.chain, address)
				if GetErrorCode(err) != api.CodeOverloaded {
					return slot, err
				}
				retries.sleep(ctx, err)
			}
		})
	return Checkpoint{ChainID: c.chain.ID, Address: address, TimestampMS: c.geneses.readGenesisTimestampMS(), Balance: slot.Balance, Nonce: slot.Nonce, SponsoredCount: slot.SponsoredCount}, err
}

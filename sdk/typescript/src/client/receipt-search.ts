import type { Hex } from '../bytes.ts';
import type { VerifiedReceipt } from '../protocol/receipt.ts';
import { verifyTransactionAnswer } from './answers.ts';
import type { ChainReader } from './chain-reader.ts';
import { EndpointError, type Endpoint } from './endpoint.ts';

interface SearchOptions {
  signal: AbortSignal | undefined;
  needsEveryEndpoint: boolean;
  /** Receives each producer that was asked and has not stated whether it has the receipt. */
  undecidedProducers?: Set<Endpoint>;
}

/** Implements `LightClient.getReceipt`. */
export function searchReceipt(client: ChainReader, id: Hex, { undecidedProducers, ...options }: SearchOptions): Promise<VerifiedReceipt | undefined> {
  let receipt: VerifiedReceipt | undefined;
  // Any producer may be the only archive, so each is its own pool.
  return client.requestAny([...client.producers.map((producer) => [producer]), client.checkers], async (endpoint, requestOptions) => {
    if (client.producers.includes(endpoint)) undecidedProducers?.add(endpoint);
    try {
      receipt = (await verifyTransactionAnswer(client.verifier, await endpoint.requestJson(`/v1/transactions/${id}`, requestOptions), id, requestOptions)) ?? receipt;
    } catch (error) {
      const serverCode = error instanceof EndpointError ? error.serverCode : undefined;
      if (serverCode === 'pruned') undecidedProducers?.delete(endpoint);
      if (serverCode !== 'not_found') throw error;
    }
    undecidedProducers?.delete(endpoint);
    return receipt;
  }, { isSufficient: (found) => found !== undefined && found.result !== 'skipped', ...options });
}

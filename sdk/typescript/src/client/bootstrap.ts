// From a pinned hash to a verifier: the genesis comes from the cache or an endpoint, and must extend what the storage has seen.
import type { Hex } from '../bytes.ts';
import { BucketchainError, hasErrorCode, requireCondition } from '../errors.ts';
import { buildGenesisCertificate, verifyGenesis, type Chain } from '../protocol/chain.ts';
import { verifySuccessor } from '../protocol/successor.ts';
import { requestWithFailover, type EndpointPool } from './failover.ts';
import { GenesisCache } from './genesis-cache.ts';
import { StoredValue, type KeyValueStorage } from './storage.ts';
import { Checkpoint, Verifier, type ConflictError } from './verifier.ts';

/** Allows 2 MB at 300 kbit/s. */
const GENESIS_TIMEOUT_MS = 60_000;

interface BootstrapOptions {
  genesisHash: Hex;
  storage: KeyValueStorage;
  storagePrefix: string;
  maxGenesisSize: number;
  onConflict: ((conflict: ConflictError) => void) | undefined;
  pools: EndpointPool[];
}

async function loadChain({ genesisHash, storage, storagePrefix, maxGenesisSize, pools }: BootstrapOptions, checkSuccession?: (chain: Chain) => void): Promise<Chain> {
  const cache = new GenesisCache(storage, storagePrefix, genesisHash);
  const cachedChain = await cache.loadChain();
  if (cachedChain) {
    checkSuccession?.(cachedChain);
    return cachedChain;
  }
  // The pin does not cover the predecessor certificate, so a failed succession check may be one endpoint's lie.
  const download = await requestWithFailover(pools, async (endpoint) => {
    const bytes = await endpoint.requestBytes('/v1/genesis', { extraTimeoutMs: GENESIS_TIMEOUT_MS, maxSize: maxGenesisSize });
    const chain = verifyGenesis(genesisHash, bytes);
    try {
      checkSuccession?.(chain);
      return { chain, bytes };
    } catch (error) {
      if (hasErrorCode(error, 'invalid_successor')) return error;
      throw error;
    }
  }, { isSufficient: (result) => !(result instanceof BucketchainError) });
  if (download instanceof BucketchainError) throw download;
  await cache.saveChain(download.chain, download.bytes);
  return download.chain;
}

/** Returns a verifier of the pinned chain. It makes no request if the genesis is cached. */
export function bootstrapVerifier(options: BootstrapOptions): Promise<Verifier> {
  const { genesisHash, storage, storagePrefix, onConflict } = options;
  const stored = new StoredValue(storage, `${storagePrefix}checkpoint`, Checkpoint);
  return stored.runExclusive(async () => {
    const checkpoint = await stored.read();
    if (checkpoint?.latest.header.chainId === genesisHash) return new Verifier(await loadChain(options), stored, checkpoint, onConflict);

    const previousCache = checkpoint && new GenesisCache(storage, storagePrefix, checkpoint.latest.header.chainId);
    const previous = await previousCache?.loadChain();
    requireCondition(!checkpoint || previous, 'invalid_storage', `the storage lacks the genesis of its chain, which is needed to check that ${genesisHash} is its successor`);
    const chain = await loadChain(options, previous && checkpoint && ((successor) => verifySuccessor(previous, checkpoint.latest.header, successor)));
    await stored.write({ latest: buildGenesisCertificate(chain), conflict: undefined });
    await previousCache?.removeChain();
    return new Verifier(chain, stored, undefined, onConflict);
  });
}

// From a pinned hash to a verifier: the genesis comes from the cache or an endpoint, and must extend what the storage has seen.
import type { Hex } from '../bytes.ts';
import { BucketchainError, hasErrorCode, requireCondition } from '../errors.ts';
import { buildGenesisCertificate } from '../protocol/chain.ts';
import { EpochTracker } from './epoch-tracker.ts';
import { requestWithFailover, type EndpointPool } from './failover.ts';
import type { GenesisCache, OpenedGenesis } from './genesis-cache.ts';
import type { Lineage } from './lineage.ts';
import { StoredValue, type KeyValueStorage } from './storage.ts';
import { HedgeTimer } from './timers.ts';
import { Checkpoint, Verifier, type ConflictError } from './verifier.ts';

/** Allows 2 MB at 300 kbit/s. */
const GENESIS_TIMEOUT_MS = 60_000;
const GENESIS_HEDGE_DELAY_MS = 3000;

interface BootstrapOptions {
  genesisHash: Hex;
  storage: KeyValueStorage;
  storagePrefix: string;
  cache: GenesisCache;
  lineage: Lineage;
  maxGenesisSize: number;
  onConflict: ((conflict: ConflictError) => void) | undefined;
  pools: EndpointPool[];
}

const createStoredCheckpoint = (storage: KeyValueStorage, storagePrefix: string) => new StoredValue(storage, `${storagePrefix}checkpoint`, Checkpoint);

/** Returns the stored checkpoint. The two headers of a conflict do not show which of the storage's results a successor keeps, so it moves to none. */
async function readCheckpoint({ genesisHash, storage, storagePrefix }: BootstrapOptions): Promise<Checkpoint | undefined> {
  const checkpoint = await createStoredCheckpoint(storage, storagePrefix).read();
  const chainId = checkpoint?.latest.header.chainId;
  requireCondition(!checkpoint?.conflict || chainId === genesisHash, 'invalid_successor',
    `the storage has seen conflicting final blocks of chain ${chainId ?? ''}, so genesis ${genesisHash} may revert its payments: check them there, and use a new storage or storagePrefix`);
  return checkpoint;
}

async function downloadChain(options: BootstrapOptions): Promise<OpenedGenesis> {
  const { genesisHash, cache, lineage, maxGenesisSize, pools } = options;
  const checkpoint = await readCheckpoint(options);
  // The pin does not cover the predecessor certificate, so a failed succession check may be one endpoint's lie.
  const download = await requestWithFailover(pools, async (endpoint, requestOptions) => {
    const bytes = await endpoint.requestBytes('/v1/genesis', { ...requestOptions, extraTimeoutMs: GENESIS_TIMEOUT_MS, maxSize: maxGenesisSize });
    const genesis = cache.openGenesis(genesisHash, bytes);
    try {
      if (checkpoint) await lineage.verifyDescent(genesis.chain, checkpoint.latest.header);
      return genesis;
    } catch (error) {
      if (hasErrorCode(error, 'invalid_successor')) return error;
      throw error;
    }
  }, { isSufficient: (result) => !(result instanceof BucketchainError), hedgeTimer: new HedgeTimer(GENESIS_HEDGE_DELAY_MS, GENESIS_HEDGE_DELAY_MS, 2) });
  if (download instanceof BucketchainError) throw download;
  return download;
}

/** Returns a verifier of the pinned chain. It makes no request if the genesis is cached. */
export async function bootstrapVerifier(options: BootstrapOptions): Promise<Verifier> {
  const { genesisHash, storage, storagePrefix, cache, lineage, onConflict, pools } = options;
  const storedCheckpoint = createStoredCheckpoint(storage, storagePrefix);
  const cachedChain = await cache.loadChain(genesisHash);
  const { chain, text } = cachedChain ? { chain: cachedChain, text: undefined } : await downloadChain(options);
  return storedCheckpoint.runExclusive(async () => {
    let checkpoint = await readCheckpoint(options);
    if (checkpoint?.latest.header.chainId !== genesisHash) {
      if (checkpoint) await lineage.verifyDescent(chain, checkpoint.latest.header);
      await storedCheckpoint.write((checkpoint = { latest: buildGenesisCertificate(chain), conflict: undefined }));
    }
    // This may evict the predecessor's genesis, which only the move above needs.
    if (text !== undefined) await cache.saveChain({ chain, text });
    return new Verifier(new EpochTracker(chain, cache.epochs, pools), createStoredCheckpoint(cache.createEvictingStorage(chain), storagePrefix), checkpoint, onConflict);
  });
}

// From a pinned hash to a verifier: the genesis comes from the cache or an endpoint, and must extend what the storage has seen.
import type { Hex } from '../bytes.ts';
import { BucketchainError, hasErrorCode } from '../errors.ts';
import { buildGenesisCertificate, verifyGenesis, type Chain } from '../protocol/chain.ts';
import { requestWithFailover, type EndpointPool } from './failover.ts';
import type { GenesisCache } from './genesis-cache.ts';
import type { Lineage } from './lineage.ts';
import type { StoredValue } from './storage.ts';
import { HedgeTimer } from './timers.ts';
import { Verifier, type Checkpoint, type ConflictError } from './verifier.ts';

/** Allows 2 MB at 300 kbit/s. */
const GENESIS_TIMEOUT_MS = 60_000;
const GENESIS_HEDGE_DELAY_MS = 3000;

interface BootstrapOptions {
  genesisHash: Hex;
  storedCheckpoint: StoredValue<Checkpoint>;
  cache: GenesisCache;
  lineage: Lineage;
  maxGenesisSize: number;
  onConflict: ((conflict: ConflictError) => void) | undefined;
  pools: EndpointPool[];
}

async function downloadChain({ genesisHash, storedCheckpoint, cache, lineage, maxGenesisSize, pools }: BootstrapOptions): Promise<Chain> {
  const checkpoint = await storedCheckpoint.read();
  // The pin does not cover the predecessor certificate, so a failed succession check may be one endpoint's lie.
  const download = await requestWithFailover(pools, async (endpoint, options) => {
    const bytes = await endpoint.requestBytes('/v1/genesis', { ...options, extraTimeoutMs: GENESIS_TIMEOUT_MS, maxDownloadMs: GENESIS_TIMEOUT_MS, maxSize: maxGenesisSize });
    const chain = verifyGenesis(genesisHash, bytes);
    try {
      if (checkpoint) await lineage.verifyDescent(chain, checkpoint.latest.header);
      return { chain, bytes };
    } catch (error) {
      if (hasErrorCode(error, 'invalid_successor')) return error;
      throw error;
    }
  }, { isSufficient: (result) => !(result instanceof BucketchainError), hedgeTimer: new HedgeTimer(GENESIS_HEDGE_DELAY_MS, GENESIS_HEDGE_DELAY_MS, 2) });
  if (download instanceof BucketchainError) throw download;
  await cache.saveChain(download.chain, download.bytes);
  return download.chain;
}

/** Returns a verifier of the pinned chain. It makes no request if the genesis is cached. */
export async function bootstrapVerifier(options: BootstrapOptions): Promise<Verifier> {
  const { genesisHash, storedCheckpoint, cache, lineage, onConflict } = options;
  const chain = (await cache.loadChain(genesisHash)) ?? (await downloadChain(options));
  return storedCheckpoint.runExclusive(async () => {
    let checkpoint = await storedCheckpoint.read();
    if (checkpoint?.latest.header.chainId !== genesisHash) {
      if (checkpoint) await lineage.verifyDescent(chain, checkpoint.latest.header);
      await storedCheckpoint.write((checkpoint = { latest: buildGenesisCertificate(chain), conflict: undefined }));
    }
    return new Verifier(chain, storedCheckpoint, checkpoint, onConflict);
  });
}

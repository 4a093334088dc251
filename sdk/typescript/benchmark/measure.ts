// The timed part of the benchmark. It uses only the language and timers, so that the same code runs in Node.js and Hermes.
import { decodeBase64, LightClient, MemoryStorage, type NativeVerifier } from '../src/index.ts';

/** A network's bytes, as base64. */
export interface BenchmarkInput {
  genesisHash: string;
  genesis: string;
  /** Receipts of different blocks, by scenario. */
  receipts: Record<string, string[]>;
}

/** What the engine provides. */
export interface Platform {
  printLine: (line: string) => void;
  /** The CPU time of all threads where the engine reports it, and otherwise the wall time. */
  getTimeMs: () => number;
  nativeVerifier?: NativeVerifier;
}

function summarizeDurations(durationsMs: number[]): string {
  const sorted = [...durationsMs].sort((left, right) => left - right);
  return `first ${durationsMs[0] ?? 0} ms, median ${sorted[sorted.length >> 1] ?? 0} ms, max ${Math.max(...sorted)} ms, ${sorted.length} runs`;
}

function openClient(genesisHash: string, genesis: Uint8Array, storage: MemoryStorage, nativeVerifier?: NativeVerifier): Promise<LightClient> {
  const fetchGenesis = () => Promise.resolve({ ok: true, headers: { get: () => null }, arrayBuffer: () => Promise.resolve(genesis.buffer) } as unknown as Response);
  return LightClient.open({ genesisHash, producerUrls: ['http://benchmark.invalid'], storage, nativeVerifier, fetch: fetchGenesis });
}

/** Times the first start, without the download, and returns the storage's items. */
export async function measureFirstStart(input: BenchmarkInput, { printLine, getTimeMs, nativeVerifier }: Platform): Promise<[string, string][]> {
  const storage = new MemoryStorage();
  const genesis = decodeBase64(input.genesis);
  const startMs = getTimeMs();
  await openClient(input.genesisHash, genesis, storage, nativeVerifier);
  printLine(`first start: ${getTimeMs() - startMs} ms`);
  return Array.from(storage.items);
}

/** Times a start from the cache `items`, then each receipt of `scenario` with its certificate. */
export async function measureReceipts(input: BenchmarkInput, items: [string, string][], scenario: string, { printLine, getTimeMs, nativeVerifier }: Platform): Promise<void> {
  const storage = new MemoryStorage();
  for (const [key, value] of items) storage.setItem(key, value);
  const openStartMs = getTimeMs();
  const client = await openClient(input.genesisHash, new Uint8Array(), storage, nativeVerifier);
  printLine(`start from the cache: ${getTimeMs() - openStartMs} ms`);
  const durationsMs: number[] = [];
  let maxDrawCount = 0;
  let minSignerCount = Infinity;
  for (const receipt of input.receipts[scenario] ?? []) {
    const startMs = getTimeMs();
    const { block } = await client.verifyReceipt(decodeBase64(receipt));
    durationsMs.push(getTimeMs() - startMs);
    maxDrawCount = Math.max(maxDrawCount, new Set(block.certificate.backups.map(({ draw }) => draw)).size);
    minSignerCount = Math.min(minSignerCount, block.signerCount);
  }
  printLine(`${scenario} (at least ${minSignerCount} signers, up to ${maxDrawCount} backup draws): ${summarizeDurations(durationsMs)}`);
}

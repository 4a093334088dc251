// The timed part of the benchmark. It uses only the language and timers, so that the same code runs in Node.js and Hermes.
import { decodeBase64, LightClient, MemoryStorage } from '../src/index.ts';

/** A network's bytes, as base64. */
export interface BenchmarkInput {
  genesisHash: string;
  genesis: string;
  /** Receipts of different blocks, by scenario. */
  receipts: Record<string, string[]>;
}

function summarizeDurations(durationsMs: number[]): string {
  const sorted = [...durationsMs].sort((left, right) => left - right);
  return `first ${durationsMs[0] ?? 0} ms, median ${sorted[sorted.length >> 1] ?? 0} ms, max ${Math.max(...sorted)} ms, ${sorted.length} runs`;
}

function openClient({ genesisHash, genesis }: BenchmarkInput, storage: MemoryStorage): Promise<LightClient> {
  const fetchGenesis = () => Promise.resolve({ ok: true, arrayBuffer: () => Promise.resolve(decodeBase64(genesis).buffer) } as Response);
  return LightClient.open({ genesisHash, producerUrls: ['http://benchmark.invalid'], storage, fetch: fetchGenesis });
}

/** Times the first start, without the download, and returns the storage's items. */
export async function measureFirstStart(input: BenchmarkInput, printLine: (line: string) => void): Promise<[string, string][]> {
  const storage = new MemoryStorage();
  const startMs = Date.now();
  await openClient(input, storage);
  printLine(`first start: ${Date.now() - startMs} ms`);
  return Array.from(storage.items);
}

/** Times a start from the cache `items`, then each receipt of `scenario` with its certificate. */
export async function measureReceipts(input: BenchmarkInput, items: [string, string][], scenario: string, printLine: (line: string) => void): Promise<void> {
  const storage = new MemoryStorage();
  for (const [key, value] of items) storage.setItem(key, value);
  const openStartMs = Date.now();
  const client = await openClient(input, storage);
  printLine(`start from the cache: ${Date.now() - openStartMs} ms`);
  const durationsMs: number[] = [];
  let maxDrawCount = 0;
  let minSignerCount = Infinity;
  for (const receipt of input.receipts[scenario] ?? []) {
    const startMs = Date.now();
    const { block } = await client.verifyReceipt(decodeBase64(receipt));
    durationsMs.push(Date.now() - startMs);
    maxDrawCount = Math.max(maxDrawCount, new Set(block.certificate.backups.map(({ draw }) => draw)).size);
    minSignerCount = Math.min(minSignerCount, block.signerCount);
  }
  printLine(`${scenario} (at least ${minSignerCount} signers, up to ${maxDrawCount} backup draws): ${summarizeDurations(durationsMs)}`);
}

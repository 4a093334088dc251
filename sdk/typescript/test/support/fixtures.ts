import { readFileSync } from 'node:fs';
import type { TestContext } from 'node:test';
import { decode, decodeBase64, MemoryStorage, Transfer } from '../../src/index.ts';
import { MockNetwork } from './mock-network.ts';

const decodeTransfer = (text: string) => decode(Transfer, decodeBase64(text));

/** Returns a storage of `version` that a release wrote, its chain, and the transfers that the release signed after that copy. */
export function loadFixture(context: TestContext, version: number | string): { network: MockNetwork; storage: MemoryStorage; heldTransfers: Transfer[] } {
  const fixture = JSON.parse(readFileSync(new URL(`../testdata/storage-version-${version}.json`, import.meta.url), 'utf8')) as { timestampMs: number; blocks: string[][]; heldTransfers?: string[]; items: Record<string, string> };
  const network = new MockNetwork();
  const clock = context.mock.method(Date, 'now', () => fixture.timestampMs);
  for (const transfers of fixture.blocks) network.addBlock(...transfers.map(decodeTransfer));
  clock.mock.restore();
  const storage = new MemoryStorage();
  for (const [key, value] of Object.entries(fixture.items)) storage.setItem(key, value);
  return { network, storage, heldTransfers: (fixture.heldTransfers ?? []).map(decodeTransfer) };
}

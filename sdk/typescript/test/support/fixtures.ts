import { readFileSync } from 'node:fs';
import type { TestContext } from 'node:test';
import { decode, decodeBase64, MemoryStorage, Transfer } from '../../src/index.ts';
import { MockNetwork } from './mock-network.ts';

/** Returns a storage of `version` that a release wrote, and its chain. */
export function loadFixture(context: TestContext, version: number): { network: MockNetwork; storage: MemoryStorage } {
  const fixture = JSON.parse(readFileSync(new URL(`../testdata/storage-version-${version}.json`, import.meta.url), 'utf8')) as { timestampMs: number; blocks: string[][]; items: Record<string, string> };
  const network = new MockNetwork();
  const clock = context.mock.method(Date, 'now', () => fixture.timestampMs);
  for (const transfers of fixture.blocks) network.addBlock(...transfers.map((text) => decode(Transfer, decodeBase64(text))));
  clock.mock.restore();
  const storage = new MemoryStorage();
  for (const [key, value] of Object.entries(fixture.items)) storage.setItem(key, value);
  return { network, storage };
}

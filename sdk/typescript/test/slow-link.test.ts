// With the sizes of a pool of 20,000, a phone catches up within twice the time that the bytes need, and leaves a slow endpoint.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { getCheckpoint, Wallet, type Statement } from '../src/index.ts';
import { signTransfer } from '../src/protocol/transfer.ts';
import { MockNetwork } from './support/mock-network.ts';
import { getTestAddress, getTestSigner, TestChain } from './support/test-chain.ts';
import { allowDuration } from './support/virtual-clock.ts';
import { REQUEST } from './support/wallets.ts';

const [EPOCH_SIZE, RECEIPT_SIZE, PACKET_SIZE] = [33_000, 4650, 1400];
const [EPOCH_COUNT, PAYMENT_COUNT] = [30, 500];
const PRODUCER_URLS = [0, 1, 2, 3].map((index) => `http://producer${index}.invalid`);

/** The rates are in bytes a millisecond. `trickleRate` limits the first endpoint. */
interface Link {
  rate: number;
  trickleRate?: number;
  /** As in React Native, `fetch` resolves after the last byte and has no body stream. */
  lacksStream?: boolean;
}

const LINKS: Record<string, Link> = {
  'on a slow link': { rate: 16 },
  'on a slow link without streams': { rate: 16, lacksStream: true },
  'past an endpoint at 16 kbit/s': { rate: 2500, trickleRate: 2 },
  'past an endpoint at 160 kbit/s': { rate: 2500, trickleRate: 20 },
};

/** Returns a `fetch` whose downloads take turns on `link`. It pads each answer to its size with a pool of 20,000. */
function createLinkFetch(network: MockNetwork, { rate, trickleRate, lacksStream }: Link): typeof fetch {
  let idleMs = 0;
  return async (input, init) => {
    await sleep(100);
    const [url, response] = [input as string, await network.fetch(input, init)];
    if (url.endsWith('/v1/genesis')) return response;
    const text = await response.text();
    const bytes = Buffer.from(text.padEnd((text.split('"proof"').length - 1) * (url.includes('/v1/epochs') ? EPOCH_SIZE : RECEIPT_SIZE)));
    let offset = 0;
    const body = new ReadableStream<Uint8Array>({
      async pull(controller) {
        const packet = bytes.subarray(offset, (offset += PACKET_SIZE));
        if (trickleRate && url.includes('producer0')) await sleep(packet.length / trickleRate);
        idleMs = Math.max(idleMs, performance.now()) + packet.length / rate;
        await sleep(Math.ceil(idleMs - performance.now()));
        init?.signal?.throwIfAborted();
        controller.enqueue(packet);
        if (offset >= bytes.length) controller.close();
      },
    }, { highWaterMark: 0 });
    if (!lacksStream) return new Response(body, response);
    return Object.defineProperty(new Response(await new Response(body).arrayBuffer(), response), 'body', { value: undefined });
  };
}

const openClient = (network: MockNetwork, link: Link) => network.openClient({ producerUrls: PRODUCER_URLS, fetch: createLinkFetch(network, link) });

/** Allows twice the time that `size` bytes need on the link, and 10 s on a fast one. */
const createWait = ({ rate }: Link, size: number) => ({ timeoutMs: 1e9, signal: allowDuration(Math.max((2 * size) / rate, 10_000)) });

/** Returns a network that makes a block every second while it is asked. */
function createNetwork(): MockNetwork {
  const network = new MockNetwork(new TestChain({ hasProducer: true, blockIntervalMs: 1000 }));
  const addDueBlock = () => {
    if (Date.now() - Number(network.latestBlock.certificate.header.timestampMs) >= 1000) network.addBlock();
    return undefined;
  };
  for (const index of PRODUCER_URLS.keys()) network.behaviors[`producer${index}`] = addDueBlock;
  network.addBlock();
  return network;
}

function addEpochs(network: MockNetwork): void {
  for (let count = 0; count < EPOCH_COUNT; count++) network.addEpoch();
  network.addBlock();
}

/** Pays test account 1 from test account 0. */
async function addPayments(network: MockNetwork): Promise<void> {
  const fields = { recipient: getTestAddress(1), amount: 1n, fee: 0n, expiry: 1000n, memo: new Uint8Array() };
  const transfers = await Promise.all(Array.from({ length: PAYMENT_COUNT }, (_, index) => signTransfer(network.testChain.chain.id, getTestSigner(0), { ...fields, nonce: BigInt(index) })));
  const blocks = Array.from({ length: PAYMENT_COUNT / 50 }, (_, index) => network.addBlock(...transfers.slice(50 * index, 50 * index + 50)));
  // Each page would otherwise build all their receipts again.
  const [{ testChain }, receipts] = [network, new Map(blocks.map((block) => [block, network.testChain.buildReceipts(block)]))];
  const buildReceipts = testChain.buildReceipts.bind(testChain);
  testChain.buildReceipts = (block, isSelected) => receipts.get(block)?.filter(({ proof }) => isSelected?.({ ...proof.transfer, signature: new Uint8Array(64) }) ?? true) ?? buildReceipts(block, isSelected);
}

for (const [name, link] of Object.entries(LINKS)) {
  test(`a phone that has missed ${EPOCH_COUNT} epochs pays ${name}`, async () => {
    const network = createNetwork();
    const wallet = new Wallet(await openClient(network, link), getTestSigner(0));
    addEpochs(network);
    assert.equal((await wallet.send(REQUEST, createWait(link, EPOCH_COUNT * EPOCH_SIZE))).state, 'final');
  });

  test(`a watch reports ${PAYMENT_COUNT} missed payments ${name}`, async () => {
    const [network, controller, entryCounts] = [createNetwork(), new AbortController(), [] as number[]];
    const start = getCheckpoint(await (await network.openClient()).getAccount(getTestAddress(1)));
    await addPayments(network);
    const client = await openClient(network, link);
    createWait(link, PAYMENT_COUNT * RECEIPT_SIZE).signal.addEventListener('abort', () => controller.abort());
    const onUpdate = ({ entries }: Statement) => entryCounts.push(entries.length) > 0 && controller.abort();
    await client.watchPayments(getTestAddress(1), { start, onUpdate, signal: controller.signal });
    assert.deepEqual(entryCounts, [PAYMENT_COUNT]);
  });

  test(`a restored phone searches ${PAYMENT_COUNT} payments and pays ${name}`, async () => {
    const network = createNetwork();
    await addPayments(network);
    const wallet = new Wallet(await openClient(network, link), getTestSigner(0));
    assert.equal((await wallet.send(REQUEST, createWait(link, PAYMENT_COUNT * RECEIPT_SIZE))).state, 'final');
  });
}

test('calls of 20 s keep their progress on a slow link', async () => {
  const network = createNetwork();
  await addPayments(network);
  const [wallet, { signal }] = [new Wallet(await openClient(network, { rate: 16 }), getTestSigner(0)), createWait({ rate: 16 }, PAYMENT_COUNT * RECEIPT_SIZE)];
  while ((await wallet.send(REQUEST, { timeoutMs: 20_000 })).state !== 'final') assert.ok(!signal.aborted);
});

test('an endpoint with short, slow pages of epochs is replaced', async () => {
  const network = createNetwork();
  const wallet = new Wallet(await network.openClient(), getTestSigner(0));
  addEpochs(network);
  network.behaviors.producer0 = (request) => {
    if (request.path !== '/v1/epochs') return undefined;
    request.query.set('limit', '1');
    return sleep(request.query.get('from') === '1' ? 0 : 900).then(() => network.answerHonestly(request));
  };
  assert.equal((await wallet.send(REQUEST, { timeoutMs: 5000 })).state, 'final');
});

test('a watch leaves a source that becomes slow during a backlog', async () => {
  const [network, controller] = [createNetwork(), new AbortController()];
  const start = getCheckpoint(await (await network.openClient()).getAccount(getTestAddress(1)));
  await addPayments(network);
  let entryCount = 0;
  const [fastFetch, slowFetch] = [createLinkFetch(network, { rate: 2500 }), createLinkFetch(network, { rate: 2500, trickleRate: 5 })];
  const client = await network.openClient({ producerUrls: PRODUCER_URLS, preferredUrls: PRODUCER_URLS.slice(0, 1), fetch: (input, init) => (entryCount > 0 ? slowFetch : fastFetch)(input, init) });
  // The last part takes a long poll's timeout. One page from the slow endpoint takes 93 s.
  allowDuration(45_000).addEventListener('abort', () => controller.abort());
  const onUpdate = ({ entries }: Statement) => (entryCount += entries.length) === PAYMENT_COUNT && controller.abort();
  await client.watchPayments(getTestAddress(1), { start, onUpdate, updateSize: 100, signal: controller.signal });
  assert.equal(entryCount, PAYMENT_COUNT);
});

test('the answers of the other endpoints bound a padded page', async () => {
  const network = createNetwork();
  const slowFetch = createLinkFetch({ fetch: () => Promise.resolve(new Response(' '.repeat(4 << 20))) } as unknown as MockNetwork, { rate: 5 });
  const fetchPage: typeof fetch = (input, init) => {
    if (!(input as string).includes('/transactions?')) return network.fetch(input, init);
    return (input as string).includes('producer0') ? slowFetch(input, init) : Promise.resolve(new Response('{}'));
  };
  const client = await network.openClient({ producerUrls: PRODUCER_URLS, fetch: fetchPage });
  const signal = allowDuration(60_000);
  await assert.rejects(client.getStatement(getTestAddress(1), { signal }));
  assert.ok(!signal.aborted);
});

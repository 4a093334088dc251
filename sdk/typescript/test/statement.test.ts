import assert from 'node:assert/strict';
import { once } from 'node:events';
import { mock, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { StoredValue } from '../src/client/storage.ts';
import { getElement } from '../src/errors.ts';
import { AccountCheckpoint, convertAddressToHex, getCheckpoint, MemoryStorage, type Receipt, type Statement, type StatementOptions, type WatchOptions } from '../src/index.ts';
import { encode, list } from '../src/protocol/codec.ts';
import { Block } from '../src/protocol/structures.ts';
import { signTransfer } from '../src/protocol/transfer.ts';
import { expectFailure } from './support/known-bug.ts';
import { buildRefusal, buildTransactionList, MockNetwork, neverRespond, type Behavior } from './support/mock-network.ts';
import { getTestAddress, getTestSigner, INITIAL_BALANCE, TestChain, type TestBlock } from './support/test-chain.ts';

/** A test account that the genesis does not fund. */
const MERCHANT_INDEX = 9;
const MERCHANT = getTestAddress(MERCHANT_INDEX);

class MerchantNetwork extends MockNetwork {
  storage = new MemoryStorage();

  /** Adds a block with the transfers in their order, and returns its header. */
  async addTransfers(...rows: [sender: number, recipient: number, amount: bigint, nonce: bigint, fee?: bigint][]) {
    const transfers = await Promise.all(rows.map(([sender, recipient, amount, nonce, fee = 0n]) =>
      signTransfer(this.testChain.chain.id, getTestSigner(sender), { recipient: getTestAddress(recipient), amount, fee, nonce, expiry: 1000n, memo: new Uint8Array() })));
    this.blocks.push(this.testChain.buildBlock(this.latestBlock, transfers));
    return this.latestBlock.certificate.header;
  }

  editHistory(editReceipts?: (receipts: Receipt[]) => Receipt[], block?: TestBlock): Behavior {
    return ({ query }) => (query.has('after') ? this.buildHistoryAnswer(MERCHANT, query, editReceipts, block) : undefined);
  }

  /** Returns `isComplete`, the opening balance and the balance after each entry. */
  async readBalances(options?: StatementOptions) {
    const { isComplete, openingBalance, entries } = await (await this.openClient({ storage: this.storage })).getStatement(MERCHANT, options);
    return [isComplete, openingBalance, ...entries.map(({ balance }) => balance)];
  }

  /** Runs a new process's watch until its first update or error, and returns the incoming amounts or the error code. */
  async watchOnce(options?: Partial<WatchOptions>) {
    const controller = new AbortController();
    await (await this.openClient({ storage: this.storage })).watchPayments(MERCHANT, {
      onUpdate: ({ incoming }) => controller.abort(incoming.map(({ credit }) => credit)), onError: ({ code }) => controller.abort(code), signal: controller.signal, ...options,
    });
    return controller.signal.reason as unknown;
  }

  /** Runs a first watch on stopped clocks, so that its answer is not late however slow the machine. */
  async watchWithoutDelay() {
    const [nowMs, monotonicMs] = [Date.now(), performance.now()];
    const clocks = [mock.method(Date, 'now', () => nowMs), mock.method(performance, 'now', () => monotonicMs)];
    return this.watchOnce().finally(() => clocks.forEach((clock) => clock.mock.restore()));
  }

  /** Serves each block after `editBlock`, and omits the credits of `hiddenAmount` from the history. */
  hideCredit(hiddenAmount: bigint, editBlock = (block: Block) => block): Behavior {
    return (request) => {
      const block = this.blocks[Number(/^\/v1\/blocks\/(\d+)$/.exec(request.path)?.[1])];
      if (!block) return this.editHistory((receipts) => receipts.filter(({ proof }) => proof.transfer.amount !== hiddenAmount))(request);
      const body = { header: block.certificate.header, descriptors: block.buckets.map(({ descriptor }) => descriptor), transactions: block.buckets.flatMap(({ transactions }) => transactions) };
      return new Response(Uint8Array.from(encode(Block, editBlock(body))));
    };
  }
}

test('a statement selects a range of the proved history', async () => {
  const network = new MerchantNetwork();
  await network.addTransfers([0, MERCHANT_INDEX, 100n, 0n]);
  const { number, timestampMs } = await network.addTransfers([MERCHANT_INDEX, 1, 30n, 0n, 2n], [MERCHANT_INDEX, 1, 500n, 1n, 3n], [2, MERCHANT_INDEX, 5000n, 0n]);
  await network.addTransfers([MERCHANT_INDEX, MERCHANT_INDEX, 10n, 2n, 1n], [MERCHANT_INDEX, 1, 1n, 9n]);
  assert.deepEqual(await network.readBalances(), [true, 0n, 100n, 68n, 65n, 65n, 64n]);
  assert.deepEqual(await network.readBalances({ fromNumber: number, toNumber: number }), [true, 100n, 68n, 65n, 65n]);
  assert.deepEqual(await network.readBalances({ toTimeMs: Number(timestampMs) }), [true, 0n, 100n]);
  await assert.rejects(network.readBalances({ fromTimeMs: NaN }), { code: 'invalid_argument' });

  const [client, address] = [await network.openClient(), getTestAddress(0)];
  await assert.rejects(client.getStatement(address), { code: 'unexplained_balance' });
  const start = { chainId: client.chain.id, address, number: 0n, timestampMs: 0n, balance: INITIAL_BALANCE, nonce: 0n };
  assert.equal((await client.getStatement(address, { start })).closingBalance, INITIAL_BALANCE - 100n);
});

test('false statements are rejected, also across pages, and an honest endpoint is found', async () => {
  const network = new MerchantNetwork();
  await network.addTransfers(...Array.from({ length: 101 }, (_, nonce): [number, number, bigint, bigint] => [0, MERCHANT_INDEX, 1n, BigInt(nonce)]), [MERCHANT_INDEX, 1, 1n, 0n]);
  for (const editReceipts of [
    (receipts: Receipt[]) => receipts.slice(0, -1),
    (receipts: Receipt[]) => receipts.slice(2),
    (receipts: Receipt[]) => [...receipts.slice(0, 100), getElement(receipts, 99), getElement(receipts, 101)],
  ]) {
    network.setProducerBehavior(network.editHistory(editReceipts));
    await assert.rejects(network.readBalances(), /expected 100 and 1|is repeated/);
    network.behaviors.producer1 = undefined;
    assert.equal((await network.readBalances()).length, 104);
  }
});

test('an underpaid fee leaves only the earlier transfers unproved, and a stored checkpoint replaces pruned ones', async () => {
  const network = new MerchantNetwork();
  await network.addTransfers([0, MERCHANT_INDEX, 4n, 0n], [MERCHANT_INDEX, 1, 1n, 0n, 9n]);
  const { number } = await network.addTransfers([0, MERCHANT_INDEX, 7n, 1n]);
  network.behaviors.producer0 = network.editHistory((receipts) => receipts.slice(0, -1));
  assert.deepEqual(await network.readBalances(), [false, 0n, 4n, 0n, 7n]);
  assert.deepEqual(await network.readBalances({ fromNumber: number }), [true, 0n, 7n]);
  const latest = await network.addTransfers([0, MERCHANT_INDEX, 1n, 2n]);
  network.setProducerBehavior(network.editHistory((receipts) => receipts.slice(0, 1)));
  assert.deepEqual(await network.readBalances({ fromNumber: latest.number }), [true, 7n, 8n]);
});

test('a watch passes no omitted payment, leaves a lagging endpoint, and repeats only an update that failed', async () => {
  const network = new MerchantNetwork();
  await network.addTransfers([0, MERCHANT_INDEX, 50n, 0n]);
  assert.deepEqual(await network.watchWithoutDelay(), []);
  network.testChain.getTimeMs = () => Date.now() - 3_600_000;
  const oldBlock = network.addBlock();
  network.testChain.getTimeMs = () => Date.now();
  await network.addTransfers([0, MERCHANT_INDEX, 1n, 1n], [MERCHANT_INDEX, MERCHANT_INDEX, 9n, 0n], [2, MERCHANT_INDEX, 5000n, 0n], [0, MERCHANT_INDEX, 2n, 2n]);
  network.setProducerBehavior(network.editHistory((receipts) => receipts.slice(0, -1)));
  assert.equal(await network.watchOnce(), 'unexplained_balance');
  Object.assign(network.behaviors, { producer0: network.editHistory(undefined, oldBlock), producer1: undefined });
  await assert.rejects(network.watchOnce({ onUpdate: () => Promise.reject(new Error('the app failed')) }), /the app failed/);
  assert.deepEqual((await Promise.all([network.watchOnce(), network.watchOnce()])).flat(), [1n, 2n]);
  assert.deepEqual(await network.watchOnce(), []);
});

test('a watch reports each endpoint failure and continues, with and without a stored position', async (context) => {
  const failures: Behavior[] = [() => Promise.reject(new TypeError('fetch failed')), () => buildRefusal(503, 'not_ready'), () => new Response('{"results": ['), () => Response.json({})];
  const [nowMs, monotonicMs] = [Date.now(), performance.now()]; // no first answer is late
  context.mock.method(Date, 'now', () => nowMs);
  context.mock.method(performance, 'now', () => monotonicMs);
  await Promise.all(failures.map(async (failure) => {
    const network = new MerchantNetwork();
    for (const expectedAmounts of [[], [7n]]) {
      await network.addTransfers([0, MERCHANT_INDEX, 7n, BigInt(expectedAmounts.length)]);
      network.setProducerBehavior(failure);
      assert.deepEqual(await network.watchOnce({ onError: () => network.setProducerBehavior(undefined) }), expectedAmounts);
    }
  }));
});

test('a watch resolves if it is aborted during an unanswered request, with and without a stored position', async () => {
  for (const hasPosition of [false, true]) {
    const [network, controller] = [new MerchantNetwork(), new AbortController()];
    if (hasPosition) await network.watchOnce();
    const client = await network.openClient({ storage: network.storage });
    network.setProducerBehavior((request) => {
      queueMicrotask(() => controller.abort());
      return neverRespond(request);
    });
    await client.watchPayments(MERCHANT, { onUpdate: () => assert.fail('expected no update'), onError: assert.ifError, signal: controller.signal });
    assert.ok(controller.signal.aborted);
  }
});

test('a watch continues on a successor only without a gap', async () => {
  for (const hasGap of [false, true]) {
    const network = new MerchantNetwork();
    await network.addTransfers([0, MERCHANT_INDEX, 50n, 0n]);
    await network.watchOnce();
    if (hasGap) await network.addTransfers([1, MERCHANT_INDEX, 1n, 0n]);
    const successor = Object.assign(new MerchantNetwork(new TestChain({ predecessor: network.latestBlock })), { storage: network.storage });
    await successor.addTransfers([0, MERCHANT_INDEX, 2n, 1n]);
    assert.deepEqual(await successor.watchOnce(), hasGap ? 'unexplained_balance' : [2n]);
    if (!hasGap) continue;
    const controller = new AbortController();
    await (await successor.openClient({ storage: successor.storage })).watchPayments(MERCHANT, {
      allowGap: true, signal: controller.signal, onUpdate: (update) => controller.abort([update.hasGap, update.isComplete, update.openingBalance, update.incoming.length]),
    });
    assert.deepEqual(controller.signal.reason, [true, false, 51n, 1]);
    assert.deepEqual(await successor.watchOnce(), []);
  }
});

test('a statement refuses a range that starts on a predecessor', async () => {
  const network = new MerchantNetwork();
  const timeMs = Number((await network.addTransfers([0, MERCHANT_INDEX, 50n, 0n])).timestampMs);
  await network.readBalances();
  const successor = Object.assign(new MerchantNetwork(new TestChain({ predecessor: network.latestBlock })), { storage: network.storage });
  await successor.addTransfers([0, MERCHANT_INDEX, 2n, 1n]);
  for (const range of [{}, { fromTimeMs: timeMs }]) await assert.rejects(successor.readBalances(range), { code: 'incomplete_history' });
  for (const range of [{ fromNumber: 1n }, { fromTimeMs: timeMs + 1 }]) assert.deepEqual(await successor.readBalances(range), [true, 50n, 52n]);
});

test('a statement is complete only with a block after its range', async () => {
  const network = new MerchantNetwork();
  const { number, timestampMs } = await network.addTransfers([0, MERCHANT_INDEX, 100n, 0n]);
  assert.deepEqual(await network.readBalances({ toTimeMs: Date.now() + 3_600_000 }), [false, 0n, 100n]);
  assert.deepEqual(await network.readBalances({ toNumber: number + 1n }), [false, 0n, 100n]);
  const toTimeMs = Number(timestampMs) + 1;
  while (Date.now() < toTimeMs) await sleep(1);
  const [balances] = await Promise.all([network.readBalances({ toTimeMs }), sleep(300).then(() => network.addTransfers())]);
  assert.deepEqual(balances, [true, 0n, 100n]);
});

test('a watch compares all endpoints while its blocks look old', async (context) => {
  const network = new MerchantNetwork();
  await network.addTransfers();
  const [controller, client] = [new AbortController(), await network.openClient()];
  const start = getCheckpoint(await client.readLatestAccount(MERCHANT));
  context.mock.method(client.liveness, 'hasRecentTimestamp', () => true); // as after a calibration
  const laterMs = Date.now() + 60_000;
  context.mock.method(Date, 'now', () => laterMs);
  const requests: string[] = [];
  network.setProducerBehavior(({ query }) => {
    if (query.has('after') && requests.push(query.has('wait') ? 'poll' : 'comparison') === 6) controller.abort();
    return query.has('wait') ? sleep(60).then(() => network.buildHistoryAnswer(MERCHANT, query)) : undefined;
  });
  await client.watchPayments(MERCHANT, { start, onUpdate: () => undefined, pollTimeoutMs: 100, signal: controller.signal });
  assert.deepEqual(requests, ['comparison', 'comparison', 'poll', 'comparison', 'comparison', 'poll']);
});

for (const [initialOffsetMs, finalOffsetMs] of [[-15_000, -15_000], [0, 0], [15_000, 15_000], [15_000, 0]] as const) {
  test(`a first watch reports the payments between its call and its first answer, and no earlier one, with its clock ${initialOffsetMs} and then ${finalOffsetMs} ms ahead`, async (context) => {
    let [nowMs, offsetMs]: [number, number] = [Date.now(), initialOffsetMs];
    context.mock.method(Date, 'now', () => nowMs + offsetMs);
    context.mock.method(performance, 'now', () => nowMs);
    const [network, controller] = [new MerchantNetwork(), new AbortController()];
    network.testChain.getTimeMs = () => nowMs;
    await network.addTransfers([0, MERCHANT_INDEX, 1n, 0n]);
    network.addBlock(); // it shows that the payment was final
    const client = await network.openClient({ storage: network.storage });
    nowMs += 100;
    network.setProducerBehavior(() => buildRefusal(503, 'not_ready'));
    const watch = client.watchPayments(MERCHANT, { signal: controller.signal, onUpdate: (statement) => controller.abort(statement) });
    nowMs += 500;
    await network.addTransfers([0, MERCHANT_INDEX, 2n, 1n]);
    nowMs += 500;
    for (let count = 0; count < 10; count++) network.addBlock(); // one for each interval since the call
    offsetMs = finalOffsetMs;
    network.setProducerBehavior(undefined);
    await watch;
    const { incoming, openingBalance, isComplete, hasLateStart } = controller.signal.reason as Statement;
    assert.deepEqual([incoming.map(({ credit }) => credit), openingBalance, isComplete, hasLateStart], [[2n], 1n, false, true]);
    await network.addTransfers([0, MERCHANT_INDEX, 3n, 2n]);
    assert.deepEqual(await network.watchOnce(), [3n]);
  });
}

test('a watch reads a backlog once, however long its verification takes', async (context) => {
  let nowMs = Date.now();
  context.mock.method(Date, 'now', () => nowMs);
  for (const isInPoll of [false, true]) {
    const [network, controller] = [new MerchantNetwork(), new AbortController()];
    const addBacklog = () => network.addTransfers(...Array.from({ length: 101 }, (_, nonce): [number, number, bigint, bigint] => [0, MERCHANT_INDEX, 1n, BigInt(nonce)]));
    await network.addTransfers();
    const client = await network.openClient();
    client.historyTimer.observeDuration = () => undefined;
    client.historyTimer.delayMs = Infinity; // no hedged request on a slow machine
    const start = getCheckpoint(await client.readLatestAccount(MERCHANT));
    if (!isInPoll) await addBacklog();
    let secondPageCount = 0;
    network.setProducerBehavior(({ query }) => {
      if (query.has('cursor')) [nowMs, secondPageCount] = [nowMs + 60_000, secondPageCount + 1];
      return undefined;
    });
    await client.watchPayments(MERCHANT, { start, signal: controller.signal, onUpdate: ({ incoming }) => (incoming.length === 0 ? addBacklog() : controller.abort(incoming.length)) });
    assert.deepEqual([controller.signal.reason, secondPageCount], [101, 1]);
  }
});

test('a late first watch reports the block that was in flight at its call', async (context) => {
  let nowMs = Date.now();
  context.mock.method(Date, 'now', () => nowMs);
  const [network, controller] = [new MerchantNetwork(new TestChain({ blockIntervalMs: 60_000 })), new AbortController()];
  await network.addTransfers([0, MERCHANT_INDEX, 1n, 0n]);
  await network.addTransfers([0, MERCHANT_INDEX, 2n, 1n]);
  const [client, sealedBlocks] = [await network.openClient(), network.blocks.splice(-1)];
  nowMs += 60_000;
  const watch = client.watchPayments(MERCHANT, { signal: controller.signal, onUpdate: ({ incoming }) => controller.abort(incoming.map(({ credit }) => credit)) });
  nowMs += 1000;
  network.blocks.push(...sealedBlocks);
  network.addBlock();
  network.addBlock();
  await watch;
  assert.deepEqual(controller.signal.reason, [2n]);
});

test('a late first watch omits no payment after a jump of the timestamps', async (context) => {
  let nowMs = Date.now();
  context.mock.method(Date, 'now', () => nowMs);
  const [network, controller] = [new MerchantNetwork(), new AbortController()];
  const client = await network.openClient();
  await network.addTransfers([0, MERCHANT_INDEX, 7n, 0n]);
  network.addBlock();
  network.testChain.getTimeMs = () => nowMs + 60_000;
  network.addBlock();
  const watch = client.watchPayments(MERCHANT, { signal: controller.signal, onUpdate: ({ incoming }) => controller.abort(incoming.map(({ credit }) => credit)) });
  nowMs += 5000;
  await watch;
  assert.deepEqual(controller.signal.reason, [7n]);
});

test('a late first watch waits for a slow endpoint despite an omitting one', async (context) => {
  let nowMs = Date.now();
  context.mock.method(Date, 'now', () => nowMs);
  const [network, controller] = [new MerchantNetwork(), new AbortController()];
  const client = await network.openClient();
  await network.addTransfers([0, MERCHANT_INDEX, 7n, 0n]);
  let historyCount = 0;
  network.setProducerBehavior((request) => {
    const { latestBlock } = network;
    if (!request.query.has('after')) return undefined;
    if (++historyCount === 1) return buildTransactionList([], undefined, 1, { certificate: latestBlock.certificate, proof: network.testChain.proveAccount(latestBlock, MERCHANT) });
    return sleep(3000, undefined, { signal: request.signal ?? undefined }).then(() => network.answerHonestly(request));
  });
  const watch = client.watchPayments(MERCHANT, { signal: AbortSignal.any([controller.signal, AbortSignal.timeout(30_000)]), onUpdate: ({ incoming }) => controller.abort(incoming.map(({ credit }) => credit)) });
  nowMs += 5000;
  await watch;
  assert.deepEqual(controller.signal.reason, [7n]);
});

test('a late first watch asks every endpoint in turn despite silent ones', async (context) => {
  let nowMs = Date.now();
  context.mock.method(Date, 'now', () => nowMs);
  const [network, controller] = [new MerchantNetwork(), new AbortController()];
  const { producers: [producer] } = await network.openClient();
  const client = await network.openClient({ producerUrls: Array.from({ length: 4 }, () => producer?.url ?? '') });
  client.historyTimer.observeDuration = () => undefined;
  client.historyTimer.delayMs = Infinity; // no hedged request on a slow machine
  await network.addTransfers([0, MERCHANT_INDEX, 7n, 0n]);
  let [historyCount, isDownloading, isOverlapping] = [0, false, false];
  network.setProducerBehavior((request) => {
    if (!request.query.has('after')) return undefined;
    if (++historyCount === 1) return network.buildHistoryAnswer(MERCHANT, request.query, () => []);
    isOverlapping ||= isDownloading;
    isDownloading = historyCount < 4;
    request.signal?.addEventListener('abort', () => (isDownloading = false));
    return isDownloading ? neverRespond(request) : undefined;
  });
  const watch = client.watchPayments(MERCHANT, { signal: controller.signal, onUpdate: ({ incoming }) => controller.abort(incoming.map(({ credit }) => credit)) });
  nowMs += 5000;
  await watch;
  assert.deepEqual([controller.signal.reason, isOverlapping], [[7n], false]);
});

test('a late first watch reports its credits if no endpoint serves the whole history', async (context) => {
  let nowMs = Date.now();
  context.mock.method(Date, 'now', () => nowMs);
  const [network, controller] = [new MerchantNetwork(new TestChain({ blockIntervalMs: 60_000 })), new AbortController()];
  for (let count = 0; count < 8; count++) network.addBlock();
  await network.addTransfers([0, MERCHANT_INDEX, 7n, 0n], [MERCHANT_INDEX, 1, 100n, 0n, 1000n]);
  network.setProducerBehavior(({ query }) => (query.get('after') === '0' ? buildRefusal(429, 'overloaded') : undefined));
  const watch = (await network.openClient()).watchPayments(MERCHANT, { signal: controller.signal, onError: ({ code }) => controller.abort(code), onUpdate: ({ incoming }) => controller.abort(incoming.map(({ credit }) => credit)) });
  nowMs += 1000;
  await watch;
  assert.deepEqual(controller.signal.reason, [7n]);
});

test('known bug: a tab that is suspended for over 10 minutes without a position takes that of a later tab', async (context) => {
  let nowMs = Date.now();
  context.mock.method(Date, 'now', () => nowMs);
  context.mock.method(performance, 'now', () => nowMs);
  const [network, controller, resumption] = [new MerchantNetwork(), new AbortController(), new AbortController()];
  await network.addTransfers();
  const client = await network.openClient({ storage: network.storage });
  const isRequested = new Promise((resolve) => network.setProducerBehavior(() => {
    resolve(undefined);
    return once(resumption.signal, 'abort').then(() => buildRefusal(503, 'not_ready'));
  }));
  const credits: unknown[] = [];
  const suspendedWatch = client.watchPayments(MERCHANT, { signal: controller.signal, onUpdate: ({ incoming }) => {
    credits.push(...incoming.map(({ credit }) => credit));
    if (credits.includes(8n)) controller.abort();
  } });
  await isRequested;
  await network.addTransfers([0, MERCHANT_INDEX, 7n, 0n]);
  nowMs += 660_000;
  network.addBlock();
  network.setProducerBehavior(undefined);
  credits.push(...(await network.watchOnce()) as bigint[]);
  await network.addTransfers([0, MERCHANT_INDEX, 8n, 1n]);
  resumption.abort();
  await suspendedWatch;
  assert.ok(credits.includes(8n), 'expected the resumed watch to report the later payment');
  expectFailure(() => assert.deepEqual(credits, [7n, 8n]));
});

test('the attempts of later watches do not renew the call of one that has ended', async (context) => {
  let nowMs = Date.now();
  context.mock.method(Date, 'now', () => nowMs);
  context.mock.method(performance, 'now', () => nowMs);
  const network = new MerchantNetwork();
  await network.addTransfers([0, MERCHANT_INDEX, 7n, 0n]);
  await network.openClient({ storage: network.storage });
  network.setProducerBehavior(() => buildRefusal(429, 'overloaded'));
  for (let attempt = 0; attempt < 2; attempt++, nowMs += 400_000) assert.equal(await network.watchOnce(), 'unavailable');
  network.setProducerBehavior(undefined);
  network.addBlock();
  assert.deepEqual(await network.watchOnce(), []);
});

test('a late first watch takes a truncated history only if it stays so and no endpoint fails', async (context) => {
  let nowMs = Date.now();
  context.mock.method(Date, 'now', () => nowMs);
  for (const [fault, expected] of [['refusal', ['unavailable', [false, 7n]]], ['backfill', [[false, 7n]]], ['pruning', ['incomplete_history', [true]]]] as const) {
    const [network, controller, events] = [new MerchantNetwork(), new AbortController(), [] as unknown[]];
    const { number } = await network.addTransfers([0, MERCHANT_INDEX, 7n, 0n]);
    let requestCount = 0;
    network.setProducerBehavior(({ query }) => {
      const { latestBlock } = network;
      if (fault === 'backfill' && query.has('after')) network.behaviors[++requestCount === 1 ? 'producer0' : 'producer1'] = undefined;
      return query.has('after') ? buildTransactionList([], undefined, Number(number) + 1, { certificate: latestBlock.certificate, proof: network.testChain.proveAccount(latestBlock, MERCHANT) }) : undefined;
    });
    if (fault === 'refusal') network.behaviors.producer0 = () => buildRefusal(429, 'overloaded');
    const watch = (await network.openClient()).watchPayments(MERCHANT, {
      signal: controller.signal,
      onUpdate: ({ hasGap, incoming }) => controller.abort(events.push([hasGap, ...incoming.map(({ credit }) => credit)])),
      onError: ({ code }) => {
        events.push(code);
        network.behaviors.producer0 = undefined;
      },
    });
    nowMs += 1000;
    network.addBlock();
    await watch;
    assert.deepEqual(events, expected);
  }
});

test('a late first watch has the balances before an underpaid fee', async (context) => {
  let nowMs = Date.now();
  context.mock.method(Date, 'now', () => nowMs);
  for (const omittingProducer of ['producer0', 'producer1'] as const) {
    const [network, controller] = [new MerchantNetwork(new TestChain({ blockIntervalMs: 60_000 })), new AbortController()];
    await network.addTransfers([0, MERCHANT_INDEX, 5n, 0n]);
    for (let count = 0; count < 8; count++) network.addBlock();
    await network.addTransfers([0, MERCHANT_INDEX, 7n, 1n]);
    await network.addTransfers([MERCHANT_INDEX, 1, 100n, 0n, 1000n]);
    network.behaviors[omittingProducer] = network.hideCredit(5n);
    const watch = (await network.openClient()).watchPayments(MERCHANT, { signal: controller.signal, onUpdate: (statement) => controller.abort(statement) });
    nowMs += 1000;
    await watch;
    const { start, entries, hasLateStart, hasGap, isComplete } = controller.signal.reason as Statement;
    assert.deepEqual([start.balance, entries.map(({ paidFee, balance }) => [paidFee, balance]), hasLateStart, hasGap, isComplete], [5n, [[0n, 12n], [12n, 0n]], true, false, false]);
  }
});

test('a first watch keeps its position if its first statement needs a block scan', async (context) => {
  const [nowMs, monotonicMs] = [Date.now(), performance.now()]; // no first answer is late
  context.mock.method(Date, 'now', () => nowMs);
  context.mock.method(performance, 'now', () => monotonicMs);
  const network = new MerchantNetwork();
  await network.addTransfers();
  await network.addTransfers([0, MERCHANT_INDEX, 7n, 0n]);
  await network.addTransfers([MERCHANT_INDEX, 1, 100n, 0n, 10n]);
  const laterBlocks = network.blocks.splice(-2);
  network.setProducerBehavior((request) => {
    if (request.query.has('after')) network.blocks.push(...laterBlocks.splice(0));
    return network.hideCredit(7n)(request);
  });
  assert.deepEqual(await network.watchOnce(), [7n]);
});

for (const [delayMs, expected] of [[1000, [7n]], [3_600_000, []]] as const) {
  test(`a first watch ${expected.length > 0 ? 'starts at' : 'ignores'} the call of another tab whose last attempt was ${delayMs} ms earlier`, async (context) => {
    let nowMs = Date.now();
    context.mock.method(Date, 'now', () => nowMs);
    context.mock.method(performance, 'now', () => nowMs);
    const [network, controller] = [new MerchantNetwork(), new AbortController()];
    await network.addTransfers();
    const client = await network.openClient({ storage: network.storage });
    const isRequested = new Promise((resolve) => network.setProducerBehavior((request) => {
      resolve(undefined);
      return neverRespond(request);
    }));
    const earlierWatch = client.watchPayments(MERCHANT, { signal: controller.signal, onUpdate: () => undefined });
    await isRequested;
    await network.addTransfers([0, MERCHANT_INDEX, 7n, 0n]);
    controller.abort(); // so that it does not take the update
    await earlierWatch;
    nowMs += delayMs;
    network.addBlock();
    network.setProducerBehavior(undefined);
    assert.deepEqual(await network.watchOnce(), expected);
    assert.ok(!network.storage.getAllKeys().some((key) => key.includes('watch-start/')));
  });
}

test('a watch finds an omitted credit that a fee has burned, and takes no false block', async () => {
  const network = new MerchantNetwork();
  await network.addTransfers();
  await network.watchOnce();
  await network.addTransfers([0, MERCHANT_INDEX, 7n, 0n]);
  await network.addTransfers([MERCHANT_INDEX, 1, 100n, 0n, 10n]);
  await network.addTransfers([0, MERCHANT_INDEX, 40n, 1n]);
  const empty = network.testChain.buildBlock(getElement(network.blocks, 1));
  const emptyBody = { header: empty.certificate.header, descriptors: empty.buckets.map(({ descriptor }) => descriptor), transactions: [] };
  for (const falseBody of [emptyBody, { transactions: [] }]) {
    network.setProducerBehavior(network.hideCredit(7n, (block) => (block.header.number === 2n ? { ...block, ...falseBody } : block)));
    const [controller, codes] = [new AbortController(), [] as string[]];
    network.requestLog.length = 0;
    await network.watchOnce({ signal: controller.signal, onError: ({ code }) => codes.push(code) === 3 && controller.abort(), onUpdate: () => assert.fail('expected no update') });
    assert.deepEqual(codes, ['unavailable', 'unavailable', 'unavailable']);
    assert.ok(network.requestLog.filter((request) => request.endsWith('/v1/blocks/3')).length <= 2, 'a retry repeats a verified block');
  }
  network.setProducerBehavior(network.hideCredit(7n));
  assert.deepEqual([await network.watchOnce(), await network.watchOnce()], [[7n], [40n]]);
});

test('a watch takes an underpaid fee after a position on a predecessor for a gap', async () => {
  const network = new MerchantNetwork();
  await network.addTransfers();
  await network.watchOnce();
  await network.addTransfers([0, MERCHANT_INDEX, 7n, 0n]);
  const successor = Object.assign(new MerchantNetwork(new TestChain({ predecessor: network.latestBlock })), { storage: network.storage });
  await successor.addTransfers([MERCHANT_INDEX, 1, 100n, 0n, 10n], [0, MERCHANT_INDEX, 40n, 1n]);
  assert.deepEqual([await successor.watchOnce(), await successor.watchOnce({ allowGap: true })], ['unexplained_balance', [40n]]);
});

for (const [name, neededIndex] of [['the last one before the range', 100], ['its newer half', 255]] as const) {
  test(`a full list of checkpoints keeps ${name}`, async () => {
    const network = new MerchantNetwork();
    await network.addTransfers([0, MERCHANT_INDEX, 100n, 0n]);
    const needed = getCheckpoint(await (await network.openClient()).getAccount(MERCHANT));
    // It is the nearest to its predecessor, and no other leads to the account's state.
    const checkpoints = Array.from({ length: 256 }, (_, index) => {
      const offset = BigInt(index - neededIndex);
      return offset === 0n ? needed : { ...needed, number: offset < 0n ? 1n : 2n, balance: 1000n + BigInt(index), timestampMs: needed.timestampMs + 1000n * offset + 999n };
    });
    await new StoredValue(network.storage, `bucketchain/checkpoints/${convertAddressToHex(MERCHANT)}`, list(AccountCheckpoint, 256)).write(checkpoints);
    const { number } = await network.addTransfers([0, MERCHANT_INDEX, 5n, 1n]);
    if (neededIndex === 255) await network.readBalances();
    assert.deepEqual(await network.readBalances({ fromNumber: number }), [true, 100n, 105n]);
  });
}

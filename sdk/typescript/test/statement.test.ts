import assert from 'node:assert/strict';
import { test, type TestContext } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { StoredValue } from '../src/client/storage.ts';
import { getElement } from '../src/errors.ts';
import { AccountCheckpoint, convertAddressToHex, getCheckpoint, MemoryStorage, type Receipt, type Statement, type StatementOptions, type WatchOptions } from '../src/index.ts';
import { encode, list } from '../src/protocol/codec.ts';
import { Block, type Certificate } from '../src/protocol/structures.ts';
import { signTransfer } from '../src/protocol/transfer.ts';
import { buildRefusal, MockNetwork, neverRespond, type Behavior } from './support/mock-network.ts';
import { getTestAddress, getTestSigner, INITIAL_BALANCE, TestChain, type TestBlock } from './support/test-chain.ts';

/** A test account that the genesis does not fund. */
const MERCHANT_INDEX = 9;
const MERCHANT = getTestAddress(MERCHANT_INDEX);

class MerchantNetwork extends MockNetwork {
  storage = new MemoryStorage();

  /** Adds a block with the transfers in their order, and returns its header. Its timestamp is after the previous block's. */
  async addTransfers(...rows: [sender: number, recipient: number, amount: bigint, nonce: bigint, fee?: bigint][]) {
    await sleep(1);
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

  async startWatch() {
    return (await this.openClient({ storage: this.storage })).startWatch(MERCHANT);
  }

  /** Runs a new process's watch until its first update, and returns that. */
  async readFirstUpdate(options?: Partial<WatchOptions>, address = MERCHANT) {
    const controller = new AbortController();
    await (await this.openClient({ storage: this.storage })).watchPayments(address, { onUpdate: (update) => controller.abort(update), signal: controller.signal, ...options });
    return controller.signal.reason as Statement;
  }

  /** Starts a first watch whose requests stay unanswered until `resume`, as in a suspended tab. */
  async suspendFirstWatch(address = MERCHANT) {
    const [client, controller, credits] = [await this.openClient({ storage: this.storage }), new AbortController(), [] as bigint[]];
    let resume: () => void;
    const resumption = new Promise<void>((resolve) => (resume = resolve));
    const isRequested = new Promise((resolve) => this.setProducerBehavior(() => {
      resolve(undefined);
      return resumption.then(() => buildRefusal(503, 'not_ready'));
    }));
    const watch = client.watchPayments(address, { signal: controller.signal, onUpdate: ({ incoming }) => controller.abort(credits.push(...incoming.map(({ credit }) => credit))) });
    await isRequested;
    this.setProducerBehavior(undefined);
    const resumeWatch = () => (resume(), watch.then(() => credits));
    return { resumeWatch, endWatch: () => (controller.abort(), resumeWatch()) };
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
  assert.equal((await client.getStatement(address)).openingBalance, INITIAL_BALANCE);
  network.setProducerBehavior(({ path }) => (path.startsWith('/v1/genesis/') ? buildRefusal(404, 'not_found') : undefined));
  await assert.rejects(client.getStatement(address), { code: 'unexplained_balance' });
  const start = { chainId: client.chain.id, address, number: 0n, timestampMs: 0n, balance: INITIAL_BALANCE, nonce: 0n };
  assert.equal((await client.getStatement(address, { start })).closingBalance, INITIAL_BALANCE - 100n);
});

test('a statement or a watch prefers the endpoint with the earliest blocks, and names the blocks that none has', { timeout: 60_000 }, async () => {
  const network = new MerchantNetwork();
  const start = await network.startWatch();
  const addFailure = async (nonce: bigint) => (await network.addTransfers([0, MERCHANT_INDEX, 2n * INITIAL_BALANCE, nonce])).number;
  const [first, second, last] = [await addFailure(0n), await addFailure(1n), (await network.addTransfers([0, MERCHANT_INDEX, 7n, 2n])).number];
  const serveFrom = (firstNumber: bigint): Behavior => ({ query }) => (query.has('after') ? network.buildHistoryAnswer(MERCHANT, query, undefined, undefined, Number(firstNumber)) : undefined);
  const neverServeHistory: Behavior = (request) => (request.query.has('after') ? neverRespond(request) : undefined);
  const cases: [Behavior, Behavior, number, bigint?][] = [
    [serveFrom(last), serveFrom(first), 3], [serveFrom(last), serveFrom(second), 2, second], [serveFrom(second), serveFrom(last), 2, second],
  ];
  for (const [producer0, producer1, entryCount, firstServedNumber] of cases) {
    Object.assign(network.behaviors, { producer0, producer1 });
    for (const statement of [await (await network.openClient()).getStatement(MERCHANT), await network.readFirstUpdate({ start })]) {
      assert.deepEqual([statement.entries.length, statement.firstServedNumber, statement.isComplete], [entryCount, firstServedNumber, true]);
    }
  }
  assert.equal((await (await network.openClient()).getStatement(MERCHANT, { fromNumber: second })).firstServedNumber, undefined);
  // The silent endpoint's own timeout would exceed the test's.
  network.behaviors.producer1 = neverServeHistory;
  assert.equal((await (await network.openClient({ requestTimeoutMs: 3_600_000 })).getStatement(MERCHANT)).firstServedNumber, second);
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
  await network.startWatch();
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
  const [nowMs, monotonicMs] = [Date.now(), performance.now()]; // the first payment has the time of the call
  context.mock.method(Date, 'now', () => nowMs);
  context.mock.method(performance, 'now', () => monotonicMs);
  await Promise.all(failures.map(async (failure) => {
    const network = new MerchantNetwork();
    for (const nonce of [0n, 1n]) {
      await network.addTransfers([0, MERCHANT_INDEX, 7n + nonce, nonce]);
      network.setProducerBehavior(failure);
      assert.deepEqual(await network.watchOnce({ onError: () => network.setProducerBehavior(undefined) }), [7n + nonce]);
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

test('a watch shortens its polls after the timeout of a proxy', async (context) => {
  const [network, controller, timeouts] = [new MerchantNetwork(), new AbortController(), [] as unknown[]];
  let nowMs = 0;
  context.mock.method(performance, 'now', () => nowMs);
  await network.addTransfers();
  network.setProducerBehavior(({ query }) => {
    if (!query.has('wait')) return undefined;
    if (timeouts.push(query.get('timeout')) === 2) controller.abort();
    nowMs += 15_000;
    return new Response('', { status: 504 });
  });
  await (await network.openClient()).watchPayments(MERCHANT, { signal: controller.signal, onUpdate: () => undefined });
  assert.deepEqual(timeouts, ['25000ms', '7500ms']);
});

for (const fault of ['none', 'an underpaid fee', 'an omission in the first pass', 'an omission in the second pass'] as const) {
  test(`a watch splits a backlog into proved updates, with the fault: ${fault}`, async () => {
    const [network, controller] = [new MerchantNetwork(), new AbortController()];
    const client = await network.openClient({ producerUrls: ['http://producer0.invalid'] });
    let position = await client.startWatch(MERCHANT);
    for (let index = 0n; index < 6n; index++) {
      const credits = Array.from({ length: 57 }, (_, offset): [number, number, bigint, bigint] => [0, MERCHANT_INDEX, 1n, 57n * index + BigInt(offset)]);
      const lastFee = fault === 'an underpaid fee' && index === 1n ? 10_000n : 1n;
      await network.addTransfers(...credits, [MERCHANT_INDEX, 1, 5n, 3n * index, 2n], [MERCHANT_INDEX, MERCHANT_INDEX, 3n, 3n * index + 1n, 1n], [MERCHANT_INDEX, 1, 10_000n, 3n * index + 2n, lastFee]);
    }
    const listEntries = ({ entries }: Statement) => entries.map(({ id, balance }) => [id, balance]);
    const [expected, actual] = [listEntries(await client.getStatement(MERCHANT)), [] as unknown[]];
    // The first pass has 3 later pages.
    let remainingPageCount = { 'an omission in the first pass': 2, 'an omission in the second pass': 4 }[fault as string] ?? 0;
    const omitCredit = network.editHistory((receipts) => receipts.filter(({ proof }) => proof.transfer.nonce % 57n !== 30n));
    network.setProducerBehavior((request) => (request.query.has('cursor') && --remainingPageCount === 0 ? omitCredit : network.hideCredit(0n))(request));
    await client.watchPayments(MERCHANT, { updateSize: 50, signal: controller.signal, onUpdate: (update) => {
      assert.deepEqual([update.start, update.isComplete, update.entries.length <= 120], [position, true, true]);
      position = update.end;
      if (actual.push(...listEntries(update)) >= expected.length) controller.abort();
    } });
    assert.deepEqual([actual, remainingPageCount <= 0], [expected, true]);
    if (fault === 'none') assert.ok(remainingPageCount >= -9, `the watch requested ${-remainingPageCount} later pages, expected two passes`);
  });
}

/** Stops the clocks of the device and of the chain, and returns a function that advances both. */
function stopClocks(context: TestContext, network: MerchantNetwork, deviceOffsetMs = 0): (durationMs: number) => void {
  let nowMs = Date.now();
  context.mock.method(Date, 'now', () => nowMs + deviceOffsetMs);
  network.testChain.getTimeMs = () => nowMs;
  return (durationMs) => (nowMs += durationMs);
}

const listBalances = ({ isComplete, openingBalance, entries }: Statement) => [isComplete, openingBalance, ...entries.map(({ balance }) => balance)];

test('startWatch fixes the position of every later watch', async () => {
  const network = new MerchantNetwork();
  await network.addTransfers([0, MERCHANT_INDEX, 5n, 0n]);
  await network.openClient({ storage: network.storage });
  network.setProducerBehavior(() => buildRefusal(429, 'overloaded'));
  await assert.rejects(network.startWatch(), { code: 'unavailable' });
  network.setProducerBehavior(undefined);
  const first = await network.startWatch();
  await network.addTransfers([0, MERCHANT_INDEX, 7n, 1n]);
  network.setProducerBehavior(() => buildRefusal(429, 'overloaded'));
  assert.deepEqual(await network.startWatch(), first);
  network.setProducerBehavior(undefined);
  assert.deepEqual(listBalances(await network.readFirstUpdate()), [true, 5n, 12n]);
});

for (const [name, index, balance, offsetMs] of [['a new account', MERCHANT_INDEX, 0n, 0], ['a genesis account', 1, INITIAL_BALANCE, 0], ['a clock that is ahead', MERCHANT_INDEX, 0n, 3_600_000], ['a clock that is behind', MERCHANT_INDEX, 0n, -3_600_000]] as const) {
  test(`a restarted first watch proves the payments since its first call, with ${name}`, async (context) => {
    const [network, address] = [new MerchantNetwork(), getTestAddress(index)];
    const advanceClocks = stopClocks(context, network, offsetMs);
    await (await network.suspendFirstWatch(address)).endWatch();
    advanceClocks(1000);
    await network.addTransfers([0, index, 7n, 0n]);
    advanceClocks(3_600_000);
    network.addBlock();
    assert.deepEqual(listBalances(await network.readFirstUpdate({}, address)), [true, balance, balance + 7n]);
    assert.ok(!network.storage.getAllKeys().some((key) => key.includes('watch-start/')));
  });
}

for (const delayMs of [0, 2100]) {
  test(`a first watch reports the payment of ${delayMs > 0 ? 'a slow answer' : 'a short outage'}`, async (context) => {
    const network = new MerchantNetwork();
    const advanceClocks = stopClocks(context, network);
    await network.openClient({ storage: network.storage });
    let payment: Promise<unknown> | undefined;
    network.setProducerBehavior(async (request) => {
      if (!payment) advanceClocks(delayMs + 100);
      await (payment ??= network.addTransfers([0, MERCHANT_INDEX, 7n, 0n]));
      return delayMs > 0 ? network.answerHonestly(request) : buildRefusal(429, 'overloaded');
    });
    assert.deepEqual(listBalances(await network.readFirstUpdate({ onError: () => network.setProducerBehavior(undefined) })), [true, 0n, 7n]);
  });
}

for (const [name, deviceOffsetMs, jumpMs, fee] of [['a right clock', 0, 0, 1n], ['a clock that is ahead', 3_600_000, 0, 1n], ['a clock that is behind', -3_600_000, 0, 1n], ['a jump of the timestamps', 0, 30_000, 1n], ['an underpaid fee', 0, 0, 1000n]] as const) {
  test(`a first watch omits no payment between its call and a timely answer, with ${name}`, async (context) => {
    const network = new MerchantNetwork();
    const advanceClocks = stopClocks(context, network, deviceOffsetMs);
    await network.addTransfers([0, MERCHANT_INDEX, 5n, 0n]);
    const { blockIntervalMs } = network.testChain.chain.spec.parameters;
    for (let elapsedMs = 0; elapsedMs < 2000; elapsedMs += blockIntervalMs) {
      network.addBlock();
      advanceClocks(blockIntervalMs);
    }
    await network.openClient({ storage: network.storage });
    const addPayment = async () => {
      advanceClocks(100);
      await network.addTransfers([0, MERCHANT_INDEX, 7n, 1n], [1, 2, 3n, 0n], [MERCHANT_INDEX, 1, 2n, 0n, fee]);
      advanceClocks(600);
      network.testChain.getTimeMs = () => Date.now() - deviceOffsetMs + jumpMs;
      network.addBlock();
    };
    let payment: Promise<void> | undefined;
    network.setProducerBehavior(async (request) => {
      await (payment ??= addPayment());
      return network.hideCredit(0n)(request) ?? network.answerHonestly(request);
    });
    if (fee > 1n) await assert.rejects(network.readFirstUpdate(), { code: 'late_start' });
    else assert.deepEqual(listBalances(await network.readFirstUpdate()), [true, 5n, 12n, 9n]);
  });
}

test('a first watch reports no payment from before its call', async (context) => {
  const network = new MerchantNetwork();
  const advanceClocks = stopClocks(context, network);
  await network.addTransfers([0, MERCHANT_INDEX, 5n, 0n]);
  advanceClocks(100);
  assert.deepEqual(listBalances(await network.readFirstUpdate()), [true, 5n]);
});

test('a later tab does not move the start of one that is suspended without a position', async (context) => {
  const network = new MerchantNetwork();
  const advanceClocks = stopClocks(context, network);
  const { resumeWatch } = await network.suspendFirstWatch();
  await network.addTransfers([0, MERCHANT_INDEX, 7n, 0n]);
  advanceClocks(660_000);
  network.addBlock();
  assert.deepEqual(await network.watchOnce(), [7n]);
  await network.addTransfers([0, MERCHANT_INDEX, 8n, 1n]);
  assert.deepEqual(await resumeWatch(), [8n]);
});

test('a late first watch has the balances before an underpaid fee', async (context) => {
  const network = new MerchantNetwork();
  const advanceClocks = stopClocks(context, network);
  await (await network.suspendFirstWatch()).endWatch();
  advanceClocks(60_000);
  await network.addTransfers([0, MERCHANT_INDEX, 7n, 0n], [MERCHANT_INDEX, 1, 100n, 0n, 1000n]);
  network.setProducerBehavior(network.hideCredit(7n));
  assert.deepEqual(listBalances(await network.readFirstUpdate()), [true, 0n, 7n, 0n]);
});

for (const cause of ['an omission', 'an earlier payment', 'a predecessor'] as const) {
  test(`a late first watch ends rather than omit or repeat a payment, after ${cause}`, async (context) => {
    let network = new MerchantNetwork();
    const advanceClocks = stopClocks(context, network);
    if (cause === 'an earlier payment') await network.addTransfers([0, MERCHANT_INDEX, 7n, 0n]);
    advanceClocks(60_000);
    await (await network.suspendFirstWatch()).endWatch();
    advanceClocks(60_000);
    if (cause !== 'an earlier payment') await network.addTransfers([0, MERCHANT_INDEX, 7n, 0n]);
    if (cause === 'an omission') network.setProducerBehavior(network.editHistory(() => []));
    if (cause === 'a predecessor') network = Object.assign(new MerchantNetwork(new TestChain({ predecessor: network.latestBlock })), { storage: network.storage });
    network.addBlock();
    // A restart does not hide it.
    for (let attempt = 0; attempt < 2; attempt++) await assert.rejects(network.watchOnce({ allowGap: true }), { code: 'late_start' });
    network.setProducerBehavior(undefined);
    await network.startWatch();
    await network.addTransfers([0, MERCHANT_INDEX, 8n, 1n]);
    assert.deepEqual(listBalances(await network.readFirstUpdate()), [true, 7n, 15n]);
  });
}

test('the time to verify the first answer does not make a watch late', async (context) => {
  const [network, controller] = [new MerchantNetwork(), new AbortController()];
  const advanceClocks = stopClocks(context, network);
  await network.addTransfers([0, MERCHANT_INDEX, 7n, 0n]);
  advanceClocks(60_000);
  network.addBlock();
  advanceClocks(1); // that block precedes the call
  const client = await network.openClient({ producerUrls: ['http://producer0.invalid'] });
  const verifyCertificate = client.verifier.verifyCertificate.bind(client.verifier);
  context.mock.method(client.verifier, 'verifyCertificate', (certificate: Certificate) => (advanceClocks(5000), verifyCertificate(certificate)));
  await client.watchPayments(MERCHANT, { signal: controller.signal, onUpdate: (update) => controller.abort(listBalances(update)) });
  assert.deepEqual(controller.signal.reason, [true, 7n]);
});

test('a new storage starts from the state at a successor\'s genesis', async () => {
  const network = new MerchantNetwork();
  await network.addTransfers([0, MERCHANT_INDEX, 50n, 0n]);
  const successor = new MerchantNetwork(new TestChain({ predecessor: network.latestBlock }));
  await successor.addTransfers([0, MERCHANT_INDEX, 2n, 1n]);
  for (const [block, address] of [[successor.latestBlock, MERCHANT], [successor.testChain.genesisBlock, getTestAddress(0)]] as const) {
    successor.setProducerBehavior(({ path }) => (path.startsWith('/v1/genesis/') ? successor.buildAccountAnswer(block, address) : undefined));
    await assert.rejects(successor.readBalances({ fromNumber: 1n }), { code: 'unexplained_balance' });
    successor.behaviors.producer1 = undefined;
    assert.deepEqual(await successor.readBalances({ fromNumber: 1n }), [true, 50n, 52n]);
  }
  await assert.rejects(successor.readBalances(), { code: 'incomplete_history' });
});

test('a statement repeats an overloaded request for the genesis account', async () => {
  const [network, address] = [new MerchantNetwork(), getTestAddress(0)];
  await network.addTransfers([0, MERCHANT_INDEX, 50n, 0n]);
  const client = await network.openClient({ producerUrls: ['http://producer0.invalid'] });
  let requestCount = 0;
  network.setProducerBehavior(({ path }) => (path.startsWith('/v1/genesis/') && ++requestCount === 1 ? buildRefusal(429, 'overloaded') : undefined));
  assert.deepEqual(listBalances(await client.getStatement(address)), [true, INITIAL_BALANCE, INITIAL_BALANCE - 50n]);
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
  assert.equal(await successor.watchOnce(), 'unexplained_balance');
  successor.setProducerBehavior(successor.hideCredit(0n));
  const { hasGap, openingBalance, entries } = await successor.readFirstUpdate({ allowGap: true });
  assert.deepEqual([hasGap, openingBalance, entries.map(({ paidFee, credit }) => [paidFee, credit])], [true, 7n, [[7n, 0n], [0n, 40n]]]);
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

import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { verifyCertificateAnswer } from '../src/client/answers.ts';
import { getElement } from '../src/errors.ts';
import { applyEpochProof, Certificate, encode, EpochProof, MemoryStorage, Receipt, verifyGenesis, Wallet, type KeyValueStorage, type Transfer } from '../src/node.ts';
import { buildMessage, computeTransferId, hashTagged, ZERO_HASH } from '../src/protocol/hashes.ts';
import { EpochRecord } from '../src/protocol/structures.ts';
import { signTransfer } from '../src/protocol/transfer.ts';
import { buildRefusal, encodeField, MockNetwork, neverRespond } from './support/mock-network.ts';
import { getTestAddress, getTestSigner, INITIAL_BALANCE, TestChain, type TestChainOptions } from './support/test-chain.ts';

const REQUEST = { idempotencyKey: 'order', recipient: getTestAddress(9), amount: 10n };
const CHURN = { removed: [0, 7], added: [3, 23] };
const failRequest = () => Promise.reject(new Error('offline'));

/** Returns a network that has migrated at number 1, and whose pool changes in each later epoch. */
function createNetwork(epochCount: number, options?: TestChainOptions): MockNetwork {
  const network = new MockNetwork(new TestChain({ hasProducer: true, ...options }));
  for (let count = 0; count < epochCount; count++) network.addEpoch(count === 0 ? {} : CHURN);
  network.addBlock();
  return network;
}

const countEpochRequests = ({ requestLog }: MockNetwork) => requestLog.filter((entry) => entry.endsWith('/v1/epochs')).length;
const listEpochKeys = (storage: MemoryStorage) => storage.getAllKeys().filter((key) => key.includes('/epochs/'));

function createTransfer(network: MockNetwork, senderIndex: number, recipientIndex: number, amount: bigint, fee: bigint, nonce = 0n): Promise<Transfer> {
  return signTransfer(network.testChain.chain.id, getTestSigner(senderIndex), { recipient: getTestAddress(recipientIndex), amount, fee, nonce, expiry: 1000n, memo: new Uint8Array() });
}

test('a phone that paid before the migration and missed 30 epochs pays with its pin, and verifies every receipt offline after a restart', async () => {
  const [network, storage] = [createNetwork(0), new MemoryStorage()];
  const sendOrder = async (idempotencyKey: string) => (await new Wallet(await network.openClient({ storage }), getTestSigner(0)).send({ ...REQUEST, idempotencyKey })).receipt;
  const receipts = [await sendOrder('before')];
  for (let count = 0; count < 30; count++) network.addEpoch(count === 0 ? {} : CHURN);
  receipts.push(await sendOrder('after'));
  assert.equal(countEpochRequests(network), 4);
  const offline = await network.openClient({ storage, fetch: failRequest });
  assert.equal(offline.chain.epochs.length, 31);
  const versions = await Promise.all(receipts.map(async (receipt) => (await offline.verifyReceipt(receipt?.bytes ?? '')).block.header.version));
  assert.deepEqual(versions, [1, 3]);
  const client = await network.openClient({ storage });
  for (const number of [20n, 5n, 31n, 6n]) assert.equal((await client.getBlock(number)).signerCount, 24);
  assert.equal(countEpochRequests(network), 4);
});

test('a slow phone downloads each epoch once, and stays with its endpoint', async () => {
  // The account's block is of epoch 29, and the receipt's of epoch 30.
  for (const [slowKeys, writeMs] of [[/epochs.*\/29$/, 600], [/epochs.*\/\d+$/, 400]] as const) {
    const [network, items] = [createNetwork(0), new MemoryStorage()];
    const storage: KeyValueStorage = {
      getItem: (key) => items.getItem(key),
      removeItem: (key) => items.removeItem(key),
      setItem: (key, value) => (slowKeys.test(key) ? sleep(writeMs).then(() => items.setItem(key, value)) : items.setItem(key, value)),
    };
    const wallet = new Wallet(await network.openClient({ storage }), getTestSigner(0));
    for (let count = 0; count < 30; count++) network.addEpoch(count === 0 ? {} : CHURN);
    assert.equal((await wallet.send(REQUEST)).state, 'final');
    const accountReads = network.requestLog.filter((entry) => /accounts\/\w+$/.test(entry));
    assert.deepEqual([countEpochRequests(network), [...new Set(accountReads.map((entry) => entry.split('/')[0]))]], [4, ['producer0']], String(slowKeys));
  }
});

test('concurrent reads download a new epoch once, and a second tab takes it from the storage', async () => {
  const [network, storage] = [createNetwork(1), new MemoryStorage()];
  const [first, second] = [await network.openClient({ storage }), await network.openClient({ storage })];
  network.addEpoch(CHURN);
  await Promise.all([first.getLatestBlock(), first.getLatestBlock(), first.getLatestBlock()]);
  await second.getLatestBlock();
  assert.deepEqual([second.chain.epochs.length, countEpochRequests(network)], [3, 1]);
});

test('a receipt of a later epoch is unknown_epoch offline, and valid once an endpoint proves the epoch', async () => {
  const [network, storage] = [createNetwork(2), new MemoryStorage()];
  const merchant = await network.openClient({ storage });
  network.addBlock(await createTransfer(network, 0, 1, 1n, 0n));
  const bytes = encode(Receipt, getElement(network.listReceipts(), 0));
  await assert.rejects((await network.openClient({ storage, fetch: failRequest })).verifyReceipt(bytes), { code: 'unknown_epoch' });
  assert.equal((await merchant.verifyReceipt(bytes)).result, 'executed');
});

test('an endpoint that withholds, repeats or alters proofs is passed over', async () => {
  const network = createNetwork(3);
  const [first, second] = [getElement(network.epochProofs, 0), getElement(network.epochProofs, 1)];
  const altered = { ...second, record: { ...second.record, removed: [0, 8] } };
  for (const proofs of [[], [first], [first, first], [first, altered], [second]]) {
    network.behaviors.producer0 = ({ path }) => (path === '/v1/epochs' ? Response.json({ epochs: proofs.map((proof) => ({ proof: encodeField(EpochProof, proof) })), has_more: true }) : undefined);
    const client = await network.openClient();
    await client.getLatestBlock();
    assert.deepEqual(client.chain.epochs.map(({ hash }) => hash), network.testChain.chain.epochs.map(({ hash }) => hash));
  }
});

test('neither a read nor an abort waits for the search for a false epoch', async () => {
  const network = createNetwork(1);
  const client = await network.openClient({ requestTimeoutMs: 3_600_000 });
  await client.getLatestBlock();
  const [{ certificate }, controller] = [network.latestBlock, new AbortController()];
  const falseCertificate = encodeField(Certificate, { ...certificate, header: { ...certificate.header, registryHash: ZERO_HASH } });
  const searchSignals: (AbortSignal | null | undefined)[] = [];
  let onSearch = (): void => undefined;
  network.behaviors.producer0 = network.behaviors.producer1 = (request) => {
    if (request.path === '/v1/certificates/1' || network.requestLog.at(-1) === 'producer0/v1/certificates/latest') return Response.json({ certificate: falseCertificate });
    if (request.path !== '/v1/epochs') return undefined;
    searchSignals.push(request.signal);
    onSearch();
    return neverRespond(request);
  };
  assert.equal((await client.getLatestBlock()).header.number, network.latestBlock.certificate.header.number);
  onSearch = () => controller.abort();
  await assert.rejects(client.requestAny([client.producers], async (endpoint, options) => verifyCertificateAnswer(client.verifier, await endpoint.requestJson('/v1/certificates/1'), options), { signal: controller.signal }), { code: 'unavailable' });
  assert.ok(searchSignals.length >= 2 && searchSignals.every((signal) => signal?.aborted));
});

test('30 epochs that each replace 1% of 20,000 checkers download under 1 MB', async () => {
  const network = createNetwork(1, { checkerCount: 20_000, bucketCount: 100 });
  const indexes = Array.from({ length: 200 }, (_, index) => 100 * index);
  let downloadSize = 0;
  const client = await network.openClient({ fetch: async (url, init) => {
    const response = await network.fetch(url, init);
    downloadSize += (await response.clone().arrayBuffer()).byteLength;
    return response;
  }, producerUrls: ['http://producer0.invalid'], checkerUrls: [] });
  await client.getLatestBlock();
  for (let count = 0; count < 30; count++) network.addEpoch({ removed: indexes.map((index) => index + count), added: indexes.map((index) => index + 50) });
  downloadSize = 0;
  await client.getLatestBlock();
  assert.equal((await new Wallet(client, getTestSigner(0)).send(REQUEST)).state, 'final');
  assert.ok(client.chain.epochs.length === 32 && downloadSize < 1_000_000, `${downloadSize} bytes`);
});

test('signed records that break a rule are refused', () => {
  const { testChain, epochProofs } = createNetwork(2);
  const genesis = verifyGenesis(testChain.chain.id, testChain.genesisBytes);
  const [first, second] = [getElement(epochProofs, 0), getElement(epochProofs, 1)];
  const { configuration } = first.record;
  assert.ok(configuration);
  const signRecord = ({ certificate: { header }, record }: EpochProof, change: Partial<EpochRecord>): EpochProof => {
    const hash = hashTagged('epochRecord', encode(EpochRecord, { ...record, ...change }));
    return { record: { ...record, ...change }, certificate: testChain.certifyHeader({ ...header, [record.index === 1n ? 'registryHash' : 'nextEpochHash']: hash }) };
  };
  const chain = applyEpochProof(genesis, signRecord(first, {}));
  assert.equal(applyEpochProof(chain, signRecord(second, { timestampMs: 9n })).epochs.length, 3);
  const { key } = getElement(second.record.added, 0);
  for (const change of [{ added: [{ index: 24, key }] }, { configuration: { ...configuration, sealKey: key } }, { configuration: { ...configuration, parameters: { ...configuration.parameters, minFee: 1n } } }]) {
    assert.throws(() => applyEpochProof(genesis, signRecord(first, change)), { message: /changes the pool, the producers or a parameter/ });
  }
  const changes: [Partial<EpochRecord>, RegExp][] = [
    [{ previousHash: ZERO_HASH }, /does not follow/],
    [{ index: 3n }, /does not follow/],
    [{ firstNumber: second.certificate.header.number }, /does not name/],
    [{ removed: [7, 0] }, /out of order/],
    [{ removed: [0, 24] }, /out of range/],
    [{ added: [{ index: 23, key }] }, /out of range/],
    [{ added: [{ index: 0, key: key.map((byte, index) => byte ^ Number(index === 95)) }] }, /not on the curve/],
    [{ configuration: { ...configuration, minCommitteeSize: 25n } }, /min_committee_size/],
    [{ configuration: { ...configuration, minCommitteeSize: 0n } }, /min_committee_size/],
  ];
  for (const [change, message] of changes) assert.throws(() => applyEpochProof(chain, signRecord(second, change)), { code: 'invalid_proof', message });
});

test('the keys of an earlier pool certify no later block, also after the storage has lost its epochs', async () => {
  const [network, storage] = [createNetwork(3), new MemoryStorage()];
  const client = await network.openClient({ storage });
  await client.getLatestBlock();
  const oldEpoch = getElement(network.testChain.chain.epochs, 1);
  const forged = network.testChain.certifyHeader({ ...network.latestBlock.certificate.header, number: 100n, height: 100n, registryHash: oldEpoch.hash }, undefined, undefined, oldEpoch);
  await assert.rejects(client.verifier.verifyCertificate(forged), { code: 'unknown_epoch' });
  for (const key of listEpochKeys(storage)) storage.removeItem(key);
  network.epochProofs.length = 1;
  await assert.rejects((await network.openClient({ storage })).verifier.verifyCertificate(forged), { code: 'unknown_epoch', message: /of the stored number/ });
});

test('a damaged or missing value of the stored epochs is downloaded and stored again', async () => {
  const [network, storage] = [createNetwork(3), new MemoryStorage()];
  await (await network.openClient({ storage })).getLatestBlock();
  const keys = listEpochKeys(storage);
  assert.equal(keys.length, 4);
  for (const key of keys) {
    const text = storage.getItem(key) ?? '';
    for (const damaged of [null, `${text.slice(0, -20)}BBBB${text.slice(-16)}`]) {
      if (damaged === null) storage.removeItem(key);
      else storage.setItem(key, damaged);
      const client = await network.openClient({ storage });
      assert.equal(client.chain.epochs.length, 1);
      await client.getLatestBlock();
      assert.equal(storage.getItem(key), text);
    }
  }
});

test('a full storage gives up its epochs for a payment', async () => {
  const [network, items] = [createNetwork(30), new MemoryStorage()];
  const measureItems = () => [...items.items.values()].join('').length;
  let limit = Infinity;
  const storage: KeyValueStorage = {
    getItem: (key) => items.getItem(key),
    removeItem: (key) => items.removeItem(key),
    setItem(key, value) {
      if (measureItems() - (items.getItem(key)?.length ?? 0) + value.length > limit) throw new Error('QuotaExceededError');
      items.setItem(key, value);
    },
  };
  await (await network.openClient({ storage })).getLatestBlock();
  limit = measureItems();
  for (const idempotencyKey of ['first', 'second']) {
    assert.equal((await new Wallet(await network.openClient({ storage }), getTestSigner(0)).send({ ...REQUEST, idempotencyKey })).state, 'final');
  }
});

test('a wallet pays the min_fee and uses the interval of an epoch that it learns during the call', async () => {
  const network = createNetwork(1, { minFee: 1n });
  const [first, second] = [new Wallet(await network.openClient(), getTestSigner(0)), new Wallet(await network.openClient(), getTestSigner(1))];
  network.addEpoch({ parameters: { minFee: 50n, blockIntervalMs: 2000 } });
  network.addBlock();
  const { transfer, receipt } = await first.send(REQUEST);
  assert.deepEqual([transfer?.fee, transfer?.expiry], [50n, (receipt?.block.header.number ?? 0n) + 59n]);
  // A lower fee that is only announced is not valid yet.
  network.addEpoch({ parameters: { minFee: 0n } }, 100);
  assert.equal((await second.send(REQUEST)).transfer?.fee, 50n);
});

test('with short epochs, a wallet that was idle while min_fee rose pays the new one', { timeout: 60_000 }, async (context) => {
  const network = createNetwork(0, { minFee: 1n });
  network.addEpoch({ epochDurationMs: 1_200_000n });
  network.addBlock();
  const wallet = new Wallet(await network.openClient(), getTestSigner(0));
  await wallet.send({ ...REQUEST, isNewKey: true });
  network.addEpoch({ parameters: { minFee: 5n } });
  network.addBlock();
  const resumeTimeMs = Date.now() + 30_000;
  context.mock.method(Date, 'now', () => resumeTimeMs);
  network.testChain.getTimeMs = () => resumeTimeMs;
  assert.equal((await wallet.send({ ...REQUEST, idempotencyKey: 'later', isNewKey: true })).transfer?.fee, 5n);
});

test('a named fee is compared with the min_fee of the latest epoch, not with an outdated one', async () => {
  const network = createNetwork(1, { minFee: 5n });
  network.addEpoch({ parameters: { minFee: 2n } });
  network.addBlock();
  const wallet = new Wallet(await network.openClient(), getTestSigner(0));
  assert.equal((await wallet.send({ ...REQUEST, fee: 2n })).state, 'final');
  await assert.rejects(wallet.send({ ...REQUEST, idempotencyKey: 'other', fee: 1n }), { code: 'invalid_argument', message: /less than min_fee 2/ });
});

test('a list of an epoch that no block has shown yet is verified with the proofs of its checker', async () => {
  const network = createNetwork(1);
  const client = await network.openClient();
  await client.getLatestBlock();
  network.addEpoch(CHURN);
  network.setProducerBehavior(() => buildRefusal(429, 'overloaded'));
  const list = network.testChain.confirmList(network.latestBlock.certificate.header.number, [await createTransfer(network, 0, 1, 1n, 0n)]);
  assert.equal((await client.verifier.verifyInclusionList(list, getElement(client.checkers, 0))).signerCount, 24);
  await assert.rejects(client.verifier.verifyInclusionList({ ...list, anchor: list.anchor + 1n }, getElement(client.checkers, 0)), { code: 'invalid_proof' });
});

test('a stated fee makes a statement complete, and exposes a credit that the fee has burned', async () => {
  const network = createNetwork(1);
  const address = getTestAddress(0);
  network.addBlock(await createTransfer(network, 1, 0, 5n, 0n));
  network.addBlock(await createTransfer(network, 0, 1, 1n, 2n * INITIAL_BALANCE));
  const { isComplete, entries } = await (await network.openClient()).getStatement(address);
  assert.deepEqual([isComplete, entries.map(({ paidFee, balance }) => [paidFee, balance])], [true, [[0n, INITIAL_BALANCE + 5n], [INITIAL_BALANCE + 5n, 0n]]]);
  network.setProducerBehavior(({ path, query }) => (path.endsWith('/transactions') ? network.buildHistoryAnswer(address, query, (receipts) => receipts.slice(0, 1)) : undefined));
  await assert.rejects((await network.openClient()).getStatement(address), { code: 'unexplained_balance' });
});

test('the fee of a sponsored transfer is in the statement of its sponsor, and a wallet of its sender continues after it', async () => {
  const network = createNetwork(1);
  const { id } = network.testChain.chain;
  const fields = { ...(await createTransfer(network, 0, 1, 10n, 3n)), kind: 'sponsored', sponsorKey: getTestSigner(2).publicKey } as const;
  network.addBlock({ ...fields, signature: await getTestSigner(0).signMessage(buildMessage('transfer', id, computeTransferId(id, fields))) });
  const client = await network.openClient();
  const statements = await Promise.all([0, 1, 2].map((index) => client.getStatement(getTestAddress(index))));
  assert.deepEqual(statements.map(({ entries }) => entries.map(({ credit, debit, paidFee }) => [credit, debit, paidFee])), [[[0n, 10n, 0n]], [[10n, 0n, 0n]], [[0n, 0n, 3n]]]);
  for (const [index, nonce] of [[0, 1n], [2, 0n]] as const) assert.equal((await new Wallet(client, getTestSigner(index)).send(REQUEST)).transfer?.nonce, nonce);
});

test('a phone that has missed the last epochs of a predecessor moves to its successor with getPredecessorEpochs', async () => {
  const [network, storage] = [createNetwork(2), new MemoryStorage()];
  await (await network.openClient({ storage })).getLatestBlock();
  network.addEpoch(CHURN);
  const successor = new MockNetwork(new TestChain({ predecessor: network.addBlock() }));
  await assert.rejects(successor.openClient({ storage }), { code: 'invalid_successor', message: /epoch_hash/ });
  const client = await successor.openClient({ storage, getPredecessorEpochs: () => network.epochProofs.map((proof) => encode(EpochProof, proof)) });
  assert.equal(client.latestHeader.chainId, successor.testChain.chain.id);
});

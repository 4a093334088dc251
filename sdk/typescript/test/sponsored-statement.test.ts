import assert from 'node:assert/strict';
import { test } from 'node:test';
import { undoReceipts } from '../src/client/watch-backlog.ts';
import { AccountCheckpoint, MemoryStorage, type Statement } from '../src/index.ts';
import { decode, encode, list } from '../src/protocol/codec.ts';
import { hashAccounts, verifyMultiproof } from '../src/protocol/trie.ts';
import { MockNetwork } from './support/mock-network.ts';
import { getTestAddress, getTestSigner, INITIAL_BALANCE, TestChain } from './support/test-chain.ts';

/** A test account that the genesis does not fund. */
const SPONSOR_INDEX = 9;
const SPONSOR = getTestAddress(SPONSOR_INDEX);

/** No wallet checks the signatures of a final transfer. */
const FIELDS = { expiry: 1000n, memo: new Uint8Array(), signature: new Uint8Array(64) };
const createCredit = (sender: number, amount: bigint) => ({ ...FIELDS, senderKey: getTestSigner(sender).publicKey, recipient: SPONSOR, amount, fee: 0n, nonce: 0n });
const createSponsored = (amount: bigint, fee: bigint, nonce = 0n) =>
  ({ ...FIELDS, kind: 'sponsored', sponsorKey: getTestSigner(SPONSOR_INDEX).publicKey, senderKey: getTestSigner(3).publicKey, recipient: getTestAddress(1), amount, fee, nonce }) as const;

function createNetwork(): MockNetwork {
  const network = new MockNetwork(new TestChain({ hasProducer: true }));
  network.addEpoch();
  network.addBlock();
  return network;
}

for (const [name, balance, credit, amount, fee] of [
  ['a fee of 0', 50n, 0n, 5n, 0n], ['a fee of 0 of a new account', 0n, 0n, 5n, 0n], ['a fee with an equal credit', 50n, 7n, 5n, 7n],
  ['the fee of a failed transfer', 50n, 7n, 2n * INITIAL_BALANCE, 7n], ['an underpaid fee', 0n, 7n, 5n, 99n],
] as const) {
  test(`the statement and the watch of a sponsor detect the omission of ${name}`, async () => {
    const network = createNetwork();
    if (balance > 0n) network.addBlock(createCredit(2, balance));
    const client = await network.openClient({ storage: new MemoryStorage() });
    await client.startWatch(SPONSOR);
    const transfers = [...(credit > 0n ? [createCredit(0, credit)] : []), createSponsored(amount, fee)];
    const { number } = network.addBlock(...transfers).certificate.header;
    network.setProducerBehavior(({ query }) => (query.has('after') ? network.buildHistoryAnswer(SPONSOR, query, (receipts) => receipts.filter(({ certificate }) => certificate.header.number !== number)) : undefined));
    await assert.rejects(client.getStatement(SPONSOR), { code: 'unexplained_balance' });
    const [controller, errorCodes] = [new AbortController(), [] as string[]];
    await client.watchPayments(SPONSOR, { signal: controller.signal, onUpdate: (update) => controller.abort(update), onError: ({ code }) => {
      errorCodes.push(code);
      network.setProducerBehavior(undefined);
    } });
    const { entries, end } = controller.signal.reason as Statement;
    assert.deepEqual([errorCodes[0], entries.length, end.sponsoredCount], ['unexplained_balance', transfers.length, 1n]);
  });
}

test('a fee that an empty account cannot pay leaves no account and no entry, and a stored checkpoint keeps the count', async () => {
  const network = createNetwork();
  const client = await network.openClient({ storage: new MemoryStorage() });
  network.addBlock(createSponsored(5n, 7n));
  assert.equal((await client.getAccount(SPONSOR)).exists, false);
  network.addBlock(createCredit(0, 7n));
  network.addBlock(createSponsored(5n, 7n, 1n), createSponsored(5n, 7n, 2n));
  const { start, end, entries } = await client.getStatement(SPONSOR);
  assert.deepEqual([end.sponsoredCount, ...entries.map(({ balance }) => balance)], [2n, 7n, 0n, 0n]);
  assert.deepEqual(undoReceipts(end, [...entries].reverse()), { ...start, number: end.number, timestampMs: end.timestampMs });
  assert.deepEqual(decode(list(AccountCheckpoint, 3), encode(list(AccountCheckpoint, 3), [start, end, start])), [start, end, start]);
  const fromNumber = network.addBlock(createSponsored(5n, 0n, 3n)).certificate.header.number;
  const later = await client.getStatement(SPONSOR, { fromNumber });
  assert.deepEqual([later.start, later.end.sponsoredCount], [end, 3n]);
});

test('a proof has a sponsored count exactly if it is not 0', () => {
  const key = '00'.repeat(32);
  for (const [proof, sponsoredCount, isValid] of [['01400501', 0n, true], ['01408000020501', 2n, true], ['01408000000501', 0n, false], ['01400501', 2n, false], ['01408000020501', 0n, false]] as const) {
    const verify = () => verifyMultiproof(hashAccounts(new Map([[key, { balance: 5n, nonce: 1n, sponsoredCount }]]), [key], 0), [key], Buffer.from(proof, 'hex'));
    if (isValid) assert.equal(verify().accounts.get(key)?.sponsoredCount ?? 0n, sponsoredCount);
    else assert.throws(verify, { code: 'invalid_proof' });
  }
});

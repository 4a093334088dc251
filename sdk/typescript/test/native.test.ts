// The real library, built from sdk/native, against the JavaScript verifier.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { BucketchainError, getElement } from '../src/errors.ts';
import { decode, decodeBase64, encode, encodeBase64, MemoryStorage, Receipt, setBlsLibrary, verifyCertificate, verifyGenesis, Wallet, type BlsLibrary, type NativeVerifier } from '../src/node.ts';
import { hashSpec, verifyGenesisNatively } from '../src/protocol/chain.ts';
import { restoreEpoch } from '../src/protocol/epoch-proof.ts';
import { EpochRecord, LightGenesis } from '../src/protocol/structures.ts';
import { BLS_LIBRARIES } from './support/bls-libraries.ts';
import { buildRefusal, MockNetwork } from './support/mock-network.ts';
import { buildNativeVerifier } from './support/native.ts';
import { createRandom } from './support/random.ts';
import { getTestAddress, getTestSigner, TestChain } from './support/test-chain.ts';
import { readVectors } from './support/vectors.ts';
import { applyVectorEpochs, listLightCases, VECTOR_FILE_NAMES, verifyCase } from './support/verify-vector.ts';

const nativeVerifier = buildNativeVerifier();
const REQUEST = { idempotencyKey: 'order', recipient: getTestAddress(9), amount: 10n };
const [, blstLibrary] = getElement(BLS_LIBRARIES, 2);

/** Returns the result of `verify`, or the code of its error. Any other error fails the test. */
function getVerdict<T>(verify: () => T): T | string {
  try {
    return verify();
  } catch (error) {
    if (!(error instanceof BucketchainError)) throw error;
    return error.code;
  }
}

/** Flips a bit, replaces a byte, or cuts or extends the end. */
function mutateBase64(text: string, random: (bound: number) => number): string {
  const bytes = decodeBase64(text);
  const [kind, index] = [random(10), random(bytes.length)];
  if (kind === 0) return encodeBase64(random(2) ? bytes.subarray(0, index) : Uint8Array.of(...bytes, random(256)));
  bytes[index] = getElement(bytes, index) ^ (kind === 1 ? 1 + random(255) : 1 << random(8));
  return encodeBase64(bytes);
}

for (const fileName of VECTOR_FILE_NAMES) {
  test(`${fileName}: both verifiers give one verdict on each case and on its mutations`, () => {
    const [file, random] = [readVectors(fileName), createRandom(1)];
    const chain = applyVectorEpochs(verifyGenesis(file.chain_id, decodeBase64(file.light_genesis)), file);
    const nativeChain = applyVectorEpochs(verifyGenesisNatively(nativeVerifier, file.chain_id, file.light_genesis), file);
    assert.deepEqual(nativeChain.epochs.map((epoch) => ({ ...epoch, pool: undefined })), chain.epochs.map((epoch) => ({ ...epoch, pool: undefined })));
    for (const vector of listLightCases(file)) {
      const mutationCount = !vector.valid || ['transfer', 'block', 'fraud_proof'].includes(vector.type) ? 0 : vector.type === 'epoch_proof' ? 200 : 20;
      for (const data of [vector.data, ...Array.from({ length: mutationCount }, () => mutateBase64(vector.data, random))]) {
        assert.equal(getVerdict(() => verifyCase(nativeChain, { ...vector, data })), getVerdict(() => verifyCase(chain, { ...vector, data })), `${vector.type} "${vector.name}": ${data}`);
      }
    }
    for (let count = 0; count < 50; count++) {
      const text = mutateBase64(file.light_genesis, random);
      assert.throws(() => verifyGenesisNatively(nativeVerifier, file.chain_id, text), BucketchainError);
      assert.throws(() => verifyGenesis(file.chain_id, decodeBase64(text)), BucketchainError);
    }
  });
}

test('both verifiers count the same signers in each bucket, and refuse the same certificates, with 30% silent', () => {
  const testChain = new TestChain({ checkerCount: 200, bucketCount: 10, hasProducer: true });
  const nativeChain = verifyGenesisNatively(nativeVerifier, testChain.chain.id, encodeBase64(testChain.genesisBytes));
  const { certificate } = testChain.buildBlock(testChain.genesisBlock, [], (checker) => checker % 10 > 2);
  const block = verifyCertificate(nativeChain, certificate);
  assert.deepEqual([block, block.signerCount, block.buckets.some(({ backup }) => backup)], [verifyCertificate(testChain.chain, certificate), 140, true]);
  const withoutQuorum = testChain.buildBlock(testChain.genesisBlock, [], (checker) => checker >= 67).certificate;
  for (const invalid of [withoutQuorum, { ...certificate, backups: certificate.backups.slice(1) }]) {
    assert.deepEqual([nativeChain, testChain.chain].map((chain) => getVerdict(() => verifyCertificate(chain, invalid))), ['invalid_proof', 'invalid_proof']);
  }
});

test('both verifiers read a genesis of version 3, also a successor, and accept only its own first epoch', () => {
  const predecessor = new TestChain({ hasProducer: true });
  for (const testChain of [predecessor, new TestChain({ hasProducer: true, predecessor: predecessor.genesisBlock })]) {
    const genesis = decode(LightGenesis, testChain.genesisBytes);
    const record = testChain.addEpoch(1n);
    const { configuration } = record;
    assert.ok(configuration);
    const inherited = testChain === predecessor ? {} : { inheritedBondsHash: 'ab'.repeat(32) };
    const spec = { ...genesis.spec, version: 3, parameters: { ...genesis.spec.parameters, pipelineDepth: 1 }, configuration, ...inherited };
    const [id, bytes] = [hashSpec(spec), encode(LightGenesis, { ...genesis, spec })];
    for (const chain of [verifyGenesis(id, bytes), verifyGenesisNatively(nativeVerifier, id, encodeBase64(bytes))]) {
      assert.deepEqual([chain.spec.configuration?.bondAmount, chain.spec.inheritedBondsHash], [100n, inherited.inheritedBondsHash]);
      const verdicts: unknown[] = [{}, { firstNumber: 2n }, { configuration: { ...configuration, bondAmount: 1n } }].map((change) =>
        getVerdict(() => restoreEpoch(chain, encodeBase64(encode(EpochRecord, { ...record, previousHash: id, ...change }))).epochs.length));
      assert.deepEqual(verdicts, [2, 'invalid_proof', 'invalid_proof']);
    }
  }
});

test('a censored wallet follows epochs, gets a list and reopens without any curve operation in JavaScript', async (context) => {
  const network = new MockNetwork(new TestChain({ hasProducer: true }));
  network.addEpoch();
  for (let count = 0; count < 3; count++) network.addEpoch({ removed: [0, 5], added: [3, 20, 21] });
  const failCall = () => assert.fail('the JavaScript library was called');
  setBlsLibrary({ sumKeys: failCall, verifyAggregates: failCall } satisfies BlsLibrary);
  context.after(() => setBlsLibrary(blstLibrary));
  network.setProducerBehavior(({ transfer }) => transfer && buildRefusal(429, 'overloaded'));
  const storage = new MemoryStorage();
  const { state, deadline, receipt } = await new Wallet(await network.openClient({ storage, nativeVerifier }), getTestSigner(0), { censorshipTimeoutMs: 0 }).send(REQUEST);
  assert.ok(state === 'final' && deadline !== undefined && receipt);
  const offline = await network.openClient({ storage, nativeVerifier, fetch: failCall });
  assert.deepEqual([offline.chain.epochs.length, (await offline.verifyReceipt(receipt.bytes)).block.signerCount], [5, 27]);
});

test('either verifier opens the storage of the other offline', async () => {
  const network = new MockNetwork(new TestChain({ hasProducer: true }));
  network.addEpoch();
  network.addEpoch({ removed: [1], added: [7] });
  for (const [writer, reader] of [[{ nativeVerifier }, {}], [{}, { nativeVerifier }]]) {
    const storage = new MemoryStorage();
    const { receipt } = await new Wallet(await network.openClient({ storage, ...writer }), getTestSigner(0)).send(REQUEST);
    assert.ok(receipt);
    assert.equal((await (await network.openClient({ storage, ...reader, fetch: () => assert.fail('a request was made') })).verifyReceipt(receipt.bytes)).id, receipt.id);
  }
});

test('a damaged cache is downloaded again', async () => {
  const [network, storage] = [new MockNetwork(new TestChain({ hasProducer: true })), new MemoryStorage()];
  const key = `bucketchain/genesis/${(await network.openClient({ storage, nativeVerifier })).chain.id}/0`;
  const text = storage.getItem(key) ?? '';
  for (const damaged of ['', text.slice(4), `${text.slice(0, 900)}é\0${text.slice(902)}`, `${text.slice(0, 2000)}AAAA${text.slice(2004)}`]) {
    storage.setItem(key, damaged);
    await network.openClient({ storage, nativeVerifier });
    assert.equal(storage.getItem(key), text);
  }
});

test('a verdict keeps its code inside the message of a native module, and any other failure passes through', async () => {
  const network = new MockNetwork(new TestChain({ hasProducer: true }));
  await new Wallet(await network.openClient(), getTestSigner(0)).send(REQUEST);
  const bytes = encode(Receipt, getElement(network.listReceipts(), 0));
  for (const [message, expected] of [['Exception in HostFunction: invalid_proof: seal', { code: 'invalid_proof' }], ['internal: invalid_proof: nil map', { name: 'Error' }], ['module not linked', { name: 'Error' }]] as const) {
    const failingVerifier: NativeVerifier = { ...nativeVerifier, verifyCertificate: () => { throw new Error(message); } };
    await assert.rejects((await network.openClient({ nativeVerifier: failingVerifier })).verifyReceipt(bytes), expected);
  }
});

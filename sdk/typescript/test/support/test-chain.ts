// A chain in memory that holds every key, so that it can sign anything.
import blst from '@chainsafe/blst';
import { bls12_381 } from '@noble/curves/bls12-381.js';
import { normalizeZ } from '@noble/curves/abstract/curve.js';
import { numberToBytesBE } from '@noble/curves/utils.js';
import { concatBytes, encodeBase64, encodeText, hexToBytes, type Hex } from '../../src/bytes.ts';
import { getElement } from '../../src/errors.ts';
import { computeResultRoot } from '../../src/protocol/bucket.ts';
import { buildGenesisCertificate, getEpoch, getLatestEpoch, getListEpoch, hashSpec, verifyGenesis, type Chain } from '../../src/protocol/chain.ts';
import { encode, u64 } from '../../src/protocol/codec.ts';
import { computeQuorum, deriveSeed, sampleDraw } from '../../src/protocol/committees.ts';
import { restoreEpoch } from '../../src/protocol/epoch-proof.ts';
import { executeTransfer, executeVersion3Transfer } from '../../src/protocol/execution.ts';
import { buildMessage, computeTransferId, deriveAddress, hashDescriptor, hashHeader, hashListSet, hashProposal, hashResult, hashTagged, ZERO_HASH } from '../../src/protocol/hashes.ts';
import { computeMerkleRoot } from '../../src/protocol/merkle.ts';
import { buildVoteMessage } from '../../src/protocol/signatures.ts';
import { Certificate, EpochRecord, LightGenesis, type AccountProof, type Configuration, type Descriptor, type Header, type InclusionList, type Receipt, type Transaction, type Transfer } from '../../src/protocol/structures.ts';
import { createSigner, deriveTestAccountSeed } from '../../src/protocol/transfer.ts';
import { deriveTrieKey, hashAccounts, type Accounts } from '../../src/protocol/trie.ts';
import { buildMerklePath, buildTrieProof } from './proofs.ts';

const { Point } = bls12_381.G1;
const { Fr } = bls12_381.fields;
const SEAL_SECRET = Fr.pow(3n, 1001n);
/** Checker i has the secret FIRST_SECRET + i × SECRET_STEP, so that each public key costs one addition. */
const FIRST_SECRET = Fr.pow(5n, 1001n);
const SECRET_STEP = Fr.pow(7n, 1001n);

/** The genesis balance of test accounts 0 to 3. */
export const INITIAL_BALANCE = 1000n;
export const getTestSigner = (index: number) => createSigner(deriveTestAccountSeed(index));
export const getTestAddress = (index: number): Hex => deriveAddress(getTestSigner(index).publicKey);

/** A final block with the state after it. */
export interface TestBlock {
  certificate: Certificate;
  buckets: { descriptor: Descriptor; transactions: Transaction[] }[];
  accounts: Accounts;
}

function buildBitmap(members: number[], isSigner: (checker: number) => boolean): Uint8Array {
  const bitmap = new Uint8Array(Math.ceil(members.length / 8));
  members.forEach((checker, index) => (bitmap[index >> 3] = getElement(bitmap, index >> 3) | (Number(isSigner(checker)) << (index & 7))));
  return bitmap;
}

/** Signing with noble would take much of the tests' time. */
const createSecretKey = (secret: bigint) => blst.SecretKey.fromBytes(numberToBytesBE(secret, 32));
const sumSecrets = (checkers: number[]) => Fr.create(BigInt(checkers.length) * FIRST_SECRET + BigInt(checkers.reduce((sum, checker) => sum + checker, 0)) * SECRET_STEP);
const signAsCheckers = (message: Uint8Array, checkers: number[]) => createSecretKey(sumSecrets(checkers)).sign(message);
const encodeSignatures = (signatures: blst.Signature[]) => Uint8Array.from(blst.aggregateSignatures(signatures).toBytes());

const listIndexes = (count: number) => Array.from({ length: count }, (_, index) => index);
const computeStateRoot = (accounts: Accounts) => hashAccounts(accounts, [...accounts.keys()], 0);

/** How an epoch differs from the one before it. */
export interface EpochChange {
  epochDurationMs?: bigint;
  /** Indexes of the previous pool. */
  removed?: number[];
  /** Indexes of the new pool, which get new keys. */
  added?: number[];
  parameters?: Partial<Configuration['parameters']>;
}

export interface TestChainOptions {
  checkerCount?: number;
  bucketCount?: number;
  blockIntervalMs?: number;
  minFee?: bigint;
  balance?: bigint;
  /** With it, the genesis is a successor that starts from this block. */
  predecessor?: TestBlock;
  /** Go and version 3 need a producer. The chain of the stored fixtures has none. */
  hasProducer?: boolean;
}

export class TestChain {
  chain: Chain;
  readonly genesisBytes: Uint8Array;
  readonly genesisBlock: TestBlock;
  /** The producers' clock. */
  getTimeMs = () => Date.now();
  /** The stored fixtures of releases have headers with the default. */
  resolvedListsHash = ZERO_HASH;
  /** By epoch index: the i of each checker's secret. */
  private readonly pools: number[][];
  private keyCount: number;

  constructor({ checkerCount = 24, bucketCount = 2, blockIntervalMs = 100, minFee = 0n, balance = INITIAL_BALANCE, predecessor, hasProducer = false }: TestChainOptions = {}) {
    this.pools = [listIndexes(checkerCount)];
    this.keyCount = checkerCount;
    const step = Point.BASE.multiply(SECRET_STEP);
    let key = Point.BASE.multiply(FIRST_SECRET).subtract(step);
    const keys = normalizeZ(Point, listIndexes(checkerCount).map(() => (key = key.add(step))));
    const checkerKeys = hexToBytes(keys.map(({ X, Y }) => X.toString(16).padStart(96, '0') + Y.toString(16).padStart(96, '0')).join(''));
    const accounts = predecessor?.accounts ?? new Map([0, 1, 2, 3].map((index) => [deriveTrieKey(getTestAddress(index)), { balance, nonce: 0n }]));
    const last = predecessor?.certificate.header;
    const spec = {
      version: 1,
      name: encodeText('test'),
      testNetwork: true,
      parameters: { checkerCount, bucketCount, maxDraws: 64, blockIntervalMs, maxClockDriftMs: 60_000, maxBlockTransactions: 100_000, maxPayloadSize: 4 << 20, listAuthorCount: 16, maxListTransactions: 64, minFee, pipelineDepth: 0 },
      timestampMs: 1n,
      stateRoot: computeStateRoot(accounts),
      accountCount: BigInt(accounts.size),
      totalSupply: 4n * balance,
      registryHash: hashTagged('registry', checkerKeys),
      hostsHash: ZERO_HASH,
      sealKey: Point.BASE.multiply(SEAL_SECRET).toBytes(false),
      producers: hasProducer ? [{ name: encodeText('producer'), nodeKey: ZERO_HASH, sealShareKey: Point.BASE.multiply(SEAL_SECRET).toBytes(false) }] : [],
      predecessorChainId: last?.chainId ?? ZERO_HASH,
      predecessorNumber: last?.number ?? 0n,
      predecessorHeaderHash: last ? hashHeader(last) : ZERO_HASH,
    };
    this.genesisBytes = encode(LightGenesis, { spec, checkerKeys, predecessorCertificate: predecessor ? encode(Certificate, predecessor.certificate) : concatBytes() });
    this.chain = verifyGenesis(hashSpec(spec), this.genesisBytes);
    this.genesisBlock = { certificate: buildGenesisCertificate(this.chain), buckets: [], accounts };
  }

  /** Adds the epoch from `firstNumber` on. The first one migrates the chain to version 3. Later blocks of the previous epoch announce it. */
  addEpoch(firstNumber: bigint, { removed = [], added = [], parameters, epochDurationMs = 86_400_000n }: EpochChange = {}): EpochRecord {
    const { id, spec } = this.chain;
    const latest = getLatestEpoch(this.chain);
    const pool = getElement(this.pools, latest.index).filter((_, index) => !removed.includes(index));
    for (const index of added) pool.splice(index, 0, this.keyCount++);
    const settings = { version: 3, sequence: 0n, sealKey: spec.sealKey, epochDurationMs, unbondingEpochs: 2n, bondAmount: 100n, producerShare: 0n, unit: { name: new TextEncoder().encode('INR'), decimals: 2 }, minCommitteeSize: 1n };
    const configuration = { ...settings, parameters: { ...latest.parameters, ...parameters }, producers: spec.producers.map((producer) => ({ ...producer, payoutAddress: getTestAddress(0) })) };
    const record = {
      previousHash: latest.index === 0 ? id : latest.hash,
      index: BigInt(latest.index + 1),
      firstNumber,
      timestampMs: 1n,
      configuration: latest.index === 0 || parameters ? configuration : undefined,
      removed,
      added: added.map((index) => ({ index, key: Uint8Array.from(createSecretKey(sumSecrets([getElement(pool, index)])).toPublicKey().toBytes(false)) })),
      tableHash: ZERO_HASH,
      payoutsHash: ZERO_HASH,
    };
    this.pools.push(pool);
    this.chain = restoreEpoch(this.chain, encodeBase64(encode(EpochRecord, record)));
    return record;
  }

  /** Certifies `header` by the checkers that satisfy `isSigner`. A bucket without a quorum gets its first backup that has one. `sealError` is added to the seal. */
  certifyHeader(header: Header, isSigner: (checker: number) => boolean = () => true, sealError?: typeof bls12_381.G2.Point.BASE, epoch = getEpoch(this.chain, header.number)): Certificate {
    const [{ id }, { parameters }, secrets] = [this.chain, epoch, getElement(this.pools, epoch.index)];
    const pool = listIndexes(secrets.length);
    const seal = encodeSignatures([createSecretKey(SEAL_SECRET).sign(buildMessage('seal', id, hashHeader(header))), ...(sealError ? [blst.Signature.fromBytes(sealError.toBytes())] : [])]);
    const seed = deriveSeed(seal);
    const signDraw = (draw: number, checkers: number[]) => signAsCheckers(buildVoteMessage(id, hashHeader(header), seed, hashListSet([]), draw), checkers.filter(isSigner).map((checker) => getElement(secrets, checker)));
    const backups: Certificate['backups'] = [];
    const signatures = [signDraw(0, pool)];
    for (let draw = 0, buckets = pool.slice(0, parameters.bucketCount); buckets.length > 0; draw++) {
      const getCommittee = sampleDraw(parameters, seed, draw);
      const complete = buckets.filter((bucket) => getCommittee(bucket).filter(isSigner).length >= computeQuorum(getCommittee(bucket).length));
      buckets = buckets.filter((bucket) => !complete.includes(bucket));
      if (draw === 0 || complete.length === 0) continue;
      backups.push(...complete.map((bucket) => ({ bucket, draw, signers: buildBitmap([...getCommittee(bucket)], isSigner) })));
      signatures.push(signDraw(draw, complete.flatMap((bucket) => [...getCommittee(bucket)])));
    }
    return { header, seal, listSet: [], signers: buildBitmap(pool, isSigner), backups: backups.sort((left, right) => left.bucket - right.bucket), signature: encodeSignatures(signatures) };
  }

  /** Executes `transfers` on `parent`. Payload fields are zero, because no light client reads them. */
  buildBlock(parent: TestBlock, transfers: Transfer[] = [], isSigner?: (checker: number) => boolean): TestBlock {
    const previous = parent.certificate.header;
    const { index, hash, configuration, parameters: { bucketCount } } = getEpoch(this.chain, previous.number + 1n);
    const number = previous.number + 1n;
    const accounts = new Map(parent.accounts);
    const computeStart = (bucket: number) => Math.ceil((bucket * transfers.length) / bucketCount);
    const buckets = Array.from({ length: bucketCount }, (_, bucket) => {
      const endIndex = computeStart(bucket + 1);
      const transactions = transfers.slice(computeStart(bucket), endIndex).map((transfer) => ({ transfer, ...(configuration ? executeVersion3Transfer(accounts, transfer, number, this.chain.id, configuration.bondAmount) : { result: executeTransfer(accounts, transfer, number) }) }));
      const roots = { stateRoot: computeStateRoot(accounts), resultRoot: computeResultRoot(this.chain, transactions) };
      return { transactions, descriptor: { ...roots, endIndex, transactionCount: transactions.length, payloadSize: 0, payloadHash: ZERO_HASH } };
    });
    const header = {
      ...previous,
      ...(configuration && { version: 3, registryHash: hash, nextEpochHash: this.chain.epochs[index + 1]?.hash ?? ZERO_HASH }),
      height: previous.height + 1n,
      number,
      timestampMs: BigInt(this.getTimeMs()),
      parentHash: hashHeader(previous),
      stateRoot: computeStateRoot(accounts),
      transactionCount: transfers.length,
      resolvedListsHash: this.resolvedListsHash,
      descriptorRoot: computeMerkleRoot(buckets.map(({ descriptor }) => hashDescriptor(descriptor))),
    };
    return { certificate: this.certifyHeader(header, isSigner), buckets, accounts };
  }

  /** Returns the receipts of the transactions of `block` that satisfy `isSelected`, in block order. */
  buildReceipts({ certificate, buckets }: TestBlock, isSelected: (transfer: Transfer) => boolean = () => true): Receipt[] {
    return buckets.flatMap(({ descriptor, transactions }, bucket) => transactions.flatMap(({ transfer, ...outcome }, index) => {
      if (!isSelected(transfer)) return [];
      const path = buildMerklePath(transactions.map((other) => hashResult(computeTransferId(this.chain.id, other.transfer), other)), index);
      const descriptorProof = { descriptor, path: buildMerklePath(buckets.map((other) => hashDescriptor(other.descriptor)), bucket) };
      return [{ certificate, proof: { transfer, ...outcome, bucket, index, path, descriptorProof } }];
    }));
  }

  proveAccount({ accounts }: TestBlock, address: Hex): AccountProof {
    return { address, afterBucket: undefined, trieProof: buildTrieProof(accounts, deriveTrieKey(address)) };
  }

  /** Returns a list that every checker confirmed. */
  confirmList(anchor: bigint, transfers: Transfer[]): InclusionList {
    const proposal = { slot: anchor, author: 0, transfers, signature: new Uint8Array(96) };
    const { index, hash } = getListEpoch(this.chain, anchor);
    const pool = getElement(this.pools, index);
    const signature = encodeSignatures([signAsCheckers(buildMessage('confirm', this.chain.id, hashProposal(proposal), ...[encode(u64, anchor), hash].slice(0, index)), pool)]);
    return { proposal, anchor, quorumSignature: { signers: buildBitmap(pool, () => true), signature } };
  }
}

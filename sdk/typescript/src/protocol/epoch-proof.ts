// How a light client follows the pool: each epoch's checkers and producers vouch for the next, back to the pinned genesis.
import type { PublicKey } from '../bls/library.ts';
import { bytesToHex, decodeBase64, equalBytes } from '../bytes.ts';
import { requireValid } from '../errors.ts';
import { isOnCurve } from './bls.ts';
import { verifyCertificate } from './certificate.ts';
import { getLatestEpoch, type Chain, type Epoch } from './chain.ts';
import { decode, encode, MAX_U64 } from './codec.ts';
import { computeListSetLimit } from './committees.ts';
import { hashTagged, TREASURY_ADDRESS } from './hashes.ts';
import { NativePool, type EpochSummary } from './native-pool.ts';
import type { Registry } from './registry.ts';
import { isStrictlyAscending } from './signatures.ts';
import { Configuration, EpochProof, EpochRecord, Producers, type Parameters } from './structures.ts';

const MAX_POOL_SIZE = 32_768;
const MAX_EPOCH_DURATION_MS = 366 * 24 * 3_600_000;
/** The payload space of one transaction in version 3. */
const TRANSACTION_SIZE_BUDGET = 8192;

const hashRecord = (record: EpochRecord) => hashTagged('epochRecord', encode(EpochRecord, record));

function deriveParameters({ spec }: Chain, { parameters, minCommitteeSize }: Configuration, checkerCount: number): Parameters {
  const bucketCount = Math.min(parameters.bucketCount, Math.floor(checkerCount / Number(minCommitteeSize)));
  return { checkerCount, ...parameters, bucketCount, pipelineDepth: Math.max(spec.parameters.pipelineDepth, 1) };
}

function checkConfiguration(configuration: Configuration, parameters: Parameters): void {
  const { producers } = configuration;
  const ranges: [string, bigint | number, number, bigint | number][] = [
    ['epoch_duration_ms', configuration.epochDurationMs, Math.max(4000, 16 * parameters.blockIntervalMs), MAX_EPOCH_DURATION_MS],
    ['unbonding_epochs', configuration.unbondingEpochs, 2, 1024],
    ['bond_amount', configuration.bondAmount, 1, MAX_U64],
    ['producer_share', configuration.producerShare, 0, 10_000],
    ['min_committee_size', configuration.minCommitteeSize, 1, parameters.checkerCount],
    ['checker_count', parameters.checkerCount, 1, MAX_POOL_SIZE],
    ['the producer count', producers.length, 1, 64],
    ['the list set limit', computeListSetLimit(parameters), 1, parameters.bucketCount * Math.floor(parameters.maxPayloadSize / TRANSACTION_SIZE_BUDGET)],
  ];
  for (const [name, value, min, max] of ranges) requireValid(value >= min && value <= max, `${name} is ${value}, expected ${min} to ${max}`);
  const areDistinct = [producers.map(({ name }) => bytesToHex(name)), producers.map(({ nodeKey }) => nodeKey)].every((values) => new Set(values).size === values.length);
  requireValid(areDistinct && producers.every(({ name, payoutAddress }) => name.length > 0 && payoutAddress !== TREASURY_ADDRESS), 'a producer has no name, the name or node key of another, or the treasury as payout address');
}

/** A certificate of the first epoch proves its own record, so that epoch must have the signers and the parameters that the pin covers. */
function checkFirstEpoch({ spec }: Chain, { firstNumber, removed, added }: EpochRecord, configuration: Configuration, parameters: Parameters): void {
  const { sealKey, producers } = configuration;
  const hasSameParameters = (Object.keys(parameters) as (keyof Parameters)[]).every((name) => name === 'pipelineDepth' || parameters[name] === spec.parameters[name]);
  const hasSameKeys = removed.length + added.length === 0 && equalBytes(sealKey, spec.sealKey) && equalBytes(encode(Producers, producers), encode(Producers, spec.producers));
  requireValid(hasSameParameters && hasSameKeys, 'the first epoch of version 3 changes the pool, the producers or a parameter of the genesis');
  const isPinned = !spec.configuration || (firstNumber === 1n && equalBytes(encode(Configuration, configuration), encode(Configuration, spec.configuration)));
  requireValid(isPinned, 'the first epoch does not start at number 1 with the configuration of the genesis');
}

function getConfiguration(chain: Chain, record: EpochRecord): Configuration {
  const configuration = record.configuration ?? getLatestEpoch(chain).configuration;
  requireValid(configuration, `epoch ${record.index} has no configuration`);
  return configuration;
}

/** Makes every check of the next `record` but those of its keys, and returns its pool. */
function deriveRegistry(chain: Chain, registry: Registry, record: EpochRecord, keyTotal?: PublicKey): { checkerCount: number; pool: Registry } {
  const [latest, configuration] = [getLatestEpoch(chain), getConfiguration(chain, record)];
  const { removed, added } = record;
  const isLinked = record.previousHash === (latest.index === 0 ? chain.id : latest.hash) && record.index === BigInt(latest.index + 1) && record.firstNumber > latest.firstNumber;
  requireValid(isLinked, `epoch ${record.index} with previous_hash ${record.previousHash} and first_number ${record.firstNumber} does not follow epoch ${latest.index}`);
  const checkerCount = registry.size - removed.length + added.length;
  const areInRange = (indexes: number[], size: number) => isStrictlyAscending(indexes) && indexes.every((index) => index < size);
  requireValid(areInRange(removed, registry.size) && areInRange(added.map(({ index }) => index), checkerCount), `a checker index of epoch ${record.index} is out of range or out of order`);
  const parameters = deriveParameters(chain, configuration, checkerCount);
  checkConfiguration(configuration, parameters);
  if (latest.index === 0) checkFirstEpoch(chain, record, configuration, parameters);
  return { checkerCount, pool: registry.deriveNext(record, keyTotal) };
}

function appendEpoch(chain: Chain, { hash, checkerCount, record, pool }: EpochSummary & Pick<Epoch, 'pool'>): Chain {
  const configuration = getConfiguration(chain, record);
  const [parameters, { sealKey, producers }] = [deriveParameters(chain, configuration, checkerCount), configuration];
  const epoch = { index: chain.epochs.length, version: 3, hash, firstNumber: record.firstNumber, parameters, sealKey, producers, pool, configuration, payoutsHash: record.payoutsHash };
  return { ...chain, parameters, epochs: [...chain.epochs, epoch] };
}

/** Returns a copy of `chain` with the next epoch, or throws `invalid_proof`. */
export function applyEpochProof(chain: Chain, proof: EpochProof): Chain {
  const latest = getLatestEpoch(chain);
  if (latest.pool instanceof NativePool) return appendEpoch(chain, latest.pool.applyProof(encode(EpochProof, proof)));
  const { certificate, record } = proof;
  const [{ header }, hash] = [certificate, hashRecord(record)];
  const isNamed = latest.index === 0 ? header.registryHash === hash : header.nextEpochHash === hash && header.registryHash === latest.hash && header.number >= latest.firstNumber && header.number < record.firstNumber;
  requireValid(header.version === 3 && isNamed, `the certificate of number ${header.number} does not name epoch ${record.index} with hash ${hash}`);
  // The first record adds no key. Any other is proved before its keys take memory.
  if (latest.index > 0) verifyCertificate(chain, certificate);
  const sealKeys = record.configuration ? [record.configuration.sealKey, ...record.configuration.producers.map(({ sealShareKey }) => sealShareKey)] : [];
  requireValid([...sealKeys, ...record.added.map(({ key }) => key)].every(isOnCurve), `a key of epoch ${record.index} is not on the curve`);
  const extended = appendEpoch(chain, { hash, record, ...deriveRegistry(chain, latest.pool, record) });
  if (latest.index === 0) verifyCertificate(extended, certificate);
  return extended;
}

/** Is `applyEpochProof` for a stored record, and verifies no signature. The caller compares the last epoch's hash with a proved one. */
export function restoreEpoch(chain: Chain, recordBase64: string, keyTotal?: PublicKey): Chain {
  const { pool } = getLatestEpoch(chain);
  if (pool instanceof NativePool) return appendEpoch(chain, pool.restoreRecord(recordBase64));
  const bytes = decodeBase64(recordBase64);
  const record = decode(EpochRecord, bytes);
  return appendEpoch(chain, { hash: hashTagged('epochRecord', bytes), record, ...deriveRegistry(chain, pool, record, keyTotal) });
}

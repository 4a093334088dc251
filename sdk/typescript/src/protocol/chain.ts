import type { PublicKey } from '../bls/library.ts';
import type { Hex } from '../bytes.ts';
import { getElement, requireCondition, requireValid } from '../errors.ts';
import { decode, encode } from './codec.ts';
import { hashTagged, ZERO_HASH } from './hashes.ts';
import { NativePool, type NativeVerifier } from './native-pool.ts';
import { Registry } from './registry.ts';
import { BLS_KEY_SIZE, LightGenesis, Spec, type Certificate, type Configuration, type Header, type Parameters, type Producers } from './structures.ts';

/** The pool, the producers and the parameters from `firstNumber` until the next epoch. */
export interface Epoch {
  /** The genesis is epoch 0, and the epochs of version 3 follow it. */
  readonly index: number;
  /** The version of the rules. */
  readonly version: number;
  /** The `registryHash` of the epoch's headers. */
  readonly hash: Hex;
  readonly firstNumber: bigint;
  readonly parameters: Parameters;
  readonly sealKey: PublicKey;
  readonly producers: Producers;
  readonly pool: Registry | NativePool;
  /** Undefined in epoch 0. */
  readonly configuration?: Configuration;
  readonly payoutsHash?: Hex;
}

/** A genesis that matches its pinned hash, and the epochs that it has proved: everything that a verifier trusts. */
export interface Chain {
  /** The genesis hash. */
  readonly id: Hex;
  readonly spec: Spec;
  /** The parameters for a new transfer. A block's are those of its epoch. */
  readonly parameters: Parameters;
  /** By index. The last one may not have begun. */
  readonly epochs: readonly Epoch[];
  /** Unverified: the genesis hash does not cover it. */
  readonly predecessorCertificate: Uint8Array;
}

function createChain(id: Hex, { spec, predecessorCertificate }: LightGenesis, pool: Epoch['pool']): Chain {
  const { parameters, sealKey, producers } = spec;
  const epoch = { index: 0, version: parameters.pipelineDepth === 0 ? 1 : 2, hash: spec.registryHash, firstNumber: 0n, parameters, sealKey, producers, pool };
  return { id, spec, parameters, epochs: [epoch], predecessorCertificate };
}

/** Verifies an encoded LightGenesis against the pinned `genesisHash`. `keyTotal` is a stored `getTotal()` of its pool. */
export function verifyGenesis(genesisHash: Hex, bytes: Uint8Array, keyTotal?: PublicKey): Chain {
  const genesis = decode(LightGenesis, bytes);
  const { spec, checkerKeys } = genesis;
  const id = hashSpec(spec);
  const { parameters } = spec;
  requireCondition(id === genesisHash, 'wrong_chain', `the genesis has hash ${id}, expected ${genesisHash}`);
  requireValid(parameters.bucketCount <= parameters.checkerCount, `bucket_count ${parameters.bucketCount} exceeds checker_count ${parameters.checkerCount}`);
  requireValid(checkerKeys.length === parameters.checkerCount * BLS_KEY_SIZE, `${checkerKeys.length} bytes of checker keys for ${parameters.checkerCount} checkers`);
  requireValid(hashTagged('registry', checkerKeys) === spec.registryHash, `the checker keys do not have the registry hash ${spec.registryHash}`);
  return createChain(id, genesis, Registry.createFromGenesis(checkerKeys, keyTotal));
}

/** Is `verifyGenesis` in `verifier`, which then holds the chain's checker keys and verifies its certificates. */
export function verifyGenesisNatively(verifier: NativeVerifier, genesisHash: Hex, genesisBase64: string): Chain {
  const { genesis, pool } = NativePool.openGenesis(verifier, genesisHash, genesisBase64);
  return createChain(genesisHash, genesis, pool);
}

export const getLatestEpoch = ({ epochs }: Chain): Epoch => getElement(epochs, epochs.length - 1);

/** Returns the epoch of the block with `number`. */
export function getEpoch({ epochs }: Chain, number: bigint): Epoch {
  let index = epochs.length - 1;
  while (index > 0 && number < getElement(epochs, index).firstNumber) index--;
  return getElement(epochs, index);
}

/** Returns the epoch whose pool authors and confirms the lists of `slot`. The last slot of version 1 keeps that version's rules. */
export function getListEpoch(chain: Chain, slot: bigint): Epoch {
  const epoch = getEpoch(chain, slot);
  return epoch.version === 1 ? epoch : getEpoch(chain, slot + 1n);
}

/** Reports whether `header` may belong to an epoch after the known ones. */
export function hasUnknownEpoch(chain: Chain, header: Header): boolean {
  const latest = getLatestEpoch(chain);
  return header.version === 3 && header.number >= latest.firstNumber && (latest.version !== 3 || header.registryHash !== latest.hash);
}

export const hasEpoch = ({ epochs }: Chain, hash: Hex): boolean => epochs.some((epoch) => epoch.index > 0 && epoch.hash === hash);

/** Reports whether `header` announces an epoch whose parameters are unknown. */
export const lacksAnnouncedEpoch = (chain: Chain, { nextEpochHash = ZERO_HASH }: Header): boolean => nextEpochHash !== ZERO_HASH && !hasEpoch(chain, nextEpochHash);

/** Returns how many blocks follow `number` within `durationMs`, if each takes the interval of its own epoch. */
export function countBlocks(chain: Chain, number: bigint, durationMs: number): number {
  let [epoch, count] = [getEpoch(chain, number + 1n), 0];
  for (const next of chain.epochs.slice(epoch.index + 1)) {
    const remainingCount = Number(next.firstNumber - 1n - number) - count;
    const remainingMs = remainingCount * epoch.parameters.blockIntervalMs;
    if (durationMs < remainingMs) break;
    [epoch, count, durationMs] = [next, count + remainingCount, durationMs - remainingMs];
  }
  return count + Math.floor(durationMs / epoch.parameters.blockIntervalMs);
}

/** Throws `invalid_proof` unless `header` has the encoding of the version of `epoch`. */
export function checkHeaderVersion(epoch: Epoch, header: Header): void {
  requireValid((header.version === 3) === (epoch.version === 3), `the header at height ${header.height} does not have the encoding of protocol version ${epoch.version}`);
}

/** Returns the genesis hash. */
export function hashSpec(spec: Spec): Hex {
  return hashTagged('genesis', encode(Spec, spec));
}

/** Returns the unsigned certificate of number 0. */
export function buildGenesisCertificate({ id, spec }: Chain): Certificate {
  const header = {
    version: 1,
    chainId: id,
    height: 0n,
    number: 0n,
    timestampMs: spec.timestampMs,
    parentHash: ZERO_HASH,
    parentCertificateHash: ZERO_HASH,
    registryHash: spec.registryHash,
    stateRoot: spec.stateRoot,
    transactionCount: 0,
    descriptorRoot: ZERO_HASH,
    resolvedListsHash: ZERO_HASH,
  };
  return { header, seal: new Uint8Array(96), listSet: [], signers: new Uint8Array(), backups: [], signature: new Uint8Array(96) };
}

import type { PublicKey } from '../bls/library.ts';
import type { Hex } from '../bytes.ts';
import { requireCondition, requireValid } from '../errors.ts';
import { decode, encode } from './codec.ts';
import { hashTagged, ZERO_HASH } from './hashes.ts';
import { Registry } from './registry.ts';
import { BLS_KEY_SIZE, LightGenesis, Spec, type Certificate, type Parameters } from './structures.ts';

/** A genesis that matches its pinned hash: everything that a verifier trusts. */
export interface Chain {
  /** The genesis hash. */
  readonly id: Hex;
  readonly spec: Spec;
  readonly parameters: Parameters;
  readonly sealKey: PublicKey;
  readonly registry: Registry;
  /** Unverified: the genesis hash does not cover it. */
  readonly predecessorCertificate: Uint8Array;
}

/** Verifies an encoded LightGenesis against the pinned `genesisHash`. `keyTotal` is a stored `registry.getTotal()`. */
export function verifyGenesis(genesisHash: Hex, bytes: Uint8Array, keyTotal?: PublicKey): Chain {
  const { spec, checkerKeys, predecessorCertificate } = decode(LightGenesis, bytes);
  const id = hashSpec(spec);
  const { parameters } = spec;
  requireCondition(id === genesisHash, 'wrong_chain', `the genesis has hash ${id}, expected ${genesisHash}`);
  requireValid(parameters.bucketCount <= parameters.checkerCount, `bucket_count ${parameters.bucketCount} exceeds checker_count ${parameters.checkerCount}`);
  requireValid(checkerKeys.length === parameters.checkerCount * BLS_KEY_SIZE, `${checkerKeys.length} bytes of checker keys for ${parameters.checkerCount} checkers`);
  requireValid(hashTagged('registry', checkerKeys) === spec.registryHash, `the checker keys do not have the registry hash ${spec.registryHash}`);
  return { id, spec, parameters, sealKey: spec.sealKey, registry: new Registry(checkerKeys, keyTotal), predecessorCertificate };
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

import { bls12_381 } from '@noble/curves/bls12-381.js';
import { bytesToNumberBE } from '@noble/curves/utils.js';
import type { Aggregate, BlsLibrary, PublicKey } from '../bls/library.ts';
import { nobleLibrary } from '../bls/noble.ts';
import { concatBytes } from '../bytes.ts';
import { convertFailure, requireValid } from '../errors.ts';

const { Fp } = bls12_381.fields;

let library = nobleLibrary;

/** Makes every later verification in this process use `next`. */
export function setBlsLibrary(next: BlsLibrary): void {
  library = next;
}

/** Reports whether `key` is an uncompressed point of the curve with a nonzero x. The subgroup is not checked. */
export function isOnCurve(key: PublicKey): boolean {
  const [x, y] = [bytesToNumberBE(key.subarray(0, Fp.BYTES)), bytesToNumberBE(key.subarray(Fp.BYTES))];
  return Fp.isValidNot0(x) && Fp.isValid(y) && Fp.sqr(y) === Fp.add(Fp.mul(Fp.sqr(x), x), 4n);
}

const isInfinity = ([flags = 0]: Uint8Array) => (flags & 0x40) !== 0;

export const sumKeys = (keys: PublicKey[]): PublicKey => library.sumKeys(keys);
export const negateKey = (key: PublicKey): PublicKey => concatBytes(key.subarray(0, Fp.BYTES), Fp.toBytes(Fp.neg(Fp.fromBytes(key.subarray(Fp.BYTES)))));

/** Throws `invalid_proof` unless each of `aggregates` is valid. `name` describes the signatures in the error. */
export function verifyAggregates(name: string, ...aggregates: Aggregate[]): void {
  requireValid(aggregates.every(({ signature, terms }) => !isInfinity(signature) && !terms.some(({ key }) => isInfinity(key))), `${name}: a key or a signature is the point at infinity`);
  requireValid(convertFailure('invalid_proof', `${name}: a BLS signature is not a point of G2`, () => library.verifyAggregates(aggregates)), `${name}: the BLS signature is invalid`);
}

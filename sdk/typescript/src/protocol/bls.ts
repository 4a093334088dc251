import { bls12_381 } from '@noble/curves/bls12-381.js';
import { sha256 } from '@noble/hashes/sha2.js';
import { bytesToHex, encodeText } from '../bytes.ts';
import { BucketchainError, describeError, requireValid } from '../errors.ts';
import type { PublicKey } from './registry.ts';

const { G1, G2, fields, utils } = bls12_381;
type G2Point = typeof G2.Point.BASE;

const CIPHERSUITE = encodeText('BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_');

/** The claim that `signature` aggregates, for each term, the signature of `message` under `key`. */
export interface Aggregate {
  signature: Uint8Array;
  terms: { key: PublicKey; message: Uint8Array }[];
}

/** Returns the point that signers of `message` multiply. */
export function hashToG2(message: Uint8Array): G2Point {
  return G2.hashToCurve(message, { DST: CIPHERSUITE });
}

function decodeSignature(bytes: Uint8Array): G2Point {
  let point: G2Point;
  try {
    point = bls12_381.longSignatures.Signature.fromBytes(bytes);
  } catch (error) {
    throw new BucketchainError('invalid_proof', `a BLS signature is not a point of G2: ${describeError(error)}`);
  }
  requireValid(!point.is0(), 'a BLS signature is the point at infinity');
  return point;
}

/** Returns a non-zero 128-bit coefficient that depends on every input, so that the signer cannot choose it (Fiat-Shamir). */
function deriveCoefficient(aggregates: Aggregate[]): bigint {
  const hasher = sha256.create();
  for (const { signature, terms } of aggregates) {
    hasher.update(signature);
    for (const { key, message } of terms) hasher.update(sha256(message)).update(sha256(encodeText(`${key.X},${key.Y},${key.Z}`)));
  }
  return BigInt(`0x${bytesToHex(hasher.digest().subarray(0, 16))}`) + 1n;
}

/**
 * Throws `invalid_proof` unless `first` and `second` are each valid. They share one multi-pairing, in which `second` is
 * scaled by an unpredictable coefficient: without it, errors in the two signatures could cancel.
 * Keys must be in the subgroup. `name` describes the signatures in the error.
 */
export function verifyAggregates(name: string, first: Aggregate, second?: Aggregate): void {
  let signature = decodeSignature(first.signature);
  let { terms } = first;
  if (second) {
    const coefficient = deriveCoefficient([first, second]);
    signature = signature.add(decodeSignature(second.signature).multiplyUnsafe(coefficient));
    terms = terms.concat(second.terms.map(({ key, message }) => ({ key: key.multiplyUnsafe(coefficient), message })));
  }
  requireValid(!signature.is0() && terms.every(({ key }) => !key.is0()), `${name}: a sum of keys or signatures is the point at infinity`);
  const pairs = [{ g1: G1.Point.BASE.negate(), g2: signature }, ...terms.map(({ key, message }) => ({ g1: key, g2: hashToG2(message) }))];
  // pairingBatch would repeat a subgroup check on every point.
  const product = bls12_381.millerLoopBatch(pairs.map(({ g1, g2 }) => {
    const { x, y } = g1.toAffine();
    return [utils.calcPairingPrecomputes(g2), x, y];
  }));
  requireValid(fields.Fp12.eql(fields.Fp12.finalExponentiate(product), fields.Fp12.ONE), `${name}: the BLS signature is invalid`);
}

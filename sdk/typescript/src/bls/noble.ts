// The library in plain JavaScript. journal/phone-client.md has the measurements behind each choice.
import { bls12_381 } from '@noble/curves/bls12-381.js';
import { sha256 } from '@noble/hashes/sha2.js';
import { bytesToHex, encodeText } from '../bytes.ts';
import { getElement } from '../errors.ts';
import { cacheDecodedKeys, CIPHERSUITE, type Aggregate, type BlsLibrary } from './library.ts';

const { G1: { Point }, G2, fields: { Fp, Fp12 }, utils } = bls12_381;
const MODULUS = Fp.ORDER;

interface AffinePoint {
  x: bigint;
  y: bigint;
}

/** Below this many points, a field inversion costs more than affine additions save. */
const MIN_BATCH_SIZE = 16;

const decodeKey = cacheDecodedKeys((key): AffinePoint => ({ x: BigInt(`0x${bytesToHex(key.subarray(0, 48))}`), y: BigInt(`0x${bytesToHex(key.subarray(48))}`) }));

function convertToProjective({ x, y }: AffinePoint): typeof Point.BASE {
  return Point.fromAffine({ x: Fp.create(x), y: Fp.create(y) });
}

/**
 * Adds points in pairs, level by level, with one shared inversion per level: 6 multiplications an addition.
 * Intermediate coordinates lie between -MODULUS and MODULUS, which saves the sign corrections.
 */
function sumAffinePoints(points: AffinePoint[]): typeof Point.BASE {
  // Pairs with equal x (a doubling or a cancellation) have no affine slope. They go to the complete formulas.
  const remainder: AffinePoint[] = [];
  let level = points;
  while (level.length >= MIN_BATCH_SIZE) {
    const pairs: { left: AffinePoint; right: AffinePoint; difference: bigint; prefixProduct: bigint }[] = [];
    let product = 1n;
    for (let index = 0; index + 1 < level.length; index += 2) {
      const left = getElement(level, index);
      const right = getElement(level, index + 1);
      const difference = right.x - left.x;
      const nextProduct = (product * difference) % MODULUS;
      if (nextProduct === 0n) {
        remainder.push(left, right);
      } else {
        pairs.push({ left, right, difference, prefixProduct: product });
        product = nextProduct;
      }
    }
    if (level.length % 2 === 1) remainder.push(getElement(level, level.length - 1));
    let inverse = Fp.inv(Fp.create(product));
    level = pairs.reverse().map(({ left, right, difference, prefixProduct }) => {
      const slope = (((inverse * prefixProduct) % MODULUS) * (right.y - left.y)) % MODULUS;
      inverse = (inverse * difference) % MODULUS;
      const x = (slope * slope - left.x - right.x) % MODULUS;
      return { x, y: (slope * (left.x - x) - left.y) % MODULUS };
    });
  }
  return level.concat(remainder).map(convertToProjective).reduce((sum, point) => sum.add(point), Point.ZERO);
}

/** Returns the point that signers of `message` multiply. */
export function hashToG2(message: Uint8Array): typeof G2.Point.BASE {
  return G2.hashToCurve(message, { DST: encodeText(CIPHERSUITE) });
}

/** Returns a non-zero 128-bit coefficient that depends on every input, so that the signer cannot choose it (Fiat-Shamir). */
function deriveCoefficient(aggregates: Aggregate[], index: number): bigint {
  const hasher = sha256.create().update(Uint8Array.of(index));
  for (const { signature, terms } of aggregates) {
    hasher.update(signature);
    for (const { key, message } of terms) hasher.update(sha256(message)).update(key);
  }
  return BigInt(`0x${bytesToHex(hasher.digest().subarray(0, 16))}`) + 1n;
}

export const nobleLibrary: BlsLibrary = {
  sumKeys: (keys) => sumAffinePoints(keys.map(decodeKey)).toBytes(false),

  /** The aggregates share one multi-pairing. Without the coefficients, errors in two signatures could cancel. */
  verifyAggregates(aggregates) {
    let signatureSum = G2.Point.ZERO;
    const pairs = aggregates.flatMap(({ signature, terms }, index) => {
      const coefficient = index === 0 ? 1n : deriveCoefficient(aggregates, index);
      signatureSum = signatureSum.add(bls12_381.longSignatures.Signature.fromBytes(signature).multiplyUnsafe(coefficient));
      return terms.map(({ key, message }) => ({ g1: Point.fromAffine(decodeKey(key)).multiplyUnsafe(coefficient), g2: hashToG2(message) }));
    });
    if (signatureSum.is0()) return false;
    // pairingBatch would repeat a subgroup check on every point.
    const product = bls12_381.millerLoopBatch([{ g1: Point.BASE.negate(), g2: signatureSum }, ...pairs].map(({ g1, g2 }) => {
      const { x, y } = g1.toAffine();
      return [utils.calcPairingPrecomputes(g2), x, y];
    }));
    return Fp12.eql(Fp12.finalExponentiate(product), Fp12.ONE);
  },
};

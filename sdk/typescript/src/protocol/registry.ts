// Sums of checker keys. journal/phone-client.md has the measurements behind each choice.
import { bls12_381 } from '@noble/curves/bls12-381.js';
import { bytesToHex } from '../bytes.ts';
import { getElement } from '../errors.ts';
import { BLS_KEY_SIZE } from './structures.ts';

const { Point } = bls12_381.G1;
const { Fp } = bls12_381.fields;
const MODULUS = Fp.ORDER;

/** A point of G1. */
export type PublicKey = typeof Point.BASE;

interface AffinePoint {
  x: bigint;
  y: bigint;
}

/** Below this many points, a field inversion costs more than affine additions save. */
const MIN_BATCH_SIZE = 16;

function decodeAffinePoint(bytes: Uint8Array): AffinePoint {
  const digits = bytesToHex(bytes);
  return { x: BigInt(`0x${digits.slice(0, BLS_KEY_SIZE)}`), y: BigInt(`0x${digits.slice(BLS_KEY_SIZE)}`) };
}

/** Decodes an uncompressed key without curve or subgroup checks. It must come from a pinned genesis, or be a sum of such keys. */
export function decodeTrustedKey(bytes: Uint8Array): PublicKey {
  return Point.fromAffine(decodeAffinePoint(bytes));
}

function convertToProjective({ x, y }: AffinePoint): PublicKey {
  return Point.fromAffine({ x: Fp.create(x), y: Fp.create(y) });
}

/**
 * Adds points in pairs, level by level, with one shared inversion per level: 6 multiplications an addition.
 * Intermediate coordinates lie between -MODULUS and MODULUS, which saves the sign corrections.
 */
function sumAffinePoints(points: AffinePoint[]): PublicKey {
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

/** The checker keys of a pinned genesis. A key is decoded when it is first used. */
export class Registry {
  private readonly bytes: Uint8Array;
  private readonly points: (AffinePoint | undefined)[];
  private total: PublicKey | undefined;

  /** `total`, if given, must be what `getTotal` returned for the same `bytes`. */
  constructor(bytes: Uint8Array, total?: PublicKey) {
    this.bytes = bytes;
    this.points = new Array<AffinePoint | undefined>(bytes.length / BLS_KEY_SIZE).fill(undefined);
    this.total = total;
  }

  /** Returns the sum of all keys. */
  getTotal(): PublicKey {
    return (this.total ??= this.sumKeys(this.points.map((_, checker) => checker)));
  }

  /** Returns the sum of the keys of `checkers`, which must be pool indexes. */
  sumKeys(checkers: number[]): PublicKey {
    return sumAffinePoints(checkers.map((checker) => (this.points[checker] ??= decodeAffinePoint(this.bytes.subarray(checker * BLS_KEY_SIZE, (checker + 1) * BLS_KEY_SIZE)))));
  }

  /** Returns the sum of all keys but those of `absentCheckers`, which must be unique. */
  sumKeysExcept(absentCheckers: number[]): PublicKey {
    return this.getTotal().subtract(this.sumKeys(absentCheckers));
  }
}

import type { PublicKey } from '../bls/library.ts';
import { negateKey, sumKeys } from './bls.ts';
import { BLS_KEY_SIZE } from './structures.ts';

/** The checker keys of a pinned genesis. */
export class Registry {
  private readonly bytes: Uint8Array;
  private readonly keys: (PublicKey | undefined)[];
  private total: PublicKey | undefined;

  /** `total`, if given, must be what `getTotal` returned for the same `bytes`. */
  constructor(bytes: Uint8Array, total?: PublicKey) {
    this.bytes = bytes;
    this.keys = new Array<PublicKey | undefined>(bytes.length / BLS_KEY_SIZE).fill(undefined);
    this.total = total;
  }

  /** Returns the sum of all keys. */
  getTotal(): PublicKey {
    return (this.total ??= this.sumKeys(this.keys.map((_, checker) => checker)));
  }

  /** Returns the sum of `otherKeys` and the keys of `checkers`, which must be pool indexes. */
  sumKeys(checkers: number[], ...otherKeys: PublicKey[]): PublicKey {
    return sumKeys(checkers.map((checker) => (this.keys[checker] ??= this.bytes.subarray(checker * BLS_KEY_SIZE, (checker + 1) * BLS_KEY_SIZE))).concat(otherKeys));
  }

  /** Returns the sum of all keys but those of `absentCheckers`, which must be unique. */
  sumKeysExcept(absentCheckers: number[]): PublicKey {
    return absentCheckers.length === 0 ? this.getTotal() : negateKey(this.sumKeys(absentCheckers, negateKey(this.getTotal())));
  }
}

import type { PublicKey } from '../bls/library.ts';
import { listIndexes } from './bitmap.ts';
import { negateKey, sumKeys, verifyAggregates } from './bls.ts';
import { BLS_KEY_SIZE, type EpochRecord } from './structures.ts';

type PoolChange = Pick<EpochRecord, 'removed' | 'added'>;

/** Every key of one chain's pools. The genesis keys come first, and each is sliced on first use. */
class KeyTable {
  private readonly genesisBytes: Uint8Array;
  private readonly keys: (PublicKey | undefined)[];

  constructor(genesisBytes: Uint8Array) {
    this.genesisBytes = genesisBytes;
    this.keys = new Array<PublicKey | undefined>(genesisBytes.length / BLS_KEY_SIZE).fill(undefined);
  }

  getKey(position: number): PublicKey {
    return (this.keys[position] ??= this.genesisBytes.subarray(position * BLS_KEY_SIZE, (position + 1) * BLS_KEY_SIZE));
  }

  /** Returns the position of the first of `keys`. */
  appendKeys(keys: PublicKey[]): number {
    return this.keys.push(...keys) - keys.length;
  }
}

/** How a pool follows from the one before it. */
interface Derivation extends PoolChange {
  previous: Registry;
  firstAddedPosition: number;
}

/** Returns the table positions of a pool, from those of the previous one. It copies whole runs of unchanged checkers. */
function applyChange(previous: Uint32Array, { removed, added, firstAddedPosition }: Derivation): Uint32Array {
  const positions = new Uint32Array(previous.length - removed.length + added.length);
  for (let source = 0, target = 0, removedCount = 0, addedCount = 0; target < positions.length; ) {
    const [nextRemoved, nextAdded] = [removed[removedCount] ?? previous.length, added[addedCount]?.index ?? positions.length];
    const runLength = Math.min(nextRemoved - source, nextAdded - target);
    if (target === nextAdded) {
      positions[target++] = firstAddedPosition + addedCount++;
    } else if (source === nextRemoved) {
      source++;
      removedCount++;
    } else {
      positions.set(previous.subarray(source, (source += runLength)), target);
      target += runLength;
    }
  }
  return positions;
}

/** The checker keys of one epoch, for verification in JavaScript. */
export class Registry {
  readonly size: number;
  /** The result of `getTotal`, if it is known. */
  total: PublicKey | undefined;
  private readonly table: KeyTable;
  /** Undefined in the genesis epoch. */
  private readonly derivation: Derivation | undefined;
  /** Each checker's position in `table`. It is computed on first use. */
  private positions: Uint32Array | undefined;

  private constructor(table: KeyTable, size: number, total: PublicKey | undefined, derivation?: Derivation) {
    this.table = table;
    this.size = size;
    this.total = total;
    this.derivation = derivation;
  }

  /** `total`, if given, must be what `getTotal` returned for the same `bytes`. */
  static createFromGenesis(bytes: Uint8Array, total?: PublicKey): Registry {
    return new Registry(new KeyTable(bytes), bytes.length / BLS_KEY_SIZE, total);
  }

  /** Returns the next epoch's keys. The indexes of `change` must be ascending and in range. */
  deriveNext({ removed, added }: PoolChange, total?: PublicKey): Registry {
    const firstAddedPosition = this.table.appendKeys(added.map(({ key }) => key));
    return new Registry(this.table, this.size - removed.length + added.length, total, { previous: this, removed, added, firstAddedPosition });
  }

  /** Returns the sum of all keys. */
  getTotal(): PublicKey {
    if (this.total) return this.total;
    const { derivation } = this;
    const previousTotal = derivation?.previous.total;
    return (this.total = previousTotal
      ? sumKeys([previousTotal, ...derivation.previous.listKeys(derivation.removed).map(negateKey), ...derivation.added.map(({ key }) => key)])
      : this.sumKeys(Array.from({ length: this.size }, (_, checker) => checker)));
  }

  /** Returns the sum of the keys of `checkers`, which must be pool indexes. */
  sumKeys(checkers: number[]): PublicKey {
    return sumKeys(this.listKeys(checkers));
  }

  /** Returns the sum of all keys but those of `absentCheckers`, which must be unique. */
  sumKeysExcept(absentCheckers: number[]): PublicKey {
    return absentCheckers.length === 0 ? this.getTotal() : negateKey(sumKeys([...this.listKeys(absentCheckers), negateKey(this.getTotal())]));
  }

  /** Throws `invalid_proof` unless exactly the checkers of the bitmap `signers` signed `message`. `name` describes the signature in the error. */
  verifySignature(name: string, signers: Uint8Array, message: Uint8Array, signature: Uint8Array): void {
    const absentCheckers = listIndexes(signers, this.size, false);
    const key = 2 * absentCheckers.length < this.size ? this.sumKeysExcept(absentCheckers) : this.sumKeys(listIndexes(signers, this.size, true));
    verifyAggregates(name, { signature, terms: [{ key, message }] });
  }

  private listKeys(checkers: number[]): PublicKey[] {
    if (!this.derivation) return checkers.map((checker) => this.table.getKey(checker));
    const positions = (this.positions ??= Registry.takePositions(this));
    return checkers.map((checker) => this.table.getKey(positions[checker] ?? 0));
  }

  /** Replays the changes since the nearest pool with positions. That pool loses them, so that a catch-up does not keep 80 KB for each epoch. */
  private static takePositions(registry: Registry): Uint32Array {
    const derivations: Derivation[] = [];
    let base = registry;
    for (; base.derivation && !base.positions; base = base.derivation.previous) derivations.push(base.derivation);
    const basePositions = base.positions ?? new Uint32Array(base.size).map((_, checker) => checker);
    base.positions = undefined;
    return derivations.reduceRight(applyChange, basePositions);
  }
}

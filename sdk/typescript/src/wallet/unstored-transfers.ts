// An account's history may exceed the storage's quota. The transfers that do not fit stay in memory, and each process searches them again.
import type { Hex } from '../bytes.ts';
import { isStorageFull, type KeyValueStorage } from '../client/storage.ts';
import { mergeRange, type NonceSet } from './nonce-set.ts';
import type { PaymentRecord } from './records.ts';

/** The most characters that one imported transfer adds to the storage. */
const MAX_IMPORT_SIZE = 1024;
/** Beside a page of imports, this many characters must be free for each nonce that the storage lacks, up to MAX_RESERVED_SIZE. A transfer without a memo takes 200. */
const RESERVED_SIZE_PER_NONCE = 256;
const MAX_RESERVED_SIZE = 512 << 10;

/** The imported transfers that only this process knows. The caller holds the lock of the wallet's state. */
export class UnstoredTransfers {
  /** Their nonces, which the stored state does not count as known. */
  nonces: NonceSet = [];
  readonly records = new Map<Hex, PaymentRecord>();
  private readonly storage: KeyValueStorage;
  private readonly probeKey: string;
  private isStorageFull = false;
  private isProbeRemoved = false;

  constructor(storage: KeyValueStorage, probeKey: string) {
    this.storage = storage;
    this.probeKey = probeKey;
  }

  /** Reports whether `importCount` more imports leave space for the wallet's own payments. A storage does not state its quota, so this writes a temporary value. */
  async probeFreeSpace(importCount: number, unknownNonceCount: bigint): Promise<boolean> {
    if (this.isStorageFull) return false;
    this.isProbeRemoved = false;
    try {
      await this.storage.setItem(this.probeKey, '0'.repeat(importCount * MAX_IMPORT_SIZE + Math.min(Number(unknownNonceCount) * RESERVED_SIZE_PER_NONCE, MAX_RESERVED_SIZE)));
    } catch (error) {
      if (!isStorageFull(error)) throw error;
      this.isStorageFull = true;
    }
    await this.removeProbe();
    return !this.isStorageFull;
  }

  /** Its first call removes the temporary value of a process that crashed. */
  async removeProbe(): Promise<void> {
    if (!this.isProbeRemoved) await this.storage.removeItem(this.probeKey);
    this.isProbeRemoved = true;
  }

  /** Keeps `record` without its receipt, unless `name` has an executed transfer. */
  addRecord(name: Hex, record: PaymentRecord): void {
    if (this.records.get(name)?.outcome?.kind === 'final') return;
    // The memo may be a view of the receipt's buffer.
    const transfer = { ...record.transfer, memo: record.transfer.memo.slice() };
    this.records.set(name, { ...record, transfer, outcome: record.outcome && { ...record.outcome, receipt: undefined }, importedName: name });
  }

  addNonce(nonce: bigint): void {
    this.nonces = mergeRange(this.nonces, { start: nonce, end: nonce + 1n });
  }
}

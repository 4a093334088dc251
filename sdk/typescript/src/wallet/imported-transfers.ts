// The account's transfers that a history search found. An account may have thousands, so they are stored without receipts and share values.
import type { Hex } from '../bytes.ts';
import { StoredValue, type KeyValueStorage } from '../client/storage.ts';
import { ImportedPartition, NO_REQUEUE_FLAGS, type PaymentRecord } from './records.ts';

/** The hexadecimal digits of a record's name that select its partition. */
const PARTITION_DIGIT_COUNT = 2;

/** A map from record names to closed payments. The caller holds the lock of the wallet's state. */
export class ImportedTransfers {
  private readonly storage: KeyValueStorage;
  private readonly keyPrefix: string;
  private readonly senderKey: Hex;
  private readonly partitions = new Map<string, StoredValue<ImportedPartition>>();

  constructor(storage: KeyValueStorage, keyPrefix: string, senderKey: Hex) {
    this.storage = storage;
    this.keyPrefix = keyPrefix;
    this.senderKey = senderKey;
  }

  async readRecord(name: Hex): Promise<PaymentRecord | undefined> {
    const entry = (await this.getPartition(name).read())?.find((other) => other.name === name);
    if (!entry) return undefined;
    const { chainId, isExecuted, transfer } = entry;
    const outcome = { kind: isExecuted ? 'final' : 'failed', receipt: undefined } as const;
    return { idempotencyKey: '', chainId, transfer: { ...transfer, senderKey: this.senderKey, signature: new Uint8Array(64) }, deadline: undefined, outcome, ...NO_REQUEUE_FLAGS, importedName: name };
  }

  async writeRecord(name: Hex, { chainId, transfer, outcome }: PaymentRecord): Promise<void> {
    const partition = this.getPartition(name);
    const entries = ((await partition.read()) ?? []).filter((entry) => entry.name !== name);
    await partition.write([...entries, { name, chainId, isExecuted: outcome?.kind === 'final', transfer }]);
  }

  async removeRecord(name: Hex): Promise<void> {
    const partition = this.getPartition(name);
    const entries = await partition.read();
    if (entries?.some((entry) => entry.name === name)) await partition.write(entries.filter((entry) => entry.name !== name));
  }

  private getPartition(name: Hex): StoredValue<ImportedPartition> {
    const key = this.keyPrefix + name.slice(0, PARTITION_DIGIT_COUNT);
    const partition = this.partitions.get(key) ?? new StoredValue(this.storage, key, ImportedPartition);
    this.partitions.set(key, partition);
    return partition;
  }
}

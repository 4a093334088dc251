// The payments that have an outcome, each in its own value or among the imported transfers. The caller holds the lock of the wallet's state.
import { sha256 } from '@noble/hashes/sha2.js';
import { bytesToHex, concatBytes, encodeText, type Hex } from '../bytes.ts';
import { listStorageKeys, StoredValue, type KeyValueStorage } from '../client/storage.ts';
import { hasErrorCode, requireCondition } from '../errors.ts';
import { areTextsEquivalent, canonicalizeText, deriveCanonicalReference, listAliasReferences, listInvisiblyPaddedKeyForms, listKeyForms, listKeyReferences, listPaddedKeyForms, listTransferReferences, normalizeMemo } from '../protocol/canonical-text.ts';
import type { VerifiedReceipt } from '../protocol/receipt.ts';
import { deriveReference, splitMemo } from '../protocol/reference.ts';
import { ImportedTransfers } from './imported-transfers.ts';
import { convertReceipt } from './outcome.ts';
import { PaidIndex } from './paid-index.ts';
import { decodeEarlierRecord, isDead, PaymentRecord, type IndexSegment, type PaymentTerms, type WalletState } from './records.ts';
import { UnstoredTransfers } from './unstored-transfers.ts';

const isFinal = (record: PaymentRecord | undefined): boolean => record?.outcome?.kind === 'final';
const removeReceipt = (record: PaymentRecord): PaymentRecord => ({ ...record, outcome: { kind: 'final', receipt: undefined } });

const RECORD_NAME_PATTERN = /^([0-9a-f]{32}){1,2}$/;

/** Storage version 1 names a record by the hash of its key. */
const deriveVersion1Name = (keyForm: string): Hex => bytesToHex(sha256(encodeText(keyForm)));

/** Returns the name of the record of a transfer without a reference. */
function hashTerms({ recipient, amount, memo }: Pick<PaymentTerms, 'recipient' | 'amount' | 'memo'>): Hex {
  const text = normalizeMemo(memo);
  return bytesToHex(sha256(concatBytes(encodeText(`terms/${recipient}/${amount}/`), text === undefined ? memo : encodeText(text))).subarray(0, 16));
}

export type ImportTarget = 'value' | 'partition' | 'memory';

/** A record is named by its reference. The methods that store one return the names that the index must get. */
export class ClosedPayments {
  readonly index: PaidIndex;
  readonly unstored: UnstoredTransfers;
  private readonly imported: ImportedTransfers;
  private readonly storage: KeyValueStorage;
  private readonly keyPrefix: string;
  private readonly senderKey: Hex;

  constructor(storage: KeyValueStorage, keyPrefix: string, senderKey: Hex) {
    this.index = new PaidIndex(storage, `${keyPrefix}index/`);
    this.unstored = new UnstoredTransfers(storage, `${keyPrefix}probe`);
    this.imported = new ImportedTransfers(storage, `${keyPrefix}imported/`, senderKey);
    this.storage = storage;
    this.keyPrefix = keyPrefix;
    this.senderKey = senderKey;
  }

  /** Returns the record of each key, in any of its forms. It throws `invalid_storage` if `paidIndex` names one that is lost. */
  async findRecords({ paidIndex, earlierNonces, hasImports }: WalletState, idempotencyKeys: string[]): Promise<(PaymentRecord | undefined)[]> {
    const isIndexed = await this.index.loadNames(paidIndex);
    return Promise.all(idempotencyKeys.map(async (idempotencyKey) => {
      const canonicalKey = canonicalizeText(idempotencyKey);
      let dead: PaymentRecord | undefined;
      const forms = listKeyForms(idempotencyKey);
      for (const form of new Set([...forms, ...(hasImports || earlierNonces.length > 0 ? listPaddedKeyForms(idempotencyKey) : listInvisiblyPaddedKeyForms(idempotencyKey))])) {
        const reference = deriveReference(this.senderKey, form);
        let record: PaymentRecord | undefined;
        if (forms.includes(form)) record = (await this.findRecord(reference)) ?? (await this.getValue(deriveVersion1Name(form)).read());
        else if (isIndexed(reference) || this.unstored.records.has(reference)) record = await this.findRecord(reference);
        // The index lacks the records of an earlier storage version.
        else if (earlierNonces.length > 0) record = await this.getValue(reference).read();
        requireCondition(!record?.idempotencyKey || areTextsEquivalent(record.idempotencyKey, idempotencyKey), 'invalid_storage', `the stored payment of ${JSON.stringify(idempotencyKey)} belongs to another idempotency key`);
        if (record && !isDead(record)) return record;
        requireCondition(!isIndexed(reference), 'invalid_storage', `payment ${JSON.stringify(idempotencyKey)} is final, and the storage has lost its record ${reference}`);
        if (record && (!dead || form === canonicalKey)) dead = record;
      }
      return dead;
    }));
  }

  /** Returns for each of `payments` an executed transfer without a reference that has its terms, unless it has `allowSameTerms`. */
  async findSameTerms(paidIndex: IndexSegment, payments: PaymentTerms[]): Promise<(PaymentRecord | undefined)[]> {
    const isIndexed = await this.index.loadNames(paidIndex);
    return Promise.all(payments.map(async (terms) => {
      const name = hashTerms(terms);
      if (terms.allowSameTerms) return undefined;
      if (!isIndexed(name)) return this.unstored.records.get(name);
      const record = await this.imported.readRecord(name);
      requireCondition(record, 'invalid_storage', `a transfer has the terms of payment ${JSON.stringify(terms.idempotencyKey)}, and the storage has lost its record ${name}`);
      return record;
    }));
  }

  /** Stores a payment of this storage. One of an earlier release may have the reference of a key that is not canonical, and is then stored under both. */
  async saveRecord(record: PaymentRecord): Promise<Hex[]> {
    const { idempotencyKey, transfer } = record;
    const { reference } = splitMemo(transfer.memo);
    const forms = [...listKeyForms(idempotencyKey), ...listPaddedKeyForms(idempotencyKey)];
    const ownName = deriveReference(this.senderKey, forms.find((form) => deriveReference(this.senderKey, form) === reference) ?? idempotencyKey);
    const names = [...new Set([ownName, deriveCanonicalReference(this.senderKey, idempotencyKey)])];
    for (const name of names) await (name === ownName && isFinal(record) ? this.getValue(name).write(record) : this.writeUnlessFinal(name, record));
    return isFinal(record) ? names : [];
  }

  /** Stores a transfer that no open payment accounts for: by its reference, or else by its terms if it executed. `target` selects a value with its receipt, a partition without, or memory. */
  async importReceipt(receipt: VerifiedReceipt, target: ImportTarget): Promise<Hex[]> {
    const record = convertReceipt(receipt);
    const names = new Set(listTransferReferences(this.senderKey, receipt));
    if (receipt.reference === undefined && isFinal(record)) names.add(hashTerms(receipt.transfer));
    // The iteration includes the names that it adds.
    for (const name of names) {
      const stored = await this.readIntactRecord(name);
      // An earlier storage version has its own payment only under the key's original form.
      if (stored?.idempotencyKey) for (const alias of [deriveCanonicalReference(this.senderKey, stored.idempotencyKey), ...listAliasReferences(this.senderKey, stored.idempotencyKey)]) names.add(alias);
      // The index may lack the name of a stored record too, and does not get it.
      if (target === 'memory') this.unstored.addRecord(name, record);
      if (isFinal(stored)) continue;
      const hasOwnValue = (await this.storage.getItem(this.keyPrefix + name)) !== null;
      if (target === 'value' || hasOwnValue) await this.getValue(name).write(record);
      // A dead record of a partition would otherwise outlive the process.
      else if (target === 'partition' || stored) await this.imported.writeRecord(name, record);
    }
    return isFinal(record) ? [...names] : [];
  }

  /** Returns the nonces that satisfy `isSelected` and whose transfer an earlier release recorded, with the names for the index. It makes those records findable by any form of their keys. */
  async adoptEarlierRecords(isSelected: (nonce: bigint) => boolean): Promise<{ nonces: bigint[]; names: Hex[] }> {
    const [nonces, names] = [new Set<bigint>(), new Set<Hex>()];
    for (const key of await listStorageKeys(this.storage)) {
      const name = key.slice(this.keyPrefix.length);
      const record = key.startsWith(this.keyPrefix) && RECORD_NAME_PATTERN.test(name) ? await this.readIntactRecord(name) : undefined;
      if (!record || !(isFinal(record) || record.outcome?.kind === 'failed') || !isSelected(record.transfer.nonce)) continue;
      nonces.add(record.transfer.nonce);
      if (!isFinal(record)) continue;
      const { idempotencyKey, transfer } = record;
      const aliases = idempotencyKey ? listAliasReferences(this.senderKey, idempotencyKey) : listTransferReferences(this.senderKey, splitMemo(transfer.memo));
      for (const alias of aliases) await this.writeUnlessFinal(alias, record);
      for (const indexed of [name, ...aliases]) names.add(indexed);
    }
    return { nonces: [...nonces].sort((left, right) => Number(left - right)), names: [...names] };
  }

  /** Stores `receipt` under `name`, if that still is the imported record of its transfer. */
  async attachReceipt(name: Hex, receipt: VerifiedReceipt): Promise<void> {
    const stored = await this.findRecord(name);
    if (stored?.importedName !== undefined && stored.transfer.nonce === receipt.transfer.nonce && receipt.result !== 'skipped') await this.getValue(name).write(convertReceipt(receipt));
  }

  /** Removes the dead records of a key, and only the receipt of a final one, so that the key stays paid. */
  async forgetRecords(idempotencyKey: string): Promise<void> {
    for (const name of new Set([...listKeyReferences(this.senderKey, idempotencyKey), ...listKeyForms(idempotencyKey).map(deriveVersion1Name)])) {
      if (isDead(this.unstored.records.get(name))) this.unstored.records.delete(name);
      const record = await this.readRecord(name);
      if (!record) continue;
      await (isFinal(record) ? this.getValue(name).write(removeReceipt(record)) : this.getValue(name).remove());
      if (!isFinal(record)) await this.imported.removeRecord(name);
    }
  }

  private async writeUnlessFinal(name: Hex, record: PaymentRecord): Promise<void> {
    if (!isFinal(await this.readRecord(name))) await this.getValue(name).write(record);
  }

  /** Returns undefined for a damaged record, which the history can replace. */
  private async readIntactRecord(name: Hex): Promise<PaymentRecord | undefined> {
    try {
      return await this.readRecord(name);
    } catch (error) {
      if (!hasErrorCode(error, 'invalid_storage')) throw error;
      return undefined;
    }
  }

  /** As `readRecord`, with the unstored transfers. A final record precedes a dead one. */
  private async findRecord(name: Hex): Promise<PaymentRecord | undefined> {
    const records = [await this.readRecord(name), this.unstored.records.get(name)];
    return records.find(isFinal) ?? records.find(Boolean);
  }

  /** A record's own value is always the later one. */
  private async readRecord(name: Hex): Promise<PaymentRecord | undefined> {
    return (await this.getValue(name).read()) ?? this.imported.readRecord(name);
  }

  private getValue(name: Hex): StoredValue<PaymentRecord> {
    return new StoredValue(this.storage, this.keyPrefix + name, PaymentRecord, decodeEarlierRecord);
  }
}

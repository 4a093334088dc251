// The payments that have an outcome, each in its own value. The caller holds the lock of the wallet's state.
import { sha256 } from '@noble/hashes/sha2.js';
import { bytesToHex, concatBytes, encodeText, type Hex } from '../bytes.ts';
import { StoredValue, type KeyValueStorage } from '../client/storage.ts';
import { requireCondition } from '../errors.ts';
import { canonicalizeMemo, canonicalizeText, deriveCanonicalReference, listKeyForms, listKeyReferences } from '../protocol/canonical-text.ts';
import type { VerifiedReceipt } from '../protocol/receipt.ts';
import { deriveReference, splitMemo } from '../protocol/reference.ts';
import { convertReceipt } from './outcome.ts';
import { PaidIndex } from './paid-index.ts';
import { decodeEarlierRecord, isDead, PaymentRecord, type IndexSegment, type PaymentTerms } from './records.ts';

const isFinal = (record: PaymentRecord | undefined): boolean => record?.outcome?.kind === 'final';
const removeReceipt = (record: PaymentRecord): PaymentRecord => ({ ...record, outcome: { kind: 'final', receipt: undefined } });

/** Returns the name of the record of a transfer without a reference. */
function hashTerms({ recipient, amount, memo }: Pick<PaymentTerms, 'recipient' | 'amount' | 'memo'>): Hex {
  const text = canonicalizeMemo(memo);
  return bytesToHex(sha256(concatBytes(encodeText(`terms/${recipient}/${amount}/`), text === undefined ? memo : encodeText(text))));
}

/** A record is named by its reference. The methods that store one return the names that the index must get. */
export class ClosedPayments {
  readonly index: PaidIndex;
  private readonly storage: KeyValueStorage;
  private readonly keyPrefix: string;
  private readonly senderKey: Hex;

  constructor(storage: KeyValueStorage, keyPrefix: string, senderKey: Hex) {
    this.index = new PaidIndex(storage, `${keyPrefix}index/`);
    this.storage = storage;
    this.keyPrefix = keyPrefix;
    this.senderKey = senderKey;
  }

  /** Returns the record of each key, in any of its forms. It throws `invalid_storage` if `paidIndex` names one that is lost. */
  async findRecords(paidIndex: IndexSegment, idempotencyKeys: string[]): Promise<(PaymentRecord | undefined)[]> {
    const isIndexed = await this.index.loadNames(paidIndex);
    return Promise.all(idempotencyKeys.map(async (idempotencyKey) => {
      const canonicalKey = canonicalizeText(idempotencyKey);
      let dead: PaymentRecord | undefined;
      for (const form of listKeyForms(idempotencyKey)) {
        const [reference, version1Name] = this.listNames(form);
        const record = (await this.getValue(reference).read()) ?? (await this.getValue(version1Name).read());
        requireCondition(!record?.idempotencyKey || canonicalizeText(record.idempotencyKey) === canonicalKey, 'invalid_storage', `the stored payment of ${JSON.stringify(idempotencyKey)} belongs to another idempotency key`);
        if (record && !isDead(record)) return record;
        requireCondition(!isIndexed(reference), 'invalid_storage', `payment ${JSON.stringify(idempotencyKey)} is final, and storage key ${this.keyPrefix}${reference} has lost its record`);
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
      if (terms.allowSameTerms || !isIndexed(name)) return undefined;
      const record = await this.getValue(name).read();
      requireCondition(record, 'invalid_storage', `storage key ${this.keyPrefix}${name} is missing`);
      return record;
    }));
  }

  /** Stores a payment of this storage. One of an earlier release may have the reference of a key that is not canonical, and is then stored under both. */
  async saveRecord(record: PaymentRecord): Promise<Hex[]> {
    const { idempotencyKey, transfer } = record;
    const ownName = listKeyReferences(this.senderKey, idempotencyKey).find((name) => name === splitMemo(transfer.memo).reference) ?? deriveReference(this.senderKey, idempotencyKey);
    const names = [...new Set([ownName, deriveCanonicalReference(this.senderKey, idempotencyKey)])];
    for (const name of names) await (name === ownName && isFinal(record) ? this.getValue(name).write(record) : this.writeUnlessFinal(name, record));
    return isFinal(record) ? names : [];
  }

  /** Stores a transfer that no open payment accounts for: by its reference, or else by its terms if it executed. */
  async importReceipt(receipt: VerifiedReceipt): Promise<Hex[]> {
    const record = convertReceipt(receipt);
    const name = receipt.reference ?? hashTerms(receipt.transfer);
    if (receipt.reference !== undefined) await this.writeUnlessFinal(name, record);
    else if (isFinal(record)) await this.writeUnlessFinal(name, removeReceipt(record));
    return isFinal(record) ? [name] : [];
  }

  /** Removes the dead records of a key, and only the receipt of a final one, so that the key stays paid. */
  async forgetRecords(idempotencyKey: string): Promise<void> {
    for (const stored of listKeyForms(idempotencyKey).flatMap((form) => this.listNames(form)).map((name) => this.getValue(name))) {
      const record = await stored.read();
      if (record) await (isFinal(record) ? stored.write(removeReceipt(record)) : stored.remove());
    }
  }

  private async writeUnlessFinal(name: Hex, record: PaymentRecord): Promise<void> {
    const stored = this.getValue(name);
    if (!isFinal(await stored.read())) await stored.write(record);
  }

  /** Storage version 1 names a record by the hash of its key. */
  private listNames(keyForm: string): [Hex, Hex] {
    return [deriveReference(this.senderKey, keyForm), bytesToHex(sha256(encodeText(keyForm)))];
  }

  private getValue(name: Hex): StoredValue<PaymentRecord> {
    return new StoredValue(this.storage, this.keyPrefix + name, PaymentRecord, decodeEarlierRecord);
  }
}

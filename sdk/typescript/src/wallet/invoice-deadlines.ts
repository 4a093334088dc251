import type { Hex } from '../bytes.ts';
import type { LightClient } from '../client/light-client.ts';
import { StoredValue } from '../client/storage.ts';
import { convertAddressToHex } from '../protocol/address.ts';
import { deriveCanonicalReference } from '../protocol/canonical-text.ts';
import { countBlocks } from '../protocol/chain.ts';
import { MAX_U64, type Decoded } from '../protocol/codec.ts';
import { deriveAddress } from '../protocol/hashes.ts';
import { INVOICE_KEY_PREFIX } from './invoice.ts';
import { Deadlines, MAX_OPEN_PAYMENT_COUNT } from './records.ts';

/** The expiries of the invoices that a wallet pays. They are stored, because a queued payment may be signed after a restart. */
export class InvoiceDeadlines {
  private readonly client: LightClient;
  private readonly senderKey: Hex;
  private readonly stored: StoredValue<Decoded<typeof Deadlines>>;

  constructor(client: LightClient, senderKey: Hex) {
    this.client = client;
    this.senderKey = senderKey;
    this.stored = new StoredValue(client.storage, `${client.storagePrefix}wallet/${convertAddressToHex(deriveAddress(senderKey))}/deadlines`, Deadlines);
  }

  /** Precedes the storing of the payment, and drops the deadlines that have passed. */
  saveDeadline(idempotencyKey: string, deadlineMs: number): Promise<void> {
    const reference = deriveCanonicalReference(this.senderKey, idempotencyKey);
    return this.stored.runExclusive(async () => {
      const others = ((await this.stored.read()) ?? []).filter((entry) => entry.reference !== reference && entry.deadlineMs > this.client.latestHeader.timestampMs);
      await this.stored.write([...others, { reference, deadlineMs: BigInt(deadlineMs) }].slice(-MAX_OPEN_PAYMENT_COUNT));
    });
  }

  /** Returns the last number that is due before the deadline of a key, and at least the latest verified one. An invoice without a stored deadline has expired. */
  async getLastNumber(idempotencyKey: string): Promise<bigint> {
    if (!idempotencyKey.startsWith(INVOICE_KEY_PREFIX)) return MAX_U64;
    const reference = deriveCanonicalReference(this.senderKey, idempotencyKey);
    const deadlineMs = (await this.stored.read())?.find((entry) => entry.reference === reference)?.deadlineMs ?? 0n;
    const { latestHeader: { number, timestampMs }, chain } = this.client;
    return deadlineMs > timestampMs ? number + BigInt(countBlocks(chain, number, Number(deadlineMs - 1n - timestampMs))) : number;
  }
}

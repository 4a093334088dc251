// Anyone who has a signed prepared payment can post it to a node, so its transfer counts as sent from the moment that it is built.
// Its key is signed at another nonce only once it has expired, or the transfer that used its nonce is known.
import type { Hex } from '../bytes.ts';
import type { LightClient } from '../client/light-client.ts';
import { StoredValue } from '../client/storage.ts';
import { requireCondition } from '../errors.ts';
import { convertAddressToHex } from '../protocol/address.ts';
import { deriveCanonicalReference } from '../protocol/canonical-text.ts';
import { deriveAddress } from '../protocol/hashes.ts';
import type { UnsignedTransfer } from '../protocol/structures.ts';
import { MAX_ENDED_PREPARED_COUNT, MAX_LIVE_PREPARED_COUNT, PreparedNonceList, type PaymentTerms, type PreparedNonce } from './records.ts';

/** The nonces of the transfers that `buildPayment` has returned for one account. */
export class PreparedNonces {
  private readonly client: LightClient;
  private readonly senderKey: Hex;
  private readonly stored: StoredValue<PreparedNonce[]>;

  constructor(client: LightClient, senderKey: Hex) {
    this.client = client;
    this.senderKey = senderKey;
    this.stored = new StoredValue(client.storage, `${client.storagePrefix}wallet/${convertAddressToHex(deriveAddress(senderKey))}/prepared`, PreparedNonceList);
  }

  /** Precedes the return of `transfer` to the app. */
  saveTransfer(idempotencyKey: string, { nonce, expiry }: UnsignedTransfer, accountNonce: bigint): Promise<void> {
    const reference = deriveCanonicalReference(this.senderKey, idempotencyKey);
    return this.stored.runExclusive(async () => {
      const entries = (await this.stored.read()) ?? [];
      const earlier = entries.find((entry) => entry.reference === reference && this.canExecute(entry, accountNonce));
      // A concurrent call may have built the key since its check.
      if (earlier) requireSameNonce(idempotencyKey, earlier, nonce);
      const others = entries.filter((entry) => entry.reference !== reference);
      const [ended, live] = [others.filter((entry) => !this.canExecute(entry, accountNonce)), others.filter((entry) => this.canExecute(entry, accountNonce))];
      requireCondition(live.length < MAX_LIVE_PREPARED_COUNT, 'too_many_payments', `${MAX_LIVE_PREPARED_COUNT} prepared payments can still execute`);
      await this.stored.write([...ended.slice(-MAX_ENDED_PREPARED_COUNT), ...live, { reference, chainId: this.client.chain.id, nonce, expiry: earlier && earlier.expiry > expiry ? earlier.expiry : expiry }]);
    });
  }

  /** Returns the nonce of each of `payments` that was built. */
  async findNonces(payments: PaymentTerms[]): Promise<Map<PaymentTerms, bigint>> {
    return new Map((await this.findEntries(payments)).map(([terms, { nonce }]) => [terms, nonce]));
  }

  /** Throws `already_prepared` if one of `payments` can execute at another nonce than the account's next, or than `minNonce` if that is higher. */
  async requireSameNonces(payments: PaymentTerms[], accountNonce: bigint, minNonce = 0n): Promise<void> {
    for (const [{ idempotencyKey }, entry] of await this.findEntries(payments)) {
      if (this.canExecute(entry, accountNonce)) requireSameNonce(idempotencyKey, entry, minNonce > accountNonce ? minNonce : accountNonce);
    }
  }

  private async findEntries(payments: PaymentTerms[]): Promise<[PaymentTerms, PreparedNonce][]> {
    const entries = new Map((await this.stored.read())?.map((entry) => [entry.reference, entry]));
    return entries.size === 0 ? [] : payments.flatMap((terms): [PaymentTerms, PreparedNonce][] => {
      const entry = entries.get(deriveCanonicalReference(this.senderKey, terms.idempotencyKey));
      return entry ? [[terms, entry]] : [];
    });
  }

  private canExecute({ chainId, nonce, expiry }: PreparedNonce, accountNonce: bigint): boolean {
    return chainId === this.client.chain.id && nonce >= accountNonce && expiry > this.client.latestHeader.number;
  }
}

function requireSameNonce(idempotencyKey: string, entry: PreparedNonce, nonce: bigint): void {
  requireCondition(entry.nonce === nonce, 'already_prepared', `payment ${JSON.stringify(idempotencyKey)} was built with nonce ${entry.nonce}, and that transfer can execute until block ${entry.expiry}, so it is not signed with nonce ${nonce}`);
}

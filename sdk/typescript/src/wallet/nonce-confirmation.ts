// A read does not prove that a nonce is current, because a lagging endpoint serves a valid old one. Only the receipt of a unique transfer does:
// one whose key no other device knows. Another device may have signed any other in the same bytes, so its receipt may be old.
import { bytesToHex, type Hex } from '../bytes.ts';
import type { PaymentRecord, PaymentTerms, WalletState } from './records.ts';

const getSignature = ({ transfer }: PaymentRecord): Hex => bytesToHex(transfer.signature);

/** Tracks whether another device, which takes turns with this one, may have used the wallet's next nonce. It is never stored, because a storage can be restored. */
export class NonceConfirmation {
  /** The transfers that this wallet has signed since it was last idle. */
  signedCount = 0;
  private callCount = 0;
  /** A unique transfer that this wallet signed is in a final block, and a call has been running ever since. */
  private hasReceipt = false;
  /** The signatures of the open transfers that this wallet signed while its nonce was confirmed, with their nonces. */
  private readonly confirmedSignatures = new Map<Hex, bigint>();
  /** Those of its open unique transfers. */
  private readonly uniqueSignatures = new Set<Hex>();
  /** The keys with `isNewKey` that running calls have stored and not yet signed. */
  private readonly newKeys = new Set<string>();

  /** Runs `operation` with the state at the start of its call. */
  async runCall<T>(readState: () => Promise<WalletState>, operation: (start: WalletState) => Promise<T>): Promise<T> {
    const isOnlyCall = this.callCount++ === 0;
    try {
      const start = await readState();
      if (isOnlyCall && start.openPayments.every(({ transfer }) => transfer.nonce < (start.accountNonce ?? 0n))) this.signedCount = 0;
      return await operation(start);
    } finally {
      if (--this.callCount === 0) {
        this.hasReceipt = false;
        this.newKeys.clear();
      }
    }
  }

  /** Receives the requests that a call is about to store. */
  observeRequests(payments: PaymentTerms[]): void {
    for (const { idempotencyKey, firstNonce } of payments) if (firstNonce === undefined) this.newKeys.add(idempotencyKey);
  }

  /** Reports whether the next transfer of `terms` is unique. */
  hasNewKey({ idempotencyKey }: PaymentTerms): boolean {
    return this.newKeys.has(idempotencyKey);
  }

  /** Reports whether this wallet has been busy since its last receipt. */
  isConfirmed({ accountNonce = 0n, openPayments }: WalletState): boolean {
    return this.hasReceipt || openPayments.some((record) => record.transfer.nonce >= accountNonce && this.hasConfirmedNonce(record));
  }

  hasConfirmedNonce(record: PaymentRecord): boolean {
    return this.confirmedSignatures.has(getSignature(record));
  }

  observeSignature(record: PaymentRecord, isConfirmed: boolean, isKeyRandom: boolean): void {
    this.signedCount++;
    if (this.newKeys.delete(record.idempotencyKey) || isKeyRandom) this.uniqueSignatures.add(getSignature(record));
    if (isConfirmed) this.confirmedSignatures.set(getSignature(record), record.transfer.nonce);
  }

  /** `closed` is `record` with its outcome, which may be that of another device's transfer. */
  observeOutcome(record: PaymentRecord, closed: PaymentRecord): void {
    const [isUnique, isConfirmed] = [this.uniqueSignatures.delete(getSignature(record)), this.confirmedSignatures.delete(getSignature(record))];
    const isIncluded = getSignature(closed) === getSignature(record) && (closed.outcome?.kind === 'final' || closed.outcome?.kind === 'failed');
    if (isIncluded) {
      this.hasReceipt ||= (isUnique || isConfirmed) && this.callCount > 0;
    } else {
      this.hasReceipt = false;
      // An expiry casts no doubt on the lower nonces.
      const firstNonce = closed.outcome?.kind === 'expired' ? record.transfer.nonce : 0n;
      for (const [signature, nonce] of this.confirmedSignatures) if (nonce >= firstNonce) this.confirmedSignatures.delete(signature);
    }
  }
}

// A read does not prove that a nonce is current, because a lagging endpoint serves a valid old one. Only the receipt of a new transfer does.
import { bytesToHex, type Hex } from '../bytes.ts';
import type { PaymentRecord, WalletState } from './records.ts';

/** What a wallet knew of a transfer's nonce when it signed. */
export type NonceSource = 'assumed' | 'read' | 'confirmed';

const getSignature = ({ transfer }: PaymentRecord): Hex => bytesToHex(transfer.signature);

/** Tracks whether another device, which takes turns with this one, may have used the wallet's next nonce. It is never stored, because a storage can be restored. */
export class NonceConfirmation {
  private callCount = 0;
  /** A transfer that this wallet signed is in a final block, and a call has been running ever since. */
  private hasReceipt = false;
  /** The open transfers that this wallet signed, by signature. */
  private readonly sources = new Map<Hex, NonceSource>();

  runCall<T>(operation: () => Promise<T>): Promise<T> {
    this.callCount++;
    return operation().finally(() => {
      if (--this.callCount === 0) this.hasReceipt = false;
    });
  }

  /** Reports whether this wallet has been busy since its last receipt. */
  isConfirmed({ accountNonce = 0n, openPayments }: WalletState): boolean {
    return this.hasReceipt || openPayments.some((record) => record.transfer.nonce >= accountNonce && this.getSource(record) === 'confirmed');
  }

  /** Returns undefined for a transfer that this wallet did not sign. */
  getSource(record: PaymentRecord): NonceSource | undefined {
    return this.sources.get(getSignature(record));
  }

  observeSignature(record: PaymentRecord, source: NonceSource): void {
    this.sources.set(getSignature(record), source);
  }

  /** `closed` is `record` with its outcome, which may be that of another device's transfer. */
  observeOutcome(record: PaymentRecord, closed: PaymentRecord): void {
    const isOwn = this.sources.delete(getSignature(record));
    const isIncluded = getSignature(closed) === getSignature(record) && (closed.outcome?.kind === 'final' || closed.outcome?.kind === 'failed');
    if (isIncluded) {
      this.hasReceipt ||= isOwn && this.callCount > 0;
    } else {
      this.hasReceipt = false;
      for (const [signature, source] of this.sources) if (source === 'confirmed') this.sources.set(signature, 'read');
    }
  }
}

// A device cannot see another device's open transfers, and that one may take any of its open nonces. So a payment is signed
// only if every lower nonce is final and known not to have paid it, or belongs to a final reservation of this wallet.
import type { LightClient } from '../client/light-client.ts';
import { findMissingNonce } from './nonce-set.ts';
import { generateFreeNonces, type SigningPolicy } from './payment-store.ts';
import { GAP_KEY_PREFIX, type PaymentTerms, type WalletState } from './records.ts';
import { encodeReservationMemo, isReservationActive } from './reservation.ts';
import type { PaymentSigner } from './signing.ts';

/** This many waiting payments are worth the fee and the round trip of a reservation. */
const MIN_RESERVED_COUNT = 4;
/** The lifetime of a reservation is the longer of these. Payments are signed only in its first half. */
const RESERVATION_LIFETIME_MS = 120_000;
const MIN_RESERVATION_BLOCKS = 40;

/** Decides when the payments of one wallet are signed. */
export class Scheduler implements SigningPolicy {
  readonly signPayment: SigningPolicy['signPayment'];
  private readonly client: LightClient;
  private readonly signer: PaymentSigner;
  private readonly isOnlyDevice: boolean;
  private readonly reservationBlocks: number;
  /** The payments of the running calls, by idempotency key. */
  private readonly waitingPayments = new Map<string, PaymentTerms>();
  /** The last reservation that this wallet signed, and the keys that were provably unpaid then. */
  private ownReservation: { nonce: bigint; endNonce: bigint; lastNumber: bigint; keys: Set<string> } | undefined;

  constructor(client: LightClient, signer: PaymentSigner, isOnlyDevice: boolean) {
    this.client = client;
    this.signer = signer;
    this.signPayment = signer.signPayment;
    this.isOnlyDevice = isOnlyDevice;
    this.reservationBlocks = Math.max(Math.ceil(RESERVATION_LIFETIME_MS / client.chain.parameters.blockIntervalMs), MIN_RESERVATION_BLOCKS);
  }

  /** Lets reservations count `payments` while `operation` runs. */
  runWithWaitingPayments<T>(payments: PaymentTerms[], operation: () => Promise<T>): Promise<T> {
    for (const terms of payments) this.waitingPayments.set(terms.idempotencyKey, terms);
    return operation().finally(() => payments.forEach(({ idempotencyKey }) => this.removeWaitingPayment(idempotencyKey)));
  }

  removeWaitingPayment(idempotencyKey: string): void {
    this.waitingPayments.delete(idempotencyKey);
  }

  /** Returns the least that a reservation adds to the cost of `paymentCount` payments. */
  readonly getReservationFee = (paymentCount: number): bigint => (this.isOnlyDevice || paymentCount < MIN_RESERVED_COUNT ? 0n : this.client.chain.parameters.minFee);

  /** Returns undefined unless a reservation of another device is active. */
  describeForeignReservation({ reservations, accountNonce }: WalletState): string | undefined {
    const active = reservations.find((reservation) => !reservation.isOwn && isReservationActive(this.client, reservation, accountNonce));
    return active && `another device has reserved the nonces below ${active.endNonce}, until block ${active.lastNumber}`;
  }

  readonly selectPayments: SigningPolicy['selectPayments'] = async (state, candidates, findRecords) => {
    const { accountNonce = 0n, knownNonces, openPayments, queuedPayments } = state;
    const reservedKeys = this.getReservedKeys(state);
    const reserved = candidates.filter(({ idempotencyKey }) => reservedKeys?.has(idempotencyKey));
    if (reserved.length > 0) return this.limitToReservation(state, reserved);
    if (this.describeForeignReservation(state)) return [];
    if (this.isOnlyDevice) return candidates;
    const isProvablyUnpaid = ({ firstNonce = accountNonce }: PaymentTerms) => findMissingNonce(knownNonces, firstNonce) >= accountNonce;
    const [first] = candidates.filter(isProvablyUnpaid);
    if (!first || openPayments.some(({ transfer }) => transfer.nonce >= accountNonce)) return [];
    const waiting = new Map(this.waitingPayments);
    // The stored terms have the `firstNonce` of the first request.
    for (const terms of [...queuedPayments.filter(({ idempotencyKey }) => waiting.has(idempotencyKey)), ...candidates]) waiting.set(terms.idempotencyKey, terms);
    const keys = [...waiting.values()].filter(isProvablyUnpaid).map(({ idempotencyKey }) => idempotencyKey);
    const records = await findRecords(keys);
    // The count is exact, because a reserved nonce that stays unused delays other devices.
    const unsignedKeys = keys.filter((_, index) => !records[index]);
    if (unsignedKeys.some((key) => reservedKeys?.has(key))) return [];
    return [unsignedKeys.length < MIN_RESERVED_COUNT ? first : this.createReservation(accountNonce, unsignedKeys)];
  };

  /** Returns undefined unless this wallet's reservation is final and can take another payment. */
  private getReservedKeys(state: WalletState): Set<string> | undefined {
    if (!this.ownReservation) return undefined;
    const { nonce, endNonce, lastNumber, keys } = this.ownReservation;
    const isFinal = state.reservations.some((stored) => stored.isOwn && stored.nonce === nonce && stored.endNonce === endNonce && stored.lastNumber === lastNumber);
    const hasRoom = generateFreeNonces(state).next().value < endNonce && this.signer.computeExpiry(Math.floor(this.reservationBlocks / 2)) <= lastNumber;
    return isFinal && hasRoom ? keys : undefined;
  }

  private limitToReservation(state: WalletState, payments: PaymentTerms[]): PaymentTerms[] {
    const { endNonce = 0n, lastNumber = 0n } = this.ownReservation ?? {};
    const [nonces, expiry] = [generateFreeNonces(state), this.signer.computeExpiry()];
    return payments.filter(() => nonces.next().value < endNonce).map((terms) => ({ ...terms, expiry: expiry < lastNumber ? expiry : lastNumber }));
  }

  private createReservation(nonce: bigint, keys: string[]): PaymentTerms {
    const [endNonce, lastNumber] = [nonce + 1n + BigInt(keys.length), this.signer.computeExpiry(this.reservationBlocks)];
    this.ownReservation = { nonce, endNonce, lastNumber, keys: new Set(keys) };
    // Two devices must never sign the same reservation. The key needs no secrecy, and React Native may lack `crypto`.
    const idempotencyKey = `${GAP_KEY_PREFIX}${nonce}/${Date.now()}/${Math.random()}/${Math.random()}`;
    const terms = { idempotencyKey, recipient: this.signer.address, amount: 1n, fee: this.client.chain.parameters.minFee, memo: encodeReservationMemo(endNonce), allowHighFee: false, isFeeNamed: false, firstNonce: nonce, expiry: lastNumber };
    this.signer.raiseToGoingFee([terms], this.signer.unspentBalance - terms.amount - terms.fee);
    return terms;
  }
}

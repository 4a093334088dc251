// A device cannot see another device's open transfers, and that one may take any of its open nonces. So a payment is signed
// only if every lower nonce is final and known not to have paid it, or at the nonce that a final reservation binds it to.
import type { Hex } from '../bytes.ts';
import type { LightClient } from '../client/light-client.ts';
import { countBlocks } from '../protocol/chain.ts';
import { addNonce, findMissingNonce } from './nonce-set.ts';
import { generateFreeNonces, type SigningPolicy, type SigningView } from './payment-store.ts';
import { GAP_KEY_PREFIX, MAX_RESERVED_COUNT, type PaymentTerms, type QueuedPayment } from './records.ts';
import { createGapTerms, encodeReservationMemo, MIN_RESERVED_COUNT, type Reservations } from './reservation.ts';
import type { PaymentSigner } from './signing.ts';
import type { WaitingPayments } from './waiting-payments.ts';

/** The lifetime of a reservation is the longer of these. */
const RESERVATION_LIFETIME_MS = 120_000;
const MIN_RESERVATION_BLOCKS = 40;
/** A transfer behind an open one is valid for at least this share of a reservation's lifetime. The rest of a batch waits that long for a new reservation. */
const MIN_VALIDITY_RATIO = 1 / 6;
/** This many bound nonces are filled even for one payment behind them. */
const MIN_FILLER_LIMIT = 8;

const countReservationBlocks = ({ chain, latestHeader }: LightClient) => Math.max(countBlocks(chain, latestHeader.number, RESERVATION_LIFETIME_MS), MIN_RESERVATION_BLOCKS);

/** Decides when the payments of one wallet are signed. */
export class Scheduler {
  private readonly client: LightClient;
  private readonly signer: PaymentSigner;
  private readonly waiting: WaitingPayments;
  private readonly isOnlyDevice: boolean;

  constructor(client: LightClient, signer: PaymentSigner, waiting: WaitingPayments, isOnlyDevice: boolean) {
    this.client = client;
    this.signer = signer;
    this.waiting = waiting;
    this.isOnlyDevice = isOnlyDevice;
  }

  /** Returns undefined unless a reservation may delay one of `payments`. */
  describeReservation(reservations: Reservations, payments: PaymentTerms[]): string | undefined {
    const { foreign } = reservations;
    if (foreign) return `another device has reserved the nonces below ${foreign.endNonce}, until block ${foreign.lastNumber}`;
    const [bound] = payments.flatMap(({ idempotencyKey }) => reservations.findBinding(this.waiting.getReference(idempotencyKey)) ?? []);
    return bound && `a reservation binds a payment to nonce ${bound.nonce}, until block ${bound.lastNumber}`;
  }

  readonly selectPayments: SigningPolicy['selectPayments'] = async (view, candidates) => {
    const bound = await this.selectBoundPayments(view, candidates);
    if (bound.length > 0 || view.reservations.foreign) return bound;
    const { state, knownNonces, reservations } = view;
    const { accountNonce = 0n, openPayments } = state;
    const coveredNonces = this.signer.listOwnNonces(state).reduce(addNonce, knownNonces);
    const isProvablyUnpaid = ({ firstNonce = accountNonce }: PaymentTerms) => findMissingNonce(coveredNonces, firstNonce) >= accountNonce;
    const getBoundNonce = ({ idempotencyKey }: PaymentTerms) => reservations.findBinding(this.waiting.getReference(idempotencyKey))?.nonce;
    const unpaid = candidates.filter(isProvablyUnpaid);
    const unbound = unpaid.filter((terms) => getBoundNonce(terms) === undefined);
    if (unbound.length > 0 && this.signer.isNonceConfirmed(state)) return unbound;
    if (openPayments.some(({ transfer }) => transfer.nonce >= accountNonce)) return [];
    const next = unpaid.find((terms) => getBoundNonce(terms) === accountNonce);
    if (next) return [next];
    const { confirmation } = this.signer;
    const [first] = unbound;
    if (!first || (this.isOnlyDevice && confirmation.hasNewKey(first)) || this.signer.countAffordableFees() < 1) return unbound.slice(0, 1);
    // Stored payments come first, so that none waits for a row that its batch has not reached. Their terms have the `firstNonce` of the first request.
    const queue = this.selectCheckedPayments(view, candidates);
    const waiting = [...queue.values(), ...this.waiting.listChecked([...queue.values()])];
    // The count is exact, because a reserved nonce that stays unused delays other devices.
    const reserved = (await view.selectSignable(waiting.filter((terms) => isProvablyUnpaid(terms) && getBoundNonce(terms) === undefined))).slice(0, MAX_RESERVED_COUNT - reservations.boundCount);
    if (this.isOnlyDevice) return [confirmation.signedCount + reserved.length < MIN_RESERVED_COUNT ? first : this.createUniqueTerms(accountNonce, this.signer.computeExpiry())];
    return [reserved.length < MIN_RESERVED_COUNT ? first : this.createReservation(accountNonce, reserved)];
  };

  /** Returns the stored payments that a running call has checked, by reference. */
  private selectCheckedPayments({ queue }: SigningView, candidates: PaymentTerms[]): Map<Hex, QueuedPayment> {
    const checkedKeys = new Set([...this.waiting.listChecked(), ...candidates].map(({ idempotencyKey }) => idempotencyKey));
    return new Map(queue.filter(({ idempotencyKey }) => checkedKeys.has(idempotencyKey)).map((terms) => [this.waiting.getReference(terms.idempotencyKey), terms]));
  }

  /**
   * Returns the payments of all running calls that are bound to the next free nonces, in nonce order, with a filler for each nonce whose
   * key no call has. Every copy of the storage gives a key the same nonce, so their transfers of it exclude each other.
   */
  private async selectBoundPayments(view: SigningView, candidates: PaymentTerms[]): Promise<PaymentTerms[]> {
    const { state, reservations } = view;
    if (!reservations.hasFinalBinding) return [];
    const [expiry, minExpiry] = [this.signer.computeExpiry(), this.signer.computeExpiry(Math.floor(countReservationBlocks(this.client) * MIN_VALIDITY_RATIO))];
    const bound = [...this.selectCheckedPayments(view, candidates)].flatMap(([reference, terms]) => {
      const binding = reservations.findBinding(reference);
      return binding?.isFinal && binding.lastNumber >= minExpiry ? { ...terms, nonce: binding.nonce, expiry: expiry < binding.lastNumber ? expiry : binding.lastNumber } : [];
    });
    const readyPayments = new Map((await view.selectSignable(bound)).map((terms) => [terms.nonce, terms]));
    const awaitedNonces = new Set(Array.from(this.waiting.byReference.keys(), (reference) => reservations.findBinding(reference)?.nonce));
    const [selected, gapNonces]: [PaymentTerms[], bigint[]] = [[], []];
    // A queued payment that loses its nonce to a filler keeps its funds, and may need another reservation.
    const unsentPayments = view.queue.filter(({ idempotencyKey }) => !this.waiting.byReference.get(this.waiting.getReference(idempotencyKey))?.isChecked);
    let fillerLimit = Math.min(Math.max(MIN_FILLER_LIMIT, readyPayments.size), this.signer.countAffordableFees(unsentPayments) - Number(unsentPayments.length >= MIN_RESERVED_COUNT));
    for (const nonce of generateFreeNonces(state)) {
      const terms = readyPayments.get(nonce);
      if (terms) selected.push(...gapNonces.splice(0).map((gapNonce) => createGapTerms(this.client, this.signer.address, gapNonce, terms.expiry)), terms);
      else if (!awaitedNonces.has(nonce) && fillerLimit-- > 0) gapNonces.push(nonce);
      else break;
    }
    return selected;
  }

  private createReservation(nonce: bigint, payments: PaymentTerms[]): PaymentTerms {
    return {
      ...this.createUniqueTerms(nonce, this.signer.computeExpiry(countReservationBlocks(this.client))),
      memo: encodeReservationMemo(nonce + 1n + BigInt(payments.length)),
      boundReferences: payments.map(({ idempotencyKey }) => this.waiting.getReference(idempotencyKey)),
    };
  }

  /** Returns a transfer to the wallet's own account that no other device ever signs. With its empty memo it is a confirmation, which reserves nothing. */
  private createUniqueTerms(nonce: bigint, expiry: bigint): PaymentTerms {
    // The key needs no secrecy, and React Native may lack `crypto`.
    const terms = { ...createGapTerms(this.client, this.signer.address, nonce, expiry), idempotencyKey: `${GAP_KEY_PREFIX}${nonce}/${Date.now()}/${Math.random()}/${Math.random()}`, isKeyRandom: true };
    this.signer.raiseReservationFee(terms);
    return terms;
  }
}

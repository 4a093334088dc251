// A reservation is a transfer of an account to itself. Its memo names the end nonce, and its expiry is the last number.
import { decodeText, encodeText, type Hex } from '../bytes.ts';
import type { LightClient } from '../client/light-client.ts';
import type { Address } from '../protocol/address.ts';
import { MAX_U64 } from '../protocol/codec.ts';
import { deriveAddress } from '../protocol/hashes.ts';
import type { VerifiedReceipt } from '../protocol/receipt.ts';
import { splitMemo } from '../protocol/reference.ts';
import { GAP_KEY_PREFIX, type Binding, type PaymentTerms, type Reservation, type WalletState } from './records.ts';

/** This many waiting payments are worth the fee and the round trip of a reservation. */
export const MIN_RESERVED_COUNT = 4;

const MEMO_PREFIX = 'reserve-nonces-below:';
const MEMO_PATTERN = new RegExp(`^${MEMO_PREFIX}([0-9]+)$`);

export const encodeReservationMemo = (endNonce: bigint): Uint8Array => encodeText(`${MEMO_PREFIX}${endNonce}`);

/** Returns the terms of a transfer of 1 from `address` to itself, which only uses `nonce`. */
export function createGapTerms({ chain, latestHeader }: LightClient, address: Address, nonce: bigint, expiry: bigint): PaymentTerms {
  const idempotencyKey = `${GAP_KEY_PREFIX}${nonce}/${latestHeader.number}`;
  return { idempotencyKey, recipient: address, amount: 1n, fee: chain.parameters.minFee, memo: new Uint8Array(), allowHighFee: false, isFeeNamed: false, allowSameTerms: true, firstNonce: nonce, nonce, expiry };
}

/** Returns undefined for the receipt of any other transfer. */
export function parseReservation({ block, memo, reference, transfer: { senderKey, recipient, nonce, expiry } }: VerifiedReceipt): Reservation | undefined {
  const digits = MEMO_PATTERN.exec(decodeText(memo) ?? '')?.[1];
  if (digits === undefined || BigInt(digits) > MAX_U64 || recipient !== deriveAddress(senderKey)) return undefined;
  return { chainId: block.header.chainId, nonce, endNonce: BigInt(digits), lastNumber: expiry, reference };
}

/** Reports whether transfers that were signed under `reservation` can still execute. */
export function isReservationActive({ chain, latestHeader }: LightClient, { chainId, endNonce, lastNumber }: Reservation, accountNonce = 0n): boolean {
  return chainId === chain.id && accountNonce < endNonce && latestHeader.number < lastNumber;
}

/** The index of each reference in a binding. The storage returns the same binding until its value changes. */
const referenceIndexes = new WeakMap<Binding, Map<Hex, number>>();

function findReferenceIndex(binding: Binding, reference: Hex): number | undefined {
  const indexes = referenceIndexes.get(binding) ?? new Map(binding.boundReferences.map((bound, index) => [bound, index]));
  referenceIndexes.set(binding, indexes);
  return indexes.get(reference);
}

/** The active reservations of an account, as one storage knows them. */
export class Reservations {
  /** A final one whose keys this storage does not have. */
  readonly foreign: Reservation | undefined;
  /** Those whose keys it has, also while their own transfers are open. */
  readonly own: { binding: Binding; lastNumber: bigint; isFinal: boolean }[];
  private readonly accountNonce: bigint;

  constructor(client: LightClient, { accountNonce = 0n, openPayments, reservations }: WalletState, bindings: Binding[]) {
    const isActive = (reservation: Reservation) => isReservationActive(client, reservation, accountNonce);
    this.accountNonce = accountNonce;
    this.foreign = reservations.find((reservation) => isActive(reservation) && !bindings.some(({ reference }) => reference === reservation.reference));
    this.own = bindings.flatMap((binding) => {
      const { reference, nonce, boundReferences } = binding;
      const open = openPayments.find(({ transfer }) => transfer.nonce === nonce && splitMemo(transfer.memo).reference === reference);
      const reservation = open ? { chainId: open.chainId, nonce, endNonce: nonce + 1n + BigInt(boundReferences.length), lastNumber: open.transfer.expiry, reference } : reservations.find((other) => other.reference === reference);
      return reservation && isActive(reservation) ? { binding, lastNumber: reservation.lastNumber, isFinal: !open } : [];
    });
  }

  get hasFinalBinding(): boolean {
    return this.own.some(({ isFinal }) => isFinal);
  }

  get boundCount(): number {
    return this.own.reduce((sum, { binding }) => sum + binding.boundReferences.length, 0);
  }

  /** Returns the only nonce that the key of `reference` may have, or undefined if it has none or that is used. */
  findBinding(reference: Hex): { nonce: bigint; lastNumber: bigint; isFinal: boolean } | undefined {
    for (const { binding, lastNumber, isFinal } of this.own) {
      const index = findReferenceIndex(binding, reference);
      const nonce = binding.nonce + 1n + BigInt(index ?? 0);
      if (index !== undefined && nonce >= this.accountNonce) return { nonce, lastNumber, isFinal };
    }
    return undefined;
  }
}

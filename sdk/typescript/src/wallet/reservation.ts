// A reservation is a transfer of an account to itself. Its memo names the end nonce, and its expiry is the last number.
import { decodeText, encodeText } from '../bytes.ts';
import type { LightClient } from '../client/light-client.ts';
import { MAX_U64 } from '../protocol/codec.ts';
import { deriveAddress } from '../protocol/hashes.ts';
import type { VerifiedReceipt } from '../protocol/receipt.ts';
import type { Reservation } from './records.ts';

const MEMO_PREFIX = 'reserve-nonces-below:';
const MEMO_PATTERN = new RegExp(`^${MEMO_PREFIX}([0-9]+)$`);

export const encodeReservationMemo = (endNonce: bigint): Uint8Array => encodeText(`${MEMO_PREFIX}${endNonce}`);

/** Returns undefined for the receipt of any other transfer. */
export function parseReservation({ block, memo, transfer: { senderKey, recipient, nonce, expiry } }: VerifiedReceipt): Omit<Reservation, 'isOwn'> | undefined {
  const digits = MEMO_PATTERN.exec(decodeText(memo) ?? '')?.[1];
  if (digits === undefined || BigInt(digits) > MAX_U64 || recipient !== deriveAddress(senderKey)) return undefined;
  return { chainId: block.header.chainId, nonce, endNonce: BigInt(digits), lastNumber: expiry };
}

/** Reports whether transfers that were signed under `reservation` can still execute. */
export function isReservationActive({ chain, latestHeader }: LightClient, { chainId, endNonce, lastNumber }: Reservation, accountNonce = 0n): boolean {
  return chainId === chain.id && accountNonce < endNonce && latestHeader.number < lastNumber;
}

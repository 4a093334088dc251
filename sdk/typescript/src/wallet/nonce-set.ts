import { list, struct, u64, type Decoded } from '../protocol/codec.ts';

const MAX_RANGE_COUNT = 1024;

/** Ascending ranges that do not touch. `end` is exclusive. */
export const NonceSet = list(struct({ start: u64, end: u64 }), MAX_RANGE_COUNT);
export type NonceSet = Decoded<typeof NonceSet>;

export const hasNonce = (set: NonceSet, nonce: bigint): boolean => set.some(({ start, end }) => start <= nonce && nonce < end);

/** Returns `set` with the nonces from `start` to before `end`, which may exceed the stored size. */
export function mergeRange(set: NonceSet, { start, end }: NonceSet[number]): NonceSet {
  if (start >= end) return set;
  const findRange = (nonce: bigint) => set.find((range) => range.start <= nonce && nonce <= range.end);
  const merged = { start: findRange(start)?.start ?? start, end: findRange(end)?.end ?? end };
  return [...set.filter((range) => range.end < start), merged, ...set.filter((range) => range.start > end)];
}

/** As `mergeRange`, but a full set loses its lowest range. */
export const addRange = (set: NonceSet, range: NonceSet[number]): NonceSet => mergeRange(set, range).slice(-MAX_RANGE_COUNT);

export const addNonce = (set: NonceSet, nonce: bigint): NonceSet => addRange(set, { start: nonce, end: nonce + 1n });

/** Returns the lowest nonce from `firstNonce` on that `set` lacks. */
export const findMissingNonce = (set: NonceSet, firstNonce: bigint): bigint => set.find(({ start, end }) => start <= firstNonce && firstNonce < end)?.end ?? firstNonce;

/** Returns how many nonces below `endNonce` `set` lacks. */
export const countMissingNonces = (set: NonceSet, endNonce: bigint): bigint => set.reduce((count, { start, end }) => (start < endNonce ? count - ((end < endNonce ? end : endNonce) - start) : count), endNonce);

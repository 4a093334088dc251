import { list, struct, u64, type Decoded } from '../protocol/codec.ts';

const MAX_RANGE_COUNT = 1024;

/** Ascending ranges that do not touch. `end` is exclusive. */
export const NonceSet = list(struct({ start: u64, end: u64 }), MAX_RANGE_COUNT);
export type NonceSet = Decoded<typeof NonceSet>;

export const hasNonce = (set: NonceSet, nonce: bigint): boolean => set.some(({ start, end }) => start <= nonce && nonce < end);

/** Returns `set` with `nonce`. A full set loses its lowest range. */
export function addNonce(set: NonceSet, nonce: bigint): NonceSet {
  if (hasNonce(set, nonce)) return set;
  const merged = { start: set.find(({ end }) => end === nonce)?.start ?? nonce, end: set.find(({ start }) => start === nonce + 1n)?.end ?? nonce + 1n };
  return [...set.filter(({ end }) => end < nonce), merged, ...set.filter(({ start }) => start > nonce + 1n)].slice(-MAX_RANGE_COUNT);
}

/** Returns the lowest nonce from `firstNonce` on that `set` lacks. */
export const findMissingNonce = (set: NonceSet, firstNonce: bigint): bigint => set.find(({ start, end }) => start <= firstNonce && firstNonce < end)?.end ?? firstNonce;

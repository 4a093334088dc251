import { sha256 } from '@noble/hashes/sha2.js';
import { concatBytes, hexToBytes, type Hex } from '../bytes.ts';
import { getElement } from '../errors.ts';
import { encode, u32, u64 } from './codec.ts';
import { hashTagged, TAGS } from './hashes.ts';
import type { Parameters } from './structures.ts';

const WORD_RANGE = 0x100000000;

/** Returns the smallest count that exceeds two thirds of `memberCount`. */
export const computeQuorum = (memberCount: number): number => Math.floor((2 * memberCount) / 3) + 1;

/** Returns the seed of a block's committees. */
export const deriveSeed = (seal: Uint8Array): Hex => hashTagged('seed', seal);

function createWordGenerator(key: Hex): () => number {
  const input = concatBytes(Uint8Array.of(TAGS.generatorBlock), hexToBytes(key), new Uint8Array(4));
  const block = new Uint8Array(32);
  const inputView = new DataView(input.buffer);
  const blockView = new DataView(block.buffer);
  let wordIndex = 0;
  return () => {
    if (wordIndex % 8 === 0) {
      inputView.setUint32(33, wordIndex / 8);
      sha256.create().update(input).digestInto(block);
    }
    return blockView.getUint32(4 * (wordIndex++ % 8));
  };
}

/** The shuffle settles indexes from the end, so it stops at `firstIndex`. Lower indexes of the result are unspecified. */
function shuffleCheckers(key: Hex, checkerCount: number, firstIndex: number): Uint32Array {
  const generateWord = createWordGenerator(key);
  const order = new Uint32Array(checkerCount).map((_, index) => index);
  for (let last = checkerCount - 1; last >= Math.max(firstIndex, 1); last--) {
    const bound = last + 1;
    let word = generateWord();
    while (word >= WORD_RANGE - (WORD_RANGE % bound)) word = generateWord();
    const checker = getElement(order, word % bound);
    order[word % bound] = getElement(order, last);
    order[last] = checker;
  }
  return order;
}

function computeCommitteeStart({ checkerCount, bucketCount }: Parameters, bucket: number): number {
  return Math.floor((bucket * checkerCount) / bucketCount);
}

/** Returns the number of checkers in each committee of `bucket`. */
export function computeCommitteeSize(parameters: Parameters, bucket: number): number {
  return computeCommitteeStart(parameters, bucket + 1) - computeCommitteeStart(parameters, bucket);
}

/** Samples one draw, and returns the function that gives its committee of any bucket from `firstBucket` on. */
export function sampleDraw(parameters: Parameters, seed: Hex, draw: number, firstBucket = 0): (bucket: number) => Uint32Array {
  const order = shuffleCheckers(hashTagged('drawKey', seed, encode(u32, draw)), parameters.checkerCount, computeCommitteeStart(parameters, firstBucket));
  return (bucket) => order.subarray(computeCommitteeStart(parameters, bucket), computeCommitteeStart(parameters, bucket + 1));
}

/** Returns the checkers that may propose inclusion lists under `anchor`. */
export function sampleAuthors(parameters: Parameters, chainId: Hex, anchor: bigint): Uint32Array {
  return shuffleCheckers(hashTagged('authorsKey', chainId, encode(u64, anchor)), parameters.checkerCount, 0).subarray(0, parameters.listAuthorCount);
}

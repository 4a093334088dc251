import { sha256 } from '@noble/hashes/sha2.js';
import { concatBytes, hexToBytes, type Hex } from '../bytes.ts';
import { encode, u32, u64 } from './codec.ts';
import { hashTagged, TAGS } from './hashes.ts';
import type { Parameters } from './structures.ts';

const WORD_RANGE = 0x100000000;

/** Returns the smallest count that exceeds two thirds of `memberCount`. */
export const computeQuorum = (memberCount: number): number => Math.floor((2 * memberCount) / 3) + 1;

/** Returns the seed of a block's committees. */
export const deriveSeed = (seal: Uint8Array): Hex => hashTagged('seed', seal);

/**
 * The shuffle settles indexes from the end, so it stops at `firstIndex`. Lower indexes of the result are unspecified.
 * Its loops are flat, because they run interpreted for the first certificate, and always in Hermes.
 */
function shuffleCheckers(key: Hex, checkerCount: number, firstIndex: number): Uint32Array {
  const input = concatBytes(Uint8Array.of(TAGS.generatorBlock), hexToBytes(key), new Uint8Array(4));
  const inputView = new DataView(input.buffer);
  const block = new Uint8Array(32);
  const blockView = new DataView(block.buffer);
  const order = new Uint32Array(checkerCount);
  for (let index = 0; index < checkerCount; index++) order[index] = index;
  for (let last = checkerCount - 1, blockIndex = 0; last >= firstIndex && last > 0; blockIndex++) {
    inputView.setUint32(33, blockIndex);
    block.set(sha256(input));
    for (let offset = 0; offset < block.length && last > 0; offset += 4) {
      const word = blockView.getUint32(offset);
      const index = word % (last + 1);
      // A word in the last, incomplete multiple of the bound would bias the index.
      if (word - index + last >= WORD_RANGE) continue;
      const checker = order[index] ?? 0;
      order[index] = order[last] ?? 0;
      order[last--] = checker;
    }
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

function countAuthors({ pipelineDepth, listAuthorCount, blockIntervalMs }: Parameters): number {
  return pipelineDepth === 0 ? listAuthorCount : Math.min(listAuthorCount, Math.ceil(blockIntervalMs / 25));
}

/** Returns the most hashes in a list set: the authors of one window. */
export function computeListSetLimit(parameters: Parameters): number {
  const authorCount = countAuthors(parameters);
  if (parameters.pipelineDepth === 0) return authorCount;
  return authorCount * (Math.max(2, Math.ceil(2000 / parameters.blockIntervalMs)) + Math.ceil(parameters.listAuthorCount / authorCount));
}

/** Returns the checkers that may propose inclusion lists for `slot`. */
export function sampleAuthors(parameters: Parameters, chainId: Hex, slot: bigint): Uint32Array {
  return shuffleCheckers(hashTagged('authorsKey', chainId, encode(u64, slot)), parameters.checkerCount, 0).subarray(0, countAuthors(parameters));
}

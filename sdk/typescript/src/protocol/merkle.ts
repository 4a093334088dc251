import type { Hex } from '../bytes.ts';
import { getElement, requireValid } from '../errors.ts';
import { hashPair, ZERO_HASH } from './hashes.ts';

/** Returns the root of a Merkle list. */
export function computeMerkleRoot(leaves: Hex[]): Hex {
  let level = leaves;
  while (level.length > 1) {
    const parents: Hex[] = [];
    for (let index = 0; index < level.length; index += 2) {
      const left = getElement(level, index);
      const right = level[index + 1];
      parents.push(right === undefined ? left : hashPair(left, right));
    }
    level = parents;
  }
  return level[0] ?? ZERO_HASH;
}

/** Throws `invalid_proof` unless `path` puts `leaf` at `index` among `count` leaves under `root`. */
export function verifyMerklePath(root: Hex, leaf: Hex, index: number, count: number, path: Hex[]): void {
  requireValid(index < count, `index ${index} is outside a Merkle list of ${count} leaves`);
  let node = leaf;
  let usedCount = 0;
  for (let position = index, last = count - 1; last > 0; position >>>= 1, last >>>= 1) {
    const isLeft = position % 2 === 0;
    if (isLeft && position === last) continue;
    const sibling = path[usedCount++];
    requireValid(sibling, `the Merkle path of ${path.length} hashes is too short for index ${index} of ${count}`);
    node = isLeft ? hashPair(node, sibling) : hashPair(sibling, node);
  }
  requireValid(usedCount === path.length && node === root, `the Merkle path of index ${index} does not lead to root ${root}`);
}

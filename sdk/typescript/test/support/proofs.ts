// Naive provers, the counterparts of the verifiers in src/protocol.
import { concatBytes, hexToBytes, type Hex } from '../../src/bytes.ts';
import { computeMerkleRoot } from '../../src/protocol/merkle.ts';
import { hashAccounts, type Accounts } from '../../src/protocol/trie.ts';

/** Returns the Merkle path of `leaves[index]`. */
export function buildMerklePath(leaves: Hex[], index: number): Hex[] {
  if (leaves.length === 1) return [];
  const half = 2 ** (Math.ceil(Math.log2(leaves.length)) - 1);
  const [left, right] = [leaves.slice(0, half), leaves.slice(half)];
  return index < half ? [...buildMerklePath(left, index), computeMerkleRoot(right)] : [...buildMerklePath(right, index - half), computeMerkleRoot(left)];
}

function encodeVarint(value: bigint): Uint8Array {
  return value < 128n ? Uint8Array.of(Number(value)) : concatBytes(Uint8Array.of(Number(value & 127n) | 128), encodeVarint(value >> 7n));
}

/** Returns the multiproof of one key. */
export function buildTrieProof(accounts: Accounts, key: Hex): Uint8Array {
  let tags = '';
  const data: Uint8Array[] = [];
  const getBit = (other: Hex, depth: number) => Number((BigInt(`0x${other}`) >> BigInt(255 - depth)) & 1n);
  const writeSubtree = (keys: Hex[], depth: number) => {
    if (keys.length > 1) {
      tags += '1';
      for (const bit of [0, 1]) {
        const childKeys = keys.filter((other) => getBit(other, depth) === bit);
        if (bit === getBit(key, depth)) {
          writeSubtree(childKeys, depth + 1);
        } else {
          tags += childKeys.length > 0 ? '1' : '0';
          if (childKeys.length > 0) data.push(hexToBytes(hashAccounts(accounts, childKeys, depth + 1)));
        }
      }
      return;
    }
    const [onlyKey = ''] = keys;
    const account = accounts.get(onlyKey);
    tags += onlyKey === key ? '01' : account ? '001' : '000';
    if (account) data.push(hexToBytes(onlyKey === key ? '' : onlyKey), ...(account.sponsoredCount ? [Uint8Array.of(0x80, 0), encodeVarint(account.sponsoredCount)] : []), encodeVarint(account.balance), encodeVarint(account.nonce));
  };
  writeSubtree([...accounts.keys()], 0);
  const tagBytes = Uint8Array.from(tags.match(/.{1,8}/g) ?? [], (bits) => parseInt(bits.padEnd(8, '0'), 2));
  return concatBytes(encodeVarint(BigInt(tagBytes.length)), tagBytes, ...data);
}

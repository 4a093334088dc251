// Multiproofs of docs/state-trie.md.
import type { Hex } from '../bytes.ts';
import { getElement, requireValid } from '../errors.ts';
import { decodeAddress, type Address } from './address.ts';
import { encode, hash, MAX_U64, Reader, u64 } from './codec.ts';
import { hashPair, hashTagged, ZERO_HASH } from './hashes.ts';

/** The value of a trie leaf. */
export interface Account {
  balance: bigint;
  nonce: bigint;
  /** The count of transfers that the account has sponsored. It is absent in place of 0. */
  sponsoredCount?: bigint;
}

/** Returns `state` with `sponsoredCount`, or without that field if it is 0. */
export function setSponsoredCount<T extends Account>(state: T, sponsoredCount: bigint): T {
  const result: T = { ...state, sponsoredCount };
  if (sponsoredCount === 0n) delete result.sponsoredCount;
  return result;
}

/** Reports whether the account has never received money, or sent or sponsored a transfer. */
export const isEmptyAccount = ({ balance, nonce, sponsoredCount = 0n }: Account): boolean => (balance | nonce | sponsoredCount) === 0n;

/** Reports whether sponsoring a transfer with `fee`, which is not skipped, raises the account's `sponsoredCount`. */
export const countsSponsorship = (sponsor: Account, fee: bigint): boolean => fee === 0n || !isEmptyAccount(sponsor);

/** Accounts by trie key. */
export type Accounts = Map<Hex, Account>;

type Subtree = { sibling: Hex } | { left: Subtree; right: Subtree } | { keys: Hex[] };

/** The part of the state that a multiproof proves. Changes to the accounts of its keys change its root. */
export interface PartialState {
  accounts: Accounts;
  computeRoot(): Hex;
}

/** Returns the trie key of `address`. */
export const deriveTrieKey = (address: Address): Hex => hashTagged('trieKey', decodeAddress(address));

function getBit(key: Hex, depth: number): number {
  return (parseInt(key.charAt(depth >> 2), 16) >> (3 - (depth & 3))) & 1;
}

function selectChildKeys(keys: Hex[], depth: number, bit: number): Hex[] {
  return keys.filter((key) => getBit(key, depth) === bit);
}

/** Returns the hash of the subtree at `depth` that holds exactly the accounts of `keys`, which are unique. */
export function hashAccounts(accounts: Accounts, keys: Hex[], depth: number): Hex {
  if (keys.length > 1) return hashPair(hashAccounts(accounts, selectChildKeys(keys, depth, 0), depth + 1), hashAccounts(accounts, selectChildKeys(keys, depth, 1), depth + 1));
  const [key] = keys;
  const account = key === undefined ? undefined : accounts.get(key);
  if (key === undefined || !account) return ZERO_HASH;
  return hashTagged('trieLeaf', key, encode(u64, account.balance), encode(u64, account.nonce), ...(account.sponsoredCount ? [encode(u64, account.sponsoredCount)] : []));
}

function hashSubtree(accounts: Accounts, subtree: Subtree, depth: number): Hex {
  if ('sibling' in subtree) return subtree.sibling;
  if ('keys' in subtree) return hashAccounts(accounts, subtree.keys.filter((key) => accounts.has(key)), depth);
  return hashPair(hashSubtree(accounts, subtree.left, depth + 1), hashSubtree(accounts, subtree.right, depth + 1));
}

/** Precedes the `sponsoredCount` of an account. It is not a minimal varint, so no balance starts with it. */
const SPONSOR_MARKER = [0x80, 0];

class MultiproofReader {
  readonly accounts: Accounts = new Map();
  private readonly proof: Uint8Array;
  private readonly data: Reader;
  private readonly tags: Uint8Array;
  private tagIndex = 0;

  constructor(proof: Uint8Array) {
    this.proof = proof;
    this.data = new Reader(proof);
    this.tags = this.data.readBytes(Number(this.readVarint()));
  }

  readSubtree(keys: Hex[], depth: number): Subtree {
    if (keys.length === 0) {
      if (!this.readTag()) return { sibling: ZERO_HASH };
      const sibling = hash.read(this.data);
      requireValid(sibling !== ZERO_HASH, `the multiproof has an explicit empty sibling at depth ${depth}`);
      return { sibling };
    }
    if (!this.readTag()) return this.readTerminal(keys, depth);
    requireValid(depth < 256, 'the multiproof has a branch at depth 256');
    return { left: this.readSubtree(selectChildKeys(keys, depth, 0), depth + 1), right: this.readSubtree(selectChildKeys(keys, depth, 1), depth + 1) };
  }

  requireEnd(): void {
    while (this.tagIndex % 8 !== 0) requireValid(!this.readTag(), 'the multiproof has a non-zero padding bit');
    requireValid(this.tagIndex === this.tags.length * 8 && this.data.remainingCount === 0, 'the multiproof has trailing bytes');
  }

  private readTerminal(keys: Hex[], depth: number): Subtree {
    const presentKey = keys.find(() => this.readTag());
    if (presentKey !== undefined) {
      this.readAccount(presentKey);
      return { keys };
    }
    if (!this.readTag()) return { keys };
    const otherKey = hash.read(this.data);
    requireValid(!keys.includes(otherKey), `the multiproof claims that key ${otherKey} is both absent and present`);
    for (let bit = 0; bit < depth; bit++) {
      requireValid(getBit(otherKey, bit) === getBit(getElement(keys, 0), bit), `the multiproof has a key outside its terminal at depth ${depth}`);
    }
    this.readAccount(otherKey);
    return { keys: [...keys, otherKey] };
  }

  private readAccount(key: Hex): void {
    const isSponsor = SPONSOR_MARKER.every((byte, index) => this.proof[this.proof.length - this.data.remainingCount + index] === byte);
    if (isSponsor) this.data.readBytes(SPONSOR_MARKER.length);
    const sponsoredCount = isSponsor ? this.readVarint() : 0n;
    requireValid(isSponsor === sponsoredCount > 0n, 'the multiproof has an explicit sponsored_count of 0');
    this.accounts.set(key, setSponsoredCount({ balance: this.readVarint(), nonce: this.readVarint() }, sponsoredCount));
  }

  private readTag(): boolean {
    const byte = this.tags[this.tagIndex >> 3];
    requireValid(byte !== undefined, 'the multiproof has too few tags');
    return ((byte >> (7 - (this.tagIndex++ & 7))) & 1) === 1;
  }

  private readVarint(): bigint {
    for (let value = 0n, shift = 0n; ; shift += 7n) {
      const byte = this.data.readByte();
      value |= BigInt(byte & 0x7f) << shift;
      requireValid(shift < 64n && value <= MAX_U64 && (byte !== 0 || shift === 0n), 'the multiproof has an invalid varint');
      if (byte < 0x80) return value;
    }
  }
}

/** Verifies the multiproof of `keys`, which may be unsorted and repeated. A key without an account in the result is absent. */
export function verifyMultiproof(root: Hex, keys: Hex[], proof: Uint8Array): PartialState {
  if (keys.length === 0) {
    requireValid(proof.length === 0, `the multiproof of no keys has ${proof.length} bytes`);
    return { accounts: new Map(), computeRoot: () => root };
  }
  const reader = new MultiproofReader(proof);
  const subtree = reader.readSubtree(Array.from(new Set(keys)).sort(), 0);
  reader.requireEnd();
  const state = { accounts: reader.accounts, computeRoot: () => hashSubtree(reader.accounts, subtree, 0) };
  requireValid(state.computeRoot() === root, `the multiproof does not lead to state root ${root}`);
  return state;
}

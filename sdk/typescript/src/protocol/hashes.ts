import { sha256 } from '@noble/hashes/sha2.js';
import { bytesToHex, concatBytes, encodeText, hexToBytes, type Hex } from '../bytes.ts';
import { encodeAddress, type Address } from './address.ts';
import { encode } from './codec.ts';
import { Certificate, Descriptor, Header, ListProposal, ListSet, Outcome, UnsignedTransfer } from './structures.ts';

/** 32 zero bytes. */
export const ZERO_HASH: Hex = '0'.repeat(64);

/** The first byte of each kind of hash input. */
export const TAGS = {
  trieLeaf: 0,
  address: 1,
  trieKey: 2,
  transferId: 3,
  resultLeaf: 4,
  payload: 5,
  descriptor: 6,
  header: 7,
  certificate: 8,
  seed: 9,
  drawKey: 10,
  generatorBlock: 11,
  authorsKey: 12,
  proposal: 13,
  listSet: 14,
  genesis: 15,
  registry: 16,
  treasury: 20,
  depositMarker: 21,
  epochRecord: 22,
  payouts: 24,
  sponsorship: 26,
} as const;

/** Bytes, or their hexadecimal form. */
export type Part = Uint8Array | Hex;

function convertToBytes(part: Part): Uint8Array {
  return typeof part === 'string' ? hexToBytes(part) : part;
}

/** Returns `H(tag, parts)`. */
export function hashTagged(tag: keyof typeof TAGS, ...parts: Part[]): Hex {
  const hasher = sha256.create().update(Uint8Array.of(TAGS[tag]));
  for (const part of parts) hasher.update(convertToBytes(part));
  return bytesToHex(hasher.digest());
}

/** Returns the hash of an inner node of a Merkle list or of the state trie. */
export function hashPair(left: Hex, right: Hex): Hex {
  return bytesToHex(sha256(hexToBytes(left + right)));
}

/** Returns the message that is signed for `purpose` on the chain `chainId`. */
export function buildMessage(purpose: 'transfer' | 'sponsorship request' | 'proposal' | 'seal' | 'vote' | 'void' | 'void v3' | 'list' | 'confirm', chainId: Hex, ...fields: Part[]): Uint8Array {
  return concatBytes(encodeText(`bucketchain/v1/${purpose}\0`), hexToBytes(chainId), ...fields.map(convertToBytes));
}

/** Returns the address of an Ed25519 public key. */
export const deriveAddress = (publicKey: Hex): Address => encodeAddress(hexToBytes(hashTagged('address', publicKey)));
/** The key of the account that holds the fees and stakes of version 3. Nobody can sign for it. */
export const TREASURY_KEY: Hex = hashTagged('treasury');
export const TREASURY_ADDRESS: Address = deriveAddress(TREASURY_KEY);
/** Returns the ID of a transfer, which does not depend on its signature. */
export const computeTransferId = (chainId: Hex, transfer: UnsignedTransfer): Hex => hashTagged('transferId', chainId, encode(UnsignedTransfer, transfer));
/** Returns a block's identity. */
export const hashHeader = (header: Header): Hex => hashTagged('header', encode(Header, header));
/** Returns the hash by which a child header names a certificate. */
export const hashCertificate = (certificate: Certificate): Hex => hashTagged('certificate', encode(Certificate, certificate));
/** Returns a leaf under `descriptorRoot`. */
export const hashDescriptor = (descriptor: Descriptor): Hex => hashTagged('descriptor', encode(Descriptor, descriptor));
/** Returns a leaf under `resultRoot`. */
export const hashResult = (transferId: Hex, outcome: Outcome): Hex => hashTagged('resultLeaf', transferId, encode(Outcome, outcome));
/** Returns the proposal hash, which covers the author's signature. */
export const hashProposal = (proposal: ListProposal): Hex => hashTagged('proposal', encode(ListProposal, proposal));
/** Returns the list set hash. */
export const hashListSet = (listSet: Hex[]): Hex => hashTagged('listSet', encode(ListSet, listSet));

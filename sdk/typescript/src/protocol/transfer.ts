import { ed25519 } from '@noble/curves/ed25519.js';
import { sha256 } from '@noble/hashes/sha2.js';
import { bytesToHex, concatBytes, encodeText, hexToBytes, type Hex } from '../bytes.ts';
import { requireCondition, requireValid } from '../errors.ts';
import type { Chain } from './chain.ts';
import { encode, MAX_U64, u64 } from './codec.ts';
import { buildMessage, computeTransferId, deriveAddress } from './hashes.ts';
import type { Result, Transfer, UnsignedTransfer } from './structures.ts';
import { deriveTrieKey, type Accounts } from './trie.ts';

/** An Ed25519 key. An app may implement it on a hardware key store. */
export interface Signer {
  readonly publicKey: Hex;
  signMessage(message: Uint8Array): Uint8Array | Promise<Uint8Array>;
}

/** Returns a new 32-byte Ed25519 seed. It needs `crypto.getRandomValues`. */
export function generateSeed(): Uint8Array {
  return ed25519.utils.randomSecretKey();
}

/** Returns the public seed of a test network's account. Anybody can spend its funds. */
export function deriveTestAccountSeed(index: number | bigint): Uint8Array {
  return sha256(concatBytes(encodeText('bucketchain/v1/test-account\0'), encode(u64, BigInt(index))));
}

const builtInSigners = new WeakSet<Signer>();

/** Reports whether `signer` comes from `createSigner`, so that its signatures need no check. */
export const isBuiltInSigner = (signer: Signer): boolean => builtInSigners.has(signer);

/** Returns a signer that holds a copy of `seed` in memory. */
export function createSigner(seed: Uint8Array): Signer {
  requireCondition(seed.length === 32, 'invalid_argument', `seed must have 32 bytes, got ${seed.length}`);
  const secretKey = Uint8Array.from(seed);
  const signer: Signer = { publicKey: bytesToHex(ed25519.getPublicKey(secretKey)), signMessage: (message) => ed25519.sign(message, secretKey) };
  builtInSigners.add(signer);
  return signer;
}

/** Signs a transfer from `signer` for the chain `chainId`. */
export async function signTransfer(chainId: Hex, signer: Signer, fields: Omit<UnsignedTransfer, 'senderKey'>): Promise<Transfer> {
  const transfer = { ...fields, senderKey: signer.publicKey };
  return { ...transfer, signature: await signer.signMessage(buildMessage('transfer', chainId, computeTransferId(chainId, transfer))) };
}

/** Throws `invalid_proof` unless `signature` is valid under the ZIP-215 rules. */
export function verifyEd25519(publicKey: Hex, message: Uint8Array, signature: Uint8Array): void {
  requireValid(ed25519.verify(signature, message, hexToBytes(publicKey), { zip215: true }), `the Ed25519 signature of key ${publicKey} is invalid`);
}

/** Returns the stateless check that `amount` and `fee` fail, if any. */
export function findAmountFault({ parameters }: Chain, amount: bigint, fee: bigint): string | undefined {
  if (amount < 1n) return `amount ${amount} is less than 1`;
  if (fee < parameters.minFee) return `fee ${fee} is less than min_fee ${parameters.minFee}`;
  return amount + fee > MAX_U64 ? `amount ${amount} plus fee ${fee} exceeds 2^64 - 1` : undefined;
}

/** Runs the stateless checks and returns the transfer's ID. */
export function verifyTransfer(chain: Chain, transfer: Transfer): Hex {
  const fault = findAmountFault(chain, transfer.amount, transfer.fee);
  requireValid(fault === undefined, fault ?? '');
  return verifyTransferSignature(chain.id, transfer);
}

/** Returns the transfer's ID, or throws `invalid_proof` unless it is signed for the chain `chainId`. */
export function verifyTransferSignature(chainId: Hex, transfer: Transfer): Hex {
  const id = computeTransferId(chainId, transfer);
  verifyEd25519(transfer.senderKey, buildMessage('transfer', chainId, id), transfer.signature);
  return id;
}

/** Returns the trie keys of the sender and the recipient. */
export function listTrieKeys({ senderKey, recipient }: UnsignedTransfer): [Hex, Hex] {
  return [deriveTrieKey(deriveAddress(senderKey)), deriveTrieKey(recipient)];
}

/** Applies a transfer that passed the stateless checks to `accounts`, in the block with `number`. */
export function executeTransfer(accounts: Accounts, transfer: UnsignedTransfer, number: bigint): Result {
  const { amount, fee } = transfer;
  const [senderKey, recipientKey] = listTrieKeys(transfer);
  const sender = accounts.get(senderKey);
  if (sender?.nonce !== transfer.nonce || number > transfer.expiry || sender.nonce === MAX_U64) return 'skipped';
  const nonce = sender.nonce + 1n;
  const overflows = recipientKey !== senderKey && (accounts.get(recipientKey)?.balance ?? 0n) + amount > MAX_U64;
  if (sender.balance < amount + fee || overflows) {
    accounts.set(senderKey, { balance: sender.balance > fee ? sender.balance - fee : 0n, nonce });
    return 'failed';
  }
  accounts.set(senderKey, { balance: sender.balance - amount - fee, nonce });
  // The recipient is read after the debit because it may be the sender.
  const recipient = accounts.get(recipientKey) ?? { balance: 0n, nonce: 0n };
  accounts.set(recipientKey, { balance: recipient.balance + amount, nonce: recipient.nonce });
  return 'executed';
}

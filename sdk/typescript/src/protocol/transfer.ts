import { ed25519 } from '@noble/curves/ed25519.js';
import { sha256 } from '@noble/hashes/sha2.js';
import { bytesToHex, concatBytes, encodeText, hexToBytes, type Hex } from '../bytes.ts';
import { hasErrorCode, requireCondition, requireValid } from '../errors.ts';
import type { Address } from './address.ts';
import type { Chain, Epoch } from './chain.ts';
import { encode, MAX_U64, u64 } from './codec.ts';
import { buildMessage, computeTransferId, deriveAddress, hashTagged } from './hashes.ts';
import type { Outcome, Transfer, TransferFields, UnsignedTransfer } from './structures.ts';

/** The values that a message commits to, which a device can show and hash by itself. */
export interface SigningContext {
  /** Only `transfer` moves the sender's money. A `sponsorship request` proves the sender to a sponsor, and a `sponsorship` pays the fee. */
  readonly purpose: 'transfer' | 'sponsorship request' | 'sponsorship';
  readonly chainId: Hex;
  readonly transfer: UnsignedTransfer;
}

/** Returns the bytes that are signed for a purpose. */
export function buildSignedMessage({ purpose, chainId, transfer }: SigningContext): Uint8Array {
  const id = computeTransferId(chainId, transfer);
  return purpose === 'sponsorship' ? buildMessage('transfer', chainId, hashTagged('sponsorship', id)) : buildMessage(purpose, chainId, id);
}

/** An Ed25519 key. An app may implement it on a hardware key store. */
export interface Signer {
  readonly publicKey: Hex;
  /** A wallet always passes `context`. It discards a signature that comes after `signal` has aborted, so a device should then close its prompt.
   * Any error but a BucketchainError with the code `unavailable` declines the payment, which then leaves the queue. */
  signMessage(message: Uint8Array, context?: SigningContext, signal?: AbortSignal): Uint8Array | Promise<Uint8Array>;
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
/** By the signer's error, which reaches the app unchanged. */
const declinedTransfers = new WeakMap<object, UnsignedTransfer>();

/** Returns a signer that holds a copy of `seed` in memory. */
export function createSigner(seed: Uint8Array): Signer {
  requireCondition(seed.length === 32, 'invalid_argument', `seed must have 32 bytes, got ${seed.length}`);
  const secretKey = Uint8Array.from(seed);
  const signer: Signer = { publicKey: bytesToHex(ed25519.getPublicKey(secretKey)), signMessage: (message) => ed25519.sign(message, secretKey) };
  builtInSigners.add(signer);
  return signer;
}

/** Verifies what an external signer returns, because an invalid transfer would hold its nonce until its expiry. */
export async function requestSignature(signer: Signer, context: SigningContext, signMessage: Signer['signMessage'] = signer.signMessage.bind(signer)): Promise<Uint8Array> {
  try {
    const signature = await signMessage(buildSignedMessage(context), context);
    if (!builtInSigners.has(signer)) verifyEd25519(signer.publicKey, buildSignedMessage(context), signature);
    return signature;
  } catch (cause) {
    const error: unknown = typeof cause === 'object' && cause !== null ? cause : new Error(String(cause));
    if (!hasErrorCode(error, 'unavailable')) declinedTransfers.set(error as object, context.transfer);
    throw error;
  }
}

/** Returns the transfer that a signer declined by throwing `error`, or undefined for any other error. */
export const findDeclinedTransfer = (error: unknown): UnsignedTransfer | undefined => declinedTransfers.get(error as object);

/** Signs a transfer from `signer` for the chain `chainId`. */
export async function signTransfer(chainId: Hex, signer: Signer, fields: Omit<TransferFields, 'senderKey'>): Promise<Transfer> {
  const transfer = { ...fields, senderKey: signer.publicKey };
  return { ...transfer, signature: await requestSignature(signer, { purpose: 'transfer', chainId, transfer }) };
}

/** Throws `invalid_proof` unless `signature` is valid under the ZIP-215 rules. */
export function verifyEd25519(publicKey: Hex, message: Uint8Array, signature: Uint8Array): void {
  requireValid(ed25519.verify(signature, message, hexToBytes(publicKey), { zip215: true }), `the Ed25519 signature of key ${publicKey} is invalid`);
}

/** Returns the stateless check that `amount` and `fee` fail, if any. */
export function findAmountFault({ parameters }: Pick<Chain, 'parameters'>, amount: bigint, fee: bigint): string | undefined {
  if (amount < 1n) return `amount ${amount} is less than 1`;
  if (fee < parameters.minFee) return `fee ${fee} is less than min_fee ${parameters.minFee}`;
  return amount + fee > MAX_U64 ? `amount ${amount} plus fee ${fee} exceeds 2^64 - 1` : undefined;
}

/** Throws `invalid_proof` unless the version of `epoch` has the kind of `transfer`. */
export function checkKindExists({ version }: Epoch, { kind }: UnsignedTransfer): void {
  if (kind) requireValid(version === 3, `a transfer of kind ${kind} needs protocol version 3, the chain has version ${version}`);
}

/** Throws `invalid_proof` unless a transfer and its outcome have the encodings of the version of `epoch`. */
export function checkTransactionFormat(epoch: Epoch, { transfer, result, paidFee }: Outcome & { transfer: UnsignedTransfer }): void {
  checkKindExists(epoch, transfer);
  if (result === 'failed') requireValid((paidFee !== undefined) === (epoch.version === 3), `a failed result does not have the encoding of protocol version ${epoch.version}`);
}

/** Runs the stateless checks of `epoch` and returns the transfer's ID. */
export function verifyTransfer(chainId: Hex, epoch: Epoch, transfer: Transfer): Hex {
  const fault = findAmountFault(epoch, transfer.amount, transfer.fee);
  requireValid(fault === undefined, fault ?? '');
  checkKindExists(epoch, transfer);
  requireValid(transfer.kind !== 'payout', 'a payout is valid only among the payouts that start an epoch');
  const id = verifyTransferSignature(chainId, transfer);
  if (transfer.kind === 'sponsored') {
    requireValid(transfer.sponsorKey !== transfer.senderKey, 'the sponsor is the sender');
    verifyEd25519(transfer.sponsorKey, buildSignedMessage({ purpose: 'sponsorship', chainId, transfer }), transfer.sponsorSignature ?? new Uint8Array(64));
  }
  return id;
}

/** Returns the transfer's ID, or throws `invalid_proof` unless it is signed for the chain `chainId`. */
export function verifyTransferSignature(chainId: Hex, transfer: Transfer): Hex {
  const id = computeTransferId(chainId, transfer);
  verifyEd25519(transfer.senderKey, buildMessage('transfer', chainId, id), transfer.signature);
  return id;
}

/** Returns the account that pays the fee of `transfer`. */
export const deriveFeePayer = (transfer: UnsignedTransfer): Address => deriveAddress(transfer.kind === 'sponsored' ? transfer.sponsorKey : transfer.senderKey);

/** Reports whether `address` is the sender, the recipient or the sponsor of `transfer`. */
export function involvesAccount(transfer: UnsignedTransfer, address: Address): boolean {
  return transfer.recipient === address || deriveAddress(transfer.senderKey) === address || (transfer.kind === 'sponsored' && deriveFeePayer(transfer) === address);
}

// Building, signing and submitting as separate steps. The first and the last run a Wallet whose signer has no key, so they apply all of its checks.
import { decodeBase64, encodeBase64, parseHash, type Hex } from '../bytes.ts';
import { decodeField, getField } from '../client/endpoint.ts';
import type { LightClient } from '../client/light-client.ts';
import { BucketchainError, convertFailure, requireCondition } from '../errors.ts';
import { canonicalizeText, deriveCanonicalReference } from '../protocol/canonical-text.ts';
import { decode, encode, fixedBytes } from '../protocol/codec.ts';
import { computeTransferId, deriveAddress } from '../protocol/hashes.ts';
import { isProvablyExpired } from '../protocol/receipt.ts';
import { splitMemo } from '../protocol/reference.ts';
import { Transfer, type UnsignedTransfer } from '../protocol/structures.ts';
import { deriveFeePayer, requestSignature, verifyTransferSignature, type Signer } from '../protocol/transfer.ts';
import { deriveInvoiceKey, type Invoice, type InvoicePaymentOptions } from './invoice.ts';
import type { Payment } from './payment.ts';
import { PreparedNonces } from './prepared-nonces.ts';
import type { PaymentRequest } from './request.ts';
import type { Sponsor } from './sponsor.ts';
import type { OfflineSigner } from './transfer-signing.ts';
import { Wallet, type WaitOptions, type WalletOptions } from './wallet.ts';

const FORMAT = 'bucketchain-payment/1';
const MAX_TEXT_LENGTH = 1 << 20;
const JSON_STRING_PATTERN = /"[^"\\]*(?:\\.[^"\\]*)*"/g;
/** Leaves time to carry a payment to its key and back. */
const DEFAULT_EXPIRY_MS = 12 * 3_600_000;

/** A transfer on its way from `buildPayment` to the key, and from there to `submitPayment`. */
export interface PreparedPayment {
  readonly chainId: Hex;
  readonly idempotencyKey: string;
  /** Its signature is zero until `signPreparedPayment`. */
  readonly transfer: Transfer;
  /** The sender's request for the fee of a signed, sponsored transfer. */
  readonly requestSignature?: Uint8Array;
}

type RequestOrInvoice = PaymentRequest | (Invoice & InvoicePaymentOptions);

const getIdempotencyKey = (request: RequestOrInvoice) => ('idempotencyKey' in request ? request.idempotencyKey : deriveInvoiceKey(request));
const isSigned = ({ transfer }: PreparedPayment) => transfer.signature.some((byte) => byte !== 0);
const hasReference = ({ senderKey, memo }: UnsignedTransfer, idempotencyKey: string) => splitMemo(memo).reference === deriveCanonicalReference(senderKey, idempotencyKey);
const createOfflineError = () => new BucketchainError('unavailable', 'the key is offline, and the wallet needs another transfer first');

/** Returns the members of a payment's file. */
function encodeFields({ chainId, idempotencyKey, transfer, requestSignature: signature }: PreparedPayment): Record<string, string> {
  const encoded = { transfer: encodeBase64(encode(Transfer, transfer)), ...(signature?.some((byte) => byte !== 0) && { request_signature: encodeBase64(signature) }) };
  return { format: FORMAT, chain_id: chainId, idempotency_key: idempotencyKey, id: computeTransferId(chainId, transfer), ...encoded };
}

/** Returns the text of a file of `bucketchain wallet build` or `sign`. */
export function formatPreparedPayment(prepared: PreparedPayment): string {
  return `${JSON.stringify(encodeFields(prepared), undefined, 2)}\n`;
}

/**
 * Is the inverse of `formatPreparedPayment`, and throws `invalid_encoding` for a damaged or edited payment. It accepts only the members
 * which that writes, each once and with that very value, so that no other JSON reader finds another payment in the file.
 */
export function parsePreparedPayment(text: string): PreparedPayment {
  return convertFailure('invalid_encoding', 'the text is not an intact prepared payment', () => {
    requireCondition(text.length <= MAX_TEXT_LENGTH, 'invalid_encoding', `it has over ${MAX_TEXT_LENGTH} characters`);
    // Go reads an unpaired surrogate as U+FFFD.
    const json: unknown = JSON.parse(text.replace(/^\ufeff/, ''), (_, value: unknown) => (typeof value === 'string' ? value.replace(/[\ud800-\udfff]/gu, '\ufffd') : value));
    requireCondition(getField(json, 'format') === FORMAT, 'invalid_encoding', `its format is not ${FORMAT}`);
    const [chainId, transfer] = [parseHash(getField(json, 'chain_id') as string, 'chain_id'), decodeField(Transfer, json, 'transfer')];
    const [idempotencyKey, signature] = [getField(json, 'idempotency_key'), getField(json, 'request_signature')];
    requireCondition(typeof idempotencyKey === 'string' && hasReference(transfer, idempotencyKey), 'invalid_encoding', 'its transfer does not have the reference of its idempotency_key');
    const prepared = { chainId, idempotencyKey, transfer, ...(signature !== undefined && { requestSignature: decode(fixedBytes(64), decodeBase64(signature)) }) };
    const fields = Object.entries(encodeFields(prepared));
    for (const [name, expected] of fields) requireCondition(getField(json, name) === expected, 'invalid_encoding', `its ${name} is not ${expected}`);
    requireCondition(text.match(JSON_STRING_PATTERN)?.length === 2 * fields.length, 'invalid_encoding', 'it has an unknown or repeated member');
    if (isSigned(prepared)) verifyTransferSignature(chainId, transfer);
    return prepared;
  });
}

/** Needs no network. Show `prepared.transfer` to the key's owner first, with the memo as text, because the machine that built it chose every field. */
export async function signPreparedPayment(prepared: PreparedPayment, signer: Signer): Promise<PreparedPayment> {
  const { chainId, transfer } = prepared;
  requireCondition(signer.publicKey === transfer.senderKey, 'invalid_argument', `the payment is from ${deriveAddress(transfer.senderKey)}, and the key is that of ${deriveAddress(signer.publicKey)}`);
  const request = transfer.kind === 'sponsored' && { requestSignature: await requestSignature(signer, { purpose: 'sponsorship request', chainId, transfer }) };
  return { ...prepared, ...request, transfer: { ...transfer, signature: await requestSignature(signer, { purpose: 'transfer', chainId, transfer }) } };
}

/** Is `send` for a wallet with an OfflineSigner, whose payment is never in the stored queue. It throws `unavailable` if the payment's turn does not come. */
async function sendWithoutQueueing(wallet: Wallet, request: RequestOrInvoice, options: WaitOptions): Promise<Payment> {
  const idempotencyKey = getIdempotencyKey(request);
  requireCondition((await wallet.getPayment(idempotencyKey))?.state !== 'queued', 'idempotency_conflict', `a wallet on this storage has queued ${JSON.stringify(idempotencyKey)}`);
  const payment = await ('idempotencyKey' in request ? wallet.send(request, options) : wallet.payInvoice(request, { ...request, ...options }));
  requireCondition(payment.state !== 'queued' && payment.state !== 'unsent', 'unavailable', `the payment's turn did not come, and nothing was sent: ${payment.detail ?? 'earlier payments are open'}`);
  return payment;
}

/** The options of `buildPayment`. The default of `expiryBlocks` spans 12 hours. */
export interface BuildOptions extends Pick<WalletOptions, 'sponsor' | 'expiryBlocks' | 'maxFee'>, Omit<WaitOptions, 'onUpdate'> {
  /** A payment of the same account that will be submitted first. Without it, a payment takes the account's next nonce, so only one of those that are built together can execute. */
  after?: PreparedPayment;
}

/**
 * Makes every check of `Wallet.send` or `payInvoice` for the account of `publicKey`, and returns the transfer that it would sign. If the key has a payment that is not to be retried, it returns that as `existing`.
 * While that transfer can execute, the storage signs or builds the key at no other nonce, and throws `already_prepared`.
 */
export async function buildPayment(client: LightClient, publicKey: Hex, request: RequestOrInvoice, options: BuildOptions = {}): Promise<{ prepared: PreparedPayment; existing?: undefined } | { prepared?: undefined; existing: Payment }> {
  const { after } = options;
  const [chainId, senderKey, idempotencyKey] = [client.chain.id, parseHash(publicKey, 'publicKey'), getIdempotencyKey(request)];
  const isOtherPayment = !after || (after.chainId === chainId && after.transfer.senderKey === senderKey && canonicalizeText(after.idempotencyKey) !== canonicalizeText(idempotencyKey));
  requireCondition(isOtherPayment, 'invalid_argument', 'after is not another payment of this account and chain');
  const built: Error & { draft?: UnsignedTransfer } = new Error('the transfer is built');
  const minNonce = after ? after.transfer.nonce + 1n : 0n;
  const signer: OfflineSigner = {
    publicKey: senderKey,
    idempotencyKey,
    minNonce,
    defaultLifetimeMs: DEFAULT_EXPIRY_MS,
    signMessage: () => Promise.reject(createOfflineError()),
    replaceDraft(draft) {
      throw hasReference(draft, idempotencyKey) ? Object.assign(built, { draft }) : createOfflineError();
    },
  };
  try {
    return { existing: await sendWithoutQueueing(new Wallet(client, signer, options), request, options) };
  } catch (error) {
    if (error !== built || !built.draft) throw error;
    const transfer = { ...built.draft, nonce: minNonce > built.draft.nonce ? minNonce : built.draft.nonce, signature: new Uint8Array(64) };
    await new PreparedNonces(client, senderKey).saveTransfer(idempotencyKey, transfer, built.draft.nonce);
    return { prepared: { chainId, idempotencyKey, transfer } };
  }
}

/** The options of `submitPayment`. `sponsor` is required if the transfer names one. */
export type SubmitOptions = WaitOptions & Pick<PaymentRequest, 'isNewKey' | 'allowSameTerms'> & { sponsor?: Sponsor };

/**
 * Is `Wallet.send` for a signed payment. It returns the payment that the key already has, unless that is another transfer which is `failed`, `expired` or `replaced`.
 * Otherwise it sends the transfer only if that has the account's next nonce, and throws `outdated_payment` or `earlier_payment_missing`.
 * If that nonce is used and no endpoint proves by which transfer, it throws `incomplete_history`.
 */
export async function submitPayment(client: LightClient, prepared: PreparedPayment, options: SubmitOptions = {}): Promise<Payment> {
  const { chainId, idempotencyKey, transfer, transfer: { senderKey, recipient, amount, fee, nonce, expiry } } = prepared;
  requireCondition(chainId === client.chain.id, 'wrong_chain', `the payment is for chain ${chainId}, and this client is on ${client.chain.id}`);
  requireCondition(isSigned(prepared) && hasReference(transfer, idempotencyKey), 'invalid_argument', 'the payment is not the result of signPreparedPayment');
  requireCondition(transfer.kind !== 'sponsored' || options.sponsor, 'invalid_argument', `the payment needs its sponsor ${deriveFeePayer(transfer)}`);
  const id = computeTransferId(chainId, transfer);
  // A sponsor sees this transfer, and must not hold one that can execute.
  const unsigned: Transfer = { ...transfer, signature: new Uint8Array(64) };
  const signer: OfflineSigner = {
    publicKey: senderKey,
    idempotencyKey,
    signedTransfer: transfer,
    minNonce: nonce,
    signMessage(_, context) {
      if (!context || computeTransferId(chainId, context.transfer) !== id) throw createOfflineError();
      return context.purpose === 'transfer' ? transfer.signature : (prepared.requestSignature ?? new Uint8Array(64));
    },
    replaceDraft(draft, account) {
      if (!hasReference(draft, idempotencyKey)) throw createOfflineError();
      requireCondition(nonce >= draft.nonce, 'outdated_payment', `another payment has used nonce ${nonce}, so build this one again`);
      requireCondition(!account || !isProvablyExpired(transfer, account), 'outdated_payment', `the payment expired at block ${expiry}, so build it again`);
      requireCondition(nonce === draft.nonce, 'earlier_payment_missing', `the payment has nonce ${nonce}, and the account's next is ${draft.nonce}`);
      return unsigned;
    },
  };
  const wallet = new Wallet(client, signer, { sponsor: transfer.kind === 'sponsored' ? options.sponsor : undefined });
  const request = { idempotencyKey, recipient, amount, fee, memo: splitMemo(transfer.memo).memo, allowHighFee: true, isNewKey: options.isNewKey, allowSameTerms: options.allowSameTerms };
  const payment = await sendWithoutQueueing(wallet, request, options);
  const isEarlierFailure = payment.id !== id && ['failed', 'expired', 'replaced'].includes(payment.state);
  return isEarlierFailure ? sendWithoutQueueing(wallet, { ...request, allowRetry: true }, options) : payment;
}

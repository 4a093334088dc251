// Building, signing and submitting as separate steps. The first and the last run a Wallet whose signer has no key, so they apply all of its checks.
import { decodeBase64, encodeBase64, parseHash, type Hex } from '../bytes.ts';
import { decodeField, getField } from '../client/endpoint.ts';
import type { LightClient } from '../client/light-client.ts';
import { BucketchainError, convertFailure, requireCondition } from '../errors.ts';
import { canonicalizeText, deriveCanonicalReference } from '../protocol/canonical-text.ts';
import { encode } from '../protocol/codec.ts';
import { computeTransferId, deriveAddress } from '../protocol/hashes.ts';
import { splitMemo } from '../protocol/reference.ts';
import { Transfer, type UnsignedTransfer } from '../protocol/structures.ts';
import { deriveFeePayer, requestSignature, verifyTransferSignature, type Signer } from '../protocol/transfer.ts';
import { deriveInvoiceKey, type Invoice, type InvoicePaymentOptions } from './invoice.ts';
import type { Payment } from './payment.ts';
import type { PaymentRequest } from './request.ts';
import type { Sponsor } from './sponsor.ts';
import type { OfflineSigner } from './transfer-signing.ts';
import { Wallet, type WaitOptions, type WalletOptions } from './wallet.ts';

const FORMAT = 'bucketchain-payment/1';
const MAX_TEXT_LENGTH = 1 << 20;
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

/** Returns the text of a file of `bucketchain wallet build` or `sign`. */
export function formatPreparedPayment({ chainId, idempotencyKey, transfer, requestSignature: signature }: PreparedPayment): string {
  const encoded = { transfer: encodeBase64(encode(Transfer, transfer)), request_signature: signature && encodeBase64(signature) };
  return `${JSON.stringify({ format: FORMAT, chain_id: chainId, idempotency_key: idempotencyKey, id: computeTransferId(chainId, transfer), ...encoded }, undefined, 2)}\n`;
}

/** Is the inverse of `formatPreparedPayment`. It throws `invalid_encoding` for a damaged or edited payment. */
export function parsePreparedPayment(text: string): PreparedPayment {
  return convertFailure('invalid_encoding', 'the text is not an intact prepared payment', () => {
    requireCondition(text.length <= MAX_TEXT_LENGTH, 'invalid_encoding', `it has over ${MAX_TEXT_LENGTH} characters`);
    // Trimming also removes a byte order mark.
    const json: unknown = JSON.parse(text.trim());
    requireCondition(getField(json, 'format') === FORMAT, 'invalid_encoding', `its format is not ${FORMAT}`);
    const [chainId, transfer] = [parseHash(getField(json, 'chain_id') as string, 'chain_id'), decodeField(Transfer, json, 'transfer')];
    const [idempotencyKey, signature] = [getField(json, 'idempotency_key'), getField(json, 'request_signature')];
    requireCondition(computeTransferId(chainId, transfer) === getField(json, 'id'), 'invalid_encoding', 'its transfer does not have its id');
    requireCondition(typeof idempotencyKey === 'string' && hasReference(transfer, idempotencyKey), 'invalid_encoding', 'its transfer does not have the reference of its idempotency_key');
    const prepared = { chainId, idempotencyKey, transfer, ...(signature !== undefined && { requestSignature: decodeBase64(signature) }) };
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

/** Is `send`, but leaves no new payment in the queue, where a wallet with the key would sign it. It throws `unavailable` for one that was still queued. */
async function sendWithoutQueueing(wallet: Wallet, request: RequestOrInvoice, options: WaitOptions): Promise<Payment> {
  const idempotencyKey = getIdempotencyKey(request);
  const isQueued = async () => (await wallet.getPayment(idempotencyKey))?.state === 'queued';
  requireCondition(!(await isQueued()), 'idempotency_conflict', `a wallet on this storage has queued ${JSON.stringify(idempotencyKey)}`);
  try {
    const payment = await ('idempotencyKey' in request ? wallet.send(request, options) : wallet.payInvoice(request, { ...request, ...options }));
    requireCondition(payment.state !== 'queued' && payment.state !== 'unsent', 'unavailable', `the payment's turn did not come, and nothing was sent: ${payment.detail ?? 'earlier payments are open'}`);
    return payment;
  } finally {
    if (await isQueued()) await wallet.cancelPayment(idempotencyKey);
  }
}

/** The options of `buildPayment`. The default of `expiryBlocks` spans 12 hours. */
export interface BuildOptions extends Pick<WalletOptions, 'sponsor' | 'expiryBlocks' | 'maxFee'>, Omit<WaitOptions, 'onUpdate'> {
  /** A payment of the same account that will be submitted first. Without it, a payment takes the account's next nonce, so only one of those that are built together can execute. */
  after?: PreparedPayment;
}

/** Makes every check of `Wallet.send` or `payInvoice` for the account of `publicKey`, and returns the transfer that it would sign. If the key has a payment that is not to be retried, it returns that as `existing`. */
export async function buildPayment(client: LightClient, publicKey: Hex, request: RequestOrInvoice, options: BuildOptions = {}): Promise<{ prepared: PreparedPayment; existing?: undefined } | { prepared?: undefined; existing: Payment }> {
  const { after, expiryBlocks = Math.floor(DEFAULT_EXPIRY_MS / client.chain.parameters.blockIntervalMs) } = options;
  const [chainId, senderKey, idempotencyKey] = [client.chain.id, parseHash(publicKey, 'publicKey'), getIdempotencyKey(request)];
  const isOtherPayment = !after || (after.chainId === chainId && after.transfer.senderKey === senderKey && canonicalizeText(after.idempotencyKey) !== canonicalizeText(idempotencyKey));
  requireCondition(isOtherPayment, 'invalid_argument', 'after is not another payment of this account and chain');
  const built: Error & { draft?: UnsignedTransfer } = new Error('the transfer is built');
  const signer: OfflineSigner = {
    publicKey: senderKey,
    signMessage: () => Promise.reject(createOfflineError()),
    replaceDraft(draft) {
      throw hasReference(draft, idempotencyKey) ? Object.assign(built, { draft }) : createOfflineError();
    },
  };
  try {
    return { existing: await sendWithoutQueueing(new Wallet(client, signer, { ...options, expiryBlocks }), request, options) };
  } catch (error) {
    if (error !== built || !built.draft) throw error;
    const nonce = after && after.transfer.nonce >= built.draft.nonce ? after.transfer.nonce + 1n : built.draft.nonce;
    return { prepared: { chainId, idempotencyKey, transfer: { ...built.draft, nonce, signature: new Uint8Array(64) } } };
  }
}

/** The options of `submitPayment`. `sponsor` is required if the transfer names one. */
export type SubmitOptions = WaitOptions & Pick<PaymentRequest, 'isNewKey' | 'allowSameTerms'> & { sponsor?: Sponsor };

/**
 * Is `Wallet.send` for a signed payment. It returns the payment that the key already has, unless that is another transfer which is `failed`, `expired` or `replaced`.
 * Otherwise it sends the transfer only if that has the account's next nonce, and throws `outdated_payment` or `earlier_payment_missing`.
 */
export async function submitPayment(client: LightClient, prepared: PreparedPayment, options: SubmitOptions = {}): Promise<Payment> {
  const { chainId, idempotencyKey, transfer, transfer: { senderKey, recipient, amount, fee, nonce, expiry } } = prepared;
  requireCondition(chainId === client.chain.id, 'wrong_chain', `the payment is for chain ${chainId}, and this client is on ${client.chain.id}`);
  requireCondition(isSigned(prepared) && hasReference(transfer, idempotencyKey), 'invalid_argument', 'the payment is not the result of signPreparedPayment');
  requireCondition(transfer.kind !== 'sponsored' || options.sponsor, 'invalid_argument', `the payment needs its sponsor ${deriveFeePayer(transfer)}`);
  const id = computeTransferId(chainId, transfer);
  const signer: OfflineSigner = {
    publicKey: senderKey,
    hasSignedTransfer: true,
    signMessage(_, context) {
      if (!context || computeTransferId(chainId, context.transfer) !== id) throw createOfflineError();
      return context.purpose === 'transfer' ? transfer.signature : (prepared.requestSignature ?? new Uint8Array(64));
    },
    replaceDraft(draft) {
      if (!hasReference(draft, idempotencyKey)) throw createOfflineError();
      requireCondition(nonce >= draft.nonce, 'outdated_payment', `another payment has used nonce ${nonce}, so build this one again`);
      requireCondition(expiry > client.latestHeader.number, 'outdated_payment', `the payment expired at block ${expiry}, so build it again`);
      requireCondition(nonce === draft.nonce, 'earlier_payment_missing', `the payment has nonce ${nonce}, and the account's next is ${draft.nonce}`);
      return transfer;
    },
  };
  const wallet = new Wallet(client, signer, { sponsor: transfer.kind === 'sponsored' ? options.sponsor : undefined });
  const request = { idempotencyKey, recipient, amount, fee, memo: splitMemo(transfer.memo).memo, allowHighFee: true, isNewKey: options.isNewKey, allowSameTerms: options.allowSameTerms };
  const payment = await sendWithoutQueueing(wallet, request, options);
  const isEarlierFailure = payment.id !== id && ['failed', 'expired', 'replaced'].includes(payment.state);
  return isEarlierFailure ? sendWithoutQueueing(wallet, { ...request, allowRetry: true }, options) : payment;
}

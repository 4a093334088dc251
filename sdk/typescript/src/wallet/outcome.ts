// The proofs that end a payment. A server's refusal is never one: the transfer may have reached another node.
import { decodeTransactionList, verifyReceipt } from '../client/answers.ts';
import { getField, type Endpoint } from '../client/endpoint.ts';
import { requestWithFailover } from '../client/failover.ts';
import type { LightClient } from '../client/light-client.ts';
import { computeTransferId, deriveAddress } from '../protocol/hashes.ts';
import { isProvablyExpired, type VerifiedAccount, type VerifiedReceipt } from '../protocol/receipt.ts';
import type { Transfer } from '../protocol/structures.ts';
import type { Outcome, PaymentRecord } from './payment-store.ts';

const SEARCH_PAGE_LENGTH = 50;
const MAX_SEARCH_PAGE_COUNT = 20;

/** Returns the outcome that `receipt` proves for a payment, if any. */
export function deriveReceiptOutcome({ chainId, transfer }: PaymentRecord, receipt: VerifiedReceipt | undefined): Outcome | undefined {
  if (!receipt || receipt.result === 'skipped' || receipt.transfer.senderKey !== transfer.senderKey || receipt.transfer.nonce !== transfer.nonce) return undefined;
  if (receipt.id !== computeTransferId(chainId, transfer)) return { kind: 'replaced', receipt: receipt.bytes };
  return { kind: receipt.result === 'executed' ? 'final' : 'failed', receipt: receipt.bytes };
}

/** Returns the outcome that the sender's account proves for a payment, if any. */
export async function deriveAccountOutcome(client: LightClient, { chainId, transfer }: PaymentRecord, sender: VerifiedAccount): Promise<Outcome | undefined> {
  const isCurrentChain = chainId === client.chain.id;
  // A transfer of a predecessor chain is invalid on this one, and nonces carry over. A successor's may still execute.
  if (!isCurrentChain) await client.verifier.checkStoredChain();
  const isExpired = isCurrentChain ? isProvablyExpired(transfer, sender) : sender.nonce <= transfer.nonce;
  return isExpired ? { kind: 'expired', receipt: undefined } : undefined;
}

async function searchHistory(client: LightClient, endpoint: Endpoint, { senderKey, nonce }: Transfer, signal: AbortSignal): Promise<VerifiedReceipt | undefined> {
  let cursor: unknown = '';
  for (let pageCount = 0; pageCount < MAX_SEARCH_PAGE_COUNT && typeof cursor === 'string'; pageCount++) {
    const json = await endpoint.requestJson(`/v1/accounts/${deriveAddress(senderKey)}/transactions?limit=${SEARCH_PAGE_LENGTH}&cursor=${encodeURIComponent(cursor)}`, { signal });
    // Only the match is verified: each other certificate would cost a pairing.
    const match = decodeTransactionList(json, SEARCH_PAGE_LENGTH).find(({ proof }) => proof.result !== 'skipped' && proof.transfer.senderKey === senderKey && proof.transfer.nonce === nonce);
    if (match) return verifyReceipt(client.verifier, match);
    cursor = getField(json, 'next_cursor');
  }
  return undefined;
}

/** Looks for the transfer that consumed a payment's nonce. It may be the payment itself. */
export async function findNonceOutcome(client: LightClient, record: PaymentRecord, signal: AbortSignal): Promise<Outcome | undefined> {
  const ownOutcome = deriveReceiptOutcome(record, await client.getReceipt(computeTransferId(record.chainId, record.transfer), signal));
  return ownOutcome ?? deriveReceiptOutcome(record, await requestWithFailover([client.producers], (endpoint) => searchHistory(client, endpoint, record.transfer, signal), { isSufficient: Boolean }));
}

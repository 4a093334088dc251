import { encodeBase64 } from '../bytes.ts';
import { decodeTransactionList, verifyReceipt } from '../client/answers.ts';
import { EndpointError, type Endpoint } from '../client/endpoint.ts';
import { listEndpoints, penalizeEndpoint } from '../client/failover.ts';
import { Backoff, createDeadline, waitForAbort } from '../client/timers.ts';
import { encode } from '../protocol/codec.ts';
import type { VerifiedReceipt } from '../protocol/receipt.ts';
import { Transfer } from '../protocol/structures.ts';
import type { Delivery } from './delivery.ts';
import { MAX_SERVER_WAIT_MS } from './inclusion.ts';

/** The most transfers in one request, and the most bytes in its response. */
const MAX_SUBMISSION_LENGTH = 1000;
const MAX_RESPONSE_SIZE = 8 << 20;

async function submitTransfers(delivery: Delivery, producer: Endpoint, isFirstSubmission: boolean): Promise<void> {
  const { client: { verifier, receiptTimer }, store } = delivery.context;
  const records = delivery.listCurrentRecords().slice(0, MAX_SUBMISSION_LENGTH);
  if (records.length === 0) return;
  const waitMs = Math.min(Math.round(2 * receiptTimer.delayMs) + 2000, MAX_SERVER_WAIT_MS);
  const body = { transactions: records.map(({ transfer }) => encodeBase64(encode(Transfer, transfer))) };
  const startMs = performance.now();
  const answer = await producer.requestJson(`/v1/transactions?wait=final&timeout=${waitMs}ms`, { body, signal: delivery.signal, extraTimeoutMs: waitMs, maxSize: MAX_RESPONSE_SIZE }).catch(async (error: unknown) => {
    if (error instanceof EndpointError && error.serverCode && error.serverCode !== 'expired') await store.updatePayments(records, { isReceived: true });
    throw error;
  });
  const durationMs = performance.now() - startMs;
  const receipts: VerifiedReceipt[] = [];
  for (const receipt of decodeTransactionList(answer, records.length)) receipts.push(await verifyReceipt(verifier, receipt));
  await store.saveReceipts(receipts);
  await store.updatePayments(records, { isReceived: true });
  // A transfer that another producer has accepted is final sooner than a new one.
  if (isFirstSubmission && receipts.length === records.length) receiptTimer.observeDuration(durationMs);
}

/**
 * Sends the delivery's transfers to one producer after another. One that does not work is replaced at once. Two that work and
 * give no receipt indicate a slow chain, so each further request waits for a backoff step.
 */
export async function submitToProducers(delivery: Delivery): Promise<void> {
  const { producers, receiptTimer } = delivery.context.client;
  const backoff = new Backoff();
  for (let busyCount = 0; producers.length > 0; ) {
    const endpoints = listEndpoints(producers);
    for (const [index, producer] of endpoints.entries()) {
      // An overdue request stays open while the next producer is asked.
      const overdue = createDeadline(receiptTimer.delayMs * Math.min(busyCount + 1, 3), delivery.signal);
      const isFirstSubmission = busyCount === 0;
      const fault = await Promise.race([delivery.attemptStep(() => submitTransfers(delivery, producer, isFirstSubmission)), waitForAbort(overdue.signal)]).finally(overdue.cancel);
      if (!delivery.isRunning()) return;
      penalizeEndpoint(producer);
      const refusal = fault instanceof EndpointError ? fault : undefined;
      const isBusy = !fault || ![undefined, 'wrong_role', 'internal'].includes(refusal?.serverCode);
      const needsBackoff = (isBusy && ++busyCount > 1) || index === endpoints.length - 1;
      if (needsBackoff && !(await backoff.waitForRetry(delivery.signal, refusal?.retryAfterMs))) return;
    }
  }
}

import { encodeBase64 } from '../bytes.ts';
import { decodeTransactionList, verifyReceipt } from '../client/answers.ts';
import { EndpointError, type Endpoint } from '../client/endpoint.ts';
import { listEndpoints, penalizeEndpoint } from '../client/failover.ts';
import type { LightClient } from '../client/light-client.ts';
import { Backoff, createDeadline, waitForAbort } from '../client/timers.ts';
import { encode } from '../protocol/codec.ts';
import type { VerifiedReceipt } from '../protocol/receipt.ts';
import { Transfer } from '../protocol/structures.ts';
import type { Delivery } from './delivery.ts';
import { MAX_SERVER_WAIT_MS } from './inclusion.ts';
import { MAX_HELD_COUNT } from './open-requests.ts';

/** The most transfers in one request, and the most bytes in its response. */
const MAX_SUBMISSION_LENGTH = 1000;
const MAX_RESPONSE_SIZE = 8 << 20;
/** How long a node holds a submission while no block becomes final. It is below common proxy timeouts. */
const STALL_WAIT_MS = 14_000;

/** The least rate, in bytes a second, at which a node keeps reading a request. */
const MIN_UPLOAD_RATE = 1024;

/** Returns how long one node may hold a submission while blocks become final. */
const computeReceiptWaitMs = ({ receiptTimer }: LightClient): number => Math.min(Math.round(2 * receiptTimer.delayMs) + 2000, MAX_SERVER_WAIT_MS);

async function submitTransfers(delivery: Delivery, producer: Endpoint, isFirstSubmission: boolean, waitsForStall: boolean): Promise<void> {
  const { client: { chain, verifier, receiptTimer }, store } = delivery.context;
  const records = delivery.listCurrentRecords().slice(0, MAX_SUBMISSION_LENGTH);
  if (records.length === 0) return;
  const receiptWaitMs = computeReceiptWaitMs(delivery.context.client);
  const waitMs = Math.max(receiptWaitMs, STALL_WAIT_MS);
  const query = `wait=final&timeout=${waitMs}ms&max_blocks=${Math.floor(receiptWaitMs / chain.parameters.blockIntervalMs) + 1}${waitsForStall ? '&stall=wait' : ''}`;
  const body = { transactions: records.map(({ transfer }) => encodeBase64(encode(Transfer, transfer))) };
  const uploadMs = Math.floor((1000 * JSON.stringify(body).length) / MIN_UPLOAD_RATE);
  const startMs = performance.now();
  const answer = await producer.requestJson(`/v1/transactions?${query}`, { body, signal: delivery.signal, extraTimeoutMs: waitMs + uploadMs, maxSize: MAX_RESPONSE_SIZE }).catch(async (error: unknown) => {
    // A node compares the fee with `min_fee` before it looks at the expiry.
    if (error instanceof EndpointError && ![undefined, 'expired', 'invalid_transfer'].includes(error.serverCode)) await store.updatePayments(records, { isReceived: true });
    throw error;
  });
  const durationMs = performance.now() - startMs;
  const receipts: VerifiedReceipt[] = [];
  for (const receipt of decodeTransactionList(answer, records.length)) receipts.push(await verifyReceipt(verifier, receipt, { signal: delivery.signal }));
  await store.saveReceipts(receipts);
  await store.updatePayments(records, { isReceived: true });
  // A transfer that another producer has accepted is final sooner than a new one.
  if (isFirstSubmission && receipts.length === records.length && durationMs < receiptWaitMs) receiptTimer.observeDuration(durationMs);
}

/**
 * Sends the delivery's transfers to one producer after another. One that does not work is replaced at once. Two that work and
 * give no receipt indicate a slow chain, so each further request waits for a backoff step.
 * After two refusals with `not_ready`, a request waits at its producer for the end of the stall.
 */
export async function submitToProducers(delivery: Delivery): Promise<void> {
  const { context: { client }, requests, signal } = delivery;
  const { producers, receiptTimer } = client;
  const backoff = new Backoff();
  for (let busyCount = 0, notReadyCount = 0; producers.length > 0 && delivery.isRunning(); ) {
    let last: { needsBackoff: boolean; retryAfterMs: number | undefined } | undefined;
    for (const producer of listEndpoints(producers)) {
      if (!requests.isAllowed(producer)) continue;
      // An overdue request stays open while the next producer is asked.
      const overdue = createDeadline(receiptTimer.delayMs * Math.min(busyCount + 1, 3), signal);
      const [isFirstSubmission, waitsForStall] = [busyCount === 0, notReadyCount >= Math.min(MAX_HELD_COUNT, producers.length)];
      const attempt = requests.trackRequest(producer, computeReceiptWaitMs(client), delivery.attemptStep(() => submitTransfers(delivery, producer, isFirstSubmission, waitsForStall)));
      const fault = await Promise.race([attempt, waitForAbort(overdue.signal)]).finally(overdue.cancel);
      if (!delivery.isRunning()) return;
      penalizeEndpoint(producer);
      const refusal = fault instanceof EndpointError ? fault : undefined;
      if (refusal?.serverCode === 'not_ready') notReadyCount++;
      const isBusy = !fault || ![undefined, 'wrong_role', 'internal'].includes(refusal?.serverCode);
      last = { needsBackoff: !isBusy || ++busyCount === 1, retryAfterMs: refusal?.retryAfterMs };
      if (!last.needsBackoff && !(await backoff.waitForRetry(signal, last.retryAfterMs))) return;
    }
    if (!last) await requests.waitForChange(signal);
    else if (last.needsBackoff) await backoff.waitForRetry(signal, last.retryAfterMs);
  }
}

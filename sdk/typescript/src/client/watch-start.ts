// Where a watch without a position starts, if its first answer comes late.
import { BucketchainError, requireCondition } from '../errors.ts';
import type { Address } from '../protocol/address.ts';
import { struct, u64, type Decoded } from '../protocol/codec.ts';
import { applyReceipts, getCheckpoint, replayAfterGap, replayReceipts, type AccountCheckpoint, type Statement } from '../protocol/statement.ts';
import { EndpointError, isEndpointFault, type Endpoint } from './endpoint.ts';
import type { LightClient } from './light-client.ts';
import { isSuccessor, readHistory, type History } from './statements.ts';
import type { StoredValue } from './storage.ts';
import { sleep } from './timers.ts';
import type { WatchOptions } from './watch.ts';

/** How long after its call a first watch may still start at the latest block: about one round trip. */
const MAX_START_DELAY_MS = 250;
/** The time in which a truncated history must grow, as a new archive's does, for the watch to keep waiting. */
const BACKFILL_DELAY_MS = 2000;
/** How long after its last attempt a watch without a position counts as running. Browsers delay a background tab's timers by up to a minute. */
const PENDING_START_LIFETIME_MS = 600_000;

/** The call and the last attempt of the earliest watch on one storage that has no position yet. */
export const PendingStart = struct({ callTimeMs: u64, attemptTimeMs: u64 });

/**
 * Returns by how much the call of another running watch precedes `callTimeMs`, since any watch may store the position of all.
 * Only the earliest watch records its attempts, so an ended one's call expires. The caller holds the position's lock.
 */
export async function shareCallTime(stored: StoredValue<Decoded<typeof PendingStart>>, callTimeMs: number): Promise<number> {
  const [pending, nowMs] = [await stored.read(), Date.now()];
  const isRunning = pending !== undefined && Math.abs(nowMs - Number(pending.attemptTimeMs)) < PENDING_START_LIFETIME_MS;
  if (isRunning && pending.callTimeMs < callTimeMs) return callTimeMs - Number(pending.callTimeMs);
  await stored.write({ callTimeMs: BigInt(Math.floor(callTimeMs)), attemptTimeMs: BigInt(Math.floor(nowMs)) });
  return 0;
}

/**
 * Asks every endpoint for the receipts after `start` and up to `end`, since no state at `start` proves one answer complete.
 * It returns the history with the most, together with the failures that a retry may end.
 */
async function requestLongestHistory(client: LightClient, start: AccountCheckpoint, end: AccountCheckpoint, signal?: AbortSignal): Promise<History & { failures: string[] }> {
  const failures = new Map<Endpoint, string>();
  let longest: History | undefined;
  const history = await client.requestUntilFresh([client.producers], async (endpoint, options) => {
    try {
      const answer = await readHistory(client, endpoint, start, { ...options, minNumber: end.number, maxNumber: end.number });
      replayAfterGap(start, end, answer.receipts);
      // The endpoint's claim cannot exclude a block that it has served.
      const oldestNumber = answer.receipts[0]?.block.header.number ?? end.number + 1n;
      if (oldestNumber < answer.firstNumber) answer.firstNumber = oldestNumber;
      failures.delete(endpoint);
      return (longest = longest && (longest.receipts.length - answer.receipts.length || answer.firstNumber - longest.firstNumber) >= 0 ? longest : answer);
    } catch (error) {
      if (isEndpointFault(error) && !(error instanceof EndpointError && error.isDenial)) failures.set(endpoint, error.message);
      throw error;
    }
  }, { isSufficient: () => false, hedgeTimer: client.historyTimer, needsEveryEndpoint: true, signal });
  return { ...history, failures: [...failures.values()] };
}

/**
 * Returns the entries of `derived` with the opening balance that the account's earlier transfers give. It returns `derived`
 * if no endpoint serves them all, or if they do not lead from an empty account to `derived.end`.
 */
async function replayFromGenesis(client: LightClient, derived: Statement, signal?: AbortSignal): Promise<Statement> {
  const genesis = { ...derived.start, number: 0n, balance: 0n, nonce: 0n };
  try {
    const { receipts, firstNumber } = await requestLongestHistory(client, genesis, derived.start, signal);
    return firstNumber > 1n ? derived : replayReceipts(applyReceipts(genesis, derived.start, receipts, {}).end, derived.end, derived.entries, {});
  } catch (error) {
    if (!isEndpointFault(error)) throw error;
    return derived;
  }
}

/** Returns the position of a watch whose call was `getElapsedMs()` ago, and the statement of the transfers that may have become final since, if there are any. */
export async function requestWatchStart(client: LightClient, address: Address, getElapsedMs: () => number, { signal, onError }: WatchOptions): Promise<{ position: AccountCheckpoint; statement?: Statement }> {
  const latest = getCheckpoint(await client.readLatestAccount(address, signal));
  const delayMs = Math.ceil(getElapsedMs());
  if (delayMs <= MAX_START_DELAY_MS) return { position: latest };
  const { blockIntervalMs, pipelineDepth } = client.chain.parameters;
  const depth = BigInt(Math.max(pipelineDepth, 1));
  // On the chain's clock the call was not before `start.timestampMs`. The factor allows for blocks at half of their interval.
  const intervalCount = BigInt(Math.floor(delayMs / blockIntervalMs) + 1);
  const blockCount = 2n * intervalCount + depth;
  const start = { ...latest, number: latest.number > blockCount ? latest.number - blockCount : 0n, timestampMs: BigInt(Math.max(Number(latest.timestampMs) - delayMs, 0)) };
  // A block's timestamp does not bound its finality. That of the block that names its certificate does. One producer's
  // clock can make timestamps jump, so the blocks after that one must also span the delay.
  const wasFinalAtCall = async (number: bigint) => {
    if (number <= start.number || number + depth + intervalCount > latest.number) return number <= start.number;
    return client.getBlock(number + depth, signal).then(({ header }) => header.timestampMs < start.timestampMs, (error: unknown) => {
      if (isEndpointFault(error)) return false;
      throw error;
    });
  };
  const requestReceipts = async (previousFirstNumber?: bigint): Promise<History & { isTruncated: boolean }> => {
    const { failures, ...history } = await requestLongestHistory(client, start, latest, signal);
    const isTruncated = !(await wasFinalAtCall(history.firstNumber - 1n));
    requireCondition(!isTruncated || failures.length === 0, 'unavailable', `the endpoints that answer have no block before number ${history.firstNumber}, and another may have payments since the watch's call: ${failures.join('; ')}`);
    if (!isTruncated || history.firstNumber >= (previousFirstNumber ?? Infinity)) return { ...history, isTruncated };
    await sleep(BACKFILL_DELAY_MS, signal);
    return requestReceipts(history.firstNumber);
  };
  const { receipts, firstNumber, isTruncated } = await requestReceipts();
  let lastOmitted = firstNumber > start.number ? firstNumber - 1n : start.number;
  for (const number of new Set(receipts.filter(({ block }) => block.header.timestampMs < start.timestampMs).map(({ block }) => block.header.number).reverse())) {
    if (!(await wasFinalAtCall(number))) continue;
    lastOmitted = number;
    break;
  }
  requireCondition(!signal?.aborted, 'unavailable', 'the read was aborted');
  const later = receipts.filter(({ block }) => block.header.number > lastOmitted);
  if (isTruncated) onError?.(new BucketchainError('incomplete_history', `no endpoint has a block before number ${firstNumber}, so the watch may omit payments since its call`));
  else if (later.length === 0) return { position: latest };
  let statement = replayAfterGap({ ...start, number: lastOmitted }, latest, later);
  // Such a failed transfer may have burned less than its fee, so no later state gives the balance before it.
  const isEmptiedByFailure = statement.entries.some(({ debit, paidFee, balance }) => debit === 0n && paidFee > 0n && balance === 0n);
  if (isEmptiedByFailure && !isTruncated && !isSuccessor(client)) statement = await replayFromGenesis(client, statement, signal);
  requireCondition(!signal?.aborted, 'unavailable', 'the read was aborted');
  return { position: statement.start, statement: { ...statement, isComplete: false, hasGap: isTruncated, hasLateStart: true } };
}

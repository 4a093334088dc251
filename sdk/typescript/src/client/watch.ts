import { BucketchainError, hasErrorCode, requireCondition } from '../errors.ts';
import { convertAddressToHex, type Address } from '../protocol/address.ts';
import { AccountCheckpoint, type Statement } from '../protocol/statement.ts';
import { isEndpointFault, type Endpoint } from './endpoint.ts';
import { penalizeEndpoint } from './failover.ts';
import type { LightClient } from './light-client.ts';
import { isSuccessor, readStatement, rebaseCheckpoint, requestStatement } from './statements.ts';
import { MemoryStorage, StoredValue } from './storage.ts';
import { Backoff, startStopwatch } from './timers.ts';
import { planBlockScan, readBlockStatement, type BlockScan } from './watch-blocks.ts';
import { PendingStart, requestWatchStart, shareCallTime } from './watch-start.ts';

/** The options of `LightClient.watchPayments`. */
export interface WatchOptions {
  /**
   * The `end` of the last update that the app has stored. Storing both in one transaction counts each payment exactly once. Without it,
   * the client's storage keeps the position, at first the latest block at the call, and saves it after `onUpdate`, so a crash can repeat the last update's entries.
   */
  start?: AccountCheckpoint;
  /** Continues at a successor's first block, with an update that `hasGap`, if the account has unreported transfers on the predecessor. */
  allowGap?: boolean;
  /** Receives consecutive statements, also empty ones. The watch awaits it, and ends with its error. */
  onUpdate: (statement: Statement) => unknown;
  /** Receives the cause each time that no endpoint proves a recent statement. The watch continues. */
  onError?: (error: BucketchainError) => void;
  /** The duration of a long poll, and so of the delay that one silent or lagging endpoint can cause. Default 25,000, at most 30,000. */
  pollTimeoutMs?: number;
  signal?: AbortSignal;
}

/** Returns undefined, and penalizes the endpoint, for every answer that another endpoint may improve. */
async function pollStatement(client: LightClient, endpoint: Endpoint, start: AccountCheckpoint, waitMs: number, signal?: AbortSignal): Promise<Statement | undefined> {
  const startMs = performance.now();
  try {
    const { statement, head } = await readStatement(client, endpoint, start, { waitMs, signal });
    const isEarly = statement.entries.length === 0 && performance.now() - startMs < waitMs / 2;
    if (statement.isComplete && client.liveness.hasRecentTimestamp(head) && !isEarly) return statement;
  } catch (error) {
    if (!isEndpointFault(error)) throw error;
  }
  penalizeEndpoint(endpoint);
  return undefined;
}

/** No block of this chain shows a credit of the predecessor that a fee has burned. */
function markGap(statement: Statement, allowGap = false): Statement {
  requireCondition(allowGap, 'unexplained_balance', 'a failed transfer burned a balance below its fee, which can hide earlier credits');
  return { ...statement, hasGap: true };
}

function explainGap(error: unknown): unknown {
  if (!hasErrorCode(error, 'unexplained_balance')) return error;
  return new BucketchainError(error.code, `the account may have transfers on a predecessor chain that the watch has not reported; allowGap continues without them: ${error.message}`);
}

/** Implements `LightClient.watchPayments`. Watches that share a stored position, as in several tabs, each get a part of the updates. */
export async function watchPayments(client: LightClient, address: Address, options: WatchOptions): Promise<void> {
  const [{ start, allowGap, onUpdate, onError, pollTimeoutMs = 25_000, signal }, getElapsedMs, callTimeMs] = [options, startStopwatch(), Date.now()];
  requireCondition(pollTimeoutMs >= 1 && pollTimeoutMs <= 30_000, 'invalid_argument', `pollTimeoutMs must be 1 to 30000, got ${pollTimeoutMs}`);
  const storage = start ? Object.assign(new MemoryStorage(), { runExclusive: <T>(_: string, operation: () => Promise<T>) => operation() }) : client.storage;
  const stored = new StoredValue(storage, `${client.storagePrefix}watch/${convertAddressToHex(address)}`, AccountCheckpoint);
  const pendingStart = new StoredValue(storage, `${client.storagePrefix}watch-start/${convertAddressToHex(address)}`, PendingStart);
  if (start) await stored.write(await rebaseCheckpoint(client, address, start));
  const isRecent = (end: AccountCheckpoint) => client.liveness.hasRecentTimestamp(end);
  const reportFault = (error: unknown) => {
    if (!isEndpointFault(error)) throw error;
    if (!signal?.aborted) onError?.(error);
    return undefined;
  };
  /** The caller holds the lock of `stored`. */
  const reportUpdate = async (statement: Statement | undefined) => {
    if (!statement || signal?.aborted) return;
    await onUpdate(statement);
    await stored.write(statement.end);
  };
  /** Returns false after an endpoint fault. The position may be another watch's. */
  const saveFirstPosition = async () => {
    const headStartMs = await stored.runExclusive(async () => ((await stored.read()) ? undefined : shareCallTime(pendingStart, callTimeMs)));
    if (headStartMs === undefined) return true;
    const first = await requestWatchStart(client, address, () => getElapsedMs() + headStartMs, options).catch(reportFault);
    if (first) await stored.runExclusive(async () => {
      if (await stored.read()) return;
      await stored.write(first.position);
      await pendingStart.remove();
      await reportUpdate(first.statement);
    });
    return first !== undefined;
  };
  /** The endpoint whose last answer was the best. Only it gets a long poll. */
  let source: Endpoint | undefined;
  let scan: BlockScan | undefined;
  for (let backoff = new Backoff(); !signal?.aborted; ) {
    const saved = await stored.read();
    if (!saved) {
      if (!(await saveFirstPosition())) await backoff.waitForRetry(signal);
      continue;
    }
    const position = await rebaseCheckpoint(client, address, saved);
    let statement: Statement | undefined;
    if (scan && position.number >= scan.lastNumber) scan = undefined;
    if (scan) {
      if ((statement = await readBlockStatement(client, position, scan, signal).catch(reportFault))) backoff = new Backoff();
    } else if (source) {
      if ((statement = await pollStatement(client, source, position, pollTimeoutMs, signal))) backoff = new Backoff();
      if (statement && !client.liveness.agreesWithClock(statement.end)) source = undefined; // it may lag, so all endpoints are compared again
    } else {
      const isOnPredecessor = position.number === 0n && isSuccessor(client);
      const request = requestStatement(client, position, { signal, allowGap: allowGap && isOnPredecessor }, (head) => client.liveness.agreesWithClock(head))
        .then((answer) => (isOnPredecessor && !answer.statement.isComplete ? { ...answer, statement: markGap(answer.statement, allowGap) } : answer));
      ({ statement, endpoint: source } = (await request.catch((error: unknown) => reportFault(isOnPredecessor ? explainGap(error) : error))) ?? {});
      if (statement && !statement.isComplete && !isOnPredecessor) {
        [scan, source] = [planBlockScan(statement), undefined];
        continue;
      }
    }
    await stored.runExclusive(async () => {
      if ((await stored.read())?.number === saved.number) await reportUpdate(statement);
    });
    if (!statement) {
      source = undefined;
      await backoff.waitForRetry(signal);
    } else if (!scan && statement.entries.length === 0 && !isRecent(statement.end) && ((await client.getNetworkState(signal)) !== 'live' || !isRecent(statement.end))) {
      reportFault(new BucketchainError('stale', `no endpoint serves the transfers after number ${statement.end.number}`));
    }
  }
}

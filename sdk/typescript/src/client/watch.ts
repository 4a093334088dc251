import { BucketchainError, hasErrorCode, requireCondition } from '../errors.ts';
import type { Address } from '../protocol/address.ts';
import { haveEqualState, type AccountCheckpoint, type Statement } from '../protocol/statement.ts';
import type { ChainReader } from './chain-reader.ts';
import { EndpointError, isEndpointFault, type Endpoint } from './endpoint.ts';
import { penalizeEndpoint } from './failover.ts';
import { requestGenesisCheckpoint } from './genesis-account.ts';
import { isSuccessor, readPartStatement, readStatement, rebaseCheckpoint, requestStatement, type ServedStatement } from './statements.ts';
import { MemoryStorage } from './storage.ts';
import { Backoff, createDeadline } from './timers.ts';
import { DEFAULT_UPDATE_SIZE, type BacklogPart } from './watch-backlog.ts';
import { planBlockScan, readBlockStatement, type BlockScan } from './watch-blocks.ts';
import { openPosition, saveFirstPosition } from './watch-start.ts';

/** The options of `LightClient.watchPayments`. */
export interface WatchOptions {
  /**
   * The `end` of the last update that the app has stored. Storing both in one transaction counts each payment exactly once. Without it,
   * the client's storage keeps the position, and saves it after `onUpdate`, so a crash can repeat the last update's entries. `startWatch` stores the first one.
   * A watch that finds none starts at a proved state from before the storage's first such call, or throws `late_start`.
   */
  start?: AccountCheckpoint;
  /** Continues at a successor's first block, with an update that `hasGap`, if the account has unreported transfers on the predecessor. */
  allowGap?: boolean;
  /** Receives consecutive statements, also empty ones. The watch awaits it, and ends with its error. */
  onUpdate: (statement: Statement) => unknown;
  /** Receives the cause each time that no endpoint proves a recent statement. The watch continues. */
  onError?: (error: BucketchainError) => void;
  /** The duration of a long poll, and so of the delay that one silent or lagging endpoint can cause. Default 25,000, at most 30,000. A proxy's status 504 shortens it. */
  pollTimeoutMs?: number;
  /** The count of transfers after which a backlog is split at a later block, which bounds the memory. Default 5,000. */
  updateSize?: number;
  signal?: AbortSignal;
}

/** Bounds how far the timeouts of a proxy shorten the polls. */
const MIN_POLL_TIMEOUT_MS = 1000;
/** The time after a long poll's timeout within which its answer must have arrived. */
const POLL_ALLOWANCE_MS = 5000;

/** Returns undefined, and penalizes the endpoint, for every answer that another endpoint may improve. */
async function pollStatement(client: ChainReader, endpoint: Endpoint, start: AccountCheckpoint, poll: { waitMs: number; partSize: number }, signal?: AbortSignal): Promise<ServedStatement | undefined> {
  const [startMs, { waitMs }] = [performance.now(), poll];
  // No probe replaces this endpoint, so its bytes do not extend the time for the first page.
  const firstPage = createDeadline(waitMs + POLL_ALLOWANCE_MS, signal);
  try {
    const served = await readStatement(client, endpoint, start, { ...poll, signal, firstPageSignal: firstPage.signal, allowsOtherSources: true }).finally(firstPage.cancel);
    const { statement, head } = served;
    const isEarly = statement.entries.length === 0 && performance.now() - startMs < waitMs / 2;
    if (statement.isComplete && statement.firstServedNumber === undefined && client.liveness.hasRecentTimestamp(head) && !isEarly) return served;
  } catch (error) {
    if (!isEndpointFault(error)) throw error;
    // A load balancer counts each poll that exceeds its timeout as a failure of the node.
    if (error instanceof EndpointError && error.status === 504) poll.waitMs = Math.min(waitMs, Math.max(Math.round((performance.now() - startMs) / 2), MIN_POLL_TIMEOUT_MS));
  }
  penalizeEndpoint(endpoint);
  return undefined;
}

/** Returns undefined, and penalizes the endpoint, unless it proves the transfers from `start` to the end of `part`. */
async function readBacklogPart(client: ChainReader, start: AccountCheckpoint, part: BacklogPart, signal?: AbortSignal): Promise<Statement | undefined> {
  try {
    const statement = await readPartStatement(client, start, part, signal);
    if (statement.isComplete) return statement;
  } catch (error) {
    if (!isEndpointFault(error)) throw error;
  }
  penalizeEndpoint(part.endpoint);
  return undefined;
}

/** No block of this chain shows a credit of the predecessor that a fee has burned. */
function requireComplete(served: ServedStatement): ServedStatement {
  requireCondition(served.statement.isComplete, 'unexplained_balance', 'a failed transfer burned a balance below its fee, which can hide earlier credits');
  return served;
}

function explainGap(error: unknown): unknown {
  if (!hasErrorCode(error, 'unexplained_balance')) return error;
  return new BucketchainError(error.code, `the account may have transfers on a predecessor chain that the watch has not reported; allowGap continues without them: ${error.message}`);
}

/** Implements `LightClient.watchPayments`. Watches that share a stored position, as in several tabs, each get a part of the updates. */
export async function watchPayments(client: ChainReader, address: Address, options: WatchOptions): Promise<void> {
  const [{ start, allowGap, onUpdate, onError, pollTimeoutMs = 25_000, updateSize = DEFAULT_UPDATE_SIZE, signal }, callTimeMs] = [options, Date.now()];
  requireCondition(pollTimeoutMs >= 1 && pollTimeoutMs <= 30_000, 'invalid_argument', `pollTimeoutMs must be 1 to 30000, got ${pollTimeoutMs}`);
  requireCondition(updateSize >= 1, 'invalid_argument', `updateSize must be at least 1, got ${updateSize}`);
  const storage = start ? Object.assign(new MemoryStorage(), { runExclusive: <T>(_: string, operation: () => Promise<T>) => operation() }) : client.storage;
  const stored = openPosition(client, address, storage);
  if (start) await stored.write(await rebaseCheckpoint(client, address, start));
  const isRecent = (end: AccountCheckpoint) => client.liveness.hasRecentTimestamp(end);
  const reportFault = (error: unknown) => {
    if (!isEndpointFault(error)) throw error;
    if (!signal?.aborted) onError?.(error);
    return undefined;
  };
  /** The endpoint whose last answer was the best. Only it gets a long poll. */
  let source: Endpoint | undefined;
  const poll = { waitMs: pollTimeoutMs, partSize: updateSize };
  let scan: BlockScan | undefined;
  let backlog: BacklogPart[] = [];
  let genesis: AccountCheckpoint | undefined;
  for (let backoff = new Backoff(); !signal?.aborted; ) {
    const saved = await stored.read();
    if (!saved) {
      if (!(await saveFirstPosition(client, address, callTimeMs, signal).then(() => true, reportFault))) await backoff.waitForRetry(signal);
      continue;
    }
    let position = await rebaseCheckpoint(client, address, saved);
    /** Set while the account may have had transfers between `position` and this chain's genesis. */
    let isOnPredecessor = position.number === 0n && isSuccessor(client);
    let hasGap = false;
    if (isOnPredecessor && (genesis ??= await requestGenesisCheckpoint(client, address, signal))) {
      hasGap = !haveEqualState(genesis, position);
      isOnPredecessor = hasGap && !allowGap;
      if (hasGap && allowGap) position = genesis;
    }
    let statement: Statement | undefined;
    if (scan && position.number >= scan.lastNumber) scan = undefined;
    const part = backlog.find(({ end }) => end.number > position.number);
    if (part) {
      statement = await readBacklogPart(client, position, part, signal);
    } else if (scan) {
      if ((statement = await readBlockStatement(client, position, scan, signal).catch(reportFault))) backoff = new Backoff();
    } else if (source) {
      ({ statement, backlog = [] } = (await pollStatement(client, source, position, poll, signal)) ?? {});
      if (statement) backoff = new Backoff();
      if (statement && !client.liveness.agreesWithClock(statement.end)) source = undefined; // it may lag, so all endpoints are compared again
    } else {
      const request = requestStatement(client, position, { partSize: updateSize, signal }, (head) => client.liveness.agreesWithClock(head)).then((served) => (isOnPredecessor ? requireComplete(served) : served));
      ({ statement, endpoint: source, backlog = [] } = (await request.catch((error: unknown) => reportFault(isOnPredecessor ? explainGap(error) : error))) ?? {});
      if (statement && !statement.isComplete) {
        [scan, source, backlog] = [planBlockScan(statement), undefined, []];
        continue;
      }
    }
    await stored.runExclusive(async () => {
      const current = await stored.read();
      if (!statement || signal?.aborted || current?.number !== saved.number || current.chainId !== saved.chainId) return;
      await onUpdate(hasGap ? { ...statement, hasGap, isComplete: false } : statement);
      await stored.write(statement.end);
    });
    if (!statement) {
      [source, backlog] = [undefined, []];
      await backoff.waitForRetry(signal);
    } else if (!scan && statement.entries.length === 0 && !isRecent(statement.end) && ((await client.getNetworkState(signal)) !== 'live' || !isRecent(statement.end))) {
      reportFault(new BucketchainError('stale', `no endpoint serves the transfers after number ${statement.end.number}`));
    }
  }
}

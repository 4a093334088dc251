import { BucketchainError, hasErrorCode, requireCondition } from '../errors.ts';
import { Attempt, AttemptSet } from './attempts.ts';
import { parseEndpointUrl } from './endpoint-url.ts';
import { EndpointError, isEndpointFault, type Endpoint, type RequestOptions } from './endpoint.ts';
import { createDeadline, waitForAbort, waitForStall, type Deadline, type HedgeTimer } from './timers.ts';

/** The most endpoints of one pool that a read tries, which bounds its duration when many are down. */
const MAX_ATTEMPT_COUNT = 8;
/** How long a failure or an overdue answer keeps an endpoint behind the others. */
const PENALTY_MS = 10_000;
/** How long an answer may wait for the proof of its epoch, with no epoch added meanwhile, before the next endpoint is asked too. It doubles with each attempt. */
const EPOCH_SEARCH_DELAY_MS = 500;

/** The endpoints of one role. */
export type EndpointPool = Endpoint[];

/** Returns `endpoints` in a random order. A client keeps one, which spreads clients over the endpoints and lets each reuse its connection. */
export function shuffleEndpoints(endpoints: Endpoint[]): EndpointPool {
  return endpoints.map((endpoint) => ({ endpoint, rank: Math.random() })).sort((left, right) => left.rank - right.rank).map(({ endpoint }) => endpoint);
}

/** Returns `pool` with the endpoints of `preferredUrls` first. Both parts keep their order. */
export function preferEndpoints(pool: EndpointPool, preferredUrls: string[]): EndpointPool {
  const baseUrls = preferredUrls.map((url, index) => {
    const { baseUrl } = parseEndpointUrl(url, `preferredUrls[${index}]`);
    requireCondition(pool.some((endpoint) => endpoint.url === baseUrl), 'invalid_argument', `preferredUrls[${index}] is not one of producerUrls`);
    return baseUrl;
  });
  return [...pool.filter(({ url }) => baseUrls.includes(url)), ...pool.filter(({ url }) => !baseUrls.includes(url))];
}

export function penalizeEndpoint(endpoint: Endpoint): void {
  endpoint.penaltyEndMs = performance.now() + PENALTY_MS;
}

/** Returns the endpoints to try for one request, with the most recent failure last. */
export function listEndpoints(...pools: EndpointPool[]): Endpoint[] {
  const nowMs = performance.now();
  const sortEndpoints = (endpoints: Endpoint[]) => [...endpoints].sort((left, right) => Math.max(left.penaltyEndMs, nowMs) - Math.max(right.penaltyEndMs, nowMs));
  return sortEndpoints(pools.flatMap((pool) => sortEndpoints(pool).slice(0, MAX_ATTEMPT_COUNT)));
}

/** No endpoint gave a valid answer. The code is the most specific one among the failures, or else `unavailable`. */
export class FailoverError extends BucketchainError {
  /** Every endpoint refused in a way that neither load nor a slow chain causes. */
  readonly isDenied: boolean;
  /** Over a third of them refused in that way, which fewer faulty ones cannot cause. */
  readonly isWidelyDenied: boolean;
  /** An endpoint's answer was malformed or did not verify. */
  readonly hasInvalidAnswer: boolean;

  constructor(failures: BucketchainError[]) {
    const code = (['unexplained_balance', 'stale', 'wrong_chain'] as const).find((candidate) => failures.some((failure) => failure.code === candidate)) ?? 'unavailable';
    super(code, `no endpoint gave a valid answer: ${failures.map(({ message }) => message).join('; ') || 'none is configured for this request'}`);
    const denialCount = failures.filter((failure) => failure instanceof EndpointError && failure.isDenial).length;
    this.isDenied = denialCount === failures.length;
    this.isWidelyDenied = this.isDenied || 3 * denialCount > failures.length;
    this.hasInvalidAnswer = failures.some((failure) => hasErrorCode(failure, 'invalid_encoding', 'invalid_proof'));
  }
}

/** Reads from `endpoint`, and passes `options` to each of its requests. */
export type EndpointRequest<T> = (endpoint: Endpoint, options: RequestOptions) => Promise<T>;

/** The options of `requestWithFailover`. */
export interface FailoverOptions<T> {
  /** Default: every value is. */
  isSufficient?: (value: T) => boolean;
  /** Gives the time after which the next endpoint is asked too. Default: only after a failure, and without probes. */
  hedgeTimer?: HedgeTimer;
  /** Lifts MAX_ATTEMPT_COUNT, for a value that only a few endpoints may have. */
  needsEveryEndpoint?: boolean;
  signal?: AbortSignal;
  onDownload?: RequestOptions['onDownload'];
}

/**
 * Calls `request` on one endpoint after another, until it returns a value that satisfies `isSufficient`. Otherwise it
 * returns the last value, or throws a FailoverError if no endpoint gave one. Errors that are not an endpoint's fault, such as
 * a conflict, pass through. No call of `request` outlives it.
 */
export async function requestWithFailover<T>(pools: EndpointPool[], request: EndpointRequest<T>, { isSufficient = () => true, hedgeTimer, needsEveryEndpoint = false, signal, onDownload }: FailoverOptions<T> = {}): Promise<T> {
  const scope = createDeadline(Infinity, signal);
  const failures: BucketchainError[] = [];
  const results: { sufficient?: { value: T }; last?: { value: T }; fatal?: { error: unknown } } = {};
  const set = new AttemptSet(listEndpoints(...(needsEveryEndpoint ? pools.flat().map((other) => [other]) : pools)), hedgeTimer !== undefined);
  const requests: Promise<void>[] = [];
  let wait: Deadline | undefined;
  const endTurn = (attempt: Attempt) => {
    attempt.dueMs = 0;
    wait?.cancel();
  };
  const runAttempt = async (attempt: Attempt, searchDelayMs: number) => {
    const { endpoint, meter, scope: { signal: attemptSignal } } = attempt;
    const options: RequestOptions = {
      signal: attemptSignal,
      onRequest: () => (attempt.isWaiting = true),
      onDownload: (size, isShared) => {
        // A second request for a small answer costs little.
        if (isShared && meter.size === 0) return;
        attempt.isWaiting = true;
        meter.addBytes(size);
        onDownload?.(size);
      },
      getMaxExtensionMs: () => set.getMaxExtensionMs(),
      onAnswer: (durationMs) => {
        attempt.answerDurationMs = Math.max(attempt.answerDurationMs ?? 0, durationMs);
        // The time to verify an answer is not the endpoint's.
        [attempt.dueMs, attempt.isWaiting] = [Infinity, false];
        hedgeTimer?.observeDuration(durationMs);
      },
      // Only this endpoint may claim that epoch.
      onEpochSearch: (getEpochCount) => void waitForStall(getEpochCount, searchDelayMs, attemptSignal).then(() => endTurn(attempt)),
    };
    try {
      results.last = { value: await request(endpoint, options) };
      if (isSufficient(results.last.value)) results.sufficient ??= results.last;
    } catch (error) {
      if (!isEndpointFault(error)) results.fatal ??= { error };
      else if (set.running.has(attempt)) failures.push(error.message.startsWith(endpoint.url) ? error : new BucketchainError(error.code, `${endpoint.url}: ${error.message}`));
    }
    if (!scope.signal.aborted && set.running.has(attempt)) {
      const running = [...set.running];
      const slowerAttempts = results.sufficient ? running.slice(0, running.indexOf(attempt)).filter((other) => other.meter.size > 0) : results.fatal ? [] : [attempt];
      for (const other of slowerAttempts) penalizeEndpoint(other.endpoint);
    }
    if (results.sufficient ?? results.fatal) scope.cancel();
    const isProbe = set.isProbing && [...set.running].indexOf(attempt) > 0;
    set.removeAttempt(attempt);
    attempt.scope.cancel();
    // The next endpoint continues the probe.
    if (isProbe && !scope.signal.aborted) startAttempt();
  };
  /** Starts the next endpoint, if there is one. */
  const startAttempt = (): Attempt | undefined => {
    const endpoint = set.waiting.shift();
    if (!endpoint) return undefined;
    const attempt = new Attempt(endpoint, hedgeTimer ? hedgeTimer.delayMs * hedgeTimer.growthFactor ** requests.length : Infinity, scope.signal);
    set.running.add(attempt);
    requests.push(runAttempt(attempt, EPOCH_SEARCH_DELAY_MS * 2 ** requests.length).finally(() => endTurn(attempt)));
    return attempt;
  };
  // `current` has the turn. A probe's attempt gets it only if it outlasts the others.
  for (let current = startAttempt(); !scope.signal.aborted && set.waiting.length + set.running.size > 0; ) {
    const nowMs = performance.now();
    // A second download would only share the link with one whose bytes are arriving.
    const dueMs = current !== undefined || set.waiting.length > 0 ? Math.max(current?.dueMs ?? 0, set.getProgressEndMs()) : Infinity;
    if (nowMs >= dueMs) {
      if (current && set.running.has(current)) penalizeEndpoint(current.endpoint);
      current = startAttempt();
    } else if (nowMs >= set.probeMs) {
      if (set.advanceProbe()) startAttempt();
      if (!current || !set.running.has(current)) [current] = set.running;
    } else {
      wait = createDeadline(Math.ceil(Math.min(dueMs, set.probeMs) - nowMs), scope.signal);
      await waitForAbort(wait.signal);
    }
  }
  await Promise.all(requests).finally(scope.cancel);
  if (results.fatal) throw results.fatal.error;
  const result = results.sufficient ?? results.last;
  if (result) return result.value;
  throw new FailoverError(failures);
}

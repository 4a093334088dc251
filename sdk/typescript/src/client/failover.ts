import { BucketchainError, hasErrorCode, requireCondition } from '../errors.ts';
import { parseEndpointUrl } from './endpoint-url.ts';
import { EndpointError, isEndpointFault, type Endpoint, type RequestOptions } from './endpoint.ts';
import { createDeadline, sleepExtensibly, waitForAbort, waitForStall, type HedgeTimer } from './timers.ts';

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
  /** Gives the time after which the next endpoint is asked too. Default: only after a failure. */
  hedgeTimer?: HedgeTimer;
  /** Lifts MAX_ATTEMPT_COUNT, for a value that only a few endpoints may have. */
  needsEveryEndpoint?: boolean;
  signal?: AbortSignal;
}

/**
 * Calls `request` on one endpoint after another, until it returns a value that satisfies `isSufficient`. Otherwise it
 * returns the last value, or throws a FailoverError if no endpoint gave one. Errors that are not an endpoint's fault, such as
 * a conflict, pass through. No call of `request` outlives it.
 */
export async function requestWithFailover<T>(pools: EndpointPool[], request: EndpointRequest<T>, { isSufficient = () => true, hedgeTimer, needsEveryEndpoint = false, signal }: FailoverOptions<T> = {}): Promise<T> {
  const scope = createDeadline(Infinity, signal);
  const failures: BucketchainError[] = [];
  const results: { sufficient?: { value: T }; last?: { value: T }; fatal?: { error: unknown } } = {};
  const answeredEndpoints = new Set<Endpoint>();
  const attemptRequest = async (endpoint: Endpoint, callbacks: Pick<RequestOptions, 'onDownload' | 'onEpochSearch'>) => {
    const onAnswer = (durationMs: number) => {
      answeredEndpoints.add(endpoint);
      hedgeTimer?.observeDuration(durationMs);
    };
    try {
      results.last = { value: await request(endpoint, { signal: scope.signal, onAnswer, ...callbacks }) };
      if (isSufficient(results.last.value)) results.sufficient ??= results.last;
    } catch (error) {
      if (isEndpointFault(error)) failures.push(error.message.startsWith(endpoint.url) ? error : new BucketchainError(error.code, `${endpoint.url}: ${error.message}`));
      else results.fatal ??= { error };
    }
    if (results.sufficient ?? results.fatal) scope.cancel();
  };
  const attempts: Promise<void>[] = [];
  for (const endpoint of listEndpoints(...(needsEveryEndpoint ? pools.flat().map((other) => [other]) : pools))) {
    const turn = createDeadline(Infinity, scope.signal);
    const delayMs = hedgeTimer ? hedgeTimer.delayMs * hedgeTimer.growthFactor ** attempts.length : Infinity;
    // A second download would only share the link with one whose bytes are arriving.
    let extraDelayMs = 0;
    // Only this endpoint may claim that epoch.
    const searchDelayMs = EPOCH_SEARCH_DELAY_MS * 2 ** attempts.length;
    const onEpochSearch = (getEpochCount: () => number) => void waitForStall(getEpochCount, searchDelayMs, turn.signal).then(turn.cancel);
    attempts.push(attemptRequest(endpoint, { onDownload: (downloadMs) => (extraDelayMs = downloadMs), onEpochSearch }).finally(turn.cancel));
    await sleepExtensibly(() => delayMs + extraDelayMs, turn.signal);
    // The time to verify an answer is not the endpoint's.
    if (answeredEndpoints.has(endpoint)) await waitForAbort(turn.signal);
    turn.cancel();
    if (scope.signal.aborted) break;
    penalizeEndpoint(endpoint);
  }
  await Promise.all(attempts).finally(scope.cancel);
  if (results.fatal) throw results.fatal.error;
  const result = results.sufficient ?? results.last;
  if (result) return result.value;
  throw new FailoverError(failures);
}

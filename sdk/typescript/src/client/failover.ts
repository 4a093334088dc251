import { BucketchainError, hasErrorCode } from '../errors.ts';
import { isEndpointFault, type Endpoint } from './endpoint.ts';
import { createDeadline, waitForAbort } from './timers.ts';

/** The most endpoints of one pool that a read tries, which bounds its duration when many are down. */
export const MAX_ATTEMPT_COUNT = 8;

/** The endpoints of one role, in order of preference. */
export class EndpointPool {
  private endpoints: Endpoint[];

  constructor(endpoints: Endpoint[]) {
    this.endpoints = endpoints;
  }

  /** Returns the endpoints to try for one read. */
  listEndpoints(): Endpoint[] {
    return this.endpoints.slice(0, MAX_ATTEMPT_COUNT);
  }

  /** Makes `endpoint` the last choice, if it is in this pool. */
  demoteEndpoint(endpoint: Endpoint): void {
    if (this.endpoints.includes(endpoint)) this.endpoints = [...this.endpoints.filter((other) => other !== endpoint), endpoint];
  }
}

/** The options of `requestWithFailover`. */
export interface FailoverOptions<T> {
  /** Default: every value is. */
  isSufficient?: (value: T) => boolean;
  /** How long a request may stay unanswered before the next endpoint is asked too. Default: until it fails. */
  hedgeDelayMs?: number;
  signal?: AbortSignal;
}

/**
 * Calls `request` on one endpoint after another, until it returns a value that satisfies `isSufficient`. Otherwise it
 * returns the last value, if any endpoint gave one. It throws `stale` if some answer was valid but too old, else `unavailable`.
 * Errors that are not an endpoint's fault, such as a conflict, pass through. No call of `request` outlives it.
 */
export async function requestWithFailover<T>(pools: EndpointPool[], request: (endpoint: Endpoint, signal: AbortSignal) => Promise<T>, { isSufficient = () => true, hedgeDelayMs = Infinity, signal }: FailoverOptions<T> = {}): Promise<T> {
  const scope = createDeadline(Infinity, signal);
  const failures: BucketchainError[] = [];
  const results: { sufficient?: { value: T }; last?: { value: T }; fatal?: { error: unknown } } = {};
  const attempt = async (endpoint: Endpoint) => {
    try {
      results.last = { value: await request(endpoint, scope.signal) };
      if (isSufficient(results.last.value)) results.sufficient ??= results.last;
      else for (const pool of pools) pool.demoteEndpoint(endpoint);
    } catch (error) {
      if (isEndpointFault(error)) {
        failures.push(error.message.startsWith(endpoint.url) ? error : new BucketchainError(error.code, `${endpoint.url}: ${error.message}`));
        for (const pool of pools) pool.demoteEndpoint(endpoint);
      } else {
        results.fatal ??= { error };
      }
    }
    if (results.sufficient ?? results.fatal) scope.cancel();
  };
  const attempts: Promise<void>[] = [];
  for (const endpoint of pools.flatMap((pool) => pool.listEndpoints())) {
    const hedge = createDeadline(hedgeDelayMs, scope.signal);
    attempts.push(attempt(endpoint).finally(hedge.cancel));
    await waitForAbort(hedge.signal);
    if (scope.signal.aborted) break;
  }
  await Promise.all(attempts).finally(scope.cancel);
  if (results.fatal) throw results.fatal.error;
  const result = results.sufficient ?? results.last;
  if (result) return result.value;
  const code = failures.some((failure) => hasErrorCode(failure, 'stale')) ? 'stale' : 'unavailable';
  throw new BucketchainError(code, `no endpoint gave a valid answer: ${failures.map(({ message }) => message).join('; ') || 'none is configured for this request'}`);
}

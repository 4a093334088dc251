import { BucketchainError, hasErrorCode } from '../errors.ts';
import { isEndpointFault, type Endpoint } from './endpoint.ts';

/** The endpoints of one role, in order of preference. */
export class EndpointPool {
  private endpoints: Endpoint[];

  constructor(endpoints: Endpoint[]) {
    this.endpoints = endpoints;
  }

  /** Returns the endpoints to try for one read. The limit bounds its duration when many are down. */
  listEndpoints(): Endpoint[] {
    return this.endpoints.slice(0, 8);
  }

  /** Makes `endpoint` the last choice, if it is in this pool. */
  demoteEndpoint(endpoint: Endpoint): void {
    if (this.endpoints.includes(endpoint)) this.endpoints = [...this.endpoints.filter((other) => other !== endpoint), endpoint];
  }
}

/**
 * Calls `request` on one endpoint after another, until it returns a value that satisfies `isSufficient`. Otherwise it
 * returns the last value, if any endpoint gave one. It throws `stale` if some answer was valid but too old, else `unavailable`.
 * Errors that are not an endpoint's fault, such as a conflict, pass through at once.
 */
export async function requestWithFailover<T>(pools: EndpointPool[], request: (endpoint: Endpoint) => Promise<T>, isSufficient: (value: T) => boolean = () => true): Promise<T> {
  const failures: BucketchainError[] = [];
  let fallback: { value: T } | undefined;
  for (const endpoint of pools.flatMap((pool) => pool.listEndpoints())) {
    try {
      fallback = { value: await request(endpoint) };
      if (isSufficient(fallback.value)) break;
    } catch (error) {
      if (!isEndpointFault(error)) throw error;
      failures.push(error.message.startsWith(endpoint.url) ? error : new BucketchainError(error.code, `${endpoint.url}: ${error.message}`));
    }
    for (const pool of pools) pool.demoteEndpoint(endpoint);
  }
  if (fallback) return fallback.value;
  const code = failures.some((failure) => hasErrorCode(failure, 'stale')) ? 'stale' : 'unavailable';
  throw new BucketchainError(code, `no endpoint gave a valid answer: ${failures.map(({ message }) => message).join('; ') || 'none is configured for this request'}`);
}

// HTTP requests to untrusted nodes. Nothing here verifies an answer.
import { concatBytes, decodeText } from '../bytes.ts';
import { BucketchainError, describeError, hasErrorCode, requireCondition } from '../errors.ts';
import { createDeadline } from './timers.ts';

/** The response limit of one receipt, account, list or page, in bytes. */
const DEFAULT_MAX_SIZE = 1 << 20;
const MAX_RETRY_AFTER_MS = 10_000;

/** A request that gave no usable answer. `serverCode` and `retryAfterMs` are the server's claims. */
export class EndpointError extends BucketchainError {
  readonly serverCode: string | undefined;
  readonly retryAfterMs: number;

  constructor(message: string, serverCode?: string, retryAfterMs = 0) {
    super('unavailable', message);
    this.serverCode = serverCode;
    this.retryAfterMs = retryAfterMs;
  }
}

/** Reports whether `error` is one endpoint's fault, so that another endpoint may succeed. */
export function isEndpointFault(error: unknown): error is BucketchainError {
  return hasErrorCode(error, 'unavailable', 'invalid_encoding', 'invalid_proof', 'stale');
}

/** Returns a property of untrusted JSON, or undefined. */
export function getField(json: unknown, name: string): unknown {
  return typeof json === 'object' && json !== null ? (json as Record<string, unknown>)[name] : undefined;
}

/** Returns an array property of untrusted JSON, or throws `invalid_encoding`. */
export function getArrayField(json: unknown, name: string, maxLength: number): unknown[] {
  const value = getField(json, name);
  requireCondition(Array.isArray(value) && value.length <= maxLength, 'invalid_encoding', `${name} is not an array of at most ${maxLength} elements`);
  return value;
}

function parseJson(bytes: Uint8Array): unknown {
  try {
    return JSON.parse(decodeText(bytes) ?? '');
  } catch {
    return undefined;
  }
}

async function readBody(response: Response, maxSize: number): Promise<Uint8Array> {
  const chunks: Uint8Array[] = [];
  let size = 0;
  const addChunk = (chunk: Uint8Array) => {
    if ((size += chunk.length) > maxSize) throw new Error(`the response exceeds ${maxSize} bytes`);
    chunks.push(chunk);
    // Merging bounds the chunk count, which a server could otherwise drive to the byte count.
    if (chunks.length === 4096) chunks.push(concatBytes(...chunks.splice(0)));
  };
  // React Native's fetch has no body stream. There, only the timeout bounds the download.
  const reader = response.body?.getReader();
  if (!reader) addChunk(new Uint8Array(await response.arrayBuffer()));
  else for (let part = await reader.read(); !part.done; part = await reader.read()) addChunk(part.value);
  return concatBytes(...chunks);
}

/** The options of one request. A request with a `body` is a POST of its JSON form. */
export interface RequestOptions {
  body?: object;
  signal?: AbortSignal;
  /** Added to the endpoint's timeout, for a long poll or a large response. */
  extraTimeoutMs?: number;
  maxSize?: number;
}

/** One node's HTTP API. */
export class Endpoint {
  readonly url: string;
  private readonly timeoutMs: number;
  private readonly sendRequest: typeof fetch;

  constructor(url: string, timeoutMs: number, sendRequest: typeof fetch) {
    requireCondition(/^https?:\/\/[^\s/?#]+[^\s?#]*$/.test(url), 'invalid_argument', `endpoint ${JSON.stringify(url)} is not a URL of the form http://host:port or https://host`);
    this.url = url.replace(/\/+$/, '');
    this.timeoutMs = timeoutMs;
    this.sendRequest = sendRequest;
  }

  /** Returns the body of a 2xx response, or throws an EndpointError. */
  async requestBytes(path: string, { body, signal, extraTimeoutMs = 0, maxSize = DEFAULT_MAX_SIZE }: RequestOptions = {}): Promise<Uint8Array> {
    const deadline = createDeadline(this.timeoutMs + extraTimeoutMs, signal);
    const post = body && { method: 'POST', headers: { 'Content-Type': 'application/json' }, body: JSON.stringify(body) };
    let response: Response;
    let bytes: Uint8Array;
    try {
      response = await this.sendRequest(this.url + path, { ...post, signal: deadline.signal, redirect: 'error', credentials: 'omit' });
      bytes = await readBody(response, maxSize);
    } catch (error) {
      throw new EndpointError(`${this.url}${path}: ${deadline.signal.aborted ? 'timed out' : describeError(error)}`);
    } finally {
      deadline.cancel();
    }
    if (response.ok) return bytes;
    const failure = parseJson(bytes);
    const [code, message] = ['code', 'message'].map((name) => getField(failure, name)).map((value) => (typeof value === 'string' ? value.slice(0, 300) : undefined));
    const retryAfterMs = Math.min(1000 * (Number(response.headers.get('Retry-After')) || 0), MAX_RETRY_AFTER_MS);
    throw new EndpointError(`${this.url}${path}: HTTP ${response.status} ${JSON.stringify(`${code ?? 'error'}: ${message ?? ''}`)}`, code, retryAfterMs);
  }

  /** Returns the unverified JSON of a 2xx response. */
  async requestJson(path: string, options?: RequestOptions): Promise<unknown> {
    const json = parseJson(await this.requestBytes(path, options));
    requireCondition(json !== undefined, 'invalid_encoding', `${this.url}${path}: the response is not JSON`);
    return json;
  }
}

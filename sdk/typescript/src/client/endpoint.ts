// HTTP requests to untrusted nodes. Nothing here verifies an answer.
import { concatBytes, decodeBase64, decodeText } from '../bytes.ts';
import { BucketchainError, describeError, hasErrorCode, requireCondition } from '../errors.ts';
import { decode, type Codec } from '../protocol/codec.ts';
import { DownloadMeter, SLOW_LINK_EXTENSION_MS } from './download.ts';
import { parseEndpointUrl } from './endpoint-url.ts';
import { createDeadline, sleepExtensibly, waitForAbort } from './timers.ts';

/** The response limit of one receipt, account or list, in bytes. */
const DEFAULT_MAX_SIZE = 1 << 20;
const MAX_RETRY_AFTER_MS = 10_000;

/** A request that gave no usable answer. `serverCode` and `retryAfterMs` are the server's claims. */
export class EndpointError extends BucketchainError {
  /** 0 without a response. */
  readonly status: number;
  readonly serverCode: string | undefined;
  readonly retryAfterMs: number;
  /** The status is a 4xx that load does not cause. */
  readonly isDenial: boolean;
  /** The endpoint answered with a status that load or a restart causes. */
  readonly isTransient: boolean;

  constructor(message: string, status = 0, serverCode?: string, retryAfterMs = 0) {
    super('unavailable', message);
    this.status = status;
    this.serverCode = serverCode;
    this.retryAfterMs = retryAfterMs;
    this.isTransient = status === 408 || status === 429 || status >= 500;
    this.isDenial = status >= 400 && !this.isTransient;
  }
}

/** Reports whether `error` is one endpoint's fault, so that another endpoint may succeed. */
export function isEndpointFault(error: unknown): error is BucketchainError {
  return hasErrorCode(error, 'unavailable', 'invalid_encoding', 'invalid_proof', 'stale', 'wrong_chain', 'unknown_epoch', 'unexplained_balance');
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

/** Decodes a base64 property of untrusted JSON. */
export function decodeField<T>(codec: Codec<T>, json: unknown, name: string): T {
  return decode(codec, decodeBase64(getField(json, name)));
}

function parseJson(bytes: Uint8Array): unknown {
  try {
    return JSON.parse(decodeText(bytes) ?? '');
  } catch {
    return undefined;
  }
}

async function readBody(response: Response, maxSize: number, signal: AbortSignal, onChunk: (size: number) => void): Promise<Uint8Array> {
  const chunks: Uint8Array[] = [];
  let size = 0;
  const addChunk = (chunk: Uint8Array) => {
    if ((size += chunk.length) > maxSize) throw new Error(`the response exceeds ${maxSize} bytes`);
    onChunk(chunk.length);
    chunks.push(chunk);
    // Merging bounds the chunk count, which a server could otherwise drive to the byte count.
    if (chunks.length === 4096) chunks.push(concatBytes(...chunks.splice(0)));
  };
  // React Native's fetch has no body stream. There, only the timeout bounds the download.
  const reader = response.body?.getReader();
  // The fetch of Node.js 20 and 22 may lose its signal in a garbage collection.
  void waitForAbort(signal).then(() => reader?.cancel()).catch(() => undefined);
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
  /** Is called before the request is sent. */
  onRequest?: () => void;
  /**
   * Receives the size of each part of a 2xx response with a `maxSize` above the default, which also extends the timeout. No endpoint can prolong
   * the read of an account or a receipt that way. `isShared` is set for the epochs that the verification waits for.
   */
  onDownload?: (size: number, isShared?: boolean) => void;
  /** Bounds the time that those parts add to the timeout. Default `SLOW_LINK_EXTENSION_MS`. */
  getMaxExtensionMs?: () => number;
  /** Receives the duration of a request with a 2xx response. */
  onAnswer?: (durationMs: number) => void;
  /** Called when the verification of an answer waits for the proof of an epoch. `signal` also ends that wait. */
  onEpochSearch?: (getEpochCount: () => number) => void;
}

/** One node's HTTP API. */
export class Endpoint {
  /** Without credentials or a query, so that it can be logged. */
  readonly url: string;
  /** The monotonic time until which other endpoints are preferred. */
  penaltyEndMs = 0;
  /** The unverified hint of the last response that had one, with its monotonic time. */
  goingFee = { value: 0n, timeMs: -1 };
  private readonly timeoutMs: number;
  private readonly sendRequest: (path: string, body: object | undefined, signal: AbortSignal) => Promise<Response>;

  /** `name` identifies `url` in the error if that is invalid. */
  constructor(url: string, name: string, timeoutMs: number, fetchUrl = fetch) {
    const { baseUrl, query, headers } = parseEndpointUrl(url, name);
    this.url = baseUrl;
    this.timeoutMs = timeoutMs;
    this.sendRequest = (path, body, signal) => {
      const querySuffix = query && (path.includes('?') ? '&' : '?') + query;
      const post = body && { method: 'POST', headers: { ...headers, 'Content-Type': 'application/json' }, body: JSON.stringify(body) };
      return fetchUrl(baseUrl + path + querySuffix, { headers, ...post, signal, redirect: 'error', credentials: 'omit' }).catch((error: unknown) => {
        // The platform's message may quote the URL, and a query may hold a token.
        throw new Error(describeError(error).replace(querySuffix, ''));
      });
    };
  }

  /** Returns the body of a 2xx response, or throws an EndpointError. */
  async requestBytes(path: string, { body, signal, extraTimeoutMs = 0, maxSize = DEFAULT_MAX_SIZE, onRequest, onDownload, getMaxExtensionMs, onAnswer }: RequestOptions = {}): Promise<Uint8Array> {
    const deadline = createDeadline(Infinity, signal);
    const meter = new DownloadMeter();
    const addBytes = (size: number) => {
      meter.addBytes(size);
      onDownload?.(size);
    };
    onRequest?.();
    // The timeout holds even if the platform ignores the signal.
    const timeout = sleepExtensibly(() => this.timeoutMs + extraTimeoutMs + Math.min(meter.durationMs, getMaxExtensionMs?.() ?? SLOW_LINK_EXTENSION_MS), deadline.signal).then(() => {
      deadline.cancel();
      throw new Error('timed out');
    });
    const readResponse = async () => {
      const response = await this.sendRequest(path, body, deadline.signal);
      const bytes = await readBody(response, maxSize, deadline.signal, response.ok && maxSize > DEFAULT_MAX_SIZE ? addBytes : () => undefined);
      // A cancelled body ends like a complete one.
      return deadline.signal.aborted ? timeout : { response, bytes };
    };
    const startMs = performance.now();
    let response: Response;
    let bytes: Uint8Array;
    try {
      ({ response, bytes } = await Promise.race([readResponse(), timeout]));
    } catch (error) {
      throw new EndpointError(`${this.url}${path}: ${deadline.signal.aborted ? 'timed out' : describeError(error)}`);
    } finally {
      deadline.cancel();
    }
    const goingFee = response.headers.get('Going-Fee') ?? '';
    if (/^\d{1,20}$/.test(goingFee)) this.goingFee = { value: BigInt(goingFee), timeMs: performance.now() };
    if (response.ok) {
      onAnswer?.(performance.now() - startMs);
      return bytes;
    }
    const failure = parseJson(bytes);
    const [code, message] = ['code', 'message'].map((name) => getField(failure, name)).map((value) => (typeof value === 'string' ? value.slice(0, 300) : undefined));
    const retryAfterMs = Math.min(1000 * (Number(response.headers.get('Retry-After')) || 0), MAX_RETRY_AFTER_MS);
    throw new EndpointError(`${this.url}${path}: HTTP ${response.status} ${JSON.stringify(`${code ?? 'error'}: ${message ?? ''}`)}`, response.status, code, retryAfterMs);
  }

  /** Returns the unverified JSON of a 2xx response. */
  async requestJson(path: string, options?: RequestOptions): Promise<unknown> {
    const json = parseJson(await this.requestBytes(path, options));
    requireCondition(json !== undefined, 'invalid_encoding', `${this.url}${path}: the response is not JSON`);
    return json;
  }
}

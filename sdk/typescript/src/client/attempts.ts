// A slow download may be due to the link or to its endpoint. A probe tells which: it requests the same from another endpoint for a short time.
// Each probe starts at twice the age at which the last one ended, so that probes take a bounded share of a slow link, and in the end outlast any endpoint that sends junk.
import { DownloadMeter, SLOW_LINK_EXTENSION_MS } from './download.ts';
import type { Endpoint } from './endpoint.ts';
import { createDeadline, type Deadline } from './timers.ts';

const FIRST_PROBE_DELAY_MS = 2000;
const MIN_PROBE_DURATION_MS = 500;
/** Divides the age of a read into the duration of its probe. */
const PROBE_DIVISOR = 4;
/** An endpoint that has answered in full is no longer probed, so this multiple of its duration bounds the other downloads instead. */
const ANSWER_DURATION_FACTOR = 4;

/** One endpoint's part in a read. */
export class Attempt {
  readonly endpoint: Endpoint;
  readonly scope: Deadline;
  readonly meter = new DownloadMeter();
  /** The monotonic time from which the next endpoint is asked too, unless bytes are arriving. */
  dueMs: number;
  /** It waits for an endpoint, and is not verifying an answer. */
  isWaiting = true;
  sizeBeforeProbe = 0;
  /** The duration of its slowest request with a 2xx response. */
  answerDurationMs: number | undefined;

  constructor(endpoint: Endpoint, delayMs: number, signal: AbortSignal) {
    this.endpoint = endpoint;
    this.scope = createDeadline(Infinity, signal);
    this.dueMs = performance.now() + delayMs;
  }
}

/** The endpoints of one read that have not ended their attempt. */
export class AttemptSet {
  readonly waiting: Endpoint[];
  /** In the order of their starts. */
  readonly running = new Set<Attempt>();
  /** When the running probe ends, or else when the next one starts. */
  probeMs: number;
  isProbing = false;
  private readonly startMs = performance.now();
  /** The sorted `answerDurationMs` of the attempts that have ended. */
  private readonly answerDurationsMs: number[] = [];

  constructor(endpoints: Endpoint[], needsProbes: boolean) {
    this.waiting = endpoints;
    this.probeMs = needsProbes ? this.startMs + FIRST_PROBE_DELAY_MS : Infinity;
  }

  /** Removes an attempt that has ended. */
  removeAttempt(attempt: Attempt): void {
    if (!this.running.delete(attempt) || attempt.answerDurationMs === undefined) return;
    this.answerDurationsMs.push(attempt.answerDurationMs);
    this.answerDurationsMs.sort((left, right) => left - right);
  }

  /** Returns the most time that arriving bytes may add to the timeout of one request. A minority of answers may be lies, so it still allows for a slow link. */
  getMaxExtensionMs(): number {
    const answerCount = this.answerDurationsMs.length;
    const medianMs = this.answerDurationsMs[answerCount >> 1] ?? Infinity;
    return ANSWER_DURATION_FACTOR * medianMs + (answerCount > this.running.size + this.waiting.length ? 0 : SLOW_LINK_EXTENSION_MS);
  }

  /** Returns when no bytes of a running attempt count as progress any more. */
  getProgressEndMs(): number {
    return Math.max(0, ...Array.from(this.running, ({ meter, isWaiting }) => (isWaiting ? meter.endMs : 0)));
  }

  /** Starts or ends a probe at `probeMs`, and reports whether the probe needs another attempt. */
  advanceProbe(): boolean {
    const nowMs = performance.now();
    const ageMs = nowMs - this.startMs;
    const downloadCount = [...this.running].filter(({ meter, isWaiting }) => isWaiting && meter.size > 0).length;
    if (this.isProbing) this.cancelSlowerAttempts();
    this.isProbing = !this.isProbing && downloadCount > 0;
    this.probeMs = nowMs + (this.isProbing ? Math.max(ageMs / PROBE_DIVISOR, MIN_PROBE_DURATION_MS) : ageMs);
    for (const attempt of this.running) attempt.sizeBeforeProbe = attempt.meter.size;
    return this.isProbing && downloadCount === 1;
  }

  /** Returns the attempts that are behind, and would stay behind at their rates of the probe, to the end of `waiting`. */
  private cancelSlowerAttempts(): void {
    const predictSize = ({ meter: { size }, sizeBeforeProbe }: Attempt) => size + PROBE_DIVISOR * (size - sizeBeforeProbe);
    const [best, ...others] = [...this.running].sort((left, right) => predictSize(right) - predictSize(left));
    if (!best || best.meter.size === best.sizeBeforeProbe) return;
    for (const attempt of others.filter(({ meter }) => meter.size <= best.meter.size)) {
      this.running.delete(attempt);
      this.waiting.push(attempt.endpoint);
      attempt.scope.cancel();
    }
  }
}

/** A signal that aborts after a timeout or with its parent. */
export interface Deadline {
  signal: AbortSignal;
  /** Aborts the signal and releases its timer. It must be called. */
  cancel: () => void;
}

/** A longer delay overflows setTimeout, which then fires at once. */
const MAX_TIMEOUT_MS = 0x7fffffff;

/** The cancel functions of each signal's deadlines. They share one listener, because Node.js warns about more than 10. */
const childDeadlines = new WeakMap<AbortSignal, Set<() => void>>();

function getChildDeadlines(parent: AbortSignal): Set<() => void> {
  const children = childDeadlines.get(parent) ?? new Set();
  if (!childDeadlines.has(parent)) parent.addEventListener('abort', () => children.forEach((cancel) => cancel()));
  childDeadlines.set(parent, children);
  return children;
}

/** Returns a deadline. React Native has neither `AbortSignal.timeout` nor `AbortSignal.any`. */
export function createDeadline(timeoutMs: number, parent?: AbortSignal): Deadline {
  const controller = new AbortController();
  const siblings = parent && getChildDeadlines(parent);
  const cancel = () => {
    clearTimeout(timer);
    siblings?.delete(cancel);
    controller.abort();
  };
  const timer = setTimeout(cancel, Math.min(Math.max(timeoutMs, 0), MAX_TIMEOUT_MS));
  siblings?.add(cancel);
  if (parent?.aborted) cancel();
  return { signal: controller.signal, cancel };
}

/** Resolves when `signal` aborts. */
export function waitForAbort(signal: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    if (signal.aborted) resolve();
    else signal.addEventListener('abort', () => resolve());
  });
}

/** Resolves after `durationMs`, or early when `signal` aborts. */
export function sleep(durationMs: number, signal?: AbortSignal): Promise<void> {
  return waitForAbort(createDeadline(durationMs, signal).signal);
}

/** Resolves when `signal` aborts, or `getDurationMs()` after its call. That duration may grow meanwhile. */
export async function sleepExtensibly(getDurationMs: () => number, signal: AbortSignal): Promise<void> {
  for (let sleptMs = 0; !signal.aborted && sleptMs < getDurationMs(); ) {
    const durationMs = getDurationMs();
    await sleep(durationMs - sleptMs, signal);
    sleptMs = durationMs;
  }
}

/** Resolves when `signal` aborts, or after the first `intervalMs` that leaves `getProgress()` unchanged. */
export async function waitForStall(getProgress: () => number, intervalMs: number, signal: AbortSignal): Promise<void> {
  for (let progress = NaN; !signal.aborted && progress !== getProgress(); ) {
    progress = getProgress();
    await sleep(intervalMs, signal);
  }
}

const FIRST_BACKOFF_STEP_MS = 500;
export const MAX_BACKOFF_STEP_MS = 4000;

/** Exponential backoff with jitter, so that the retries of many clients neither multiply an overload nor arrive together. */
export class Backoff {
  private stepMs = FIRST_BACKOFF_STEP_MS;

  /** Waits 0.5 to 1.5 steps, and at least `minDelayMs`. It returns false if `signal` aborted. */
  async waitForRetry(signal?: AbortSignal, minDelayMs = 0): Promise<boolean> {
    await sleep(Math.max(this.stepMs / 2, minDelayMs) + Math.random() * this.stepMs, signal);
    this.stepMs = Math.min(2 * this.stepMs, MAX_BACKOFF_STEP_MS);
    return !signal?.aborted;
  }
}

/** Derives from measured answer times when a request is overdue. It smooths the mean and the deviation as RFC 6298 does. */
export class HedgeTimer {
  delayMs: number;
  /** Multiplies the delay for each further endpoint of one read, because large downloads slow each other. */
  readonly growthFactor: number;
  private readonly minDelayMs: number | (() => number);
  private estimate: { meanMs: number; deviationMs: number } | undefined;

  constructor(initialDelayMs: number, minDelayMs: number | (() => number), growthFactor = 1) {
    this.growthFactor = growthFactor;
    this.delayMs = initialDelayMs;
    this.minDelayMs = minDelayMs;
  }

  observeDuration(durationMs: number): void {
    // One request that spans a stall must not disable hedging for the following ones.
    const sampleMs = Math.min(durationMs, 2 * this.delayMs);
    const estimate = (this.estimate ??= { meanMs: sampleMs, deviationMs: sampleMs / 2 });
    estimate.deviationMs += (Math.abs(sampleMs - estimate.meanMs) - estimate.deviationMs) / 4;
    estimate.meanMs += (sampleMs - estimate.meanMs) / 8;
    this.delayMs = Math.max(estimate.meanMs + Math.max(3 * estimate.deviationMs, estimate.meanMs / 4), typeof this.minDelayMs === 'number' ? this.minDelayMs : this.minDelayMs());
  }
}

/** Returns a function for the time since this call. Monotonic time may stop while a phone sleeps, and its clock may be set back, so the longer one counts. */
export function startStopwatch(): () => number {
  const [monotonicMs, wallClockMs] = [performance.now(), Date.now()];
  return () => Math.max(performance.now() - monotonicMs, Date.now() - wallClockMs);
}

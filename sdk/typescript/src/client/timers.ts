/** A signal that aborts after a timeout or with its parent. */
export interface Deadline {
  signal: AbortSignal;
  /** Aborts the signal and releases its timer. It must be called. */
  cancel: () => void;
}

/** A longer delay overflows setTimeout, which then fires at once. */
const MAX_TIMEOUT_MS = 0x7fffffff;

/** Returns a deadline. React Native has neither `AbortSignal.timeout` nor `AbortSignal.any`. */
export function createDeadline(timeoutMs: number, parent?: AbortSignal): Deadline {
  const controller = new AbortController();
  const cancel = () => {
    clearTimeout(timer);
    parent?.removeEventListener('abort', cancel);
    controller.abort();
  };
  const timer = setTimeout(cancel, Math.min(timeoutMs, MAX_TIMEOUT_MS));
  parent?.addEventListener('abort', cancel);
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

import { EndpointError, type Endpoint } from '../client/endpoint.ts';
import { createDeadline, MAX_BACKOFF_STEP_MS, waitForAbort } from '../client/timers.ts';

/** This many producers may hold the same transfers, so that one that is partitioned or censors delays nothing. */
export const MAX_HELD_COUNT = 2;

interface OpenRequest {
  producer: Endpoint;
  /** The monotonic time by which a working producer has answered, unless finality stalls. After the answer, that of Retry-After. */
  dueMs: number;
  isHeld: boolean;
}

/** Lists a delivery's recent submissions, so that it never polls by resubmitting. */
export class OpenRequests {
  /** The latest answer is the refusal `overloaded`. */
  wasOverloaded = false;
  private requests: OpenRequest[] = [];
  private isPassedBy = false;
  private notifyChange: (() => void) | undefined;

  /** Lists `attempt`, whose result is the producer's fault, and returns that result. */
  async trackRequest<T>(producer: Endpoint, waitMs: number, attempt: Promise<T>): Promise<T> {
    const request = { producer, dueMs: performance.now() + waitMs, isHeld: true };
    this.requests = [...this.requests.filter(({ dueMs, isHeld }) => isHeld || dueMs > performance.now()), request];
    const fault = await attempt;
    const refusal = fault instanceof EndpointError ? fault : undefined;
    Object.assign(request, { isHeld: false, dueMs: performance.now() + (refusal?.retryAfterMs ?? 0) });
    this.wasOverloaded = refusal?.serverCode === 'overloaded';
    this.notifyChange?.();
    return fault;
  }

  /** Records that verified blocks show that the held requests will not give a receipt. */
  markPassedBy(): void {
    this.isPassedBy = true;
    this.notifyChange?.();
  }

  hasHeldRequest(): boolean {
    return this.requests.some(({ isHeld }) => isHeld);
  }

  /** Reports whether another request to `producer` can help. */
  isAllowed(producer: Endpoint): boolean {
    const sufficient = this.requests.filter(({ isHeld }) => isHeld && !this.isPassedBy);
    return sufficient.length < MAX_HELD_COUNT && !this.requests.some((request) => request.producer === producer && (sufficient.includes(request) || request.dueMs > performance.now()));
  }

  /** Resolves when `isAllowed` may give a new answer, and at the latest after the longest backoff step. */
  waitForChange(signal: AbortSignal): Promise<void> {
    const delaysMs = this.requests.map(({ dueMs }) => dueMs - performance.now()).filter((delayMs) => delayMs > 0);
    const deadline = createDeadline(Math.min(MAX_BACKOFF_STEP_MS, ...delaysMs), signal);
    this.notifyChange = deadline.cancel;
    return waitForAbort(deadline.signal);
  }
}

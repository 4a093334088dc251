import { Backoff } from '../src/client/timers.ts';
import type { Calls, Update, WorkerMessage } from './messages.ts';

const worker = new Worker('worker.js');
const pendingCalls = new Map<number, (result: WorkerMessage & { kind: 'result' }) => void>();
let callCount = 0;

worker.addEventListener('message', ({ data }: MessageEvent<WorkerMessage>) => {
  if (data.kind !== 'result') return;
  pendingCalls.get(data.callId)?.(data);
  pendingCalls.delete(data.callId);
});

/** Rejects if the worker's script does not load. The worker catches its other errors. */
export const workerFailure = new Promise<never>((_, reject) => worker.addEventListener('error', () => reject(new Error('worker.js did not load. Reload the page.'))));

/** A failure in the worker. It is retryable if it is the node's fault. */
export class CallError extends Error {
  readonly isRetryable: boolean = false;
}

/** Repeats `call` while it fails with a retryable error. */
export async function retryCall<T>(call: () => Promise<T>, onFailure?: (message: string) => void): Promise<T> {
  for (const backoff = new Backoff(); ; await backoff.waitForRetry()) {
    try {
      return await call();
    } catch (error) {
      if (!(error instanceof CallError && error.isRetryable)) throw error;
      onFailure?.(error.message);
    }
  }
}

/** Runs one of the worker's functions. */
export function callWorker<Name extends keyof Calls>(name: Name, ...parameters: Parameters<Calls[Name]>): Promise<Awaited<ReturnType<Calls[Name]>>> {
  return new Promise((resolve, reject) => {
    pendingCalls.set(++callCount, ({ value, error }) => (error === undefined ? resolve(value as Awaited<ReturnType<Calls[Name]>>) : reject(Object.assign(new CallError(error.message), error))));
    worker.postMessage({ callId: callCount, name, parameters });
  });
}

/** Passes every update from the worker to `listener`. */
export function watchUpdates(listener: (update: Update) => void): void {
  worker.addEventListener('message', ({ data }: MessageEvent<WorkerMessage>) => {
    if (data.kind !== 'result') listener(data);
  });
}

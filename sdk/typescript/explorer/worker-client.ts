import type { Calls, Update, WorkerMessage } from './messages.ts';

const worker = new Worker('worker.js');
const pendingCalls = new Map<number, (result: { value?: unknown; error?: string }) => void>();
let callCount = 0;

worker.addEventListener('message', ({ data }: MessageEvent<WorkerMessage>) => {
  if (data.kind !== 'result') return;
  pendingCalls.get(data.callId)?.(data);
  pendingCalls.delete(data.callId);
});

/** Runs one of the worker's functions. */
export function callWorker<Name extends keyof Calls>(name: Name, ...parameters: Parameters<Calls[Name]>): Promise<Awaited<ReturnType<Calls[Name]>>> {
  return new Promise((resolve, reject) => {
    pendingCalls.set(++callCount, ({ value, error }) => (error === undefined ? resolve(value as Awaited<ReturnType<Calls[Name]>>) : reject(new Error(error))));
    worker.postMessage({ callId: callCount, name, parameters });
  });
}

/** Passes every update from the worker to `listener`. */
export function watchUpdates(listener: (update: Update) => void): void {
  worker.addEventListener('message', ({ data }: MessageEvent<WorkerMessage>) => {
    if (data.kind !== 'result') listener(data);
  });
}

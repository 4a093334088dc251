import { sleep } from './timers.ts';

/** The longest that a tab waits for another tab's writes to arrive. */
const REVISION_LIFETIME_MS = 5000;

/** The last queued operation of each lock that is in use. */
const queueTails = new Map<string, Promise<unknown>>();

const readRevision = (name: string) => Number(localStorage.getItem(name));

/** Returns undefined if localStorage is full or turned off, which does not affect an app with another storage. */
function accessLocalStorage(access: () => number): number | undefined {
  try {
    return access();
  } catch {
    return undefined;
  }
}

/**
 * Runs `operation` once this tab sees the localStorage writes of the lock's previous holder, which Chromium delivers in order
 * but possibly after the lock. Each holder ends by writing a revision, and publishes it as the name of another lock.
 */
async function runAfterPreviousWrites<T>(locks: LockManager, name: string, operation: () => Promise<T>): Promise<T> {
  const isUnseen = (lock: LockInfo) => lock.name?.startsWith(`${name}#`) && Number(lock.name.slice(name.length + 1)) > (accessLocalStorage(() => readRevision(name)) ?? Infinity);
  while ((await locks.query()).held?.some(isUnseen)) await sleep(0);
  try {
    return await operation();
  } finally {
    const revision = accessLocalStorage(() => {
      localStorage.setItem(name, String(readRevision(name) + 1));
      return readRevision(name);
    });
    if (revision !== undefined) await new Promise((resolve, reject) => {
      locks.request(`${name}#${revision}`, { mode: 'shared' }, (lock) => {
        resolve(lock);
        return sleep(REVISION_LIFETIME_MS);
      }).catch(reject);
    });
  }
}

/**
 * Runs `operation` while no other holds the lock of `key`: in any tab or worker of the origin where the platform has Web Locks,
 * and otherwise in this process. It is not reentrant.
 */
export function runWithLock<T>(key: string, operation: () => Promise<T>): Promise<T> {
  const locks = (globalThis as { navigator?: { locks?: LockManager } }).navigator?.locks;
  const name = `${key}/lock`;
  if (locks) return locks.request(name, () => ('document' in globalThis ? runAfterPreviousWrites(locks, name, operation) : operation()));
  const result = (queueTails.get(name) ?? Promise.resolve()).then(operation);
  const tail: Promise<unknown> = result.catch(() => undefined).then(() => queueTails.get(name) === tail && queueTails.delete(name));
  queueTails.set(name, tail);
  return result;
}

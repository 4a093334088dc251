// Importing this module, as mock-network.ts does, replaces the timers, the clocks and Math.random in the test file's process.
// Time jumps to the next timer once every task waits, so neither CPU time nor a descheduled process changes a result.
// Real I/O counts as waiting, so a module that does any calls `restoreRealClock`. TEST_SEED selects the seed of Math.random.
import assert from 'node:assert/strict';
import { syncBuiltinESMExports } from 'node:module';
import { afterEach, beforeEach } from 'node:test';
import { install } from '@sinonjs/fake-timers';
import { createRandom } from './random.ts';

/** A test fails after this much virtual time, so it cannot pass by waiting for a long timeout. */
const MAX_TEST_DURATION_MS = 50_000;
const RANDOM_BOUND = 0x7fffffff;

const setRealImmediate = setImmediate;
const clock = install({
  now: new Date('2027-01-01T00:00:00Z'),
  toFake: ['setTimeout', 'clearTimeout', 'setInterval', 'clearInterval', 'setImmediate', 'clearImmediate', 'Date', 'performance'],
});
syncBuiltinESMExports();
let isVirtual = true;
/** The count of running tests, with their parents. */
let testCount = 0;
let testStartMs = 0;
let maxDurationMs = MAX_TEST_DURATION_MS;
let isAdvancing = false;

/** Fires one timer in each turn of the real event loop, which is after all microtasks. */
function advanceClock(): void {
  isAdvancing = testCount > 0;
  if (!isAdvancing) return;
  // Without a timer the test is deadlocked, and reaches the limit.
  if (clock.countTimers() === 0) clock.tick(1);
  else clock.next();
  assert.ok(clock.now - testStartMs <= maxDurationMs, `a test has exceeded ${maxDurationMs} ms of virtual time`);
  setRealImmediate(advanceClock);
}

beforeEach(() => {
  if (!isVirtual) return;
  const getRandom = createRandom(Number(process.env.TEST_SEED ?? 1));
  Math.random = () => getRandom(RANDOM_BOUND) / RANDOM_BOUND;
  testCount++;
  testStartMs = clock.now;
  maxDurationMs = MAX_TEST_DURATION_MS;
  if (!isAdvancing) setRealImmediate(advanceClock);
  isAdvancing = true;
});

afterEach(() => {
  testCount--;
});

/** Restores the real timers and clocks. It must be called before the first test. */
export function restoreRealClock(): void {
  if (isVirtual) clock.uninstall();
  syncBuiltinESMExports();
  isVirtual = false;
}

/** Lets the running test take `durationMs` more, and returns a signal that aborts then. */
export function allowDuration(durationMs: number): AbortSignal {
  maxDurationMs += durationMs;
  const controller = new AbortController();
  setTimeout(() => controller.abort(), durationMs);
  return controller.signal;
}

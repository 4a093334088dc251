import assert from 'node:assert/strict';

/** Passes only while `assertRightBehavior` fails. */
export function expectFailure(assertRightBehavior: () => void): void {
  assert.throws(assertRightBehavior, assert.AssertionError, 'the bug is fixed: make this an ordinary test');
}

# The transport's tests could connect to those of another process

## Found by

A search for intermittent failures, which ran one test binary in several processes at a time. In 1 of 14,634 runs, `TestStoppingNodeDeliversItsQueuedFrames` saw a disconnection before any stop.

## Cause

Every test had the same keys and the chain ID 0. A node keeps dialing a stopped peer, whose port the kernel may give to a test of another process. That node then accepted the
connection, and saw it end with the other test.

`TestNodeOfAnotherTestCannotConnect` shows that such a node completed the handshake. That this caused the one failure is an inference: 9,834 traced runs had neither.
The code has two other ways to that event, which both need a stall of the process: 3 s without a read, or 2 s between two simultaneous dials.

## Fix

`createConfigs` draws a random chain ID, which TLS negotiates. The product is unchanged, so the fix costs nothing.

## Test

`TestNodeOfAnotherTestCannotConnect` fails with a fixed chain ID.

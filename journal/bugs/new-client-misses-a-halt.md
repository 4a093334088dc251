# A new Go client may miss a halt

Superseded by [head-age-rule.md](../head-age-rule.md).

**Found by** reading the code: `GetAccount` accepts a block that is at most half of `HaltTimeout` old on the local clock, without waiting for the next.

**With a right clock that hides nothing.** A halt is `HaltTimeout` without a block, so its last block is twice too old. `TestNewClientReportsAHaltThatHasLastedHaltTimeout` shows it.

**Still open.** On a clock that is behind by about the halt's length, the last block looks recent for a few seconds. The state is that of the latest final block, and only `ErrHalted` is missing.
A live chain gives the same answer, so only a wait for the next block tells them apart. That would add up to a block interval to the first read of every process, such as each `wallet balance`.
`TestKnownBugClockThatIsBehindHidesAHaltFromANewClient` shows it.

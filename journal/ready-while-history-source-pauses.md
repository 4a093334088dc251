# A producer was ready while the only source of its history was paused

Found by reading, and shown with a pause of 3 s by an independent test of the operator's tools, which then lost an archive's oldest blocks. A producer is not ready while a peer claims old blocks that it lacks, so that replacing disks one after another loses none. That claim was the peer's current heartbeat,
which expires within a moment of a pause or a restart. An operator who waited for `/readyz` could then replace the only disk with those blocks.

The last claim of a silent peer now counts for 10 minutes. The first fix used the 15 s of a peer that fails to deliver, which does not cover a reboot.
A producer whose only source is gone for good is thus ready only after those 10 minutes, or after its own restart. It votes and serves reads meanwhile.
`TestProducerIsNotReadyWhileTheOnlySourceOfItsHistoryIsPaused` shows both.

No bound can cover every pause: without one, a dead or dishonest peer would keep the producer from ever being ready. So replace a disk only while every producer is ready, which a paused one is not.

## Still open

`TestKnownBugOnlySourceOfTheHistoryIsForgottenAfterTenMinutes` shows that bound. `TestKnownBugRestartForgetsTheOnlySourceOfTheHistory` shows a second cause: the claims are only in memory, so a producer that restarts while its source is down is ready at once.

An attempt at the second let every producer that has not been heard since the start claim every block. It passed that test, and blocked ordinary use: where no node has some old blocks, as after a restore from a backup,
three producers that restarted without the fourth were all not ready, for up to 10 minutes. Their disks and messages are the same in both cases. Only a stored claim can tell them apart, which is a new stored format and has not been built.

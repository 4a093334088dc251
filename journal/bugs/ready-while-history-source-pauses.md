# A producer was ready while the only source of its history was paused

Found by reading, and shown with a pause of 3 s by an independent test of the operator's tools, which then lost an archive's oldest blocks. A producer is not ready while a peer claims old blocks that it lacks, so that replacing disks one after another loses none. That claim was the peer's current heartbeat,
which expires within a moment of a pause or a restart. An operator who waited for `/readyz` could then replace the only disk with those blocks.

The last claim of a silent peer now counts for 10 minutes. The first fix used the 15 s of a peer that fails to deliver, which does not cover a reboot.
A producer whose only source is gone for good is thus ready only after those 10 minutes. It votes and serves reads meanwhile.
`TestProducerIsNotReadyWhileTheOnlySourceOfItsHistoryIsPaused` shows both.

No bound can cover every pause: without one, a dead or dishonest peer would keep the producer from ever being ready. So replace a disk only while every producer is ready, which a paused one is not.

## After a restart

The claims are only in memory, so a producer that restarted while its source was down was ready at once. An independent test of the operator's tools then replaced that source's disk, and lost a confirmed receipt.
An archive with a gap is now not ready until it has heard every other producer since its start, or for 10 minutes (`TestRestartedArchiveWithAGapWaitsForAnUnheardProducer`).
That also covers a new disk whose source was down before the first start. The cost is that wait for an archive with a gap that nobody can fill, as after a restore from a backup, if it starts while a producer is down.

The first attempt applied the rule to every producer, and blocked ordinary use: with such a gap, three producers that restarted without the fourth were all not ready.

## Stored claims

A producer that is no archive still forgot its source at a restart, and every producer did after 10 minutes. A design review added that a replaced archive is disconnected after two epochs, whether or not its successor has the history.

A claim to store a missing block is now synced, and no longer expires. It ends when the blocks arrive or leave the retention, when the source claims otherwise or fails to deliver, or with `producer.forget_history_sources`. No bound can tell a long outage from a loss, so the operator decides.
The cost is that a dishonest producer that claims a gap and goes silent keeps the others from being ready until that setting is used. They still vote and serve.

`TestProducerIsNotReadyWhileTheOnlySourceOfItsHistoryIsPaused`, which had required readiness after 10 minutes, and `TestRestartedProducerRemembersTheOnlySourceOfItsHistory` show it.

# A producer with a stored alarm panicked at every start

Found by an independent test of the core on real processes. After a missed list deadline or an invalid final block, a restarted producer exited with an index out of range within seconds, if any host was running.
So it served no evidence and no receipt.

With a stored alarm, `Start` opens no session, and the health monitor keeps running. The probes that tell which hosts run in a stall had added a read of the first session to the monitor's callback.
The existing test of a restart with an alarm had stopped every host.

`isSealOverdue` now is false once the loop is closed. The other readers of the session run on the closed loop, or check for it.

`TestProducerWithAStoredAlarmKeepsRunningWhileHostsSendMessages` in `internal/producer` panics without the fix. A first version of it sent the messages without a connected host, and passed.

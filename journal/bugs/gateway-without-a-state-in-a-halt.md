# A gateway without its snapshot downloaded none during a halt

An independent test of the nodes moved a gateway's `state.snapshot` away during a halt. The gateway answered `not_ready` until the halt ended, because it downloaded only snapshots above its head, and only while a later block was final.

A node without a state now also takes the snapshot of its own head. Replaying from a numbered snapshot was rejected, since that can be 6 hours of blocks. `TestGatewayWithoutItsSnapshotDownloadsOneDuringAHalt` shows it.

# Record commands deleted confirmed lists, and a deadline became final without its transfer

**Found by** an independent test of the operator's tools. After `block_interval` had been shortened, hosts ran `checker record stop` or `import`, or lost `segments/`, while censoring producers had halted the chain.
The deadline then got a certificate without the listed transfer, after an import without any alarm.

**Cause.** The record was pruned with the chain at hand. A command has only epoch 1, whose list window was 3 numbers, where the list's own epoch had 24.

**Fix.** An entry is pruned by its window only if its epoch is known: a host asks its epoch follower, and a command knows no epoch of version 3.
A first version inferred that from the record's last vote. The record of a host that never votes then grew without a bound, and a second rule for that case still kept old lists after a restart.
Keeping an entry longer only refuses more, so no signing rule is weaker. The next vote prunes it.

**Rejected.** Loading the stored epochs in the commands, which a new disk lacks. Pruning with the longest possible window, which keeps hundreds of slots on a chain with 1 s blocks.

**Test.** `TestListsAreKeptWhileTheirEpochIsUnknown`.

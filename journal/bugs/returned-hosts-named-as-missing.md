# Producers named running hosts as missing

Found by an independent record of requests under faults. Two hosts missed a few blocks, half of the producers crashed, and the hosts returned. For the whole halt, the other producers' `detail`
and `reachable_stake_ratio` counted those hosts as missing. Only a vote cleared a missed vote, and without a seal there was nothing to vote on.

While the seal is overdue, a producer now sends a clock query to the silent hosts that missed their last vote. One that it has heard within 3 s counts as reachable, also in participation reports.
Clearing the mark at a connection was rejected: a paused host resumes on its old connection, and most leaves have none. Relays and backup committees still go by votes alone.

A healthy chain sends no such query. `TestHaltWithoutASealNamesOnlyHostsThatAreStillMissing` covers a restarted and a paused host.

# Checking two blocks in flight

Depth 2 had run only in the producer tests and on one healthy network. It was then reviewed against its rules, simulated,
modelled in the repository and run through the fault scenarios. No fork, double vote or invalid final block appeared.

## Faults in the nodes

| Fault | Depths | Found by | Fix |
|---|---|---|---|
| With seven undecided sealed headers, each evicted another from a host's table, and counted as new on its next arrival. Hosts passed each new header to three others, so messages tripled with every hop | All | The first 1,000 seeds at depth 2, several of which never ended | A full table passes nothing on |
| Producers that resolve a list in every block of its window pushed a transfer's execution out of the 128 newest buckets that a host proves. Hosts then reported it as `skipped` | Version 2 | 2 of 30,000 seeds | Buckets that execute or fail a transfer come before those that skip it |
| A producer's false claim to store old blocks kept a wiped producer from being ready for 8 failures, or up to 4 minutes | All | 1 seed | The bound is 15 s of timeouts and backoffs |
| Producers with only a snapshot asked only each other for the certificate to name, so the chain halted | 2 | Review | They also ask hosts |
| An old log was trusted at a second restart, once the first had fetched the missing blocks | All | Review | The log's own last height bounds the trust |
| A log that was replaced while it had no open record lost its first height and its abstention bound | All | Review | It is replaced at the next write |
| A round 0 share whose signature finished last replaced the decided header's share in resends | All | Review | The latest released share is resent |
| Hosts dropped the announcement of the certificate before their head, and had to request it | 2 | Review | They keep it |

Each has a scripted test. Those of the last two came later, and fail with the fix removed.

## Faults in the checks

- The audit counted a dishonest vote for a discarded child as a double seal. It now compares instances.
- A dishonest behavior for number n ended when n + 1 was sealed. So `withhold-data` released its bucket after a second and failed, and
  `equivocate` passed although it could stop asking restarted hosts for a second vote.
- A false accusation lacked the parent header, so receivers rejected it without executing anything.
- The observer counted a seal share when it was computed. Producers compute it while the precommit is synced, so a crash made 2 seeds
  report an equivocation that never left the process. It now counts a share when it is sent, and requires the precommit or the decision
  in the sender's log then. Before that, nothing caught a share that leaves before its log record.

## Seeds or scripts

The intervals of version 1 seeds, 250 to 1,000 ms, exceed the time to finality, so instances would rarely overlap. Half of the version 2
seeds divide the interval by 2 or 8, and half of those with real producers stall a height on purpose. These draws follow the others, so
version 1 seeds kept their coverage counts exactly.

Four planted bugs are caught within 25 seeds. Two others were not caught in about two minutes of seeds. Unsigned parent hashes need a replay
into another instance, which no dishonest node makes. Keeping only a first share needs every honest producer's share, but the twins keep
sending theirs. These two, and four bugs that need a similar coincidence, got scripted tests in place of more adversaries.

## Growth

Heap profiles after 2,500 and 5,000 simulated blocks of 20 ms, with 4 producers and 4 hosts, differ in the simulated disks, the test's
signature cache, the stage timings and the hosts' transaction index. The last two have bounds. No instance or change set stays reachable.

## Left open

While a child waits for its parent's certificate, a host requests that certificate from three peers every 100 ms. With healthy votes that
take 130 ms, that is 2.3 requests per host and block.

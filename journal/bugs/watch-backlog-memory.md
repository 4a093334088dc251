# A watch reads a long backlog twice

**Problem.** A watch that resumed after 100,000 payments held every receipt before it reported one: 170 MiB despite `GOMEMLIMIT=64MiB`. One that ran out of memory made no progress.
Pages run from the newest transfer to the oldest, and only the sum of all of them proves that none is missing.

| Option | Why not |
|---|---|
| Report pages before the proof | An omitted payment would be passed |
| Keep the transfers without their Merkle paths | Still linear, and an update's entries are receipts |
| Let nodes prove the account at older blocks | They hold only the latest state |

**Chosen.** The first pass undoes each part of about 5,000 transfers from the proved end state, and keeps only a cursor and the resulting state. Once the oldest part replays from the
position, the whole sum is proved, and so is each state between. The second pass reads part by part and replays each between two such states, so it trusts no cursor.
Each part is one update, and saves the position. After a failure the watch repeats the first pass for the rest.

**Cost.** A backlog above 5,000 transfers is downloaded and verified twice. `wallet watch --count 100000` with `GOMEMLIMIT=64MiB` printed those payments with a peak of 51 MiB of resident memory (one run, one producer on loopback). The time was not measured.

**What remains.** A failed transfer that emptied the account cannot be undone, so the transfers before it stay in memory. So do those before a page that contradicts the state, and all of one block.
`GetStatement` returns its whole range at once.

# A phone's watch read its backlog from every endpoint

**Found by** an independent test of the clients, without any fault. At 200 payments a second, with 8 endpoints and a backlog of 30 s, a TypeScript watch reported nothing for 90 s.

**Cause.** It compared the last block's timestamp with the clock after it had verified every page. A statement that took over 4 s looked like a lagging endpoint's, so the next endpoint was read, with a longer backlog.
Both clients discarded a long poll's statement for the same reason, the Go client only once.

**Fix.** Both judge that timestamp as of the first page's arrival.

**Tests.** "a watch reads a backlog once, however long its verification takes" in `statement.test.ts`.

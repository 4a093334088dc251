# A node that is not ready closes its connections

**Problem.** A layer 4 load balancer moves only new connections. A watch kept polling a gateway that was cut off on its keep-alive connection, and printed no payment in 45 s, while the same URL served new clients.

| Option | Result |
|---|---|
| The client retires a connection after a 503 | Clients send `allow_stale`, so that gateway answers 200. A browser's `fetch` cannot retire a connection at all |
| The node closes after every stale or `not_ready` answer | Works for every client, but in a halt each poll of each phone would cost a handshake |
| The same, for at most 200 connections a second (chosen) | 10,000 watches leave a gateway in about 50 s. The rate was chosen, not measured |

**Test.** `TestOnlyAStaleOrUnreadyAnswerEndsItsConnection`.

# Wallets against a replay, on version 3

## Method

A throwaway harness recorded every result of 18 Go and 6 or 7 TypeScript wallets: single payments, batches, payment requests, short expiries, both kinds of sponsor, a sponsor without funds,
accounts with a device of each language, and watches. Each preferred one gateway. A separate Python ledger replayed the final blocks, which the Go client had decoded, and compared the record with it.

The devnet had 7 producers, 5 mesh hosts, 5 leaves, 3 gateways and epochs of 6 s, on a 32-core machine with a load average of 40 or more. In each run one checker joined and five left.
The faults were kills, pauses, a halt, empty and old disks, a restart of all nodes, a dead or paused preferred gateway, the loss of both feeds, all gateways wiped under load, overload, and killed wallets with lost stores. Each run had most of them.

| Blocks | `min_fee` | Gateway fix | Orders, each paid once | Dead transfers, none executed | Balances | Statements and watch updates | Wrong |
|---|---|---|---|---|---|---|---|
| 200 ms | 0 | No | 47,010 | 67 | 1,850 | 2,226 | 0 |
| 100 ms | 0 | Yes | 36,434 | 80 | 1,302 | 2,778 | 2 |
| 50 ms | 2 | Yes | 31,420 | 119 | 1,109 | 3,149 | 0 |

Every confirmed payment was in its block, every block conserved the supply, and `audit` passed.

## Findings

- **Gateways stalled for up to 11 s at epoch boundaries and starts.** Half of their requests for an epoch's state named a host's member handle, the answer had the upstream's handle and was dropped, and each timeout doubled the next.
  They now ask only upstreams' handles. A ready gateway's lag, polled every 100 ms, reached 1.7 to 1.9 s in 8 of 19 phases before, and at most 0.5 s after, also with 1,500 transfers/s during their start.
  This needs a second epoch, so it does not explain the late gateways of [gateways-under-faults.md](gateways-under-faults.md), which did not recur with 2,000 accounts.
- **The two wrong updates** were of a sponsor's watch after the gateways were wiped. They lacked sponsored fees of 0, because a page that starts late is accepted if it explains the balance. The bug of omitted sponsored fees therefore needed no dishonest endpoint. The leaf now [counts them](sponsored-fees.md#omitted-fees-hid-credits-of-the-same-total).
- **A block's JSON lacked the sponsor and a failure's paid fee**, so it could not be replayed. It now has both.
- **Idle connections still refused `/healthz` for a second after a burst.** They now yield at once while they hold over half of the slots.
- **A TypeScript wallet that lost its store needed 7 to 28 s for its next payment**, during further faults. In the first run, seven wallets shared one thread, and three had not read their histories when it ended. The likely cause is one certificate for each payment, verified in JavaScript.

## Failed incoming transfers

A later run added an account that receives 5 failed transfers a second in turn with another, and wiped all gateways 8 times. Of 1,338 watch updates, 2 lacked such transfers, and every endpoint was honest.
A new gateway's page states a `first_number` above the position, and the clients read that only after a failed replay. They now ask the other endpoints for earlier blocks. The same run then had no wrong update in 1,160.

| If no endpoint has those blocks | Verdict |
|---|---|
| `IsComplete` false, or a watch that waits | Rejected. Without an archive, that is every statement from the genesis once the producers prune. Refunds and reconciliations would stop over transfers that moved no money |
| **`FirstServedNumber`, with `IsComplete` unchanged** | Chosen. It costs one first page from each endpoint, and at most 3 s more if one is silent |

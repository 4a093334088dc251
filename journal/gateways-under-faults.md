# The way in and out under faults

## Problem

At full size with a producer paused 30% of the time, finality had a p99 of 189 ms and receipts one of 574. With a site paused, receipts had 1,067, and the slowest 2,019 ([where-the-time-goes.md](where-the-time-goes.md)).

## Causes

1. **Phones started at a random gateway.** Runs without faults gave each phone only its own site's gateway, and runs with faults all five. A client had no way to tell the near one from the others,
   so four of five phones crossed regions twice more, and one of five first tried the lost site. So the earlier figures with and without faults are not comparable.
2. **A gateway's two sources could share a site.** The second feed and the second copy of a batch were random. A batch then waited 2 s for its timeout.
3. **A change of the home ended the older feed**, which could be the healthy one. That may explain the gateway that waited 544 ms for a block. It was read from the code, and not reproduced.

## Design

| Rule | Reason |
|---|---|
| A client asks its preferred endpoints first, while they work | The app knows its region |
| A gateway's second source is clearly farther than its nearest, if more than f are | A dishonest source can delay its status to look remote. More than f include an honest one |
| A new home's feed never replaces the remote one | One of them always runs |
| A batch goes to one more source after 250 ms in which its sources have answered no batch | Round trips do not show every common failure. An overloaded source still answers, so overload adds no copy |

**Rejected: clients rank endpoints by measured round trip.** The TypeScript client would open a connection to each gateway at every start. One noisy sample would also decide a whole session, and a near dishonest endpoint would attract every phone.

## Results

`one-machine.json` on 32 AMD EPYC cores, `regional` links, 50 ms blocks and 2,000 phones/s for 10 s. Commit c25306f8 alternated with 57fd618f, which has the first three rules and whose phones prefer their site's gateway. No transfer was refused or answered wrongly.

| Three runs, ms | Before | After |
|---|---|---|
| `slow4:30`: receipt p50 | 215, 238, 202 | 156, 151, 192 |
| Its p99 | 361, **2,720**, 348 | 226, 218, **3,478** |
| `site:mumbai`: receipt p50 | 301, 294, 301 | 241, 240, 243 |
| Its p99 | 700, 781, 792 | 596, 520, 766 |
| Its slowest receipt | 1,653, 2,389, 1,884 | 725, 653, 1,148 |
| Its finality p99 | 305, 403, 432 | 406, 325, 440 |
| The p50 of the lost site's own phones | 283, 274, 280 | 380, 378, 382 |

The medians and the p99 with the slow producer are almost surely the first rule's gain, and the slowest receipts the second's. They were not measured apart.
The lost site's phones pay 100 ms, because each now tries the dead gateway first. The generator's phones have no memory of failures, where a running app avoids it for 10 s.

**One run of each commit had gateways 1.5 to 2 s late, with normal finality.** That load began 17 s after the nodes, when gateways may still have been catching up after their snapshot.
In five loads of 500 phones/s with warm gateways, on a busy machine, no gateway lagged so. [Later runs](receipt-wait.md) reproduced it with gateways that were still loading.

**What remains of a site's loss is its first blocks**, with a gap of 250 to 420 ms. This site holds 30% of the stake, so afterwards every block needs the most remote hosts, and finality takes 152 ms in place of 85.

The last rule came from the `site-outage` scenario, whose gateways are equally near all producers. The p99 of the outage's first 3 s was 2.25 s in 2 of 10 runs without it, and at most 669 ms in 12 with it.

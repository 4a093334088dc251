# Address gossip

## Problem

A mesh host's address came only from each node's address book. A host that joined with a bond could be a leaf, but the mesh could only shrink, unless every operator edited a file and restarted.

## Options

| Option | Outcome |
|---|---|
| The address in the bond | A move needs a transfer and an epoch, producers have no bond, and wallets download it |
| Seeds serve a growing book | Only starting leaves ask them, and a seed is trusted for the content |
| **Records signed with the node key, on the existing links** | Any peer can supply them and none can forge one |

## Decisions

| Question | Chosen | Reason |
|---|---|---|
| How records spread | A push of each new one on all links, and a query with a hash to one random peer every 1 to 16 s | The whole table at each connection is 130 MB for a new host in a mesh of 1,000 |
| Who fills the mesh | Listed hosts, and then the oldest members, up to 1,000 | All nodes agree, and no key can be ground for a rank |
| Default pinned hosts | Announced ones only if no listed one is left | Otherwise 980 bonds could take the pins from 20 honest hosts |
| A host that keeps changing | One record a minute takes effect, and later ones wait | Refusing them would leave nodes with different records for good |
| A start with an empty disk | The clock as the sequence. A node that sees its own newer record signs a higher one | A clock that was ahead blocks nothing |

## Check

On real processes with 4 producers, 2 listed mesh hosts and 12 leaves, three leaves restarted with `--public-address`, and both listed hosts were then stopped.
Within 6 s all 9 remaining leaves had attached to the new hosts, and 6 more blocks were final.

## Limits

- Nobody checks that an address is reachable. Dishonest bonds can fill a small mesh with dead addresses. Leaves then have their producers and their pinned host.
- The mesh and the host's leaves send TLS handshakes to an announced address, also if it is private or a third party's. At first each leaf sent 2.7 a second for good, so one bond in a mesh of 20 directed about 15,000 a second at any target (computed, for 20,000 leaves).
  Until the node has proved its key there, the interval now doubles up to 1 to 2 minutes. Leaves then find a host that was absent up to that much later.
  [A later fix](bugs/announced-addresses.md) refuses private addresses, and raises that limit to a day.
- Each change of the mesh costs a mesh host about 0.1 s at 20,000 hosts, by the count of 19 million hashes. Changes apply together, once in 4 s at that size.

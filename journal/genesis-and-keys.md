# Genesis, keys and the seal ceremony

Figures are from one 32-core AMD EPYC virtual machine that was shared with other work; the load average is given where it
was high.

## The problem

Operators who do not trust each other must end up with one genesis, although each makes their own keys, and nobody may
ever hold the producers' 6-of-8 seal key. Test networks have the opposite need: 20,000 keys and 3 million accounts in
seconds, on up to 1,000 machines.

## The seal key

| Option | Outcome |
|---|---|
| A dealer splits a key (`bls.DealShares`) | The dealer can seal alone. Kept for test networks only |
| drand/kyber's networked protocol, with complaints and justifications | Not built. It needs a broadcast channel and synchronized phases, and it finishes by evicting a faulty producer, which a genesis that names every producer cannot use |
| kyber's Pedersen generator over files, stopping at the first fault | Chosen: two rounds, and the error names the author |

kyber's BLS12-381 suite evaluates share i at i+1 and encodes scalars big-endian, as `protocol/bls` does, so only the point
compression differs. A test signs with the generated shares through blst, for 1, 4 and 8 producers: a quorum verifies and
any fewer do not. With 8 producers, all deals took 0.28 s and all finishes 0.70 s, as 8 processes one after another. A deal
is 1.7 KB.

kyber's generator cannot be saved between rounds. Instead of a state file with another secret, the polynomial is derived
from the node key and the session hash, and round 2 rebuilds the generator and checks that it reproduces the published
commitments. Encryption and signature nonces stay random.

**Plain Pedersen is not enough at this threshold.** Its usual argument assumes at least `threshold` honest receivers.
With 3 of 8 colluding, only 5 honest producers check shares. The last dealer can choose a constant term that cancels the
others' commitments and still pick 5 valid shares, because a polynomial of degree 5 has 6 coefficients. The colluders
would then know the seal key with half of a quorum. They cannot compute their own shares of that polynomial, since a sixth
point would reveal the honest dealers' secrets. So each confirmation carries a proof of possession of the author's share,
and the genesis needs all of them. The missing proof is tested; the attack itself was argued, not run.

Each confirmation also signs the whole result with the node key. A dealer that hands different deals to different
producers makes them differ, which replaces the broadcast channel. What remains: the last dealer can bias the public key
or stop the ceremony, and identity files are authenticated only by operators comparing them.

## Who creates a signing record

A host without a record must not sign until it has seen new final blocks, so the first start of a network needs one.

| Option | Outcome |
|---|---|
| The node creates it when it is missing | Rejected: a lost disk would look like a first start |
| A start flag | Rejected: it would end up in a service file, with the same effect |
| `keys new` creates it, and `init` exists only for test networks | Chosen. The only other ways are an import, and `checker record create` with a flag that names the risk |

## Test networks

| Command | Time |
|---|---|
| `devnet --demo` on 2 cores (`taskset -c 0,1`), until blocks are final, three runs | 2.1, 2.1, 2.1 s |
| The same on all cores, four runs | 1.7 to 4.3 s |
| `devnet --producers 8 --hosts 16 --checkers 20000 --buckets 100 --accounts 3000000`, load average 180 to 280 | 18.0 s new, 5.5 s resumed, 0.3 s to stop |
| `genesis test` with 8 producers, 990 hosts, 20,000 checkers and 3,000,000 accounts | 4.7 s, 72 core-seconds, 13 MB |
| `genesis verify` of that genesis | 1.6 s, 33 core-seconds |
| `genesis create` from a CSV of 3,000,000 accounts | 7.6 s, 1.1 GB |

Verification takes half as much CPU as all of generation, so a generated genesis is not verified again, and nodes only
check hashes at start. `accounts.bin` is 144 MB at that size. A devnet writes it, because 8 producers would otherwise each
derive 3 million Ed25519 keys on the same cores. `genesis test` omits it, because each producer then has its own machine
and the file would have to be copied.

A devnet cannot ask the kernel for free ports: they come from the ephemeral range, where an outgoing connection may take a
dead node's port before it restarts. Probing lower ports is not enough either, because a second devnet would find the dead
node's port free. So ports come in blocks of 32, and the devnet itself listens on the first port of each block.

## Spreadsheet files

A balance that is misread is permanent, so the reader takes only spellings with one reading. `1,234,567` and `5,00` are
accepted. `1,234` is refused even if another row shows the convention, since one edited row would break that inference.
`1E+09` is refused because spreadsheets round what they display that way. Of 59 rewritten copies of one accounts file, 29
gave the same state root, 30 were refused with the cause, and none gave another root.

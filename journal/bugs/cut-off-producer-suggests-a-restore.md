# A cut-off producer suggested a restore

Noted as a lead by an independent test, and reproduced in a simulated network. A producer that lacked a final block for 10 s advised in `detail` to restore a backup if the blocks are deleted.
It did so also when it could not reach the nodes that store them, where a restore replaces a good disk and repairs nothing.

It now gives that advice only while it hears a quorum of producers and reaches a pool quorum of hosts. Otherwise `detail` names the missing blocks and the missing connection.
The check runs only after those 10 s. `TestOnlyAConnectedProducerSuggestsARestore` shows it.

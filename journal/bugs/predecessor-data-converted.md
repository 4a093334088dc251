# `--predecessor-data` converted the directory that it read

Found by reading. The flag opened the records as a node does, which converts those of release 0.1.1 before it checks their chain. It also converted a host's signing record.
So a mistaken path left a node of another chain unable to start with its own release.

The flag now reads the records without a conversion, and the signing record from a copy in memory. It does not raise the directory's version. The database's lock still shows that the node is stopped.
It costs nothing. `TestPredecessorDataOfEveryReleaseIsNotConverted` compares every key and file of each release's data.

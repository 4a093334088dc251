# A slow upstream was left out of the agreement on a predecessor certificate

Found by reading, and reproduced with bodies that take 10 s. A new gateway or leaf of a successor compares the predecessor certificates of its upstreams, because it cannot verify their signatures ([fetched-genesis.md](fetched-genesis.md#limit)).
It waited 5 s in all after the first answer. Where a download takes longer, one fast dishonest upstream thus beat any number of honest ones, without a warning.

The 5 s now count from the last byte of any download, and a node warns if only one of several upstreams has supplied the certificate.
On a slow link, a successor's first start takes a whole second download. Each download still ends after 40 s.

`TestGenesisDownloadsFollowTheProgressOfTheirBodies` shows both.
